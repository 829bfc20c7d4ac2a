package console_test

import (
	"bytes"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"fenmark.example/fenmark/api/client"
	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/cluster/clustertest"
)

// placeTag returns the id of a confirmed do-not-energize tag.
func (u *utility) placeTag(bus, reason string) string {
	u.Helper()
	return strings.Fields(u.runCommand("tags", "place", "--bus", bus, "--reason", reason))[1]
}

func TestDangersAreTheTopAlarms(t *testing.T) {
	b, u := openMillbrook(t)
	u.runCommand("closing", "stop") // This raises the alarm that would otherwise come first.

	t.Log("Opening a switch says whom it drops, and the hold shows everywhere.")
	b.searchFor("LBS2")
	b.clickElement(".selection button", "Open")
	b.waitForElement("#confirmation .effect.warning", "Opening LBS2 drops 1 customer on M1 (a8)")
	b.confirmDialog("work at the hospital")
	b.waitForElement(`.diagram-frame [data-segment="a8"]`, "dead, held")
	b.waitForElement(`.diagram-frame [data-switch="LBS2"] .state`, "held")
	b.waitForElement(`.alarm[data-kind="held_switch"] button`, "Release hold")
	u.waitForOutput(`LBS2 +open +closed +held`, "switches")

	t.Log("A crew energizes a tagged segment by hand.")
	tag := u.placeTag("hosp", "crew 7")
	b.expectAbsent(".danger-bar", "")
	u.moveByHand("LBS2", "closed")
	b.waitForElement(`.queue > :first-child[data-kind="tagged_live"]`, `Segment a8 is LIVE under tag `+tag+` of admin ("crew 7")`)
	b.waitForElement(".danger-bar", "Warn the crew. Open LBS2.")
	b.waitForElement(`.diagram-frame [data-segment="a8"] .tag`, "LIVE")
	b.saveScreenshot("danger")
	u.waitForOutput(`TEXT\nDANGER +tagged_live`, "alarms")
	u.waitForOutput(`a8 was energized under a do-not-energize tag`, "history")
	u.runCommand("tags", "release", tag)

	t.Log("A crew parallels two sources by hand, and the alarm's control ends that.")
	u.moveByHand("TIE1", "closed")
	b.waitForElement(`.queue > :first-child[data-kind="paralleled"]`, "Sources MILL-T1 and OAK-T1 are paralleled through TIE1")
	b.clickElement(".danger-bar button", "Open switch")
	b.waitForElement("#confirmation .effect", "Opening TIE1 drops no customers")
	b.confirmDialog("break the parallel")
	b.waitForElement("#dangers:empty", "")

	t.Log("Tagging a live segment says so, and needs a real reason.")
	b.searchFor("a2")
	b.clickElement(".selection button", "Place tag")
	b.waitForElement("#confirmation .effect.warning", "Segment a2 is LIVE")
	b.typeText("#action-reason", "   \r")
	b.waitForElement("#confirmation[open]:has(.verdict.ready) #action-reason:invalid", "")
	output, _ := u.buildCommand("tags", "place", "--bus", "a2", "--reason", "   ").CombinedOutput()
	expectMatch(t, string(output), "only white space")
	expectMatch(t, u.runCommand("tags"), `^TAG[^\n]*\n$`)
	expectMatch(t, u.runCommand("tags", "place", "--bus", "a3"), "warning: Segment a2 is LIVE")
}

func TestUnconfirmedTagAndUnknownSupplyAreShown(t *testing.T) {
	b, u := openMillbrook(t)
	u.runCommand("tags", "place", "--switch", "R1")
	u.injectEvent(`{"at_s": 0, "type": "radio_down", "substation": "MILL"}`)
	u.injectFault("a3")
	b.waitForElement(`[aria-label="Dead segments"]`, "The supply of 1,441 customers in 6 segments is unknown")
	b.expectAbsent("#view", "Every segment")
	b.waitForElement(`.alarm[data-kind="collector_down"]`, "the supply of 2,441 customers is unknown")
	b.waitForElement("#customers-out", "≥ 0")

	b.searchFor("LBS1")
	b.confirmControl("Place tag", "crew 2")
	b.waitForElement(`.diagram-frame [data-switch="LBS1"] .tag.unconfirmed`, "TAG PENDING")
	b.waitForElement(`.diagram-frame [data-switch="R1"] .tag.tagged`, "TAG")
	b.saveScreenshot("unknown")
	b.clickElement("nav a", "Overview")
	b.waitForElement(".tile", "2,441 unknown")
}

