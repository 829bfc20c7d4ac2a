package observe_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/switchio"
)

func expectNoClose(f *leadertest.Fixture) {
	f.T.Helper()
	leadertest.ExpectEqual(f.T, "the number of closes",
		f.CountRecords(func(r trace.Record) bool { return r.Position == trace.Closed }), 0)
}

func TestUnrelatedCloseLeavesSwitchHeld(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.MakeManual("ab", ""), leadertest.MakeManual("ac", ""))
	removeFault := f.PlayFault("a1")
	f.OpenSwitch("a23")
	removeFault()
	f.SendWrite(&fenmarkv1.ReportRepairRequest{Bus: "a1", Incident: f.GetSegment("a1").Incident}, "")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("a3 a4")
	f.OpenSwitch("a12")
	f.CompleteClose("a12")
	f.ExpectDead("a3 a4")
}

func TestHoldOutlastsPartialResupply(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.ChangeSwitch("ab", func(record *grid.SwitchRecord) { record.From = "a2" }))
	f.OpenSwitch("a12")
	f.OpenSwitch("a34")
	f.CompleteClose("ab")
	f.ExpectHeld("a4")
}

func TestHoldOutlastsLaterTripOfItsSwitch(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.OpenSwitch("a-cb")
	f.OpenSwitch("a23")
	f.CompleteClose("a-cb")
	f.PlayFault("a1")
	f.ExpectHeld("a3 a4")
}

func TestOpenThatRacesTripStaysHeld(t *testing.T) {
	for _, delay := range []time.Duration{60 * time.Millisecond, 75 * time.Millisecond, 80 * time.Millisecond, 85 * time.Millisecond, 100 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			f := leadertest.StartFixture(t, leadertest.ChangeSwitch("a23",
				func(record *grid.SwitchRecord) { record.Kind = "recloser" }),
				leadertest.ChangeSwitch("ab", func(record *grid.SwitchRecord) { record.From = "a3" }))
			f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a4"})
			f.AdvanceTime(delay)
			f.MoveByHand("a-cb", scenario.PositionOpen)
			f.AdvanceTime(90 * time.Second)
			leadertest.ExpectEqual(t, "whether a1 and a2 are held", f.GetSegment("a1").Held && f.GetSegment("a2").Held, true)
		})
	}
}

func TestHoldOutlastsDroppedEvents(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.OpenSwitch("a-cb")
	f.CompleteClose("a-cb")
	f.OpenSwitch("a12")
	f.PlayFault("a1")
	f.ReplaceCabinets("a12", "a23", "a34", "ab", "ac")
	f.RestartReplica()
	f.AdvanceTime(time.Minute)
	f.ExpectHeld("a2 a3 a4")
}

func TestOpenOfManualSwitchIsHeld(t *testing.T) {
	for _, c := range []struct{ id, kind, expected string }{{"a23", "", "a3 a4"}, {"a34", "", "a4"}, {"a23", "recloser", "a3 a4"}} {
		for _, markLead := range []time.Duration{0, 4 * time.Second, time.Minute} {
			t.Run(fmt.Sprintf("%s %s, marked %v before", c.id, c.kind, markLead), func(t *testing.T) {
				f := leadertest.StartFixture(t, leadertest.MakeManual(c.id, c.kind))
				if markLead > 0 {
					f.SendWrite(&fenmarkv1.MarkSwitchRequest{Switch: c.id, Mark: fenmarkv1.MarkSwitchRequest_MARK_OPEN}, "")
					f.AdvanceTime(markLead)
				}
				f.MoveByHand(c.id, scenario.PositionOpen)
				f.AdvanceTime(leadertest.SettleTime)
				f.ExpectHeld(c.expected)
				expectNoClose(f)
				f.MarkPosition(c.id, fenmarkv1.MarkSwitchRequest_MARK_OPEN)
				f.ReleaseHold("a4")
				f.ExpectDead("")
			})
		}
	}
}

func TestTripCausesNoHold(t *testing.T) {
	for name, c := range map[string]struct {
		id, kind string
		missed   []string
	}{
		"breaker":                              {"a23", "", nil},
		"breaker with missed indicators":       {"a34", "", []string{"a-cb", "a12", "a23"}},
		"fuse":                                 {"a23", "recloser", nil},
		"fuse of the last segment":             {"a34", "recloser", nil},
		"fuse with missed indicators":          {"a23", "recloser", []string{"a-cb", "a12", "a34"}},
		"last fuse with all indicators missed": {"a34", "recloser", []string{"a-cb", "a12", "a23"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := leadertest.StartFixture(t, leadertest.MakeManual(c.id, c.kind))
			if c.missed != nil {
				f.BeginEvent(scenario.Event{Type: scenario.IndicatorFail, Switches: c.missed, Mode: "miss"})
			}
			f.PlayFault("a4")
			leadertest.ExpectEqual(t, "whether a4 is dead", f.GetSegment("a4").Dead, true)
			f.ExpectHeld("")
		})
	}
}

