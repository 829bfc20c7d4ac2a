package console_test

import (
	"regexp"
	"testing"

	"fenmark.example/fenmark/internal/sim/generate"
)

// TestTutorial follows docs/tutorial.md.
func TestTutorial(t *testing.T) {
	b := startBrowser(t)
	network, err := generate.Network(generate.NetworkOptions{FeederCount: 12, SwitchCount: 96, Seed: 1})
	check(t, err)
	u := startUtility(t, network)
	b.openPage(u.url + "/#token=" + u.token)
	b.searchFor("f1-b10")
	b.clickElement("#simulator button", "Inject fault")
	b.waitForElement(`[data-state="backfed"]`, "via")
	b.repairFault("f1-b10")
	b.waitForElement(`.diagram-frame:not(:has(.abnormal, .dead, .backfed))`, "")
	expectMatch(t, u.profile, `/cluster/profiles/admin.json$`)
	u.waitForOutput(`(?s)placed.*repaired.*released`, "history", "--audit")
}

// TestTutorialOnOrdinaryFleet follows the reclose, the fuse and the order of docs/tutorial.md.
func TestTutorialOnOrdinaryFleet(t *testing.T) {
	t.Parallel()
	network, err := generate.Network(generate.NetworkOptions{
		Family: generate.FamilyOrdinary, FeederCount: 12, SwitchCount: 504, Seed: 1,
	})
	check(t, err)
	u := startUtility(t, network)
	const noOutage = `^SEGMENT[^\n]*\n$`

	u.injectEvent(`{"at_s": 0, "type": "fault", "bus": "f1-b18", "clears_after": 1}`)
	u.waitForOutput(`momentary interruptions +[1-9]`, "report")
	u.waitForOutput(noOutage, "outages")

	u.injectFault("f1-b50")
	u.waitForOutput(`possible_trip.*one of 3 switches.*f1-fuse8`, "alarms")
	u.runCommand("switches", "mark", "f1-fuse8", "open")
	u.waitForOutput(`f1-b50 .* faulted`, "outages")
	u.injectEvent(`{"at_s": 0, "type": "repair", "bus": "f1-b50"}`)
	u.waitForOutput(noOutage, "outages")

	opened := u.runCommand("orders", "open", "--step", "f1-s8=open", "--step", "f1-s8=closed", "--reason", "crew 7")
	order := regexp.MustCompile(`with id (\d+)`).FindStringSubmatch(opened)[1]
	u.moveByHand("f1-s8", "open")
	u.runCommand("switches", "mark", "f1-s8", "open")
	tag := u.placeTag("f1-b22", "crew 7")
	u.waitForOutput(`f1-b22 .* tagged`, "outages")
	u.runCommand("tags", "release", tag)
	u.runCommand("outages", "release-hold", "f1-b22")
	u.moveByHand("f1-s8", "closed")
	u.runCommand("orders", "complete", order)
	u.waitForOutput(noOutage, "outages")
}
