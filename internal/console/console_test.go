package console_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/demo"
	"fenmark.example/fenmark/internal/sim/generate"
)

func expectMatch(t *testing.T, text, pattern string) {
	t.Helper()
	if !regexp.MustCompile("(?s)" + pattern).MatchString(text) {
		t.Errorf("the text does not match %s:\n%s", pattern, text)
	}
}

func (b *browser) searchFor(id string) {
	b.Helper()
	b.typeText("#search", id+"\r")
	b.waitForElement(".diagram-frame .selected", id)
}

func TestOperatorHandlesAStorm(t *testing.T) {
	b := startBrowser(t)
	model, script, err := demo.Build(time.Minute)
	check(t, err)
	var buses []string // Each has a segment with a tie behind it.
	for _, event := range script.Events {
		if event.Type == scenario.Fault {
			buses = append(buses, event.Bus)
		}
	}
	u := startUtility(t, model.Network())
	b.openPage(u.url + "/#token=" + u.token)
	b.waitForElement("#majority", "3 of 3")

	t.Log("A fault goes from the trip to the restoration.")
	b.searchFor(buses[0])
	b.clickElement("#simulator button", "Inject fault")
	b.waitForElement(fmt.Sprintf(`[data-segment=%q][data-state="faulted"]`, buses[0]), "")
	b.waitForElement(`[data-state="backfed"]`, "via")
	b.waitForElement(`.plan[data-state="applied"]`, "close")
	b.clickElement(`#alarms .alarm[data-kind="repair"] a`, buses[0])
	b.waitForElement(`[aria-label^="Timeline"]`, "applied")
	// The newest event is first. The reports of the trip and of the loss arrive in either order.
	timeline := evaluateScript[string](b, `document.querySelector('[aria-label^="Timeline"]').innerText`)
	expectMatch(t, timeline, "has supply again.*locate a fault.*lost supply")
	expectMatch(t, timeline, "has supply again.*tripped")
	b.saveScreenshot("restored")

	t.Log("An advisory plan waits until it is approved.")
	b.searchFor(buses[2])
	b.confirmControl("advisory", "storm watch")
	b.waitForElement(".selector .current", "advisory")
	b.clickElement("#simulator button", "Inject fault")
	b.waitForElement(`.alarm[data-kind="approval"]`, "waits for approval")
	b.waitForElement(`.plan[data-state="proposed"]`, "close")
	b.waitForElement(`[aria-label="Dead segments"]`, "waits for approval")
	time.Sleep(2 * time.Second) // Late evidence may amend the plan, and an approval names one version.
	if b.hasElement(`.plan[data-state="applied"]`, "close") {
		t.Error("a plan closed a switch before its approval")
	}
	b.saveScreenshot("advisory")
	b.confirmControl("Approve", "checked the backup")
	b.waitForElement(`.plan[data-state="applied"]`, "close")
	b.waitForElement(`[data-state="backfed"]`, "via")

	t.Log("A tag blocks a close that would be admitted without it.")
	b.searchFor(buses[0])
	b.confirmControl("Place tag", "crew 7 at the pole")
	b.waitForElement(`[aria-label="Tags"]`, "Confirmed")
	b.saveScreenshot("tagged")
	b.clickElement("#simulator button", "Send crew to repair")
	b.confirmControl("Repair and return", "conductor spliced")
	b.waitForElement(`[aria-label="Dead segments"]`, "do-not-energize tag")
	b.searchFor(model.Switches[model.Segments[model.GetSegmentOfBus(buses[0])].Switches[0]].ID)
	b.clickElement("button.control:enabled", "Close")
	b.waitForElement("#confirmation[open] .refused", "do-not-energize tag")
	b.waitForElement("#confirmation[open] button:disabled", "Confirm")
	b.saveScreenshot("blocked")
	b.clickElement("#confirmation[open] button", "Cancel")
	b.confirmControl("Release tag", "crew 7 is clear")
	b.waitForElement(`[aria-label="Dead segments"]`, "Every segment had supply")

	t.Log("A collector outage is one alarm, and the history has it all.")
	u.injectEvent(fmt.Sprintf(`{"at_s": 0, "type": "radio_down", "substation": %q}`, model.Substations[1].ID))
	b.clickElement("nav a", "History")
	b.clickElement(".selector a", "Audit log")
	b.waitForElement(`[aria-label="Events"]`, "crew 7 is clear")
	b.saveScreenshot("history")
	expectMatch(t, u.runCommand("history", "--audit"), "to advisory.*storm watch.*approved plan.*placed do-not-energize tag.*repaired.*released tag")
	b.clickElement(`.alarm[data-kind="collector_down"] a`, model.Substations[1].ID)
	b.waitForElement(".tile.high", "Down")
	b.saveScreenshot("health")
	if alarms := u.runCommand("alarms"); strings.Count(alarms, "silent") != 1 {
		t.Errorf("expected one alarm about silent controllers:\n%s", alarms)
	}

	t.Log("Without a majority the display is stale and no control works.")
	b.clickElement("nav a", "Overview")
	b.waitForElement(".tile", "out")
	b.saveScreenshot("overview")
	u.injectEvent(`{"at_s": 0, "type": "replica_kill", "replicas": ["leader", "follower"], "for_s": 9}`)
	b.waitForElement("#banner", "Stale data")
	b.waitForElement("#majority", "Lost, 1 of 3")
	if b.hasElement("button.control:enabled", "") {
		t.Error("a control is enabled while the data is stale")
	}
	b.saveScreenshot("stale")
	b.waitForElement("body:not(.stale) button.control:enabled", "Stop all closing")
}