func TestReleaseNamesTheCrewAndFocusStaysWithItsRow(t *testing.T) {
	b, u := openMillbrook(t)
	var tags []string
	for _, crew := range []string{"crew 1", "crew 2", "crew 3 replacing the crossarm and restringing conductors between the transformer and the riverside", "crew 4"} {
		tags = append(tags, u.placeTag("a1", crew))
	}
	b.clickElement("nav a", "Tags")
	b.waitForElement(`[aria-label="All tags"]`, "4 tags")
	b.saveScreenshot("tags")
	expectFocus := func(expected string) {
		t.Helper()
		if actual := evaluateScript[string](b, `document.activeElement.closest("tr, .alarm")?.dataset.key ?? ""`); actual != expected {
			t.Errorf("the focus is in the row %q, expected %q", actual, expected)
		}
	}
	evaluateScript[bool](b, `%s.querySelector("button").focus(); true`, buildFinder("tr", "crew 2"))
	u.runCommand("tags", "release", tags[0])
	b.waitForElement(`[aria-label="All tags"]`, "3 tags")
	expectFocus(tags[1])
	u.runCommand("tags", "release", tags[1])
	b.waitForElement(`[aria-label="All tags"]`, "2 tags")
	expectFocus("")

	t.Log("A tag that has become the last one since the dialog opened needs another confirmation.")
	b.clickElement(`tr[data-key="`+tags[2]+`"] button`, "Release")
	b.waitForElement("#confirmation", "crew 3 replacing")
	b.waitForElement("#confirmation", `still carries tag `+tags[3]+` of admin ("crew 4")`)
	u.runCommand("tags", "release", tags[3])
	b.clickElement("#confirmation button:enabled", "Confirm")
	b.waitForElement("#confirmation[open] .effect.warning", "the LAST tag on segment a0")
	b.saveScreenshot("release")
	expectMatch(t, u.runCommand("tags"), "crew 3")
	b.confirmDialog("clear")

	t.Log("Enter opens the focused incident after a more urgent one has arrived.")
	u.injectFault("b3")
	b.waitForElement(`.queue > :first-child[data-kind="repair"]`, "Fault in b2")
	evaluateScript[bool](b, `document.querySelector(".queue a").focus(); true`)
	u.injectFault("hosp")
	b.waitForElement(`.queue > :first-child[data-kind="repair"]`, "Fault in a8")
	expectFocus("fault/b2")
	check(t, chromedp.Do(b.ctx, chromedp.KeyEvent("\r")))
	b.waitForElement("h1", "Feeder M2")
}

// lossyProxy stands between the browser and the console. A tag's release takes its link down.
type lossyProxy struct {
	next http.Handler
	// deliversRelease loses only the response to the release, not the request.
	isDown, deliversRelease atomic.Bool
	releaseCount            atomic.Int32
	releaseBody             atomic.Value
}

func (p *lossyProxy) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body)
	request.Body = io.NopCloser(bytes.NewReader(body))
	if strings.HasSuffix(request.URL.Path, "/ReleaseTag") && !bytes.Contains(body, []byte("dryRun")) {
		if p.deliversRelease.Load() {
			p.next.ServeHTTP(httptest.NewRecorder(), request)
		}
		p.releaseBody.Store(string(body))
		p.releaseCount.Add(1)
		p.isDown.Store(true)
	}
	if p.isDown.Load() {
		panic(http.ErrAbortHandler)
	}
	p.next.ServeHTTP(writer, request)
}

