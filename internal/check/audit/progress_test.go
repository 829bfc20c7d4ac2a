package audit

import (
	"fmt"
	"strings"
	"testing"
)

func TestPromise6Time(t *testing.T) {
	const lateIsolation = "10 fault a2\n10.1 trip cbA\n10.3 grant sA1\n11 close cbA\n13.1 open sA2\n14 close tieB\n"
	const otherFault = "5 fault c1\n5.1 trip cbC\n"
	delayedUplink := makeEvent("radio_delay", `"switches": ["sA2"], "delay_s": 2`)
	const tag = `{"at_s": 5, "type": "tag", "bus": "b1"}`
	runPromiseCases(t, TimeLimit, []promiseCase{
		{"clean", "", story{script: restoration}},
		{"open before the trip", "", story{settings: `"line_test_mismatch": ["sA2"]`, script: "10 fault a4\n10.03 open sA2\n20 close sA2\n20.1 trip cbA\n22.9 open sA3\n24 close cbA"}},
		{"late isolation after an open before the trip", "isolated after 13.100 s", story{settings: `"line_test_mismatch": ["sA2"]`, script: "10 fault a4\n10.03 open sA2\n20 close sA2\n20.1 trip cbA\n23.1 open sA3\n24 close cbA"}},
		{"late isolation", "isolated after 3.100 s", story{script: lateIsolation}},
		{"slow boundary switch", "", story{network: []string{`"to": "a3"}`, `"to": "a3", "open_ms": 1100}`}, script: lateIsolation}},
		{"slow boundary switch with a delayed uplink", "", story{network: []string{`"to": "a3"}`, `"to": "a3", "open_ms": 1100}`}, events: delayedUplink, script: "1 failure_start 0\n" + lateIsolation}},
		{"later than that switch allows", "is 3.05 s", story{network: []string{`"to": "a3"}`, `"to": "a3", "open_ms": 1050}`}, events: delayedUplink, script: "1 failure_start 0\n" + lateIsolation}},
		{"slow switch elsewhere", "is 3 s", story{network: []string{`"rating_a": 800`, `"open_ms": 4000`}, script: lateIsolation}},
		{"longer bursts than the reference", "", story{settings: `"radio": {"coherence_ms": 101}`, script: lateIsolation}},
		{"no isolation", "still not isolated", story{script: "10 fault a2\n10.1 trip cbA\n14 end"}},
		{"run ends before the deadline", "", story{script: "10 fault a2\n10.1 trip cbA\n12.9 end"}},
		{"late isolation in a storm", "", story{script: otherFault + lateIsolation}},
		{"late isolation on a slow radio", "", story{settings: `"radio": {"loss": 0.1}`, script: lateIsolation}},
		{"late isolation of a fault not shown", "", story{events: failIndicator("sA2", "false"), script: "1 failure_start 0\n" + lateIsolation}},
		{"zone widened past a stuck switch", "", story{events: failSwitch("switch_stuck", "sA2"), script: "1 failure_start 0\n10 fault a2\n10.1 trip cbA\n10.3 grant sA1\n11 close cbA\n12 open sA3\n13 close tieB"}},
		{"zone not widened", "still not isolated", story{events: failSwitch("switch_stuck", "sA2"), script: "1 failure_start 0\n10 fault a2\n10.1 trip cbA\n10.3 grant sA1\n11 close cbA\n20 end"}},
		{"no majority, late isolation", "hold grants", story{events: killReplicas("kept"), script: "1 failure_start 0 0 1\n" + otherFault + "10 fault a2\n10.1 trip cbA"}},
		{"no majority, peer silent", "", story{events: killReplicas("kept") + "," + failSwitch("radio_down", "sA2"), script: "1 failure_start 0 0 1\n2 failure_start 1\n10 fault a2\n10.1 trip cbA"}},
		{"no majority, grant lost", "", story{events: killReplicas("kept") + "," + makeEvent("controller_kill", `"switches": ["sA2"], "disk": "empty"`),
			script: "1 failure_start 0 0 1\n2 failure_start 1\n3 failure_end 1\n10 fault a2\n10.1 trip cbA"}},
		{"late restoration", "restore_s 30.100; the limit is 30", story{script: isolation + "11 close cbA\n40.2 close tieB"}},
		{"never restored", "never restored", story{script: isolation + "11 close cbA"}},
		{"storm within 60 s", "", story{script: otherFault + isolation + "11 close cbA\n70 close tieB"}},
		{"storm beyond 60 s", "the limit is 60", story{script: otherFault + isolation + "11 close cbA\n70.2 close tieB"}},
		{"late transfer", "transfer_s 31.000", story{script: "5 open sA3\n36 close tieB"}},
		{"operator's open", "", story{events: `{"at_s": 4, "type": "operator", "action": "operate_switch", "switches": ["sA3"], "position": "open"}`, script: "4.1 operator 0\n5 open sA3"}},
		{"manual open", "", story{script: "5 manual sA3 open"}},
		{"tag in time", "", story{events: tag, script: "15 tag_confirmed b1"}},
		{"tag late", "not confirmed", story{events: tag, script: "15.1 tag_confirmed b1"}},
		{"triggered tag late", "at t=21.000", story{events: `{"at_s": 1, "after": {"switch": "sA3", "position": "open"}, "type": "tag", "bus": "b1"}`, script: "20 manual sA3 open"}},
		{"tag late during a failure", "", story{events: tag + "," + killReplicas("kept"), script: "6 failure_start 1 0"}},
	})
}

