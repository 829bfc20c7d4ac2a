package observe_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor/advice"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/topology"
)

// expectIncidents compares the listed lateral incidents, each as "CANDIDATE... MIN-MAX".
func expectIncidents(f *leadertest.Fixture, expected string) {
	f.T.Helper()
	f.SendWrite(&fenmarkv1.ListOutagesRequest{}, "")
	var rows []string
	for _, incident := range f.Response.Message.(*fenmarkv1.ListOutagesResponse).LateralIncidents {
		var words []string
		for _, candidate := range incident.Candidates {
			words = append(words, candidate.Switch)
		}
		rows = append(rows, fmt.Sprintf("%s %d-%d", strings.Join(words, " "), incident.MinCustomers, incident.MaxCustomers))
	}
	leadertest.ExpectEqual(f.T, "the lateral incidents", strings.Join(rows, ", "), expected)
}

func TestBlownFuseIsOneIncidentWithRankedCandidates(t *testing.T) {
	for bus, expected := range map[string]string{"x": "s-x s-z s-y 10-90", "y": "s-y s-z s-x 10-90",
		"z": "s-z s-x s-y 10-90"} {
		f := leadertest.StartFixture(t, leadertest.AddThreeLaterals)
		f.PlayFault(bus)
		expectIncidents(f, expected)
		f.RestartReplica()
		f.AdvanceTime(leadertest.CompactionTime)
		expectIncidents(f, expected)
		f.ExpectOutages("x:possible_trip y:possible_trip z:possible_trip")
		leadertest.ExpectEqual(t, "whether the fuse is recorded closed", f.GetSwitch("s-"+bus).Closed, true)
	}
}

func TestInterruptionIsDatedFromThePassage(t *testing.T) {
	for name, identifyFuse := range map[string]func(*leadertest.Fixture){
		"open mark":   func(f *leadertest.Fixture) { f.MarkPosition("s-y", fenmarkv1.MarkSwitchRequest_MARK_OPEN) },
		"found fault": func(f *leadertest.Fixture) { f.ReportWithFinding(fenmarkv1.ReportRepairRequest_FINDING_FOUND, "y") },
	} {
		f := leadertest.StartFixture(t, leadertest.AddThreeLaterals)
		faultMS := f.GetTerm().Draft.WallMS()
		f.PlayFault("y")
		f.AdvanceTime(5 * time.Minute)
		identifyFuse(f)
		record := f.GetSegment("y")
		if errorMS := state.GetOutageStartMS(record) - faultMS; !record.Dead || max(errorMS, -errorMS) > 1000 {
			t.Errorf("%s: y has dead=%t, from %d ms after the fault; expected an outage from the fault", name, record.Dead,
				errorMS)
		}
	}
}

func TestFoundFaultEndsTheSearchForTheFuse(t *testing.T) {
	const found, nothingFound = fenmarkv1.ReportRepairRequest_FINDING_FOUND,
		fenmarkv1.ReportRepairRequest_FINDING_NOTHING_FOUND
	for name, c := range map[string]struct {
		playWork func(*leadertest.Fixture)
		expected string
	}{
		"report only": {func(f *leadertest.Fixture) { f.ReportWithFinding(found, "y") }, "y:possible_trip"},
		"report, then replacement": {func(f *leadertest.Fixture) { f.ReportWithFinding(found, "y"); f.ReplaceFuse("s-y") },
			""},
		"replacement, then report": {func(f *leadertest.Fixture) { f.ReplaceFuse("s-y"); f.ReportWithFinding(found, "y") },
			""},
		"temporary fault": {func(f *leadertest.Fixture) {
			f.MarkPosition("s-y", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
			f.ReportWithFinding(nothingFound, "y")
			f.ReplaceFuse("s-y")
		}, ""},
		"patrol of every lateral": {func(f *leadertest.Fixture) {
			f.ReplaceFuse("s-y")
			f.ReportWithFinding(nothingFound, "x", "y", "z")
		}, ""},
		"patrol of another lateral": {
			func(f *leadertest.Fixture) { f.ReportWithFinding(nothingFound, "x") },
			"x:possible_trip y:possible_trip z:possible_trip",
		},
		"report with no finding": {func(f *leadertest.Fixture) { f.ReportRepair("y"); f.ReplaceFuse("s-y") },
			"x:possible_trip z:possible_trip"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := leadertest.StartFixture(t, leadertest.AddThreeLaterals)
			f.PlayFault("y")()
			c.playWork(f)
			f.ExpectOutages(c.expected)
			leadertest.ExpectEqual(t, "whether an incident is logged", len(f.GetTerm().Draft.ListLateralIncidents()) > 0,
				c.expected != "")
		})
	}
}

func TestFoundFaultEndsOnlyOneOfTwoIncidents(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddThreeLaterals)
	f.PlayFault("z")
	f.PlayFault("y")()
	f.ReportWithFinding(fenmarkv1.ReportRepairRequest_FINDING_FOUND, "y")
	f.ReportWithFinding(fenmarkv1.ReportRepairRequest_FINDING_FOUND, "y")
	f.ReplaceFuse("s-y")
	expectIncidents(f, "s-z s-x 0-40")
}

