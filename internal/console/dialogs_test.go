package console_test

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"

	"fenmark.example/fenmark/internal/cluster/clustertest"
	"fenmark.example/fenmark/internal/grid"
)

// writeFilter is a proxy that loses the writes of one method while isLosing is set. Dry runs and queries pass.
type writeFilter struct {
	next   http.Handler
	method string
	// deliversWrite loses only the response, and every later call of method.
	deliversWrite bool
	isLosing      atomic.Bool
	lostCount     atomic.Int32
}

func (f *writeFilter) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body)
	request.Body = io.NopCloser(bytes.NewReader(body))
	if isWrite := !bytes.Contains(body, []byte("dryRun")); f.isLosing.Load() &&
		strings.HasSuffix(request.URL.Path, "/"+f.method) && (isWrite || f.lostCount.Load() > 0) {
		if isWrite && f.deliversWrite {
			response := httptest.NewRecorder()
			if f.next.ServeHTTP(response, request); response.Code != http.StatusOK {
				panic(http.ErrAbortHandler)
			}
		}
		f.lostCount.Add(1)
		panic(http.ErrAbortHandler)
	}
	f.next.ServeHTTP(writer, request)
}

// openThroughFilter opens the console of u through filter, which starts to lose writes.
func (u *utility) openThroughFilter(filter *writeFilter, fragment string) *browser {
	u.Helper()
	target, err := url.Parse(u.url)
	check(u, err)
	filter.next = httputil.NewSingleHostReverseProxy(target)
	filter.isLosing.Store(true)
	server := httptest.NewServer(filter)
	u.Cleanup(server.Close)
	b := startBrowser(u.T)
	b.openPage(server.URL + "/#" + fragment + "&token=" + u.token)
	return b
}

func (u *utility) jamSwitch(id string) {
	u.Helper()
	u.injectEvent(`{"at_s": 0, "type": "switch_stuck", "switches": ["` + id + `"]}`)
}

func TestCancelledOpenThatWasLoggedAndFailedIsNotCalledDone(t *testing.T) {
	u, filter := startLine(t, ""), &writeFilter{method: "OperateSwitch", deliversWrite: true}
	u.jamSwitch("sa3")
	b := u.openThroughFilter(filter, "view=feeder&feeder=fa&switch=sa3")
	b.clickElement(".selection button.control:enabled", "Open")
	b.clickElement("#confirmation[open] button:enabled", "Confirm")
	clustertest.WaitUntil(t, "the open is logged", func() bool { return filter.lostCount.Load() > 0 })
	b.clickElement("#confirmation[open] button", "Cancel")
	b.waitForElement(".notice-bar.warning", "FAILED; sa3 is NOT confirmed open")
	b.expectAbsent(".notice-bar", "TOOK EFFECT")
}

func TestFailedOpenHasANoticeAnAlarmAndAnExitStatus(t *testing.T) {
	b, u := startBrowser(t), startLine(t, "")
	u.jamSwitch("sa3")
	u.jamSwitch("sa2")
	b.openPage(u.url + "/#view=feeder&feeder=fa&switch=sa3&token=" + u.token)
	b.clickElement(".selection button.control:enabled", "Open")
	b.confirmDialog("crew 7")
	b.waitForElement(".notice-bar.warning", "FAILED; sa3 is NOT confirmed open")
	b.waitForElement(`.alarm[data-kind="move_failed"]`, "request to open sa3 FAILED")

	output, err := u.buildCommand("switches", "open", "sa2", "--timeout", "60s").CombinedOutput()
	if exit := new(exec.ExitError); !errors.As(err, &exit) || exit.ExitCode() != 3 {
		t.Errorf("the failed open ended with %v, expected exit status 3", err)
	}
	expectMatch(t, string(output), `switch sa2 is NOT confirmed open.*ended as failed`)
	expectMatch(t, u.runCommand("switches", "open", "cbb", "--timeout", "60s"), `plan \d+ has opened cbb`)
	u.moveByHand("sa3", "open")
	clustertest.WaitUntil(t, "the alarm of sa3 ends", func() bool { return !b.hasElement("#alarms", "open sa3 FAILED") })
}

func TestSwitchOffersOnlyAReleaseThatEndsItsHold(t *testing.T) {
	b, u := startBrowser(t), startLine(t, "")
	u.runCommand("closing", "stop")
	u.runCommand("switches", "open", "sa2")
	u.runCommand("switches", "open", "sa3")
	u.waitForOutput(`(?s)a2 .* held.*a3 .* held`, "outages")
	b.openPage(u.url + "/#view=feeder&feeder=fa&switch=sa3&token=" + u.token)
	b.waitForElement(".selection", "Both sides are held")
	b.expectAbsent(".selection button", "Release hold")
	u.waitForOutput(`sa3 stays held until both a2 and a3 are released`, "alarms")
	expectMatch(t, u.runCommand("outages", "release-hold", "a3"), `Switch sa3 stays held until a2 is released too`)

	b.clickElement(".selection button.control:enabled", "Release hold")
	b.waitForElement("#confirmation .effect", "Automation may then close sa2 and sa3")
	b.confirmDialog("the crew is clear")
	u.waitForOutput(`sa3 +open +closed *\n`, "switches")
}

func TestRepeatOfALostReleaseIsCheckedAgain(t *testing.T) {
	u, filter := startLine(t, ""), &writeFilter{method: "ReleaseTag"}
	first, second := u.placeTag("a2", "crew 1"), u.placeTag("a2", "crew 2")
	b := u.openThroughFilter(filter, "view=tags")
	b.clickElement(`tr[data-key="`+first+`"] button:enabled`, "Release")
	b.waitForElement("#confirmation .effect", "still carries tag "+second)
	b.clickElement("#confirmation[open] button:enabled", "Confirm")
	b.waitForElement("#confirmation .verdict.unknown", "The outcome is unknown")
	u.runCommand("tags", "release", second)
	filter.isLosing.Store(false)
	b.clickElement("#confirmation[open] button:enabled", "Confirm")
	b.waitForElement("#confirmation[open]:has(.verdict.ready) .effect.warning", "the LAST tag on segment a2")
	expectMatch(t, u.runCommand("tags"), "crew 1")
	b.confirmDialog("clear")
	b.waitForElement("#view", "No tags")
}

