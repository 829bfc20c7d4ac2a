package console_test

import (
	"fmt"
	"strings"
	"testing"
)

// captureDownloads puts the text of each later download into the page's title.
func (b *browser) captureDownloads() {
	b.Helper()
	evaluateScript[bool](b, `URL.createObjectURL = (blob) => { blob.text().then((text) => { document.title = text; }); return ""; }; HTMLAnchorElement.prototype.click = () => {}; true`)
}

// interceptCalls passes each later call of method to handler, a JavaScript function of a function that sends the call, and of the request's body.
func (b *browser) interceptCalls(method, handler string) {
	b.Helper()
	evaluateScript[bool](b, `window.nativeFetch ??= fetch;
		window.fetch = (path, options) => path.endsWith(%q) ? (%s)(() => nativeFetch(path, options), options.body) : nativeFetch(path, options); true`, "/"+method, handler)
}

func TestHistoryView(t *testing.T) {
	sharedBrowser, sharedUtility := openMillbrook(t)
	runCase := func(name string, run func(*browser, *utility)) {
		t.Run(name, func(t *testing.T) {
			b, u := &browser{t, sharedBrowser.ctx}, *sharedUtility
			u.T = t
			b.openPage("about:blank")
			b.openPage(u.url + "/#view=history&token=" + u.token)
			b.waitForElement(`[aria-label="Events"]`, "crew north")
			b.captureDownloads()
			run(b, &u)
		})
	}
	firstTag := sharedUtility.placeTag("a1", "crew north")
	for tag := ""; !strings.HasPrefix(tag, firstTag); {
		tag = sharedUtility.placeTag("b1", "crew "+firstTag)
	}

	runCase("the export takes a typed filter", func(b *browser, _ *utility) {
		b.typeText("#event-filter", "north")
		b.clickOnce("button", "Export CSV")
		b.waitForElement("head title", "crew north")
		b.expectAbsent("head title", "segment b0")
		b.waitForElement(`[aria-label="Events"] tbody > :first-child`, "crew north")
	})
	runCase("the audit log takes a typed filter", func(b *browser, _ *utility) {
		b.typeText("#event-filter", "north")
		b.clickOnce(".selector a", "Audit log")
		b.waitForElement(".selector .current", "Audit log")
		b.waitForElement(`[aria-label="Events"] tbody > :only-child`, "crew north")
	})
	runCase("a tag's id selects no other tag", func(b *browser, _ *utility) {
		b.clickElement(".selector a", "Audit log")
		b.waitForElement(".selector .current", "Audit log")
		b.typeText("#event-filter", "tag "+firstTag+"\r")
		b.waitForElement(`[aria-label="Events"] tbody > :only-child`, "crew north")
	})
	runCase("the report is downloaded", func(b *browser, _ *utility) {
		b.clickElement("button", "Download HTML")
		b.waitForElement("head title", "SAIDI")
	})
	runCase("a failed load replaces the list", func(b *browser, _ *utility) {
		b.interceptCalls("ListEvents", `async () => new Response("the store has failed", {status: 500})`)
		b.waitForElement(`[aria-label="Events"]`, "The events are unavailable: the store has failed")
		b.expectAbsent(`[aria-label="Events"]`, "crew north")
	})
	runCase("a reason cannot reorder other text", func(b *browser, u *utility) {
		const override = "\u202e"
		tag := u.placeTag("c1", "crew "+override+"south")
		u.runCommand("closing", "stop", "--reason", override+"storm")
		b.waitForElement(`[aria-label="Events"]`, "storm")
		b.waitForElement("#alarms", "south")
		b.expectAbsent("body", override)
		for _, command := range []string{"alarms", "tags", "mode", "switches close TIE1", "tags release " + tag, "history --audit"} {
			output, _ := u.buildCommand(strings.Fields(command)...).CombinedOutput()
			expectNoText(u.T, string(output), override)
		}
		b.waitForElement(`[aria-label="Events"]`, `("crew \u202esouth") on segment c0`)
		b.clickElement("button", "Export CSV")
		b.waitForElement("head title", `(""crew \u202esouth"") on segment c0`)
	})
}