func TestLateralIncidentBlocksNoIsolationAndNoPickup(t *testing.T) {
	for _, laterals := range []func(*grid.Network){leadertest.AddThreeLaterals, leadertest.AddFusedLateral("a2", "x")} {
		f := leadertest.StartFixture(t, laterals, leadertest.RemoveLineTests)
		f.PlayFault("x")
		f.PlayFault("a1")
		leadertest.ExpectEqual(t, "the number of opens under a grant", f.CountRecords(leadertest.IsGrantOpen), 1)
		for _, bus := range []string{"a2", "a3", "a4"} {
			f.CheckError(f.CheckLoggedLive(bus))
		}
		f.ExpectTripsAndFailedTests(2, 0)
	}
}

func TestTieBehindABlownFuseTestsNoLine(t *testing.T) {
	p := leadertest.StartAfterCrewSteps(t, "a1-a2:remote a2-a3:fuse a2-a4:fuse a3-b1:tie | true | "+
		"fault a3, fault a1, repair a1, wait - 15s")
	p.CheckError(p.CheckLoggedLive("a2"))
	p.CheckError(p.CheckListedCause("a3", "faulted"))
	leadertest.ExpectEqual(t, "the number of failed line tests",
		len(p.GetTerm().Draft.FailedTestsOf(p.Model.GetSegmentOfBus("a3"))),
		0)
}

func TestFuseThatBlowsJustBeforeATripIsListed(t *testing.T) {
	for _, trunkBus := range []string{"a1", "a2", "a3"} {
		for delay := 50 * time.Millisecond; delay <= 200*time.Millisecond; delay += 15 * time.Millisecond {
			t.Run(fmt.Sprint(trunkBus, "/", delay), func(t *testing.T) {
				t.Parallel()
				f := leadertest.StartFixture(t, leadertest.AddThreeLaterals)
				f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "y"})
				f.AdvanceTime(delay)
				f.PlayFault(trunkBus)()
				f.ReportWithFinding(fenmarkv1.ReportRepairRequest_FINDING_FOUND, trunkBus)
				f.AdvanceTime(leadertest.SettleTime)
				f.SendWrite(&fenmarkv1.ListOutagesRequest{}, "")
				leadertest.ExpectEqual(t, "whether y is listed",
					slices.ContainsFunc(f.Response.Message.(*fenmarkv1.ListOutagesResponse).Segments,
						func(row *fenmarkv1.DeadSegment) bool { return row.Id == "y" }), true)
			})
		}
	}
}

func TestUnmarkedOpenFlipsNoRecord(t *testing.T) {
	p := leadertest.StartAfterCrewSteps(t, "a1-a2:manual a2-a3:manual a3-a4:remote | true | move a1-a2, wait - 60s")
	leadertest.ExpectEqual(t, "whether both switches are recorded closed", p.GetSwitch("a1-a2").Closed &&
		p.GetSwitch("a2-a3").Closed, true)
	p.ExpectOutages("a3:held a4:held a2:position_unknown")
	p.CheckError(p.PlaySteps("mark -"))
	p.ExpectOutages("a2:held a3:held a4:held")
	leadertest.ExpectEqual(t, "the start of the outage of a2", state.GetOutageStartMS(p.GetSegment("a2")),
		state.GetOutageStartMS(p.GetSegment("a3")))
}

func TestOpenOfAFuseIsAdvisedOnlyIfItRestoresLoad(t *testing.T) {
	for switches, expected := range map[string]fenmarkv1.NextAction_Kind{
		"a1-a2:remote a2-a3:fuse":           fenmarkv1.NextAction_KIND_PLACE_TAG,
		"a1-a2:remote a2-a3:fuse a3-b1:tie": fenmarkv1.NextAction_KIND_MARK_OPEN,
	} {
		p := leadertest.StartAfterCrewSteps(t, switches+" | true | fault a2")
		leadertest.ExpectEqual(t, "the next action for a3 in "+switches, p.GetNextAction("a3").Kind, expected)
	}
}

func TestLateralSharesTheColdLoadOfItsAnchor(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddThreeLaterals)
	removeFault := f.PlayFault("a2")
	f.AdvanceTime(5 * time.Minute)
	removeFault()
	f.ReportWithFinding(fenmarkv1.ReportRepairRequest_FINDING_FOUND, "a2")
	f.AdvanceTime(leadertest.SettleTime)
	view := f.GetTerm().NewLoadView(f.GetTerm().Now)
	anchor, lateral := view.GetColdFactor(f.Model.GetSegmentOfBus("a2")), view.GetColdFactor(f.Model.GetSegmentOfBus("x"))
	if anchor < 1.1 || lateral < anchor || lateral > anchor+0.01 {
		t.Errorf("the cold load factors of a2 and x are %g and %g, expected the same above 1.1", anchor, lateral)
	}
}

