package console_test

import (
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/cluster/clustertest"
	"fenmark.example/fenmark/internal/sim/generate"
)

func TestLossOfTheMajorityIsNotBlamedOnTheRadio(t *testing.T) {
	t.Parallel()
	u := startMillbrook(t)
	b := u.openReplica(0, "view=health&token="+u.token)
	b.waitForElement("#majority", "3 of 3")
	evaluateScript[bool](b, `window.falseReports = [];
		new MutationObserver(() => falseReports.push(...document.body.innerText.match(/.*(silent|Down).*/) ?? []))
			.observe(document.body, {subtree: true, childList: true, characterData: true}); true`)
	u.injectEvent(`{"at_s": 0, "type": "replica_kill", "replicas": [1, 2], "for_s": 45}`)
	b.waitForElement("#majority", "Lost, 1 of 3")
	u.injectFault("hosp")
	time.Sleep(35 * time.Second)
	b.waitForElement("#majority", "3 of 3")
	b.waitForElement(`.alarm[data-kind="repair"]`, "Fault in a8")
	if reports := evaluateScript[[]string](b, "[...new Set(falseReports)]"); len(reports) > 0 {
		t.Errorf("with every radio link working, the page showed %q", reports)
	}
}

func TestRadioAlarmCountsFromTheLastStatus(t *testing.T) {
	t.Parallel()
	network, err := generate.Network(generate.NetworkOptions{FeederCount: 24, SwitchCount: 192, Seed: 1})
	check(t, err)
	b, u := startBrowser(t), startUtility(t, network)
	b.openPage(u.url + "/#token=" + u.token)
	time.Sleep(12 * time.Second) // An idle controller's last downlink message is now much older than its last status.
	u.injectEvent(`{"at_s": 0, "type": "radio_down", "substation": "sub2"}`)
	seconds, err := strconv.Atoi(regexp.MustCompile(`\d+`).FindString(b.getText(`#alarms [data-kind="collector_down"] .extent`)))
	check(t, err)
	var maxAgeMS int32
	for _, record := range network.Feeders {
		feeder, err := u.client.GetFeeder(t.Context(), &fenmarkv1.GetFeederRequest{Feeder: record.ID})
		check(t, err)
		for _, device := range feeder.Switches {
			maxAgeMS = max(maxAgeMS, device.StatusAgeMs)
		}
	}
	if seconds < 5 || seconds > int(maxAgeMS)/1000+1 {
		t.Errorf("the alarm has lasted %d s, and the oldest status is %d ms old", seconds, maxAgeMS)
	}
}

func TestConsoleOfAPartitionedReplicaIsStaleUntilItRejoins(t *testing.T) {
	t.Parallel()
	u := startScenario(t, `{"at_s": 20, "type": "replica_partition", "replicas": [0], "for_s": 25}`)
	b := u.openReplica(0, "view=tags&token="+u.token)
	b.waitForElement("body:not(.stale) #view", "No tags")
	b.clickElement("button.control:enabled", "Stop all closing")
	b.waitForElement("#confirmation .verdict.ready", "")
	time.Sleep(5 * time.Second) // This keeps the next wait well within its timeout.
	b.waitForElement("#banner", "Stale data. Replica 0 cannot reach a majority")
	b.waitForElement("#confirmation[open] button:disabled", "Confirm")
	b.clickElement("#confirmation button", "Cancel")
	b.expectAbsent("button.control:enabled", "")
	u.placeTag("a1", "placed in the majority")

	b.clickElement("nav a", "History")
	b.waitForElement(`[aria-label="Events"] .gap`, "may lack every version")
	b.waitForElement(`[aria-label="Storm report"]`, "cannot prove")
	b.captureDownloads()
	b.clickElement("button", "Export CSV")
	b.waitForElement(".notice-bar.warning", "events.csv is incomplete")

	b.clickElement("nav a", "Tags")
	b.waitForElement("body:not(.stale) #view", "placed in the majority")
	b.confirmControl("Release tag", "clear")
	b.waitForElement("#view", "No tags")
}

func TestConsoleOperatesWithAFailedHistoryStore(t *testing.T) {
	u := startMillbrook(t)
	u.breakHistoryStore()
	b := u.openReplica(0, "view=feeder&feeder=M1&token="+u.token)
	u.injectFault("hosp")
	b.clickElement(`#alarms [data-kind="repair"] a`, "Fault in a8")
	b.waitForElement(`[aria-label^="Timeline"]`, "The events are unavailable")
	b.confirmControl("Place tag", "crew 7")
	b.waitForElement(`body:not(.stale) [aria-label="Tags"]`, "Confirmed")
	b.waitForElement(`#alarms [data-kind="history_not_written"]`, "")

	b.clickElement("nav a", "History")
	b.waitForElement(`[aria-label="Events"]`, "The events are unavailable")
	b.expectAbsent("#view", "No events")
	b.expectAbsent("#view", "SAIDI")
	b.clickElement("button", "Export CSV")
	b.waitForElement(".notice-bar.warning", "events.csv was not saved")
}

// breakHistoryStore restarts replica 0 with a file in place of its history's directory.
func (u *utility) breakHistoryStore() {
	u.Helper()
	path := filepath.Join(u.getClusterDirectory(), "replica-0", "history")
	check(u, os.Rename(path, path+".moved"))
	check(u, os.WriteFile(path, nil, 0o600))
	u.injectEvent(`{"at_s": 0, "type": "replica_kill", "replicas": [0], "for_s": 0.5}`)
	clustertest.WaitUntil(u.T, "replica 0 serves with no history", func() bool {
		status, _ := u.client.Replica(0).GetStatus(u.Context(), &fenmarkv1.GetStatusRequest{})
		return status.GetServing() && status.HistoryProblem != "" && status.HistoryVersion == 0
	})
}