func TestRevokedTokenLeavesOnlyTheSignInDialog(t *testing.T) {
	b, u := startBrowser(t), startMillbrook(t)
	b.openPage(u.url + "/#token=" + u.addToken("alice", "operator"))
	b.clickElement("button.control:enabled", "Stop all closing")
	u.runCommand("admin", "token", "revoke", "--dir", u.getClusterDirectory(), "alice")
	b.waitForElement("#sign-in[open]", "revoked")
	b.advanceClock(10)
	b.expectAbsent("#confirmation[open], #header *, #banner *, #view *, #alarms *, #simulator *", "")
}

// advanceClock moves the page's monotonic clock forward, and waits for a redraw.
func (b *browser) advanceClock(seconds int) {
	b.Helper()
	evaluateScript[bool](b, `{
		const readClock = performance.now.bind(performance);
		performance.now = () => readClock() + %d * 1000;
		new Promise((resolve) => setTimeout(() => resolve(true), 600));
	}`, seconds)
}

func TestSimulatorMessageEndsWithItsOutage(t *testing.T) {
	b, _ := openMillbrook(t)
	b.typeText("#simulator-substation", "OAK")
	b.clickElement("#simulator button", "Drop radio")
	b.waitForElement("#simulator", "The radio of OAK is down")
	b.advanceClock(30)
	b.expectAbsent("#simulator", "is down")
}

func TestTaggedSegmentIsDeadOnlyOnAFreshReadingAfterConfirmation(t *testing.T) {
	b, u := startBrowser(t), startLine(t, "")
	u.injectFault("a3")
	u.waitForOutput(`sa3 +open`, "switches")
	u.waitForOutput(`^SEGMENT.*\na3 `, "outages")
	tag := u.placeTag("a3", "crew 7")
	b.openPage(u.url + "/#view=feeder&feeder=fa&segment=a3&token=" + u.token)
	expectUnknown := func(tagSymbol string) {
		t.Helper()
		b.waitForElement(`[data-segment="a3"] .tag`, tagSymbol)
		b.waitForElement(`[data-segment="a3"] .state`, "unknown")
		b.expectAbsent(".selection", "Dead since")
		b.expectAbsent(`[aria-label="Evidence"]`, "a3 dead")
		b.saveScreenshot("unproved")
	}
	b.waitForElement(".selection", "Dead since")

	t.Log("The page's data is stale.")
	b.interceptCalls("GetFeeder", `async () => new Response("", {status: 503})`)
	expectUnknown("TAG: UNKNOWN")
	b.interceptCalls("GetFeeder", `(send) => send()`)
	b.waitForElement(".selection", "Dead since")

	t.Log("No controller reports the voltage.")
	u.injectEvent(`{"at_s": 0, "type": "radio_down", "switches": ["tab"]}`)
	u.injectEvent(`{"at_s": 0, "type": "radio_down", "switches": ["sa3"], "for_s": 10}`)
	expectUnknown("TAG: UNKNOWN")
	b.waitForElement(".selection", "Dead since")

	t.Log("The reading is fresh, and the only tag is not confirmed.")
	u.runCommand("tags", "release", tag)
	u.injectEvent(`{"at_s": 0, "type": "uplink_down", "switches": ["sa3"], "direction": "down"}`)
	u.injectEvent(`{"at_s": 0, "type": "replica_kill", "replicas": ["follower"]}`)
	b.waitForElement("#majority", "2 of 3")
	b.clickElement(".selection button", "Place tag")
	b.confirmDialog("crew 8")
	expectUnknown("TAG PENDING")
}

func TestWarningOfTheCommittedWriteIsShown(t *testing.T) {
	b, u := openMillbrook(t)
	first, second := u.placeTag("a1", "crew 1"), u.placeTag("a1", "crew 2")
	// The second tag is released between the last dry run and the write.
	b.interceptCalls("ReleaseTag", fmt.Sprintf(`async (send, body) => {
		if (!body.includes("dryRun")) await nativeFetch(path, {...options, body: '{"id": %s}'});
		return send();
	}`, second))
	b.confirmControl("Release tag "+first, "clear")
	b.waitForElement(".notice-bar.warning", "the LAST tag on segment a0")
}