func TestFoundFaultKeepsTheFusesOnItsSupplySide(t *testing.T) {
	for isSeenOpen, expected := range map[bool]string{false: "s-y 0-90", true: ""} {
		f := leadertest.StartFixture(t, leadertest.AddThreeLaterals, leadertest.AddFusedLateral("y", "w"))
		f.PlayFault("w")
		if isSeenOpen {
			f.MarkPosition("s-w", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
		}
		f.ReportWithFinding(fenmarkv1.ReportRepairRequest_FINDING_FOUND, "w")
		expectIncidents(f, expected)
	}
}

func TestOnlyFuseOfAZoneIsolatesItsFault(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddFusedLateral("a2", "x"))
	f.PlayFault("x")
	fault := []grid.SegmentIndex{f.Model.GetSegmentOfBus("x")}
	isSilent := func(grid.SwitchIndex) bool { return false }
	action := advice.New(f.GetTerm().Committed, topology.NewWalker(f.Model), isSilent).ExplainIsolation(fault).NextAction
	leadertest.ExpectEqual(t, "the switch of the next action", action.Switch, "s-x")
	leadertest.ExpectEqual(t, "whether it needs an inspection", action.NeedsInspection, true)
}

func TestPossibleTripsOfFormat3BecomeOneIncident(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddThreeLaterals)
	f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "y"})
	f.AdvanceTime(2 * time.Second)
	draft := f.GetTerm().Draft
	for _, bus := range []string{"x", "y", "z"} {
		draft.UpdateSwitch(f.Model.SwitchByID["s-"+bus], func(record *statepb.Switch) {
			record.MayHaveTripped, record.TripZone = true, []int32{int32(f.Model.GetSegmentOfBus(bus))}
			record.TripBeforeMs = uint64(draft.LogTime(f.Now).Milliseconds())
		})
	}
	f.AdvanceTime(100 * time.Millisecond)
	f.RestartReplica()
	f.WaitUntil(func() bool { return f.Replica.GetActiveLeader() != nil && f.GetTerm().Draft.CountCandidates() > 0 })
	f.AdvanceTime(leadertest.CompactionTime)
	leadertest.ExpectEqual(t, "the number of incidents", len(f.GetTerm().Draft.ListLateralIncidents()), 1)
}

func TestFoundFaultOnTrunkAllowsAnotherTestOfItsLaterals(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddThreeLaterals, leadertest.ConvertToFuses,
		leadertest.ChangeSwitch("a-cb", func(record *grid.SwitchRecord) {
			record.RecloseS = []float64{0.5}
		}))
	removeFault := f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a2"})
	f.AdvanceTime(10 * time.Second)
	f.SendWrite(&fenmarkv1.ProbeSegmentRequest{Bus: "a2"}, "")
	f.AdvanceTime(leadertest.SettleTime)
	removeFault()
	f.ReportWithFinding(fenmarkv1.ReportRepairRequest_FINDING_FOUND, "a2")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("")
}

// The laterals x and y have equal loads, so that the readings and the marks are the same for a fault in either. If it
// is in y, the closed mark has come early, and a pickup of the trunk would reach that fault.
func TestClosedMarkOfCandidateBlocksPickupInBothHistories(t *testing.T) {
	for _, hasOpenMark := range []bool{false, true} {
		for _, faulted := range []string{"x", "y"} {
			t.Run(fmt.Sprintf("fault in %s, open mark %t", faulted, hasOpenMark), func(t *testing.T) {
				changes := []func(*grid.Network){leadertest.AddFusedLateral("a4", "x"), leadertest.AddFusedLateral("a4", "y")}
				if !hasOpenMark { // A line test suffices for a lateral that nobody has found open.
					changes = append(changes, leadertest.RemoveLineTests)
				}
				f := leadertest.StartFixture(t, changes...)
				f.PlayFault(faulted)
				if hasOpenMark {
					f.MarkPosition("s-y", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
				}
				f.AdvanceTime(10 * time.Second)
				f.MarkPosition("s-y", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
				f.SetClosingStopped(true)
				f.PlayFault("a3")
				f.MoveByHand("s-y", scenario.PositionClosed)
				f.SetClosingStopped(false)
				f.AdvanceTime(leadertest.SettleTime)
				f.ExpectTripsAndFailedTests(2, 0)
				f.ExpectDead("a3 a4 x y")
				if faulted == "x" {
					f.ReportWithFinding(fenmarkv1.ReportRepairRequest_FINDING_NOTHING_FOUND, "y")
					f.AdvanceTime(leadertest.SettleTime)
					if hasOpenMark { // A crew may have pulled the fuse, so the report ends no hold.
						f.ExpectDead("a3 a4 x y")
						f.ReleaseHold("y")
						f.AdvanceTime(leadertest.SettleTime)
					}
					leadertest.ExpectEqual(t, "whether a4 is dead after the report for y", f.GetSegment("a4").Dead, false)
				}
			})
		}
	}
}
