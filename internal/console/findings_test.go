package console_test

import (
	"testing"

	"fenmark.example/fenmark/internal/grid"
)

func TestRepairReportStatesItsFinding(t *testing.T) {
	b, network := startBrowser(t), buildLine(t, "")
	network.Buses = append(network.Buses, grid.BusRecord{ID: "x", KW: 10, Customers: 5})
	network.Switches = append(network.Switches,
		grid.SwitchRecord{ID: "fuse", Kind: "fuse", From: "a2", To: "x"})
	u := startUtility(t, network)
	u.injectEvent(`{"at_s": 0, "type": "fault", "bus": "a2", "for_s": 1}`)
	u.waitForOutput(`a2 .* faulted`, "outages")
	expectMatch(t, u.runCommand("outages", "repair", "a2", "--nothing-found"),
		`warning: A fault may lie behind a fuse.* x\.`)
	u.waitForOutput(`x .* faulted +the trunk was reported, but the fault may lie behind a fuse`, "outages")
	expectNoText(t, u.runCommand("outages", "repair", "a2", "--found", "--dry-run"), "A fault may lie behind a fuse")

	b.openPage(u.url + "/#view=feeder&feeder=fa&segment=a2&token=" + u.token)
	b.clickElement("button.control:enabled", "Report repair")
	b.selectOption(0, "a fault in a2, and repaired it")
	b.confirmDialog("a branch")
	u.waitForOutput(`^SEGMENT.*\n$`, "outages")
	u.waitForOutput(`reported segment a2 repaired; the crew found a fault`, "history")
}

func TestAdvisedRepairNeedsAFindingInAZoneWithFuses(t *testing.T) {
	b, network := startBrowser(t), buildLine(t, "")
	network.Buses = append(network.Buses, grid.BusRecord{ID: "x", KW: 10, Customers: 5})
	network.Switches = append(network.Switches, grid.SwitchRecord{ID: "fuse", Kind: "fuse", From: "a2", To: "x"})
	u := startUtility(t, network)
	u.injectFault("a2")
	u.waitForOutput(`a2 .* faulted`, "outages")
	u.runCommand("tags", "place", "--bus", "a2", "--reason", "crew 1")
	u.waitForOutput(`\(fenmark outages repair a2 --found .* or \(fenmark outages repair a2 --nothing-found `, "outages")
	b.openPage(u.url + "/#view=feeder&feeder=fa&segment=a2&token=" + u.token)
	for _, selector := range []string{"#alarms button:enabled", ".selection button:enabled"} {
		b.clickElement(selector, "Repair and return")
		b.waitForElement("#confirmation[open] form:invalid", "")
		b.selectOption(0, "a fault in a2, and repaired it")
		b.waitForElement("#confirmation[open] form:valid", "")
		b.clickElement("#confirmation button", "Cancel")
	}
}
