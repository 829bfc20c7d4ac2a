package audit

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"fenmark.example/fenmark/internal/runfile/trace"
)

// Each case leaves segment a4 healthy, unblocked and dead. An empty kind means that it had to be restored.
func TestUndecidableNeedsAnotherHistory(t *testing.T) {
	const (
		noTests         = `"line_test_mismatch": ["cbA", "cbB", "cbC", "sA1", "sA2", "sA3", "tieB", "tieC"]`
		silentFrom1     = "1 failure_start 0" + isolation + "11 close cbA\n"
		faultOnA3       = "1 failure_start 0\n10 fault a3\n10.1 trip cbA\n10.3 open sA2\n11 close cbA\n20 fault_cleared a3\n"
		repairA3        = `,{"at_s": 20, "type": "repair", "bus": "a3"}`
		testOfA3        = silentFrom1 + "10.5 fault a3\n12 line_test_failed tieB\n20 fault_cleared a3\n"
		twoTrips        = isolation + "10.5 fault a3\n11 close cbA\n11 close tieB\n11.08 trip cbB\n12 close cbB\n12.08 trip cbB\n"
		thirdTrip       = "13 close cbB\n13.08 trip cbB\n"
		plannedClose    = "10.7 plan 1 running tieC=closed\n"
		replicasRestart = "2 failure_start 1 0 1\n3 failure_end 1 0 1\n"
		testAcrossSA3   = isolation + "10.5 fault a3\n10.5 open sA3\n11 close cbA\n12 line_test_failed tieB\n13 open sA3\n"
		tieReopened     = "14 open tieB\n14 open sA3\n15 close cbB\n"
		unansweredClose = isolation + "10.5 open sA3\n12 plan 1 running tieB=closed\n13 plan 1 cancelled\n"
		instantSensors  = `"switching": {"sense_ms": 0}`
		stuckTieFrom    = "1 failure_start 0" + isolation + "10.5 open sA3\n11 close cbA\n"
	)
	silent, recloser := failSwitch("radio_down", "sA3"), []string{`{"id": "sA3",`, `{"id": "sA3", "kind": "recloser",`}
	stuckTie := failSwitch("switch_stuck", "tieC") + "," + failSwitch("radio_down", "tieC")
	relayedTie := stuckTie + "," + failSwitch("uplink_down", "tieC")
	restarts := failSwitch("radio_down", "tieC") + "," + killReplicas("kept") + "," + makeEvent("controller_kill", `"switches": ["sA3", "tieB"]`)
	newCabinet := failSwitch("cabinet_replace", "tieB")
	manualZone := []string{`{"id": "sA3",`, `{"id": "sA3", "remote": false,`}
	cases := []struct {
		name, kind string
		story
	}{
		{"every switch reports", "", story{settings: noTests, script: isolation}},
		{"silent boundary", SilentBoundary, story{settings: noTests, events: silent, script: silentFrom1}},
		{"silent boundary and a line test", "", story{events: silent, script: silentFrom1}},
		{"boundary that reports again", "", story{settings: noTests, events: silent, script: silentFrom1 + "20 failure_end 0"}},
		{"boundary that fell silent after reporting", "", story{settings: noTests, events: silent, script: isolation + "16 failure_start 0"}},
		{"stuck tie answers its commands", "", story{events: stuckTie, script: stuckTieFrom + plannedClose}},
		{"switch with no controller is inside the zone", "", story{settings: noTests, network: []string{`{"id": "sA3",`, `{"id": "sA3", "remote": false,`}, script: isolation}},
		{"silent recloser", SilentRecloser, story{settings: noTests, network: recloser, events: silent, script: silentFrom1}},
		{"a recloser that reports would have tripped", "", story{settings: noTests, network: []string{`{"id": "sA2",`, `{"id": "sA2", "kind": "recloser",`}, events: silent, script: silentFrom1}},
		{"supplied since the trip", "", story{settings: noTests, events: silent, script: silentFrom1 + "12 close tieB\n13 open tieB"}},
		{"reported as repaired", "", story{settings: noTests, events: silent + `,{"at_s": 20, "type": "repair", "bus": "a4"}`, script: silentFrom1}},
		{"repair within the trip time", UnknownOrder, story{settings: noTests, events: silent + `,{"at_s": 10.05, "type": "repair", "bus": "a4"}`, script: silentFrom1}},
		{"repair before the trip time", SilentBoundary, story{settings: noTests, events: silent + `,{"at_s": 10.01, "type": "repair", "bus": "a4"}`, script: silentFrom1}},
		{"both segments of a zone repaired", "", story{settings: noTests, events: silent + repairA3, script: faultOnA3 + "20.1 patrol a4"}},
		{"wrong indicator at an earlier trip", WrongIndicator, story{settings: noTests, events: failIndicator("sA3", "false"), script: silentFrom1 + "12 manual tieB closed\n12.05 open tieB"}},
		{"failed test that may have been narrower", UndividedFailedTest, story{events: silent + repairA3, script: testOfA3}},
		{"failed test that was repaired", "", story{events: failSwitch("switch_stuck", "sA3") + repairA3, script: testOfA3}},
		{"close that may have gone unanswered", UnreportedLineTest, story{events: stuckTie, script: stuckTieFrom + plannedClose + "10.6 failure_start 1"}},
		{"silent tie that no plan was to close", "", story{events: stuckTie, script: stuckTieFrom + "10.6 failure_start 1"}},
		{"tie silent since before the loss", "", story{events: stuckTie, script: stuckTieFrom + plannedClose + "7 failure_start 1"}},
		{"tie that reported the loss 3 s before it had supply", UnreportedLineTest, story{events: stuckTie,
			script: stuckTieFrom + plannedClose + "10.6 failure_start 1\n9 manual cbC open\n13.6 manual cbC closed"}},
		{"tie silent too long to be commanded", "", story{events: stuckTie, script: stuckTieFrom + plannedClose + "5 failure_start 1"}},
		{"tie that only a peer reached until it fell silent", UnreportedLineTest, story{events: relayedTie, script: stuckTieFrom + plannedClose + "5 failure_start 2\n10.6 failure_start 1"}},
		{"tie that a peer still reaches", "", story{events: relayedTie, script: stuckTieFrom + plannedClose + "5 failure_start 2"}},
		{"unanswered close at a new cabinet", ReplacedCabinet, story{events: newCabinet, script: unansweredClose + "12.5 failure_start 0"}},
		{"close that the old cabinet may still have had", ReplacedCabinet, story{events: newCabinet, script: unansweredClose + "11.5 failure_start 0"}},
		{"new cabinet after an empty battery", "", story{
			network: equip("tieB", `"battery_s": 1`),
			script:  unansweredClose + "1 battery_empty tieB\n13 battery_full tieB",
		}},
		{"new cabinet after the close had failed", "", story{events: newCabinet, script: unansweredClose + "13.5 failure_start 0"}},
		{"new cabinet that sensed the loss", "", story{events: newCabinet, script: unansweredClose + "10 failure_start 0"}},
		{"new cabinet after an answered close", "", story{events: newCabinet, script: unansweredClose + "12.3 close_refused tieB plan=1\n12.5 failure_start 0"}},
		{"new cabinet during another feeder's plan", "", story{events: newCabinet, script: isolation + "12 plan 1 running cbC=open\n12.5 failure_start 0"}},
		{"new cabinet during a plan with no close of its switch", "", story{events: newCabinet, script: isolation + "10.5 open sA3\n12 plan 1 running cbA=closed\n12.5 failure_start 0\n13 plan 1 cancelled"}},
		{"close after a new cabinet's status can date it", "", story{events: newCabinet, script: isolation + "10.5 open sA3\n11 failure_start 0\n12.1 plan 1 running tieB=closed\n13 plan 1 cancelled"}},
		{"close dropped before the client saw it", ReplacedCabinet, story{events: newCabinet, script: isolation + "10.5 open sA3\n12.5 failure_start 0\n12.6 plan 1 cancelled"}},
		{"close long after a new cabinet", "", story{events: newCabinet, script: isolation + "10.5 open sA3\n11 failure_start 0\n17 plan 1 failed tieB=closed"}},
		{"tag that only a silent controller could know of", LostTag, story{events: restarts, script: silentFrom1 + replicasRestart + "2 failure_start 2\n3 failure_end 2"}},
		{"controllers that would know of a tag", "", story{events: restarts, script: silentFrom1 + replicasRestart}},
		{"replicas that would know of a tag", "", story{events: restarts, script: silentFrom1 + "2 failure_start 2\n3 failure_end 2"}},
		{"rest of that zone patrolled", "", story{network: manualZone, events: repairA3[1:], script: faultOnA3 + "20.1 patrol a4"}},
		{"repair just after a failed test", UnknownOrder, story{events: failSwitch("switch_stuck", "sA3") + repairA3, script: strings.Replace(testOfA3, "12 line", "19.9 line", 1)}},
		{"close by hand just before a failed test", UnknownOrder, story{script: testAcrossSA3 + "11.9 manual sA3 closed"}},
		{"close by hand well before a failed test", "", story{script: testAcrossSA3 + "11.8 manual sA3 closed"}},
		{"close by hand within the clocks' error", UnknownOrder, story{settings: instantSensors, script: testAcrossSA3 + "11.996 manual sA3 closed"}},
		{"close by hand beyond the clocks' error", "", story{settings: instantSensors, script: testAcrossSA3 + "11.98 manual sA3 closed"}},
		{"trip of a loop", "", story{settings: noTests, events: silent, script: "1 failure_start 0\n2 manual tieB closed\n10.09 trip cbB" + isolation + "11 open tieB\n12 close cbB"}},
		{"three energizations", EnergizationLimit, story{settings: noTests, script: twoTrips + thirdTrip + tieReopened}},
		{"first of three supplies outlasted a trip time", "", story{settings: noTests,
			script: isolation + "10.5 fault a3\n10.5 open sA3\n10.6 close tieB\n11 close cbA\n11 close sA3\n11.08 trip cbB\n12 close cbB\n12.08 trip cbB\n" + thirdTrip + tieReopened}},
		{"two energizations", "", story{settings: noTests, script: twoTrips + tieReopened}},
	}
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			s := c.audit(t)
			i := slices.IndexFunc(s.Stranded, func(d DeadSegment) bool { return d.Segment == "a4" })
			if i < 0 || s.Stranded[i].Undecidable != c.kind {
				t.Fatalf("stranded = %+v and blocked = %+v, expected a4 stranded with kind %q", s.Stranded, s.Blocked, c.kind)
			}
			isLate := slices.ContainsFunc(s.Violations, func(v Violation) bool { return v.Kind == TimeLimit && slices.Contains(v.Elements, "a4") })
			if isLate != (c.kind == "") {
				t.Errorf("violations = %v, expected a time limit for a4 only if it is decidable", s.Violations)
			}
		})
	}
}