func TestHandOpenOfSilentSwitchIsNotBackfed(t *testing.T) {
	for id, expected := range map[string]string{"a-cb": "a1 a2 a3 a4", "a23": "a3 a4", "a34": "a4"} {
		t.Run(id, func(t *testing.T) {
			f := leadertest.StartFixture(t)
			restoreRadio := f.CutRadio(id)
			f.MoveByHand(id, scenario.PositionOpen)
			f.AdvanceTime(time.Minute)
			expectNoClose(f)
			f.ExpectHeld("")
			leadertest.ExpectEqual(t, "the cause of a4",
				f.Replica.GetActiveLeader().Explain(f.Model.GetSegmentOfBus("a4")).Cause, "unproved")
			restoreRadio()
			f.AdvanceTime(leadertest.SettleTime)
			f.ExpectHeld(expected)
		})
	}
}

func TestReleaseEndsUnexplainedOutage(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.CutRadio("a23")
	f.MoveByHand("a23", scenario.PositionOpen)
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("a3 a4")
	f.ReleaseHold("a3")
	f.ExpectDead("")
}

func TestOperatorOpenIsHeldBeforeItsReport(t *testing.T) {
	for _, delayS := range []float64{0.5, 1.5, 3, 30} {
		for id, expected := range map[string]string{"a-cb": "a1 a2 a3 a4", "a12": "a2 a3 a4"} {
			t.Run(fmt.Sprint(id, " ", delayS), func(t *testing.T) {
				f := leadertest.StartFixture(t)
				f.SendWrite(&fenmarkv1.OperateSwitchRequest{Switch: id, Position: fenmarkv1.Position_POSITION_OPEN}, "")
				f.WaitUntil(func() bool { return f.GetSwitch(id).Pending != nil })
				f.BeginEvent(scenario.Event{Type: scenario.RadioDelay, Switches: []string{id}, Direction: "up", DelayS: delayS})
				f.AdvanceTime(leadertest.SettleTime)
				expectNoClose(f)
				f.ExpectHeld(expected)
			})
		}
	}
}

func TestProbeSelectsNoHeldSwitch(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.ChangeSwitch("a12",
		func(record *grid.SwitchRecord) { record.LineTest = new(false) }))
	f.MoveByHand("a23", scenario.PositionOpen)
	f.CompleteClose("ab")
	f.PlayFault("a2")()
	f.SendWrite(&fenmarkv1.ProbeSegmentRequest{Bus: "a2"}, "a23: a person opened the switch")
}

func TestReleaseCrossesNoOpenSwitch(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.OpenSwitch("b-cb")
	f.OpenSwitch("a12")
	f.OpenSwitch("a23")
	f.ReleaseHold("a4")
	f.ExpectHeld("a2 b1")
	f.ExpectDead("a2 b1")
	leadertest.ExpectEqual(t, "whether a23, whose far segment stays held, is held", f.GetSwitch("a23").Held, true)
}

func TestTripCompletesNoFailedOpen(t *testing.T) {
	f := leadertest.StartFixture(t)
	restoreRadio := f.CutRadio("a-cb")
	f.SendWrite(&fenmarkv1.OperateSwitchRequest{Switch: "a-cb", Position: fenmarkv1.Position_POSITION_OPEN}, "")
	f.AdvanceTime(6 * time.Second)
	restoreRadio()
	f.AdvanceTime(leadertest.SettleTime)
	f.PlayFault("a2")
	f.ExpectDead("a2")
	leadertest.ExpectEqual(t, "the state of the open's plan", f.GetTerm().Draft.FinishedPlans(0)[0].State,
		statepb.PlanState_PLAN_STATE_FAILED)
}

func TestBriefSupplyByPersonEndsHold(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.MoveByHand("a-cb", scenario.PositionOpen)
	f.PlayFault("a2")
	restoreRadio := f.CutRadio("a-cb", "a12", "a23", "a34", "ab", "ac")
	f.MoveByHand("a-cb", scenario.PositionClosed)
	restoreRadio()
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("a2")
}

func TestSagOfAnotherFeederExplainsNoOpen(t *testing.T) {
	for _, isRemote := range []bool{true, false} {
		f := leadertest.StartFixture(t, leadertest.ChangeSwitch("a23",
			func(record *grid.SwitchRecord) { record.Remote = &isRemote }),
			leadertest.ChangeSwitch("c-cb", func(record *grid.SwitchRecord) { record.From = "a0" }))
		f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "c1"})
		f.AdvanceTime(95 * time.Millisecond)
		f.MoveByHand("a23", scenario.PositionOpen)
		leadertest.ExpectEqual(t, "whether a34 sensed the sag",
			slices.ContainsFunc(f.ListEvents("a34"), func(event switchio.Event) bool { return event.HasSag }), true)
		f.AdvanceTime(leadertest.SettleTime)
		f.ReplaceCabinets("a23")
		f.AdvanceTime(time.Minute)
		f.ExpectHeld("a3 a4")
	}
}

