package audit

import (
	"slices"
	"testing"
)

// equip returns the replacement that adds fields to the switch with that id.
func equip(id, fields string) []string {
	return []string{`{"id": "` + id + `", `, `{"id": "` + id + `", ` + fields + `, `}
}

var reclosingA = equip("cbA", `"reclose_s": [1, 15]`)

// lockout is a permanent fault on a2, through both shots of cbA.
const lockout = `
10 fault a2
10.1 trip cbA
11.5 reclose cbA
11.6 trip cbA
27 reclose cbA
27.1 trip cbA
27.1 lockout cbA
`

// momentary is a fault on a2 that the first trip clears.
const momentary = `
10 fault a2
10.1 trip cbA
10.1 fault_cleared a2
11.5 reclose cbA
`

func expectNoViolations(t *testing.T, s *Summary) {
	t.Helper()
	if len(s.Violations) > 0 {
		t.Errorf("unexpected violations: %v", s.Violations)
	}
}

func expectCounts(t *testing.T, s *Summary, restoreCount, momentaryCount, needlessCount int) {
	t.Helper()
	actual := []int{s.RestoreS.Count, s.RestoreFromLockoutS.Count, s.MomentaryCount, s.NeedlessOperations}
	if expected := []int{restoreCount, restoreCount, momentaryCount, needlessCount}; !slices.Equal(actual, expected) {
		t.Errorf("counts of both kinds of sample, momentary events and needless operations = %v, expected %v",
			actual, expected)
	}
}

func TestMeasuresOfLockout(t *testing.T) {
	s := story{network: reclosingA, script: lockout +
		"28 grant sA1\n28.1 grant sA2\n29.1 close cbA\n30.1 close tieB"}.audit(t)
	expectNoViolations(t, s)
	expectCounts(t, s, 3, 0, 0)
	expectNear(t, "restore_s max", s.RestoreS.Max, 20)
	expectNear(t, "outage_s max", s.OutageS.Max, 20)
	expectNear(t, "restore_from_lockout_s max", s.RestoreFromLockoutS.Max, 3)
	expectNear(t, "isolate_s max", s.IsolateS.Max, 1)
	expectNear(t, "faults_energized", float64(s.FaultsEnergized), 0)
	// Each segment has 60 customers, and had supply for 0.1 s twice.
	expectNear(t, "customer_minutes_interrupted", s.CustomerMinutesInterrupted, 18.8+89.7+2*19.8)
}

func TestMeasuresOfMomentaryEvent(t *testing.T) {
	s := story{network: reclosingA, script: momentary}.audit(t)
	expectNoViolations(t, s)
	expectCounts(t, s, 0, 1, 0)
	expectNear(t, "count of isolate_s and outage_s", float64(s.IsolateS.Count+s.OutageS.Count), 0)
	expectNear(t, "customer_minutes_interrupted", s.CustomerMinutesInterrupted, 4*1.4)

	// The grant leaves a4 dead after the last reclose. The last open follows the end of the sequence.
	s = story{network: reclosingA, script: momentary +
		"11 grant sA3\n13.5 close sA3\n50 open sA3\n51 close sA3"}.audit(t)
	expectCounts(t, s, 1, 1, 2)
	expectNear(t, "restore_s max", s.RestoreS.Max, 3.4)
	expectNear(t, "restore_from_lockout_s max", s.RestoreFromLockoutS.Max, 2)

	// An open that was under way at the reclose does the same. A later one begins a transfer.
	s = story{network: reclosingA, script: momentary + "14 open sA3 command_t=11\n16 close sA3"}.audit(t)
	expectCounts(t, s, 1, 1, 2)
	expectNear(t, "restore_s max", s.RestoreS.Max, 5.9)
	expectCounts(t, story{network: reclosingA, script: momentary + "14 open sA3\n16 close sA3"}.audit(t), 0, 1, 2)

	again := "20 fault a3\n20.1 trip cbA\n20.1 fault_cleared a3\n35.5 reclose cbA\n"
	expectCounts(t, story{network: reclosingA, script: momentary + again}.audit(t), 0, 1, 0)
	afterReset := "50 fault a3\n50.1 trip cbA\n50.1 fault_cleared a3\n51.5 reclose cbA\n"
	expectCounts(t, story{network: reclosingA, script: momentary + afterReset}.audit(t), 0, 2, 0)
}

func TestLastRecloseReplacesLockout(t *testing.T) {
	s := story{network: reclosingA, script: isolation + "11.5 reclose cbA\n13.5 close tieB"}.audit(t)
	expectNoViolations(t, s)
	expectCounts(t, s, 3, 0, 0)
	expectNear(t, "restore_s max", s.RestoreS.Max, 3.4)
	expectNear(t, "restore_from_lockout_s max", s.RestoreFromLockoutS.Max, 2)
	expectNear(t, "isolate_s max", s.IsolateS.Max, 0)
}

func TestLimitsCountFromLockout(t *testing.T) {
	isolated := lockout + "28 grant sA1\n28.1 grant sA2\n29.1 close cbA\n"
	noMajority := killReplicas("kept") + "," + failSwitch("radio_down", "cbA")
	runPromiseCases(t, TimeLimit, []promiseCase{
		{"in time", "", story{network: reclosingA, script: isolated + "57 close tieB"}},
		{"late", "restore_from_lockout_s 30.1", story{network: reclosingA, script: isolated + "57.2 close tieB"}},
		{"late isolation", "isolated after 3.1",
			story{network: reclosingA, script: lockout + "28 grant sA1\n30.2 grant sA2"}},
		{"a dead time isolates nothing", "not isolated", story{
			network: slices.Concat(equip("sA3", `"kind": "recloser", "reclose_s": [1]`)),
			script:  "10 fault a4\n10.1 trip sA3\n11.5 reclose sA3",
		}},
		{"lockout with the fault gone", "never restored",
			story{network: reclosingA, script: lockout + "27.1 fault_cleared a2"}},
		{"no majority", "hear each other",
			story{network: reclosingA, events: noMajority, script: "1 failure_start 0 0 1" + lockout}},
		{"no majority, tripped device unheard", "",
			story{network: reclosingA, events: noMajority,
				script: "1 failure_start 0 0 1\n1 failure_start 1" + lockout}},
		{"run ends in a dead time", "", story{network: reclosingA, script: "10 fault a2\n10.1 trip cbA\n20 end"}},
	})
}