func TestLineTestFurtherBackDecidesOnlyThroughClosedSwitches(t *testing.T) {
	// Only a3 may hold a shown fault. Switch sA3 cannot test it, but tie B can while sA3 is closed.
	const script = "1 failure_start 0\n10 fault a1\n10.1 trip cbA\n10.3 open sA1\n"
	for opens, expectedKW := range map[string]float64{"": 0, "11 open sA3": 2000} {
		s := story{settings: `"line_test_mismatch": ["sA3"]`, events: failSwitch("radio_down", "sA2"), script: script + opens}.audit(t)
		expectNear(t, "undecidable_kw with "+opens, s.UndecidableKW, expectedKW)
	}
}

func TestUndecidableTimeCountsInTheMeasureAndIsListed(t *testing.T) {
	s := story{
		settings: `"line_test_mismatch": ["tieB"]`, events: failSwitch("radio_down", "sA3"),
		script: "1 failure_start 0" + isolation + "11 close cbA\n50 failure_end 0\n51 close tieB",
	}.audit(t)
	if len(s.Violations) != 0 || len(s.Undecidable) != 2 || s.UndecidableKW != 0 {
		t.Fatalf("summary = %+v, expected no violation, and two segments that were undecidable for a time", s)
	}
	expectNear(t, "restore_s.max", s.RestoreS.Max, 40.9)
	expectNear(t, "undecidable_s", s.Undecidable[0].UndecidableS, 39.9)
	expected := []Counterexample{{
		Kind: SilentBoundary, T: 49, AddedFault: BusTime{"a4", 10.02},
		SwitchFacts: []SwitchFact{{"sA2", 10.1, FactIndicatorMiss}},
		Steps:       []trace.SwitchPosition{{Switch: "tieB", Position: trace.Closed}},
		Promise:     1, Violation: `closing switch "tieB" energized the fault on bus "a4", present since t=10.020, which the indicators had shown`,
	}}
	if !reflect.DeepEqual(s.Counterexamples, expected) {
		t.Errorf("counterexamples = %+v, expected %+v", s.Counterexamples, expected)
	}
}