func TestRepeatOfAReleaseWhoseResponseWasLostSucceeds(t *testing.T) {
	u, filter := startLine(t, ""), &writeFilter{method: "ReleaseTag", deliversWrite: true}
	u.placeTag("a2", "crew 1")
	b := u.openThroughFilter(filter, "view=tags")
	b.clickElement("button.control:enabled", "Release tag")
	b.clickElement("#confirmation[open] button:enabled", "Confirm")
	b.waitForElement("#confirmation .verdict.unknown", "The outcome is unknown")
	filter.isLosing.Store(false)
	b.clickElement("#confirmation[open] button:enabled", "Confirm")
	b.waitForElement("#confirmation:not([open])", "")
	b.expectAbsent(".notice-bar", "")
}

// startLineWithFuses is startLine with the fused laterals x1 and x2 on a2.
func startLineWithFuses(t *testing.T) *utility {
	network := buildLine(t, "")
	for _, bus := range []string{"x1", "x2"} {
		network.Buses = append(network.Buses, grid.BusRecord{ID: bus, KW: 10})
		network.Switches = append(network.Switches, grid.SwitchRecord{ID: "fuse-" + bus, Kind: "fuse", From: "a2", To: bus})
	}
	return startUtility(t, network)
}

func TestFaultBehindAFuseUnderALiveLineTagIsADanger(t *testing.T) {
	u := startLineWithFuses(t)
	u.runCommand("tags", "place", "--bus", "x1", "--live-line", "--reason", "crew 7")
	u.injectFault("x1")
	u.waitForOutput(`DANGER +live_line_fault.*A fault may lie in segment x1, under live-line tag.*crew 7`, "alarms")
}

func TestAttestationKeepsTheWarningOfALiveSegment(t *testing.T) {
	output := startLineWithFuses(t).runCommand("tags", "place", "--bus", "x1", "--open-fuse", "fuse-x1", "--dry-run")
	expectMatch(t, output, `(?s)warning: Segment x1 (is|may be) LIVE.*Records fuse-x1 as open`)
}

func TestOpenDialogFollowsATripAndAsksAgain(t *testing.T) {
	b, u := startBrowser(t), startLine(t, "")
	b.openPage(u.url + "/#view=feeder&feeder=fa&segment=a2&token=" + u.token)
	b.clickElement(".selection button.control:enabled", "Live-line tag")
	b.waitForElement("#confirmation .effect", "Segment a2 stays LIVE")
	u.injectFault("a2")
	b.waitForElement("#confirmation .effect", "Segment a2 has LOST SUPPLY")
	b.typeText("#action-reason", "crew 7")
	b.clickElement("#confirmation[open] button:enabled", "Confirm")
	b.waitForElement("#confirmation[open] .verdict.ready", "the effect is now different")
	expectNoText(t, u.runCommand("tags"), "crew 7")
}

func TestCompletionDialogKeepsANewerMark(t *testing.T) {
	b := startBrowser(t)
	u, _ := startLineWithManualSwitches(t)
	id := regexp.MustCompile(`with id (\d+)`).FindStringSubmatch(u.runCommand("orders", "open", "--step", "sa3=open"))[1]
	b.openPage(u.url + "/#view=orders&token=" + u.token)
	b.clickElement("button.control:enabled", "Complete")
	b.waitForElement("#confirmation .effect", "switch sa3 is OPEN")
	for _, position := range []string{"open", "closed"} {
		u.moveByHand("sa3", position)
		if u.runCommand("switches", "mark", "sa3", position); position == "open" {
			b.waitForElement(`[aria-label="Open orders"] td`, "open sa3 (marked)")
		}
	}
	b.clickElement("#confirmation[open] button:enabled", "Confirm")
	b.waitForElement("#confirmation[open] .verdict.refused", "contradicts its last step in order "+id)

	t.Log("A dialog that opens after the contradicting mark can state the position.")
	b.clickElement("#confirmation[open] button", "Cancel")
	const step = `[aria-label="Open orders"] td .text`
	clustertest.WaitUntil(t, "the step is listed as unmarked", func() bool {
		return evaluateScript[string](b, "%s?.textContent ?? ''", buildFinder(step, "open sa3")) == "open sa3"
	})
	b.clickElement("button.control:enabled", "Complete")
	b.selectOption(0, "closed")
	b.waitForElement("#confirmation .effect", "switch sa3 is CLOSED")
	b.confirmDialog("the crew closed it again")
	b.waitForElement(`[aria-label="Open orders"]`, "No order is open.")
	u.waitForOutput(`sa3 .*last known closed`, "switches")
}

func TestReloadSettlesAWriteInDoubt(t *testing.T) {
	u, filter := startLine(t, ""), &writeFilter{method: "ReleaseTag", deliversWrite: true}
	u.placeTag("a2", "crew 1")
	b := u.openThroughFilter(filter, "view=tags")
	b.clickElement("button.control:enabled", "Release tag")
	b.clickElement("#confirmation[open] button:enabled", "Confirm")
	b.waitForElement("#confirmation .verdict.unknown", "The outcome is unknown")
	check(t, chromedp.Do(b.ctx, chromedp.Reload()))
	b.waitForElement(".notice-bar.warning", "TOOK EFFECT")
}
