package console_test

import "testing"

func TestLostSourceIsWorkedWithAnAllowanceAndAReturn(t *testing.T) {
	b, u := openMillbrook(t)
	expectMatch(t, u.runCommand("allowance"), "no load allowance is set")
	u.runCommand("allowance", "100", "--source", "MILL-T1")
	expectMatch(t, u.runCommand("allowance"), `source MILL-T1 +100`)
	u.injectEvent(`{"at_s": 0, "type": "source_loss", "sources": ["OAK-T1"], "for_s": 20}`)
	b.waitForElement(`#alarms .alarm[data-kind="source_lost"]`, "Source OAK-T1 is lost")
	u.waitForOutput(`(?s)allowance +source MILL-T1 would supply.*source OAK-T1 +\S.*source_lost`, "outages")

	b.clickElement(`#alarms .alarm[data-kind="source_lost"] a`, "Source OAK-T1 is lost")
	b.waitForElement(`tr[data-key="OAK-T1"]`, "lost")
	b.saveScreenshot("lost-source")
	b.clickElement(`#alarms .alarm[data-kind="allowance"] button`, "Set allowance")
	b.typeText("#action-number", "14000")
	b.confirmDialog("the transmission operator permits it")
	b.waitForElement(`#alarms .alarm[data-kind="allowance"]`, "14000 kW limits source MILL-T1")
	b.clickElement(`#alarms .alarm[data-kind="allowance"] button`, "Clear allowance")
	b.confirmDialog("no longer needed")
	u.waitForOutput(`applied .*TIE1 closed`, "plans")
	u.waitForOutput(`source OAK-T1 returned`, "history")
	expectMatch(t, u.runCommand("outages", "return-to-normal", "--source", "OAK-T1"), "The return of feeder O1")
}