func TestMarkupAndFormulasStayText(t *testing.T) {
	const markup = `=1+1<img src=x onerror="document.title='owned'"><script>alert(1)</script>`
	b := startBrowser(t)
	network, err := generate.Network(generate.NetworkOptions{FeederCount: 2, SwitchCount: 16, Seed: 1})
	check(t, err)
	network.Name, network.Feeders[0].ID = markup, markup
	model, err := network.Build()
	check(t, err)
	u := startUtility(t, network)
	bus := model.SegmentID(model.Feeders[0].Segments[1])
	u.injectEvent(fmt.Sprintf(`{"at_s": 0, "type": "fault", "bus": %q}`, bus))
	expectText := func(selector string) {
		t.Helper()
		b.waitForElement(selector, markup)
		if b.hasElement("body img, body script", "") {
			t.Errorf("the markup in %s became an element", selector)
		}
	}
	b.openPage(u.url + "/")
	b.typeText("#token", u.token+"\r")
	expectText("h1")
	b.confirmControl("Stop all closing", markup)
	expectText(`.alarm[data-kind="closing_stopped"]`)
	b.clickElement(`.alarm[data-kind="repair"] a`, "incident")
	b.clickElement(fmt.Sprintf(".diagram-frame [data-segment=%q] .target", bus), "")
	b.confirmControl("Place tag", markup)
	expectText(`[aria-label="Tags"]`)
	expectText(`[aria-label^="Timeline"] q`)
	b.clickElement("nav a", "History")
	expectText(`[aria-label="Events"] a`)

	directory := t.TempDir()
	u.runCommand("report", "-o", filepath.Join(directory, "report.csv"))
	table, err := os.ReadFile(filepath.Join(directory, "report.csv"))
	check(t, err)
	expectMatch(t, string(table), `\n\d+,"'=1\+1<img`)
	u.runCommand("report", "--last", "1m", "-o", filepath.Join(directory, "report.html"))
	b.openPage("file://" + filepath.Join(directory, "report.html"))
	expectText("h1")
	expectText("td")
}

func TestViewerHasNoControls(t *testing.T) {
	b := startBrowser(t)
	u := startSmallUtility(t)
	clusterDirectory := filepath.Dir(filepath.Dir(u.profile))
	b.openPage(u.url + "/#token=" + u.addToken("guest", "viewer"))
	b.waitForElement("body:not(.stale) .tile", "")
	if b.hasElement("button.control:enabled, #simulator:not([hidden])", "") {
		t.Error("a viewer has an enabled control")
	}
	u.runCommand("admin", "token", "revoke", "--dir", clusterDirectory, "guest")
	b.waitForElement("#sign-in[open]", "revoked")
}