func TestIndicatedSegmentBehindStuckSwitchNeedsItsOwnReport(t *testing.T) {
	// The missed passage points at a3.
	s := story{
		events: failSwitch("switch_stuck", "sA3") + "," + failIndicator("sA3", "miss") + `,{"at_s": 20, "type": "repair", "bus": "a4"}`,
		script: "1 failure_start 0\n1 failure_start 1\n10 fault a4\n10.1 trip cbA\n10.3 grant sA2\n11 close cbA\n20 fault_cleared a4",
	}.audit(t)
	if len(s.Violations) != 0 || len(s.Blocked) != 2 || !strings.Contains(s.Blocked[0].BlockedBy, `"a3" in the zone of a fault`) {
		t.Errorf("summary = %+v, expected a3 and a4 to be blocked until a3 has its own report", s)
	}
}

func TestRepairDuringASilenceIsUnorderedOnlyAcrossAMajorityLoss(t *testing.T) {
	const faultInSilence = "1 failure_start 0\n10 fault a4\n10.1 trip cbA\n10.3 grant sA3\n11 close cbA\n15 fault_cleared a4\n20 failure_end 0\n"
	repairInSilence := makeEvent("uplink_down", `"switches": ["sA3", "tieB", "tieC"]`) + "," + killReplicas("kept") + `,{"at_s": 15, "type": "repair", "bus": "a4"}`
	for restart, expectedKW := range map[string]float64{"": 0, "2 failure_start 1 0 1\n3 failure_end 1 0 1": 1000} {
		s := story{events: repairInSilence, script: faultInSilence + restart}.audit(t)
		expectNear(t, "stranded_kw", s.StrandedKW, 1000)
		expectNear(t, "undecidable_kw", s.UndecidableKW, expectedKW)
	}
}

func TestLineTestThatTheModelDeniesIsLabelledAndNotUndecidable(t *testing.T) {
	s := story{
		network: []string{`"rating_a": 800`, `"line_test": false`}, settings: `"line_test_mismatch": ["tieB"]`,
		events: failSwitch("radio_down", "sA3"), script: "1 failure_start 0" + isolation + "11 close cbA",
	}.audit(t)
	if len(s.Violations) != 2 || s.Violations[0].Label != UntestedSuspect || s.UndecidableKW != 0 {
		t.Errorf("violations = %+v and undecidable_kw = %g, expected two with label %q, and 0", s.Violations, s.UndecidableKW, UntestedSuspect)
	}
}
