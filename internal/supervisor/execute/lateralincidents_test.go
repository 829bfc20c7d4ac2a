package execute_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor/advice"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/topology"
)

// addThreeLaterals gives a2 the fused laterals x, y and z, of 100, 900 and 400 kW and a tenth as many customers.
func addThreeLaterals(network *grid.Network) {
	for index, kw := range []float64{100, 900, 400} {
		addFusedLateral("a2", "xyz"[index:index+1])(network)
		added := &network.Buses[len(network.Buses)-1]
		added.KW, added.KVAR, added.Customers = kw, 0, int(kw/10)
	}
}

// expectIncidents compares the listed lateral incidents, each as "CANDIDATE... MIN-MAX".
func (f *fixture) expectIncidents(expected string) {
	f.t.Helper()
	f.sendWrite(&fenmarkv1.ListOutagesRequest{}, "")
	var rows []string
	for _, incident := range f.response.Message.(*fenmarkv1.ListOutagesResponse).LateralIncidents {
		var words []string
		for _, candidate := range incident.Candidates {
			words = append(words, candidate.Switch)
		}
		rows = append(rows, fmt.Sprintf("%s %d-%d", strings.Join(words, " "), incident.MinCustomers, incident.MaxCustomers))
	}
	expectEqual(f.t, "the lateral incidents", strings.Join(rows, ", "), expected)
}

func (f *fixture) reportWithFinding(finding fenmarkv1.ReportRepairRequest_Finding, buses ...string) {
	f.t.Helper()
	f.sendWrite(&fenmarkv1.ReportRepairRequest{Bus: buses[0], MoreBuses: buses[1:], Finding: finding}, "")
	f.advanceTime(time.Second)
}

func (f *fixture) replaceFuse(id string) {
	f.t.Helper()
	f.moveByHand(id, scenario.PositionClosed)
	f.markPosition(id, fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
}

func TestBlownFuseIsOneIncidentWithRankedCandidates(t *testing.T) {
	for bus, expected := range map[string]string{"x": "s-x s-z s-y 10-90", "y": "s-y s-z s-x 10-90",
		"z": "s-z s-x s-y 10-90"} {
		f := startFixture(t, addThreeLaterals)
		f.playFault(bus)
		f.expectIncidents(expected)
		f.restartReplica()
		f.advanceTime(compactionTime)
		f.expectIncidents(expected)
		f.expectOutages("x:possible_trip y:possible_trip z:possible_trip")
		expectEqual(t, "whether the fuse is recorded closed", f.getSwitch("s-"+bus).Closed, true)
	}
}

func TestInterruptionIsDatedFromThePassage(t *testing.T) {
	for name, identifyFuse := range map[string]func(*fixture){
		"open mark":   func(f *fixture) { f.markPosition("s-y", fenmarkv1.MarkSwitchRequest_MARK_OPEN) },
		"found fault": func(f *fixture) { f.reportWithFinding(fenmarkv1.ReportRepairRequest_FINDING_FOUND, "y") },
	} {
		f := startFixture(t, addThreeLaterals)
		faultMS := f.getTerm().Draft.WallMS()
		f.playFault("y")
		f.advanceTime(5 * time.Minute)
		identifyFuse(f)
		record := f.getSegment("y")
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
		playWork func(*fixture)
		expected string
	}{
		"report only":              {func(f *fixture) { f.reportWithFinding(found, "y") }, "y:possible_trip"},
		"report, then replacement": {func(f *fixture) { f.reportWithFinding(found, "y"); f.replaceFuse("s-y") }, ""},
		"replacement, then report": {func(f *fixture) { f.replaceFuse("s-y"); f.reportWithFinding(found, "y") }, ""},
		"temporary fault": {func(f *fixture) {
			f.markPosition("s-y", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
			f.reportWithFinding(nothingFound, "y")
			f.replaceFuse("s-y")
		}, ""},
		"patrol of every lateral": {func(f *fixture) {
			f.replaceFuse("s-y")
			f.reportWithFinding(nothingFound, "x", "y", "z")
		}, ""},
		"patrol of another lateral": {
			func(f *fixture) { f.reportWithFinding(nothingFound, "x") }, "x:possible_trip y:possible_trip z:possible_trip",
		},
		"report with no finding": {func(f *fixture) { f.reportRepair("y"); f.replaceFuse("s-y") },
			"x:possible_trip z:possible_trip"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, addThreeLaterals)
			f.playFault("y")()
			c.playWork(f)
			f.expectOutages(c.expected)
			expectEqual(t, "whether an incident is logged", len(f.getTerm().Draft.ListLateralIncidents()) > 0, c.expected != "")
		})
	}
}

