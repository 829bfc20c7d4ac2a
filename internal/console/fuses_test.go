package console_test

import (
	"testing"

	"fenmark.example/fenmark/internal/grid"
)

func TestInspectedFuseCanBeRecordedAsIntact(t *testing.T) {
	b, network := startBrowser(t), loadMillbrook(t)
	for _, bus := range []string{"x1", "x2"} {
		network.Buses = append(network.Buses, grid.BusRecord{ID: bus, KW: 10})
		network.Switches = append(network.Switches, grid.SwitchRecord{ID: "fuse-" + bus, Kind: "recloser", From: "b0", To: bus, Remote: new(false)})
	}
	u := startUtility(t, network)
	b.openPage(u.url + "/#view=feeder&feeder=M2&token=" + u.token)
	b.waitForElement("body:not(.stale) h1", "Feeder M2")
	u.injectFault("x1")
	b.waitForElement(`#alarms [data-kind="possible_trip"] button`, "Record as closed")
	u.runCommand("switches", "mark", "fuse-x1", "open")
	b.searchFor("fuse-x2")
	b.clickElement(".selection button.control:enabled", "Record as closed")
	b.confirmDialog("the fuse is intact")
	b.waitForElement(`#alarms:not(:has([data-kind="possible_trip"]))`, "")
}
