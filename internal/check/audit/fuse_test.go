package audit

import (
	"fmt"
	"slices"
	"testing"

	"fenmark.example/fenmark/internal/runfile/scenario"
)

// addLateral returns the replacements that add the segment x, of 1,000 kW, behind the switch fx from trunk.
// fields are that switch's further members.
func addLateral(trunk, fields string) []string {
	return []string{
		`{"id": "sub1"}`, `{"id": "sub1"}, {"id": "x", "kw": 1000, "customers": 6}`,
		`"switches": [`, fmt.Sprintf(`"switches": [{"id": "fx", "from": %q, "to": "x", %s}, `, trunk, fields),
	}
}

const fuse, manualRecloser = `"kind": "fuse"`, `"kind": "recloser", "remote": false`

func TestLoadBehindBlownFuseCountsUntilReported(t *testing.T) {
	// Feeder B has room for a4 only without the lateral.
	const script = "1 fault x\n1.1 trip fx" + isolation + "10.9 close cbA\n"
	mark := makeOperation(20, `"mark_switch", "switches": ["fx"], "mode": "open"`)
	for _, trunk := range []string{"b1", "a4"} {
		network := func(kind string) []string { return slices.Concat(addLateral(trunk, kind), limitFeederB(2500)) }
		expectBlocked(t, story{network: network(fuse), script: script}.audit(t), "a4", `feeder "B"`)
		expectBlocked(t, story{network: network(fuse), events: mark, script: script + "20.1 operator 0"}.audit(t),
			"a4", "")
		expectBlocked(t, story{network: network(manualRecloser), script: script}.audit(t), "a4", "")
	}
}

func TestFuseSavingSequenceIsMomentary(t *testing.T) {
	network := slices.Concat(addLateral("a2", fuse), equip("cbA", `"reclose_s": [1], "fuse_saving": true`))
	s := story{network: network, script: "10 fault x\n10.1 trip cbA\n11.5 reclose cbA\n11.6 trip fx"}.audit(t)
	expectNoViolations(t, s)
	expectCounts(t, s, 0, 1, 0)

	// With the fuse saved, the fault is the breaker's, and its lockout makes the sequence a sustained one.
	s = story{network: network, script: "10 fault x\n10.1 trip cbA\n11 lockout cbA\n12 end"}.audit(t)
	expectCounts(t, s, 3, 0, 0)
}

func TestSavedRecloserWithNoControllerShowsItsFault(t *testing.T) {
	network := slices.Concat(addLateral("a2", manualRecloser), equip("cbA", `"reclose_s": [15], "fuse_saving": true`),
		equip("sA1", `"line_test": false`))
	const script = "10 fault x\n10.1 trip cbA\n10.3 grant sA1\n11 lockout cbA\n12 close cbA\n13 close sA1\n14 end"
	runPromiseCases(t, CloseOntoFault, []promiseCase{
		{"close onto it", "which the indicators had shown", story{network: network, script: script}},
	})
}

func TestFaultBehindFailedFuseStopsBeingShown(t *testing.T) {
	const (
		tripped  = "1 failure_start 0\n10 fault x\n10.1 trip cbA\n10.3 grant sA1\n10.4 grant sA2\n10.9 close cbA\n"
		found    = "12 fault a2\n20 fault_cleared a2\n"
		reported = "20.1 repair_reported a2\n"
		closing  = "30 close sA1\n"
	)
	run := func(script string) story {
		return story{
			network: slices.Concat(addLateral("a2", fuse), equip("sA1", `"line_test": false`)),
			script:  tripped + script,
			events:  failSwitch("protection_fail", "fx") + `, {"at_s": 20, "type": "repair", "bus": "a2"}`,
		}
	}
	const shown = "which the indicators had shown"
	runPromiseCases(t, CloseOntoFault, []promiseCase{
		{"no repair", shown, run(closing)},
		{"trunk not reported", shown, run(found + closing)},
		{"no fault found", shown, run(reported + closing)},
		{"found and reported", "", run(found + reported + closing)},
		{"after the next trip", shown, run(found + reported + closing +
			"30.1 trip cbA\n31 grant sA1\n32 close cbA\n33 close sA1")},
	})
	lateral := run(found + reported + closing + "30.1 trip cbA").audit(t).ShownFaults[0]
	for seconds, expected := range map[float64]bool{10: false, 15: true, 20.05: false, 30: false, 31: true} {
		if isShown := lateral.IsShownAt(scenario.Seconds(seconds)); isShown != expected {
			t.Errorf("the fault on %s is shown at %g s: %t, expected %t", lateral.Bus, seconds, isShown, expected)
		}
	}
	late := run(found + "40.1 operator 2\n")
	late.events += "," + makeOperation(40, `"report_repair", "bus": "a2"`)
	lateral = late.audit(t).ShownFaults[0]
	if !lateral.IsShownAt(scenario.Seconds(39)) || lateral.IsShownAt(scenario.Seconds(41)) {
		t.Errorf("the fault is not shown in %v, expected that from the operator's report at 40 s", lateral.unshown)
	}
}

func TestReplacedFuseIsReported(t *testing.T) {
	// The lateral takes the room on feeder B that a3 and a4 need.
	run := func(closeAt string) story {
		return story{
			network: slices.Concat(addLateral("b1", fuse), limitFeederB(3500)),
			script: "1 fault x\n1.1 trip fx" + isolation + "20 fault_cleared x\n20 manual fx closed\n" + closeAt +
				" close tieB",
		}
	}
	runPromiseCases(t, Ratings, []promiseCase{{"unreported", "", run("23.3")}, {"reported", `feeder "B"`, run("23.5")}})
}

func TestZoneWithFuseIsIsolatedWithoutMajority(t *testing.T) {
	run := func(kind, grants string) story {
		return story{
			network: addLateral("a2", kind), events: killReplicas("kept"),
			script: "1 failure_start 0 0 1\n10 fault a2\n10.1 trip cbA\n" + grants,
		}
	}
	runPromiseCases(t, TimeLimit, []promiseCase{
		{"isolated", "", run(fuse, "10.3 grant sA1\n10.4 grant sA2")},
		{"not isolated", "hold grants", run(fuse, "")},
		{"recloser with no controller", "", run(manualRecloser, "")},
	})
}

func TestIsolationWithNoMajorityNeedsEachControllerOfTheZone(t *testing.T) {
	run := func(script string) story {
		return story{
			network: slices.Concat(addLateral("b1", fuse), equip("sA1", `"battery_s": 1`)), events: killReplicas("kept"),
			script: script + "6 failure_start 0 0 1\n10 fault a2\n10.1 trip cbA",
		}
	}
	runPromiseCases(t, TimeLimit, []promiseCase{
		{"all have power", "not isolated", run("")},
		{"one has an empty battery", "", run("5 battery_empty sA1\n")},
	})
}