func TestFoundFaultEndsOnlyOneOfTwoIncidents(t *testing.T) {
	f := startFixture(t, addThreeLaterals)
	f.playFault("z")
	f.playFault("y")()
	f.reportWithFinding(fenmarkv1.ReportRepairRequest_FINDING_FOUND, "y")
	f.reportWithFinding(fenmarkv1.ReportRepairRequest_FINDING_FOUND, "y")
	f.replaceFuse("s-y")
	f.expectIncidents("s-z s-x 0-40")
}

func TestLateralIncidentBlocksNoIsolationAndNoPickup(t *testing.T) {
	for _, laterals := range []func(*grid.Network){addThreeLaterals, addFusedLateral("a2", "x")} {
		f := startFixture(t, laterals, removeLineTests)
		f.playFault("x")
		f.playFault("a1")
		expectEqual(t, "the number of opens under a grant", f.countRecords(isGrantOpen), 1)
		for _, bus := range []string{"a2", "a3", "a4"} {
			f.checkError(f.checkLoggedLive(bus))
		}
		f.expectTripsAndFailedTests(2, 0)
	}
}

func TestTieBehindABlownFuseTestsNoLine(t *testing.T) {
	p := startAfterCrewSteps(t, "a1-a2:remote a2-a3:fuse a2-a4:fuse a3-b1:tie | true | "+
		"fault a3, fault a1, repair a1, wait - 15s")
	p.checkError(p.checkLoggedLive("a2"))
	p.checkError(p.checkListedCause("a3", "faulted"))
	expectEqual(t, "the number of failed line tests", len(p.getTerm().Draft.FailedTestsOf(p.model.GetSegmentOfBus("a3"))),
		0)
}

func TestFuseThatBlowsJustBeforeATripIsListed(t *testing.T) {
	for _, trunkBus := range []string{"a1", "a2", "a3"} {
		for delay := 50 * time.Millisecond; delay <= 200*time.Millisecond; delay += 15 * time.Millisecond {
			t.Run(fmt.Sprint(trunkBus, "/", delay), func(t *testing.T) {
				t.Parallel()
				f := startFixture(t, addThreeLaterals)
				f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "y"})
				f.advanceTime(delay)
				f.playFault(trunkBus)()
				f.reportWithFinding(fenmarkv1.ReportRepairRequest_FINDING_FOUND, trunkBus)
				f.advanceTime(settleTime)
				f.sendWrite(&fenmarkv1.ListOutagesRequest{}, "")
				expectEqual(t, "whether y is listed",
					slices.ContainsFunc(f.response.Message.(*fenmarkv1.ListOutagesResponse).Segments,
						func(row *fenmarkv1.DeadSegment) bool { return row.Id == "y" }), true)
			})
		}
	}
}

func TestUnmarkedOpenFlipsNoRecord(t *testing.T) {
	p := startAfterCrewSteps(t, "a1-a2:manual a2-a3:manual a3-a4:remote | true | move a1-a2, wait - 60s")
	expectEqual(t, "whether both switches are recorded closed", p.getSwitch("a1-a2").Closed &&
		p.getSwitch("a2-a3").Closed, true)
	p.expectOutages("a3:held a4:held a2:position_unknown")
	p.checkError(p.playSteps("mark -"))
	p.expectOutages("a2:held a3:held a4:held")
	expectEqual(t, "the start of the outage of a2", state.GetOutageStartMS(p.getSegment("a2")),
		state.GetOutageStartMS(p.getSegment("a3")))
}

func TestOpenOfAFuseIsAdvisedOnlyIfItRestoresLoad(t *testing.T) {
	for switches, expected := range map[string]fenmarkv1.NextAction_Kind{
		"a1-a2:remote a2-a3:fuse":           fenmarkv1.NextAction_KIND_PLACE_TAG,
		"a1-a2:remote a2-a3:fuse a3-b1:tie": fenmarkv1.NextAction_KIND_MARK_OPEN,
	} {
		p := startAfterCrewSteps(t, switches+" | true | fault a2")
		expectEqual(t, "the next action for a3 in "+switches, p.getNextAction("a3").Kind, expected)
	}
}

func TestLateralSharesTheColdLoadOfItsAnchor(t *testing.T) {
	f := startFixture(t, addThreeLaterals)
	removeFault := f.playFault("a2")
	f.advanceTime(5 * time.Minute)
	removeFault()
	f.reportWithFinding(fenmarkv1.ReportRepairRequest_FINDING_FOUND, "a2")
	f.advanceTime(settleTime)
	view := f.getTerm().NewLoadView(f.getTerm().Now)
	anchor, lateral := view.GetColdFactor(f.model.GetSegmentOfBus("a2")), view.GetColdFactor(f.model.GetSegmentOfBus("x"))
	if anchor < 1.1 || lateral < anchor || lateral > anchor+0.01 {
		t.Errorf("the cold load factors of a2 and x are %g and %g, expected the same above 1.1", anchor, lateral)
	}
}

