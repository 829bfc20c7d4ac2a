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
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/switchio"
)

// expectHeld compares the segments that are logged as held, separated by spaces.
func (f *fixture) expectHeld(expected string) {
	f.t.Helper()
	var ids []string
	for _, segment := range f.getTerm().Draft.DeadSegments() {
		if f.getTerm().Draft.Segment(segment).Held {
			ids = append(ids, f.model.SegmentID(segment))
		}
	}
	slices.Sort(ids)
	expectEqual(f.t, "the list of held segments", strings.Join(ids, " "), expected)
}

func (f *fixture) expectNoClose() {
	f.t.Helper()
	expectEqual(f.t, "the number of closes", f.countRecords(func(r trace.Record) bool { return r.Position == trace.Closed }), 0)
}

func (f *fixture) releaseHold(bus string) {
	f.t.Helper()
	f.sendWrite(&fenmarkv1.ReleaseHoldRequest{Bus: bus}, "")
	f.advanceTime(settleTime)
}

func (f *fixture) completeClose(id string) {
	f.t.Helper()
	f.closeSwitch(id, "")
	f.advanceTime(settleTime)
}

// makeManual removes the controller of a switch, and gives it a kind. A recloser with no controller is a fuse.
func makeManual(id, kind string) func(*grid.Network) {
	return changeSwitch(id, func(record *grid.SwitchRecord) { record.Remote, record.Kind = new(false), kind })
}

func TestUnrelatedCloseLeavesSwitchHeld(t *testing.T) {
	f := startFixture(t, makeManual("ab", ""), makeManual("ac", ""))
	removeFault := f.playFault("a1")
	f.openSwitch("a23")
	removeFault()
	f.sendWrite(&fenmarkv1.ReportRepairRequest{Bus: "a1", Incident: f.getSegment("a1").Incident}, "")
	f.advanceTime(settleTime)
	f.expectDead("a3 a4")
	f.openSwitch("a12")
	f.completeClose("a12")
	f.expectDead("a3 a4")
}

func TestHoldOutlastsPartialResupply(t *testing.T) {
	f := startFixture(t, changeSwitch("ab", func(record *grid.SwitchRecord) { record.From = "a2" }))
	f.openSwitch("a12")
	f.openSwitch("a34")
	f.completeClose("ab")
	f.expectHeld("a4")
}

func TestHoldOutlastsLaterTripOfItsSwitch(t *testing.T) {
	f := startFixture(t)
	f.openSwitch("a-cb")
	f.openSwitch("a23")
	f.completeClose("a-cb")
	f.playFault("a1")
	f.expectHeld("a3 a4")
}

func TestOpenThatRacesTripStaysHeld(t *testing.T) {
	for _, delay := range []time.Duration{60 * time.Millisecond, 75 * time.Millisecond, 80 * time.Millisecond, 85 * time.Millisecond, 100 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			f := startFixture(t, changeSwitch("a23", func(record *grid.SwitchRecord) { record.Kind = "recloser" }),
				changeSwitch("ab", func(record *grid.SwitchRecord) { record.From = "a3" }))
			f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "a4"})
			f.advanceTime(delay)
			f.moveByHand("a-cb", scenario.PositionOpen)
			f.advanceTime(90 * time.Second)
			expectEqual(t, "whether a1 and a2 are held", f.getSegment("a1").Held && f.getSegment("a2").Held, true)
		})
	}
}

func TestHoldOutlastsDroppedEvents(t *testing.T) {
	f := startFixture(t)
	f.openSwitch("a-cb")
	f.completeClose("a-cb")
	f.openSwitch("a12")
	f.playFault("a1")
	f.replaceCabinets("a12", "a23", "a34", "ab", "ac")
	f.restartReplica()
	f.advanceTime(time.Minute)
	f.expectHeld("a2 a3 a4")
}