// repeatQuery returns count queries, 0.1 s apart.
func repeatQuery(start float64, count int, arguments string) string {
	var script strings.Builder
	for i := range count {
		fmt.Fprintf(&script, "%g query %s\n", start+0.1*float64(i), arguments)
	}
	return script.String()
}

func TestPromise7FreshOrRefused(t *testing.T) {
	const silentRestart = "1 failure_start 2\n1 failure_start 3\n2 failure_start 0 0\n3 failure_end 0 0\n"
	restarts := strings.Join([]string{killReplicas("kept"), killReplicas("kept"), makeEvent("radio_down", `"substation": "t1"`), makeEvent("radio_down", `"substation": "t2"`)}, ",")
	answers := repeatQuery(50, 19, "sA1=closed")
	// Four of the eight witnesses restart, and those in moreIDs. Later, one replica restarts while another is down.
	restartWitnesses := func(disk, moreIDs string) string {
		kill := makeEvent("controller_kill", `"disk": "`+disk+`", "switches": ["cbA", "sA1", "sA2", "tieB"`+moreIDs+`]`)
		return strings.Join([]string{killReplicas("kept"), killReplicas("kept"), kill}, ",")
	}
	bareRestart := "1 failure_start 2\n2 failure_end 2\n10 failure_start 0 0\n10 failure_start 1 1\n11 failure_end 0 0\n" + repeatQuery(60, 9, "refused")
	runPromiseCases(t, FreshOrRefused, []promiseCase{
		{"stale within 5 s", "", story{script: restoration + "15 query cbA=open sA1=closed version=1\n15.1 query sA1=open version=2"}},
		{"stale beyond 5 s", "not true at any time", story{script: restoration + "15.4 query sA1=closed"}},
		{"ahead of the plant", "not true at any time", story{script: restoration + "11 query tieB=closed"}},
		{"version behind within 5 s", "", story{script: "5 query version=9\n10 query version=8"}},
		{"version behind beyond 5 s", "had version 9", story{script: "5 query version=9\n6 query version=3\n12 query version=8"}},
		{"version unchanged", "did not rise", story{script: restoration + "10 query sA1=closed version=4\n11 query sA1=open version=4"}},
		{"version fell", "did not rise", story{script: restoration + "10 query sA1=closed version=4\n11 query sA1=open version=3"}},
		{"5% refused", "", story{script: answers + "60 query refused"}},
		{"more refused", "refused 2 of 21", story{script: answers + repeatQuery(60, 2, "refused")}},
		{"refused after a failure", "", story{events: killReplicas("kept"), script: answers + "55 failure_start 0 1\n" + repeatQuery(60, 9, "refused")}},
		{"refused by a minority", "", story{events: killReplicas("kept"), script: answers + "5 failure_start 0 1\n" + repeatQuery(60, 9, "refused replica=1")}},
		{"refused by a bare majority", "refused 9 of 28", story{events: killReplicas("kept"), script: answers + "5 failure_start 0 1\n" + repeatQuery(60, 9, "refused")}},
		{"refused by a restarted bare majority with no witness", "", story{events: restarts, script: answers + silentRestart + "2 failure_start 1 1\n" + repeatQuery(60, 9, "refused")}},
		{"refused by a restarted replica that two others witness", "refused 9 of 28", story{events: restarts, script: answers + silentRestart + repeatQuery(60, 9, "refused")}},
		{"two restarted replicas do not witness each other", "", story{events: restarts, script: answers + silentRestart + "2 failure_start 1 1\n3 failure_end 1 1\n" + repeatQuery(60, 9, "refused")}},
		{"witnesses lost during a recovery", "", story{events: restarts, script: answers + "2 failure_start 1 1\n2 failure_start 0 0\n3 failure_end 0 0\n4 failure_start 2\n" + repeatQuery(60, 9, "refused")}},
		{"field lost after a restart with no replica missing", "refused 9 of 28", story{events: restarts, script: answers + "2 failure_start 0 0 1\n3 failure_end 0 0 1\n5.5 failure_start 2\n5.5 failure_start 3\n" + repeatQuery(60, 9, "refused")}},
		{"witnesses lost after a recovery", "refused 9 of 28", story{events: restarts, script: answers + "2 failure_start 1 1\n2 failure_start 0 0\n3 failure_end 0 0\n7 failure_start 2\n" + repeatQuery(60, 9, "refused")}},
		{"refused after a controller has returned", "refused 9 of 28", story{events: restarts, script: answers + silentRestart + "2 failure_start 1 1\n30 failure_end 2\n" + repeatQuery(60, 9, "refused")}},
		{"refused with a write quorum of empty witnesses", "", story{events: restartWitnesses("empty", `, "cbB"`), script: bareRestart}},
		{"refused with fewer empty witnesses", "refused 9 of 9", story{events: restartWitnesses("empty", ""), script: bareRestart}},
		{"refused with witnesses that kept their disks", "refused 9 of 9", story{events: restartWitnesses("kept", `, "cbB"`), script: bareRestart}},
		{"refused after a leader reached the empty witnesses", "refused 9 of 9", story{events: restartWitnesses("empty", `, "cbB"`), script: bareRestart + "8 query sA1=closed"}},
		{"refused after a recovery with empty witnesses", "refused 9 of 9", story{events: restartWitnesses("empty", `, "cbB"`), script: bareRestart + "13 query sA1=closed"}},
		{"too many unknown", "2 of 21 states", story{script: answers + repeatQuery(60, 2, "sA1=unknown")}},
		{"unknown on a slow radio", "", story{settings: `"radio": {"loss": 0.3}`, script: answers + repeatQuery(60, 2, "sA1=unknown")}},
		{"unknown while inoperable", "", story{events: failSwitch("uplink_down", "sA2"), script: answers + "5 failure_start 0\n" + repeatQuery(60, 9, "sA2=unknown")}},
	})
}

func TestModelEditExcusesLocalIsolationOnlyWhileItRemovesTheGrant(t *testing.T) {
	const late = "hold grants"
	play := func(bus, script string) story {
		return story{events: killReplicas("kept") + "," + makeEvent("model_edit", `"mode": "lateral", "bus": "`+bus+`"`), script: "9 failure_start 0 0 1\n10 fault a2\n10.1 trip cbA\n" + script}
	}
	runPromiseCases(t, TimeLimit, []promiseCase{
		{"edit in force", "", play("a2", "1 failure_start 1")},
		{"edit just undone", "", play("a2", "1 failure_start 1\n8 failure_end 1")},
		{"edit undone in time", late, play("a2", "1 failure_start 1\n3 failure_end 1")},
		{"edit of another segment", late, play("a3", "1 failure_start 1")},
		{"edit after the limit", late, play("a2", "14 failure_start 1")},
	})
}