func TestFoundFaultKeepsTheFusesOnItsSupplySide(t *testing.T) {
	for isSeenOpen, expected := range map[bool]string{false: "s-y 0-90", true: ""} {
		f := startFixture(t, addThreeLaterals, addFusedLateral("y", "w"))
		f.playFault("w")
		if isSeenOpen {
			f.markPosition("s-w", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
		}
		f.reportWithFinding(fenmarkv1.ReportRepairRequest_FINDING_FOUND, "w")
		f.expectIncidents(expected)
	}
}

func TestOnlyFuseOfAZoneIsolatesItsFault(t *testing.T) {
	f := startFixture(t, addFusedLateral("a2", "x"))
	f.playFault("x")
	fault := []grid.SegmentIndex{f.model.GetSegmentOfBus("x")}
	isSilent := func(grid.SwitchIndex) bool { return false }
	action := advice.New(f.getTerm().Committed, topology.NewWalker(f.model), isSilent).ExplainIsolation(fault).NextAction
	expectEqual(t, "the switch of the next action", action.Switch, "s-x")
	expectEqual(t, "whether it needs an inspection", action.NeedsInspection, true)
}

func TestPossibleTripsOfFormat3BecomeOneIncident(t *testing.T) {
	f := startFixture(t, addThreeLaterals)
	f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "y"})
	f.advanceTime(2 * time.Second)
	draft := f.getTerm().Draft
	for _, bus := range []string{"x", "y", "z"} {
		draft.UpdateSwitch(f.model.SwitchByID["s-"+bus], func(record *statepb.Switch) {
			record.MayHaveTripped, record.TripZone = true, []int32{int32(f.model.GetSegmentOfBus(bus))}
			record.TripBeforeMs = uint64(draft.LogTime(f.now).Milliseconds())
		})
	}
	f.advanceTime(100 * time.Millisecond)
	f.restartReplica()
	f.waitUntil(func() bool { return f.replica.GetActiveLeader() != nil && f.getTerm().Draft.CountCandidates() > 0 })
	f.advanceTime(compactionTime)
	expectEqual(t, "the number of incidents", len(f.getTerm().Draft.ListLateralIncidents()), 1)
}

func TestFoundFaultOnTrunkAllowsAnotherTestOfItsLaterals(t *testing.T) {
	f := startFixture(t, addThreeLaterals, convertToFuses, changeSwitch("a-cb", func(record *grid.SwitchRecord) {
		record.RecloseS = []float64{0.5}
	}))
	removeFault := f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "a2"})
	f.advanceTime(10 * time.Second)
	f.sendWrite(&fenmarkv1.ProbeSegmentRequest{Bus: "a2"}, "")
	f.advanceTime(settleTime)
	removeFault()
	f.reportWithFinding(fenmarkv1.ReportRepairRequest_FINDING_FOUND, "a2")
	f.advanceTime(settleTime)
	f.expectDead("")
}

// The laterals x and y have equal loads, so that the readings and the marks are the same for a fault in either. If it is
// in y, the closed mark has come early, and a pickup of the trunk would reach that fault.
func TestClosedMarkOfCandidateBlocksPickupInBothHistories(t *testing.T) {
	for _, hasOpenMark := range []bool{false, true} {
		for _, faulted := range []string{"x", "y"} {
			t.Run(fmt.Sprintf("fault in %s, open mark %t", faulted, hasOpenMark), func(t *testing.T) {
				changes := []func(*grid.Network){addFusedLateral("a4", "x"), addFusedLateral("a4", "y")}
				if !hasOpenMark { // A line test suffices for a lateral that nobody has found open.
					changes = append(changes, removeLineTests)
				}
				f := startFixture(t, changes...)
				f.playFault(faulted)
				if hasOpenMark {
					f.markPosition("s-y", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
				}
				f.advanceTime(10 * time.Second)
				f.markPosition("s-y", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
				f.setClosingStopped(true)
				f.playFault("a3")
				f.moveByHand("s-y", scenario.PositionClosed)
				f.setClosingStopped(false)
				f.advanceTime(settleTime)
				f.expectTripsAndFailedTests(2, 0)
				f.expectDead("a3 a4 x y")
				if faulted == "x" {
					f.reportWithFinding(fenmarkv1.ReportRepairRequest_FINDING_NOTHING_FOUND, "y")
					f.advanceTime(settleTime)
					expectEqual(t, "whether a4 is dead after the report for y", f.getSegment("a4").Dead, false)
				}
			})
		}
	}
}