func TestOpenOfManualSwitchIsHeld(t *testing.T) {
	for _, c := range []struct{ id, kind, expected string }{{"a23", "", "a3 a4"}, {"a34", "", "a4"}, {"a23", "recloser", "a3 a4"}} {
		for _, markLead := range []time.Duration{0, 4 * time.Second, time.Minute} {
			t.Run(fmt.Sprintf("%s %s, marked %v before", c.id, c.kind, markLead), func(t *testing.T) {
				f := startFixture(t, makeManual(c.id, c.kind))
				if markLead > 0 {
					f.sendWrite(&fenmarkv1.MarkSwitchRequest{Switch: c.id, Mark: fenmarkv1.MarkSwitchRequest_MARK_OPEN}, "")
					f.advanceTime(markLead)
				}
				f.moveByHand(c.id, scenario.PositionOpen)
				f.advanceTime(settleTime)
				f.expectHeld(c.expected)
				f.expectNoClose()
				f.markPosition(c.id, fenmarkv1.MarkSwitchRequest_MARK_OPEN)
				f.releaseHold("a4")
				f.expectDead("")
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
			f := startFixture(t, makeManual(c.id, c.kind))
			if c.missed != nil {
				f.beginEvent(scenario.Event{Type: scenario.IndicatorFail, Switches: c.missed, Mode: "miss"})
			}
			f.playFault("a4")
			expectEqual(t, "whether a4 is dead", f.getSegment("a4").Dead, true)
			f.expectHeld("")
		})
	}
}

func TestHandOpenOfSilentSwitchIsNotBackfed(t *testing.T) {
	for id, expected := range map[string]string{"a-cb": "a1 a2 a3 a4", "a23": "a3 a4", "a34": "a4"} {
		t.Run(id, func(t *testing.T) {
			f := startFixture(t)
			restoreRadio := f.cutRadio(id)
			f.moveByHand(id, scenario.PositionOpen)
			f.advanceTime(time.Minute)
			f.expectNoClose()
			f.expectHeld("")
			expectEqual(t, "the cause of a4", f.replica.GetActiveLeader().Explain(f.model.GetSegmentOfBus("a4")).Cause, "unproved")
			restoreRadio()
			f.advanceTime(settleTime)
			f.expectHeld(expected)
		})
	}
}

func TestReleaseEndsUnexplainedOutage(t *testing.T) {
	f := startFixture(t)
	f.cutRadio("a23")
	f.moveByHand("a23", scenario.PositionOpen)
	f.advanceTime(settleTime)
	f.expectDead("a3 a4")
	f.releaseHold("a3")
	f.expectDead("")
}

func TestOperatorOpenIsHeldBeforeItsReport(t *testing.T) {
	for _, delayS := range []float64{0.5, 1.5, 3, 30} {
		for id, expected := range map[string]string{"a-cb": "a1 a2 a3 a4", "a12": "a2 a3 a4"} {
			t.Run(fmt.Sprint(id, " ", delayS), func(t *testing.T) {
				f := startFixture(t)
				f.sendWrite(&fenmarkv1.OperateSwitchRequest{Switch: id, Position: fenmarkv1.Position_POSITION_OPEN}, "")
				f.waitUntil(func() bool { return f.getSwitch(id).Pending != nil })
				f.beginEvent(scenario.Event{Type: scenario.RadioDelay, Switches: []string{id}, Direction: "up", DelayS: delayS})
				f.advanceTime(settleTime)
				f.expectNoClose()
				f.expectHeld(expected)
			})
		}
	}
}

func TestProbeSelectsNoHeldSwitch(t *testing.T) {
	f := startFixture(t, changeSwitch("a12", func(record *grid.SwitchRecord) { record.LineTest = new(false) }))
	f.moveByHand("a23", scenario.PositionOpen)
	f.completeClose("ab")
	f.playFault("a2")()
	f.sendWrite(&fenmarkv1.ProbeSegmentRequest{Bus: "a2"}, "a23: a person opened the switch")
}

func TestReleaseCrossesNoOpenSwitch(t *testing.T) {
	f := startFixture(t)
	f.openSwitch("b-cb")
	f.openSwitch("a12")
	f.openSwitch("a23")
	f.releaseHold("a4")
	f.expectHeld("a2 b1")
	f.expectDead("a2 b1")
	expectEqual(t, "whether a23, whose far segment stays held, is held", f.getSwitch("a23").Held, true)
}

func TestTripCompletesNoFailedOpen(t *testing.T) {
	f := startFixture(t)
	restoreRadio := f.cutRadio("a-cb")
	f.sendWrite(&fenmarkv1.OperateSwitchRequest{Switch: "a-cb", Position: fenmarkv1.Position_POSITION_OPEN}, "")
	f.advanceTime(6 * time.Second)
	restoreRadio()
	f.advanceTime(settleTime)
	f.playFault("a2")
	f.expectDead("a2")
	expectEqual(t, "the state of the open's plan", f.getTerm().Draft.FinishedPlans(0)[0].State, statepb.PlanState_PLAN_STATE_FAILED)
}

func TestBriefSupplyByPersonEndsHold(t *testing.T) {
	f := startFixture(t)
	f.moveByHand("a-cb", scenario.PositionOpen)
	f.playFault("a2")
	restoreRadio := f.cutRadio("a-cb", "a12", "a23", "a34", "ab", "ac")
	f.moveByHand("a-cb", scenario.PositionClosed)
	restoreRadio()
	f.advanceTime(settleTime)
	f.expectDead("a2")
}

func TestSagOfAnotherFeederExplainsNoOpen(t *testing.T) {
	for _, isRemote := range []bool{true, false} {
		f := startFixture(t, changeSwitch("a23", func(record *grid.SwitchRecord) { record.Remote = &isRemote }),
			changeSwitch("c-cb", func(record *grid.SwitchRecord) { record.From = "a0" }))
		f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "c1"})
		f.advanceTime(95 * time.Millisecond)
		f.moveByHand("a23", scenario.PositionOpen)
		expectEqual(t, "whether a34 sensed the sag", slices.ContainsFunc(f.listEvents("a34"), func(event switchio.Event) bool { return event.HasSag }), true)
		f.advanceTime(settleTime)
		f.replaceCabinets("a23")
		f.advanceTime(time.Minute)
		f.expectHeld("a3 a4")
	}
}

