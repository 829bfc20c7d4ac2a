package console_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/cluster/clustertest"
	"fenmark.example/fenmark/internal/grid"
)

// startLineWithManualSwitches is startLine with no controller at sa3 and at the tie.
func startLineWithManualSwitches(t *testing.T) (*utility, *grid.Network) {
	network := buildLine(t, `, "remote": false`)
	network.Switches[2].Remote = new(false)
	return startUtility(t, network), network
}

func TestOrderSurvivesAFailoverAndAModelChange(t *testing.T) {
	u, network := startLineWithManualSwitches(t)
	output := u.runCommand("orders", "open", "--step", "sa3=open", "--step", "tab=closed", "--duration", "1s",
		"--reason", "crew 7")
	id := regexp.MustCompile(`with id (\d+)`).FindStringSubmatch(output)[1]
	term := u.waitForOutput(`"term":"(\d+)"`, "status", "--json")[1]
	u.injectEvent(`{"at_s": 0, "type": "replica_kill", "replicas": ["leader"], "for_s": 2}`)
	clustertest.WaitUntil(t, "another term has begun", func() bool {
		status, err := u.client.GetStatus(t.Context(), &fenmarkv1.GetStatusRequest{})
		return err == nil && status.Serving && fmt.Sprint(status.Term) != term
	})
	u.runCommand("status", "--wait", "ready")
	network.Switches[2].ID = "renamed"
	path := filepath.Join(t.TempDir(), "next.json")
	check(t, os.WriteFile(path, network.Marshal(), 0o600))
	u.runCommand("admin", "model", "apply", path, "--rename", "sa3=renamed", "--dir", u.getClusterDirectory())
	u.waitForOutput(id+` .* OVERDUE +admin +a2 a3 b1 +renamed open, tab closed +crew 7`, "orders")
	u.waitForOutput(`(?s)order_overdue.*fenmark orders complete `+id, "alarms")

	u.injectFault("a1")
	u.waitForOutput(`a2 .* switching_order +switching order `+id, "outages")
	u.waitForOutput(`sa2 +open`, "switches")
	u.moveByHand("sa3", "open")
	u.moveByHand("tab", "closed")
	expectMatch(t, u.runCommand("orders", "complete", id, "--at", "2020-02-03T04:05:06Z"), "switch tab is CLOSED")
	u.waitForOutput(`(?s)renamed .*last known open.*tab .*last known closed`, "switches")
	u.waitForOutput("completed switching order "+id+"; the work was done at 2020-02-03T04:05:06Z", "history")
	expectMatch(t, u.runCommand("history"), `opened switching order \d+ \(open sa3, close tab\)`)
	expectNoText(t, u.runCommand("orders"), "crew 7")
}

// selectOption chooses the option with that label in the list box of the dialog at index.
func (b *browser) selectOption(index int, label string) {
	b.Helper()
	b.waitForElement(fmt.Sprintf("#action-choice-%d option", index), label)
	evaluateScript[bool](b, `{
		const box = document.getElementById("action-choice-%d");
		box.value = [...box.options].find((option) => option.text === %q).value;
		box.dispatchEvent(new Event("change"));
	}`, index, label)
}

func TestConsoleOpensCompletesAndCancelsAnOrder(t *testing.T) {
	b := startBrowser(t)
	u, _ := startLineWithManualSwitches(t)
	b.openPage(u.url + "/#view=orders&token=" + u.token)
	b.waitForElement(`[aria-label="Open orders"]`, "No order is open.")
	b.typeText("#order-steps", "open sa3, Close tab")
	b.confirmControl("Open order", "crew 7")
	b.waitForElement(`[aria-label="Open orders"] td`, "open sa3, close tab")
	b.checkLayout()
	b.saveScreenshot("orders")
	b.confirmControl("Cancel order", "rain")
	b.waitForElement(`[aria-label="Open orders"]`, "No order is open.")

	b.confirmControl("Open order", "crew 8")
	u.moveByHand("sa3", "open")
	b.clickElement("button.control:enabled", "Complete")
	b.waitForElement("#confirmation .effect", "switch tab is CLOSED")
	b.selectOption(1, "open")
	b.waitForElement("#confirmation .effect", "switch tab is OPEN")
	b.saveScreenshot("order-completion")
	b.confirmDialog("the tie is stiff")
	b.waitForElement(`[aria-label="Open orders"]`, "No order is open.")
	u.waitForOutput(`a3 .* held`, "outages")
}

func TestRepairIsCreditedWithTheLoadThatAReservationKeepsDead(t *testing.T) {
	network := buildLine(t, "")
	network.Feeders[1].RatingKVA = 280 // That suffices for b1 with either a3 or c2.
	network.Feeders = append(network.Feeders, grid.FeederRecord{ID: "fc", Breaker: "cbc"})
	network.Buses = append(network.Buses,
		grid.BusRecord{ID: "b2"}, grid.BusRecord{ID: "c1"}, grid.BusRecord{ID: "c2", KW: 100})
	network.Switches = append(network.Switches, grid.SwitchRecord{ID: "sb2", From: "b1", To: "b2"},
		grid.SwitchRecord{ID: "cbc", Kind: "breaker", From: "sub", To: "c1"},
		grid.SwitchRecord{ID: "sc2", From: "c1", To: "c2", Remote: new(false)},
		grid.SwitchRecord{ID: "tcb", From: "c2", To: "b2", NormallyOpen: true, Remote: new(false)})
	u := startUtility(t, network)
	u.runCommand("orders", "open", "--step", "sc2=open", "--step", "tcb=closed")
	u.injectFault("a2")
	u.waitForOutput(`a3 .* switching_order +with the load that is reserved`, "outages")
	u.waitForOutput(`(?m)^1 +a2 .* 200 +0 *$`, "repairs")
}

func TestTagAndCompletionNameEachOther(t *testing.T) {
	u, _ := startLineWithManualSwitches(t)
	u.moveByHand("sa3", "open")
	u.runCommand("switches", "mark", "sa3", "open")
	output := u.runCommand("orders", "open", "--step", "sa3=closed")
	id := regexp.MustCompile(`with id (\d+)`).FindStringSubmatch(output)[1]
	expectMatch(t, u.runCommand("tags", "place", "--bus", "a3"), "switching order "+id+" of admin may energize")
	expectMatch(t, u.runCommand("orders", "complete", id, "--dry-run"), "DANGER: .* tagged segment a3")
}
