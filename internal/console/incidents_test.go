package console_test

import "testing"

func TestEachTripIsItsOwnIncident(t *testing.T) {
	u := startMillbrook(t)
	u.injectFault("c1")
	u.waitForOutput(`TIE1 +closed`, "switches")
	u.injectFault("hosp")
	first, second := u.waitForOutput(`repair +(\d+) .*Fault in c0`, "alarms")[1], u.waitForOutput(`repair +(\d+) .*Fault in a8`, "alarms")[1]
	if first == second {
		t.Errorf("the fault on the backup has the incident %s of the first fault, expected its own", first)
	}
}

func TestFaultInAZoneOfManualSwitchesHasARow(t *testing.T) {
	b, u := openMillbrook(t)
	u.injectFault("a7")
	b.waitForElement(`.alarm[data-kind="repair"]`, "ault in one of a4 and a6")
	b.waitForElement(`.alarm[data-kind="repair"]`, "500 out")
	u.waitForOutput(`1 +a4,a6 +M1`, "repairs")
	b.searchFor("a6")
	b.waitForElement(".selection button", "Repair all 2")
	b.clickElement("#simulator button", "Send crew to repair")
	b.confirmControl("Report repair", "spliced")
	b.waitForElement(`.alarm[data-kind="repair"]`, "Reported repaired: a6. Still to report: a4")
	u.runCommand("outages", "repair", "a4")
	b.waitForElement(`[aria-label="Dead segments"]`, "Every segment had supply")
}

func TestApprovalCoversOnlyTheAdvisoryFeeder(t *testing.T) {
	b, network := startBrowser(t), loadMillbrook(t)
	for i := range network.Buses { // O1 can then carry both outages.
		network.Buses[i].KW /= 2
		network.Buses[i].KVAR /= 2
	}
	u := startUtility(t, network)
	b.openPage(u.url + "/#view=feeder&feeder=M1&token=" + u.token)
	u.setMode("M2", "advisory")
	u.runCommand("closing", "stop") // Both outages are then planned together.
	u.injectFault("a1")
	u.injectFault("b1")
	u.waitForOutput(`(?s)a0 .* faulted.*b0 .* faulted`, "outages")
	u.runCommand("closing", "resume")
	b.waitForElement(`[data-segment="a2"][data-state="backfed"]`, "via O1")
	b.waitForElement(`.plan[data-state="applied"]`, "close TIE1")
	b.waitForElement(`.plan[data-state="proposed"]`, "Restores 400 customers on M2.")
	u.waitForOutput(`proposed +400 customers on M2 +((R2 open|TIE2 closed) \(waiting\)(, )?){2}\n`, "plans")
	b.clickElement(".plan button", "Reject")
	expectMatch(t, b.getText("#confirmation .effect.warning"), `holds [\d,]+ customers on M2 \((b0 and )?b2\)`)
}