func TestOperatorOpenWithSilentNeighboursIsNotBackfed(t *testing.T) {
	f := startFixture(t)
	f.sendWrite(&fenmarkv1.OperateSwitchRequest{Switch: "a12", Position: fenmarkv1.Position_POSITION_OPEN}, "")
	f.waitUntil(func() bool { return f.getSwitch("a12").Pending != nil })
	restoreUplinks := f.beginEvent(scenario.Event{Type: scenario.UplinkDown, Switches: []string{"a-cb", "a12", "a23"}, Direction: "up"})
	f.advanceTime(time.Minute)
	f.expectNoClose()
	restoreUplinks()
	f.advanceTime(settleTime)
	f.expectHeld("a2 a3 a4")
}

func TestInferredSupplyEndsNoHold(t *testing.T) {
	f := startFixture(t)
	f.openSwitch("a-cb")
	restoreRadio := f.cutRadio("a34", "ab", "ac")
	f.moveByHand("a34", scenario.PositionOpen)
	f.moveByHand("a-cb", scenario.PositionClosed)
	f.advanceTime(settleTime)
	f.openSwitch("a23")
	f.moveByHand("a23", scenario.PositionClosed)
	f.advanceTime(settleTime)
	f.expectDead("")
	restoreRadio()
	f.advanceTime(settleTime)
	f.expectHeld("a4")
}

func TestOperatorOpenThatIsReportedWithItsCloseIsNotBackfed(t *testing.T) {
	f := startFixture(t)
	f.sendWrite(&fenmarkv1.OperateSwitchRequest{Switch: "a-cb", Position: fenmarkv1.Position_POSITION_OPEN}, "")
	f.waitUntil(func() bool { return f.getSwitch("a-cb").Pending != nil })
	restoreBreaker := f.beginEvent(scenario.Event{Type: scenario.UplinkDown, Switches: []string{"a-cb"}, Direction: "up"})
	restoreOthers := f.cutRadio("a12", "a23", "a34", "ab", "ac")
	f.advanceTime(time.Second)
	f.moveByHand("a23", scenario.PositionOpen)
	f.moveByHand("a-cb", scenario.PositionClosed)
	restoreBreaker()
	f.advanceTime(5 * time.Second)
	restoreOthers()
	f.advanceTime(settleTime)
	f.expectDead("a3 a4")
}

func TestMarkAfterSensedTripHoldsNoSegment(t *testing.T) {
	f := startFixture(t, makeManual("a23", ""))
	f.playFault("a2")
	f.moveByHand("a23", scenario.PositionOpen)
	f.sendWrite(&fenmarkv1.MarkSwitchRequest{Switch: "a23", Mark: fenmarkv1.MarkSwitchRequest_MARK_OPEN}, "")
	f.advanceTime(settleTime)
	f.expectHeld("")
}

func TestUnmarkedOpenProvesNoFuseOpen(t *testing.T) {
	f := startFixture(t, makeManual("a12", ""), makeManual("a23", "recloser"))
	f.moveByHand("a12", scenario.PositionOpen)
	f.advanceTime(settleTime)
	expectEqual(t, "whether the fuse is logged as closed", f.getSwitch("a23").Closed, true)
	f.sendWrite(&fenmarkv1.MarkSwitchRequest{Switch: "a12", Mark: fenmarkv1.MarkSwitchRequest_MARK_OPEN}, "")
	f.advanceTime(settleTime)
	f.expectHeld("a2 a3 a4")
}
