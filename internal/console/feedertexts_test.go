package console_test

import (
	"strings"
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
)

func TestTagListShowsADeadSegmentBesideALongReason(t *testing.T) {
	b, u := startBrowser(t), startLine(t, "")
	u.runCommand("switches", "open", "sa3")
	u.placeTag("a3", "https://work.example/"+strings.Repeat("order-4711/", 10)+strings.Repeat("0", 300))
	b.openPage(u.url + "/#view=tags&token=" + u.token)
	b.waitForElement(`[aria-label="All tags"] .chip`, "Dead")
	if evaluateScript[bool](b, `%s.getBoundingClientRect().right > document.getElementById("view").clientWidth`,
		buildFinder("#view button", "Release tag")) {
		t.Error("the Release button lies outside the view")
	}
}

func TestFeederDoesNotBlameTheRadioForAFuse(t *testing.T) {
	b, u := startBrowser(t), startLineWithFuses(t)
	b.openPage(u.url + "/#view=feeder&feeder=fa&token=" + u.token)
	u.injectFault("x1")
	b.waitForElement(`[aria-label="Dead segments"] p`, "fuse-x1")
}

func TestStaleFeederClaimsNoRecentReport(t *testing.T) {
	u := startLine(t, "")
	b := u.openReplica(0, "view=feeder&feeder=fa&token="+u.token)
	b.waitForElement(`[aria-label="Dead segments"]`, "less than 5 s ago")
	u.injectEvent(`{"at_s": 0, "type": "replica_kill", "replicas": [0]}`)
	b.waitForElement(`body.stale [aria-label="Dead segments"]`, "any segment may have lost supply")
}

func TestFeederSaysThatItOmitsOlderEvents(t *testing.T) {
	b, u := startBrowser(t), startLine(t, "")
	for range 35 {
		for _, mode := range []fenmarkv1.Mode{fenmarkv1.Mode_MODE_ADVISORY, fenmarkv1.Mode_MODE_AUTOMATIC} {
			_, err := u.client.SetMode(t.Context(), &fenmarkv1.SetModeRequest{Feeder: "fa", Mode: mode})
			check(t, err)
		}
	}
	b.openPage(u.url + "/#view=feeder&feeder=fa&token=" + u.token)
	b.waitForElement(`[aria-label="Recent events"]`, "Older events are not shown")
}