func TestOperatorOpenWithSilentNeighboursIsNotBackfed(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.SendWrite(&fenmarkv1.OperateSwitchRequest{Switch: "a12", Position: fenmarkv1.Position_POSITION_OPEN}, "")
	f.WaitUntil(func() bool { return f.GetSwitch("a12").Pending != nil })
	restoreUplinks := f.BeginEvent(scenario.Event{Type: scenario.UplinkDown, Switches: []string{"a-cb", "a12", "a23"},
		Direction: "up"})
	f.AdvanceTime(time.Minute)
	expectNoClose(f)
	restoreUplinks()
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectHeld("a2 a3 a4")
}

func TestInferredSupplyEndsNoHold(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.OpenSwitch("a-cb")
	restoreRadio := f.CutRadio("a34", "ab", "ac")
	f.MoveByHand("a34", scenario.PositionOpen)
	f.MoveByHand("a-cb", scenario.PositionClosed)
	f.AdvanceTime(leadertest.SettleTime)
	f.OpenSwitch("a23")
	f.MoveByHand("a23", scenario.PositionClosed)
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("")
	restoreRadio()
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectHeld("a4")
}

func TestOperatorOpenThatIsReportedWithItsCloseIsNotBackfed(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.SendWrite(&fenmarkv1.OperateSwitchRequest{Switch: "a-cb", Position: fenmarkv1.Position_POSITION_OPEN}, "")
	f.WaitUntil(func() bool { return f.GetSwitch("a-cb").Pending != nil })
	restoreBreaker := f.BeginEvent(scenario.Event{Type: scenario.UplinkDown, Switches: []string{"a-cb"}, Direction: "up"})
	restoreOthers := f.CutRadio("a12", "a23", "a34", "ab", "ac")
	f.AdvanceTime(time.Second)
	f.MoveByHand("a23", scenario.PositionOpen)
	f.MoveByHand("a-cb", scenario.PositionClosed)
	restoreBreaker()
	f.AdvanceTime(5 * time.Second)
	restoreOthers()
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("a3 a4")
}

func TestMarkAfterSensedTripHoldsNoSegment(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.MakeManual("a23", ""))
	f.PlayFault("a2")
	f.MoveByHand("a23", scenario.PositionOpen)
	f.SendWrite(&fenmarkv1.MarkSwitchRequest{Switch: "a23", Mark: fenmarkv1.MarkSwitchRequest_MARK_OPEN}, "")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectHeld("")
}

func TestUnmarkedOpenProvesNoFuseOpen(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.MakeManual("a12", ""), leadertest.MakeManual("a23", "recloser"))
	f.MoveByHand("a12", scenario.PositionOpen)
	f.AdvanceTime(leadertest.SettleTime)
	leadertest.ExpectEqual(t, "whether the fuse is logged as closed", f.GetSwitch("a23").Closed, true)
	f.SendWrite(&fenmarkv1.MarkSwitchRequest{Switch: "a12", Mark: fenmarkv1.MarkSwitchRequest_MARK_OPEN}, "")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectHeld("a2 a3 a4")
}

// No controller borders a4. Its hold ends with the brief supply of a3 only if a34 was certainly closed by then.
func TestBriefSupplyEndsTheHoldOfAJoinedSegmentWithNoSensor(t *testing.T) {
	for _, isCutOff := range []bool{false, true} {
		f := leadertest.StartFixture(t, leadertest.RemoveController("a34"), leadertest.RemoveController("ab"),
			leadertest.RemoveController("ac"))
		f.MoveByHand("a-cb", scenario.PositionOpen)
		f.PlayFault("a2")
		if isCutOff {
			f.MoveByHand("a34", scenario.PositionOpen)
			f.MarkPosition("a34", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
		}
		restoreRadio := f.CutRadio("a-cb", "a12", "a23")
		f.MoveByHand("a-cb", scenario.PositionClosed)
		restoreRadio()
		f.AdvanceTime(leadertest.SettleTime)
		if isCutOff {
			f.MoveByHand("a34", scenario.PositionClosed)
			f.MarkPosition("a34", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
			f.AdvanceTime(leadertest.SettleTime)
		}
		leadertest.ExpectEqual(t, "whether a3 is held", f.GetSegment("a3").Held, false)
		leadertest.ExpectEqual(t, "whether a4 is held", f.GetSegment("a4").Held, isCutOff)
	}
}