func TestCancelStopsASentWriteAndReportsItsOutcome(t *testing.T) {
	b, u := startBrowser(t), startMillbrook(t)
	target, err := url.Parse(u.url)
	check(t, err)
	proxy := &lossyProxy{next: httputil.NewSingleHostReverseProxy(target)}
	server := httptest.NewServer(proxy)
	defer server.Close()
	defer b.openPage("about:blank")
	u.placeTag("a1", "crew 7")
	b.openPage(server.URL + "/#view=tags&token=" + u.token)
	releaseAndCancel := func() {
		t.Helper()
		b.clickElement("button.control:enabled", "Release tag")
		b.clickElement("#confirmation[open] button:enabled", "Confirm")
		clustertest.WaitUntil(t, "the release is sent", proxy.isDown.Load)
		b.clickElement("#confirmation[open] button", "Cancel")
		b.waitForElement(".notice-bar.pending", "UNKNOWN")
		time.Sleep(500 * time.Millisecond) // An attempt may have been under way.
		proxy.isDown.Store(false)
	}

	releaseAndCancel()
	releaseCount := proxy.releaseCount.Load()
	b.waitForElement(".notice-bar", "It did not take effect")
	replica := u.client.Replica(0)
	expectMatch(t, readResponse(t, replica.Do, replica.URL()+"/leader/fenmark.v1.SupervisorService/ReleaseTag", proxy.releaseBody.Load().(string)), "^400.*was cancelled")
	expectMatch(t, u.runCommand("tags"), "crew 7")
	if count := proxy.releaseCount.Load(); count != releaseCount {
		t.Errorf("the page sent the release %d more times after Cancel", count-releaseCount)
	}

	proxy.deliversRelease.Store(true)
	releaseAndCancel()
	b.waitForElement(".notice-bar.warning", "TOOK EFFECT")
	b.waitForElement("#view", "No tags")
	b.saveScreenshot("cancelled")
}

func (u *utility) findLeader() int {
	u.Helper()
	status, err := u.client.GetStatus(u.Context(), &fenmarkv1.GetStatusRequest{})
	check(u, err)
	return int(status.Leader)
}

// openReplica starts a browser at the HTTPS address of the replica with that index.
func (u *utility) openReplica(index int, fragment string) *browser {
	t := u.T
	t.Helper()
	profile, err := client.LoadProfile(u.profile)
	check(t, err)
	// Chromium takes no authority from a flag. So the test verifies the certificate for the address, and has Chromium trust its key.
	address, roots := profile.Replicas[index], x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(profile.CACertificate))
	connection, err := tls.Dial("tcp", address, &tls.Config{RootCAs: roots})
	check(t, err)
	keyHash := sha256.Sum256(connection.ConnectionState().PeerCertificates[0].RawSubjectPublicKeyInfo)
	check(t, connection.Close())
	b := startBrowser(t, chromedp.Flag("ignore-certificate-errors-spki-list", base64.StdEncoding.EncodeToString(keyHash[:])))
	b.openPage("https://" + address + "/#" + fragment)
	return b
}

func TestIdentityAtAFollowersOwnAddress(t *testing.T) {
	u := startMillbrook(t)
	b := u.openReplica((u.findLeader()+1)%u.client.ReplicaCount(), "token="+u.addToken("alice", "operator"))
	b.waitForElement("#caller", "alice")
	evaluateScript[string](b, `location.hash = "token=%s"`, u.addToken("bob", "operator"))
	b.waitForElement("#caller", "bob")
	b.waitForElement(".notice-bar", "now acts as bob, not as alice")
	b.clickElement("button.control:enabled", "Set forecast")
	b.typeText("#action-number", "1.4")
	b.confirmDialog("cold evening")
	b.waitForElement(`[aria-label="Load forecast"]`, "1.4 × nominal load")
	u.waitForOutput("bob set the forecast to 1.4", "history", "--audit")

	t.Log("A follower's queue names a cause that only the leader knows.")
	u.injectFault("a1")
	b.waitForElement(`.alarm[data-kind="unrestored"]`, "lower the forecast")
	b.clickElement(`.alarm[data-kind="unrestored"] a`, "")
	b.waitForElement(`[aria-label="Dead segments"]`, "lower the forecast")
	b.saveScreenshot("limit")

	b.clickElement("#caller button", "Sign out")
	b.waitForElement("#sign-in[open]", "")
	b.expectAbsent("body", "Feeder M1")
	if count := evaluateScript[int](b, "sessionStorage.length"); count != 0 {
		t.Errorf("the tab stores %d values after the sign-out, expected 0", count)
	}
}

func TestUnconfirmedOutageIsShownInTheTotals(t *testing.T) {
	b, u := openMillbrook(t)
	u.moveByHand("LBS2", "open")
	b.waitForElement(`.diagram-frame [data-segment="a8"]`, "dead, held")
	u.injectEvent(`{"at_s": 0, "type": "radio_down", "substation": "MILL"}`)
	u.injectEvent(`{"at_s": 0, "type": "radio_down", "substation": "OAK"}`)
	b.clickElement("nav a", "Overview")
	b.waitForElement("#customers-out", "≈ 1")
	b.waitForElement("#view", "Outage unconfirmed for 1 customer")
}
