package console_test

import (
	"testing"

	"fenmark.example/fenmark/internal/grid"
)

func TestLiveLineTagAndAttestedFuseReachTheSupervisor(t *testing.T) {
	b, network := startBrowser(t), loadMillbrook(t)
	network.Buses = append(network.Buses, grid.BusRecord{ID: "x1", KW: 10})
	network.Switches = append(network.Switches, grid.SwitchRecord{ID: "fuse-x1", Kind: "fuse", From: "b0", To: "x1"})
	u := startUtility(t, network)
	b.openPage(u.url + "/#view=feeder&feeder=M2&segment=x1&token=" + u.token)
	b.waitForElement("body:not(.stale) .selection", "Segment x1")
	b.confirmControl("Live-line tag", "crew 1")
	u.waitForOutput(`is for live-line work on segment x1`, "tags", "list")
	u.moveByHand("fuse-x1", "open")
	b.clickElement(".selection button.control:enabled", "Place tag")
	b.waitForElement("#confirmation label", "Fuse fuse-x1")
	evaluateScript[bool](b, `(() => {
		const choice = document.getElementById("action-choice-0");
		choice.value = "1";
		return choice.dispatchEvent(new Event("change"));
	})()`)
	b.waitForElement("#confirmation", "Records fuse-x1 as open on your word")
	b.confirmDialog("crew 2")
	u.waitForOutput(`"openFuses":\s*\[\s*"fuse-x1"`, "tags", "list", "--json")
	u.runCommand("tags", "place", "--bus", "b0", "--live-line", "--reason", "crew 3")
	u.waitForOutput(`is for live-line work on segment b0`, "tags", "list")
}

func TestTagDialogOffersToAttestAnOpenMark(t *testing.T) {
	t.Parallel()
	b, network := startBrowser(t), loadMillbrook(t)
	network.Buses = append(network.Buses, grid.BusRecord{ID: "x1", KW: 10})
	network.Switches = append(network.Switches, grid.SwitchRecord{ID: "s-x1", From: "b0", To: "x1", Remote: new(false)})
	u := startUtility(t, network)
	u.moveByHand("s-x1", "open")
	u.runCommand("switches", "mark", "s-x1", "open")
	b.openPage(u.url + "/#view=feeder&feeder=M2&segment=x1&token=" + u.token)
	b.waitForElement("body:not(.stale) .selection", "Segment x1")
	b.clickElement(".selection button.control:enabled", "Place tag")
	b.waitForElement("#confirmation label", "Switch s-x1")
}
