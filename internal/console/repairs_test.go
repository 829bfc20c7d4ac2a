package console_test

import (
	"testing"

	"fenmark.example/fenmark/internal/sim/generate"
)

func TestRepairRestoresWhatTheQueuePromises(t *testing.T) {
	network := buildLine(t, `, "remote": false`)
	network.Feeders[0].RatingKVA = 340 // This suffices for all of fa after a short outage, and not after a long one.
	b, u := startBrowser(t), startUtility(t, network)
	b.openPage(u.url + "/#view=feeder&feeder=fa&segment=a1&token=" + u.token)
	u.injectFault("a1")
	u.injectFault("b1")
	b.waitForElement("#customers-out", "400")
	b.waitForElement(`#alarms [data-key="fault/b1"]`, "restores 100 customers (100\u00a0kW), after the repairs ranked above it")
	expectMatch(t, b.getText(`#alarms [data-key="fault/a1"] .repair`), `restores 300 customers \(300.kW\)$`)
	b.clickElement("#simulator button", "Send crew to repair")
	b.confirmControl("Report repair", "spliced")
	b.waitForElement("#customers-out", "100")
}

func TestOutageThatNeedsALineTestNamesTheSwitchAndTheRepair(t *testing.T) {
	network, err := generate.Network(generate.NetworkOptions{FeederCount: 24, SwitchCount: 384,
		Family: generate.FamilySparse, Seed: 1})
	check(t, err)
	b, u := startBrowser(t), startUtility(t, network)
	b.openPage(u.url + "/#view=feeder&feeder=f12&segment=f12-b26&token=" + u.token)
	// The second fault begins in a dead segment, so the indications do not clear those behind it.
	u.runCommand("closing", "stop")
	u.injectFault("f12-b35")
	u.waitForOutput(`f12-s11 +open`, "switches", "--switch", "f12-s11") // Its grant may open it before any plan.
	u.waitForOutput(`f12-b35 .* faulted`, "outages")
	u.injectFault("f12-b27")
	u.runCommand("closing", "resume")
	const alarm = `#alarms [data-key="outage/f12-b29"]`
	b.waitForElement(alarm, "there is a supply but no line test at f12-s8")
	b.waitForElement(alarm, "through f12-b26 needs its repair") // A line test first has to locate that fault.
	expectMatch(t, b.getText(alarm), "patrol f12-b29 and f12-b32.*through f12-b26 needs its repair")
	b.expectAbsent("#alarms", "radio")
	b.waitForElement(`#alarms [data-key="fault/f12-b26"]`, "restores 124 customers")
	b.waitForElement("#customers-out", "193")
	b.clickElement("#simulator button", "Send crew to repair")
	b.confirmControl("Report repair", "spliced")
	b.waitForElement("#customers-out", "69")
}