func TestSequenceNeedsItsEnd(t *testing.T) {
	s := story{network: reclosingA, script: "10 fault a2\n10.1 trip cbA"}.audit(t)
	if len(s.Violations) != 1 || s.Violations[0].Kind != InvalidTrace {
		t.Errorf("violations = %v, expected one of kind %s", s.Violations, InvalidTrace)
	}
}

func TestRecloseIsExemptOnlyForFaults(t *testing.T) {
	const failedTests = "10 fault a2\n10.1 trip cbA\n11.5 reclose_test_failed cbA\n" +
		"27 reclose_test_failed cbA\n27 lockout cbA\n"
	runPromiseCases(t, CloseOntoFault, []promiseCase{
		{"onto a located fault", "", story{network: reclosingA, script: lockout}},
		{"failed tests", "", story{network: reclosingA, script: failedTests}},
		{"onto a tag", "confirmed tag", story{network: reclosingA, script: momentary + "11 tag_confirmed a4"}},
		{"test of a tag", "tested segment", story{network: reclosingA, script: failedTests + "11 tag_confirmed a4"}},
		{"loop", "joined sources", story{network: reclosingA, script: momentary + "11 close tieB"}},
		{"hidden fault that a reclose test met", "failed line test had met", story{
			network: slices.Concat(reclosingA, equip("tieB", `"line_test": false`)),
			script:  failedTests + "11 fault a4\n28 grant sA2\n29 close tieB",
		}},
	})
	runPromiseCases(t, NoMajorityNoClose, []promiseCase{
		{"no majority", "", story{network: reclosingA, events: killReplicas("kept"),
			script: "1 failure_start 0 0 1" + lockout}},
		{"after the lockout", "outside a sequence", story{network: reclosingA, script: lockout + "40 reclose cbA"}},
		{"no reclose_s", "outside a sequence", story{script: momentary}},
	})
	runPromiseCases(t, Fencing, []promiseCase{{"failed tests", "", story{network: reclosingA, script: failedTests}}})
}

func TestRecloseOntoConnectedFaultCountsAsCommanded(t *testing.T) {
	network := slices.Concat(equip("cbB", `"reclose_s": [1, 1, 1]`), equip("tieB", `"line_test": false`))
	const twoShots = isolation + `
		10.9 close cbA
		11 fault a4
		12 close tieB
		12.1 trip cbB
		13.5 reclose cbB
		13.6 trip cbB
		15 reclose cbB
		15.1 trip cbB
	`
	runPromiseCases(t, CloseOntoFault, []promiseCase{
		{"three times", "", story{network: network, script: twoShots + "15.1 lockout cbB"}},
		{"four times", "already energized 3 times", story{network: network, script: twoShots + "16.5 reclose cbB"}},
	})
	expectNear(t, "faults_energized", float64(story{network: network, script: twoShots}.audit(t).FaultsEnergized), 3)
}

func TestRecloseKeepsRatings(t *testing.T) {
	// In the dead time of cbC, its headroom on source t1 goes to b1.
	network := func(kva string) []string {
		return slices.Concat(equip("cbC", `"reclose_s": [15]`), []string{`"rating_kva": 50000`, `"rating_kva": ` + kva})
	}
	const script = "5 open cbB\n10 fault c1\n10.1 trip cbC\n10.1 fault_cleared c1\n12 close tieB\n25.5 reclose cbC"
	runPromiseCases(t, Ratings, []promiseCase{
		{"within", "", story{network: network("6100"), script: script}},
		{"beyond", `closing switch "cbC" left source "t1"`, story{network: network("5500"), script: script}},
	})
}

func TestRecloseIsBlamedOnlyForLoadThatACommandAdded(t *testing.T) {
	const deadTime = "10 fault c1\n10.1 trip cbC\n10.1 fault_cleared c1\n25.5 reclose cbC\n"
	const instantColdLoad = `"load": {"cold_load": {"factor": 2, "ramp_s": 0}}`
	network := equip("cbC", `"reclose_s": [15]`)
	runPromiseCases(t, Ratings, []promiseCase{
		{"cold load after a close by hand elsewhere", "", story{
			network: network, settings: instantColdLoad, script: deadTime + "3 manual sA3 open\n4 manual sA3 closed",
		}},
		{"cold load after a command on another feeder of the source", "", story{
			network: network, settings: instantColdLoad, script: deadTime + "3 open sA3\n4 close sA3",
		}},
		{"cold load after a command on its own feeder", `closing switch "cbC" left feeder "C"`, story{
			network: network, settings: instantColdLoad, script: deadTime + "3 open cbC\n4 close cbC",
		}},
		{"later step after a close by hand", "", story{
			network: network, script: deadTime + "3 manual cbC open\n4 manual cbC closed",
			settings: `"load": {"profile": [{"at_s": 0, "scale": 0.5}, {"at_s": 50, "scale": 1}],
				"cold_load": {"factor": 2, "ramp_s": 0}}`,
		}},
		{"dead close in the dead time", `closing switch "cbC" left feeder "C"`, story{
			network: network, script: deadTime + "5 open sA3\n12 close tieC dead",
		}},
	})
}
