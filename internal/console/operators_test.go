package console_test

import (
	"testing"

	"github.com/chromedp/chromedp"
)

// openProposedPlan shows feeder M2, which is in advisory mode, with the plan for a fault in b1.
func openProposedPlan(t *testing.T) (*browser, *utility) {
	b, u := openMillbrook(t)
	u.setMode("M2", "advisory")
	u.injectFault("b1")
	b.openPage(u.url + "/#view=feeder&feeder=M2")
	b.waitForElement(`.plan[data-state="proposed"]`, "Restores 400 customers on M2")
	return b, u
}

func TestRejectedPlanIsShownConsistently(t *testing.T) {
	b, u := openProposedPlan(t)
	b.clickElement(".plan button", "Reject")
	b.confirmDialog("backup is under inspection")

	b.waitForElement(`.plan[data-state="cancelled"] li .chip`, "cancelled")
	b.expectAbsent(`.plan[data-state="cancelled"] li .chip`, "failed")

	const alarm = `#alarms [data-key="fault/b0"]`
	b.waitForElement(alarm+" .repair", "more needs the release of the hold on")
	u.waitForOutput(
		`b0 .* [1-9]\d* +the release of the hold on .*b2.*; an approval, since the mode of feeder M2 is advisory`,
		"repairs",
	)

	b.waitForElement(alarm+" .next", "before a crew starts work")
	b.waitForElement(`[aria-label="Dead segments"] tr[data-key="b0"] .next`, "before a crew starts work")
	b.expectAbsent(`[aria-label="Dead segments"]`, "send a crew")
}

func TestLoserOfARaceToApproveIsToldWhoApproved(t *testing.T) {
	b, u := openProposedPlan(t)
	b.clickElement(".plan button", "Approve")
	b.waitForElement("#confirmation .verdict.ready", "")
	proposed := u.waitForOutput(`(\d+) +(\d+) .*proposed`, "plans")
	u.runCommand("plans", "approve", proposed[1], "--version", proposed[2])
	b.clickElement("#confirmation button:enabled", "Confirm")
	b.waitForElement("#confirmation .verdict.refused", "admin approved it")
}

func TestRepairBehindASilentSwitchNamesTheRadioAndKeepsItsRank(t *testing.T) {
	b, u := startBrowser(t), startUtility(t, buildLine(t, `, "remote": false`))
	b.openPage(u.url + "/#token=" + u.token)
	u.injectFault("b1")
	u.injectFault("a1")
	b.waitForElement(`#alarms [data-key="fault/a1"] .repair`, "restores 300 customers")
	u.injectEvent(`{"at_s": 0, "type": "radio_down", "switches": ["cba"]}`)
	b.waitForElement(`#alarms [data-key="fault/a1"] .repair`, "Supply for 300 more needs the radio of cba")
	b.waitForElement(`#alarms [data-key="fault/a1"] .rank`, "Repair 1")
}

func TestPageControls(t *testing.T) {
	b, u := startBrowser(t, chromedp.Flag("blink-settings", "minimumFontSize=22")), startMillbrook(t)
	b.openPage(u.url + "/#token=" + u.token)
	b.waitForElement("#header .stop:enabled", "Stop all closing")

	t.Log("Large text clips no control of the header.")
	if !evaluateScript[bool](b, `[...document.querySelectorAll("#header button")].every((button) =>
		button.scrollWidth <= button.clientWidth && button.getBoundingClientRect().right <= innerWidth)`) {
		t.Error("a button of the header is clipped at a font size of 22 px")
	}

	t.Log("The forecast is checked only once it is typed.")
	b.clickElement("button.control:enabled", "Set forecast")
	b.waitForElement("#confirmation .verdict", "Type a value")
	b.expectAbsent("#confirmation button:enabled", "Confirm")
	b.typeText("#action-number", "1.25")
	b.waitForElement("#confirmation .effect", "1.25")
	b.waitForElement("#confirmation .verdict.ready", "The check passed")
	b.clickElement("#confirmation button", "Cancel")

	t.Log("A selection in the diagram replaces the bus that was typed before it.")
	b.openPage(u.url + "/#view=feeder&feeder=M2&segment=b1")
	b.waitForElement(`#simulator-bus[placeholder="b1"]`, "")
	b.typeText("#simulator-bus", "a1")
	b.openPage(u.url + "/#view=feeder&feeder=M2&segment=b2")
	b.waitForElement(`#simulator-bus[placeholder="b2"]`, "")
	b.clickElement("#simulator button", "Inject fault")
	b.waitForElement("#simulator span", "A fault began at b2.")
}

// Each stream takes 3 s for its first message. The handler compresses the messages if the page accepts that,
// as the replica does with long ones.
func TestOverviewArrivesOverASlowLink(t *testing.T) {
	b, u := openMillbrook(t)
	b.waitForElement("#header .stop:enabled", "")
	evaluateScript[bool](b, `const nativeFetch = fetch;
		window.fetch = async (path, options) => {
			const response = await nativeFetch(path, options);
			if (!path.endsWith("/WatchOverview")) return response;
			const reader = response.body.getReader();
			let bytes = [];
			const getEnd = () => 5 + new DataView(Uint8Array.from(bytes.slice(1, 5)).buffer).getUint32(0);
			while (bytes.length < 5 || bytes.length < getEnd()) bytes = [...bytes, ...(await reader.read()).value];
			bytes = bytes.slice(0, getEnd());
			if (options.headers["Connect-Accept-Encoding"] === "gzip") {
				const stream = new Blob([Uint8Array.from(bytes.slice(5))]).stream().pipeThrough(new CompressionStream("gzip"));
				const body = new Uint8Array(await new Response(stream).arrayBuffer());
				bytes = [1, 0, 0, body.length >> 8, body.length & 255, ...body];
				document.title = "compressed";
			}
			const chunkBytes = Math.ceil(bytes.length / 7);
			return new Response(new ReadableStream({ async pull(controller) {
				await new Promise((resolve) => setTimeout(resolve, 500));
				options.signal.throwIfAborted();
				controller.enqueue(Uint8Array.from(bytes.splice(0, chunkBytes)));
			} }));
		};
		document.dispatchEvent(new Event("visibilitychange"))`)
	b.waitForElement("title", "compressed")
	u.runCommand("closing", "stop")
	b.waitForElement("#header .stop", "Resume closing")
}
