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
)

// startSecondDeadTime returns a fixture in which the recloser a12 has failed one of its two shots onto a fault in a3.
func startSecondDeadTime(t *testing.T, prepare func(*leadertest.Fixture)) *leadertest.Fixture {
	f := leadertest.StartFixture(t, leadertest.AddReclosing("a12"), leadertest.AddLateralOfKindFuse("a2", "x"))
	prepare(f)
	earlierCount := f.CountCause(trace.CauseProtection)
	f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a3"})
	f.AdvanceTime(3 * time.Second)
	f.ExpectTripsAndFailedTests(earlierCount+2, 0)
	return f
}

func TestLockoutByHandIsHeld(t *testing.T) {
	for name, isSilent := range map[string]bool{"in contact": false, "silent": true} {
		t.Run(name, func(t *testing.T) {
			restoreRadio := func() {}
			f := startSecondDeadTime(t, func(f *leadertest.Fixture) {
				if isSilent {
					restoreRadio = f.CutRadio("a12")
				}
			})
			f.MoveByHand("a12", "open")
			restoreRadio()
			f.AdvanceTime(2 * leadertest.SettleTime)
			leadertest.ExpectEqual(t, "whether a12 is held", f.GetSwitch("a12").Held, true)
			leadertest.ExpectEqual(t, "whether a2 is held", f.GetSegment("a2").Held, true)
			f.ReleaseHold("a2")
			f.RestartReplica()
			f.AdvanceTime(2 * leadertest.SettleTime)
			leadertest.ExpectEqual(t, "whether a2 is dead after the release", f.GetSegment("a2").Dead, false)
		})
	}
}

func TestLockoutByHandHoldsWhatTheGrantsHaveCutOffSince(t *testing.T) {
	f := startSecondDeadTime(t, func(f *leadertest.Fixture) {
		f.SetClosingStopped(true)
		f.BeginEvent(scenario.Event{Type: scenario.RadioDelay, Switches: []string{"a12"}, Direction: "up", DelayS: 0.4})
	})
	f.MoveByHand("a12", "open")
	f.AdvanceTime(leadertest.SettleTime)
	leadertest.ExpectEqual(t, "the number of opens by grant", f.CountRecords(leadertest.IsGrantOpen), 2)
	f.ExpectHeld("a2 a3 a4")
}

func TestLateMarkOfAnOpenInADeadTimeHoldsTheFarSide(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddReclosing("a-cb"), leadertest.RemoveController("a23"))
	f.SetClosingStopped(true)
	removeFault := f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a1"})
	f.AdvanceTime(500 * time.Millisecond)
	f.MoveByHand("a23", "open")
	removeFault()
	f.AdvanceTime(30 * time.Second)
	f.MarkPosition("a23", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.ExpectHeld("a3 a4")
}

func TestOpenOfABackfeedHoldsEveryFeederOfTheLostSource(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.ShareSource, leadertest.ExtendOnlyBackup, func(network *grid.Network) {
		network.Switches = slices.DeleteFunc(network.Switches, func(r grid.SwitchRecord) bool { return r.ID == "ab" })
		network.Switches = append(network.Switches, grid.SwitchRecord{ID: "ac", From: "a4", To: "c1", NormallyOpen: true},
			grid.SwitchRecord{ID: "bc", From: "b2", To: "c1", NormallyOpen: true})
	})
	f.BeginEvent(scenario.Event{Type: scenario.SourceLoss, Sources: []string{"a"}})
	f.AdvanceTime(time.Second)
	f.MoveByHand("ac", "closed")
	f.MoveByHand("ac", "open")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectHeld("a1 a2 a3 a4 b1 b2")
}

// Each case plays a reclose, and a minute later the event with which the record of a12 then begins.
// 25 s after that, a crew locks a12 out in a dead time.
func TestLockoutByHandIsHeldIfTheRecordLacksTheLastClose(t *testing.T) {
	playEvent := func(event scenario.Event) func(*leadertest.Fixture) {
		return func(f *leadertest.Fixture) {
			endEvent := f.BeginEvent(event)
			f.AdvanceTime(time.Second)
			endEvent()
		}
	}
	for name, beginRecord := range map[string]func(*leadertest.Fixture){
		"blown fuse":  playEvent(scenario.Event{Type: scenario.Fault, Bus: "x"}),
		"source loss": playEvent(scenario.Event{Type: scenario.SourceLoss, Sources: []string{"a"}}),
		"new cabinet": func(f *leadertest.Fixture) { f.ReplaceCabinets("a12") },
	} {
		for _, isRadioCut := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, isRadioCut=%t", name, isRadioCut), func(t *testing.T) {
				restoreRadio := func() {}
				f := startSecondDeadTime(t, func(f *leadertest.Fixture) {
					playEvent(scenario.Event{Type: scenario.Fault, Bus: "a2"})(f)
					f.AdvanceTime(time.Minute)
					beginRecord(f)
					if f.AdvanceTime(25 * time.Second); isRadioCut {
						restoreRadio = f.CutRadio("a12")
					}
				})
				f.MoveByHand("a12", "open")
				restoreRadio()
				f.AdvanceTime(leadertest.SettleTime)
				leadertest.ExpectEqual(t, "whether a12 is held", f.GetSwitch("a12").Held, true)
			})
		}
	}
}

func TestLockoutByHandIsHeldWithACabinetFromTheDeadTime(t *testing.T) {
	f := startSecondDeadTime(t, func(*leadertest.Fixture) {})
	f.ReplaceCabinets("a12")
	f.AdvanceTime(900 * time.Millisecond)
	f.MoveByHand("a12", "open")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectTripsAndFailedTests(2, 0)
	leadertest.ExpectEqual(t, "whether a12 is held", f.GetSwitch("a12").Held, true)
}

func TestExplainedLockoutIsNotHeld(t *testing.T) {
	for name, causeLockout := range map[string]func(*leadertest.Fixture){
		"last shot": func(*leadertest.Fixture) {},
		"lost supply": func(f *leadertest.Fixture) {
			endLoss := f.BeginEvent(scenario.Event{Type: scenario.SourceLoss, Sources: []string{"a"}})
			f.AdvanceTime(3 * time.Second)
			endLoss()
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startSecondDeadTime(t, func(*leadertest.Fixture) {})
			causeLockout(f)
			f.AdvanceTime(2 * leadertest.SettleTime)
			leadertest.ExpectEqual(t, "whether a12 is held", f.GetSwitch("a12").Held, false)
			f.ExpectDead("a3")
		})
	}
}

func TestInferredOpenIsHeldIfANewCabinetShowsAPersonsOpen(t *testing.T) {
	f := leadertest.StartFixture(t)
	restoreRadio := f.CutRadio("a23")
	f.AdvanceTime(leadertest.SettleTime)
	f.MoveByHand("a23", "open")
	f.WaitUntil(func() bool { return !f.GetSwitch("a23").Closed })
	f.AdvanceTime(leadertest.SettleTime)
	f.ReplaceCabinets("a23")
	restoreRadio()
	f.AdvanceTime(leadertest.SettleTime)
	leadertest.ExpectEqual(t, "whether a23 is held", f.GetSwitch("a23").Held, true)
}

func TestReleaseDoesNotCoverAnOpenWhileLogTimeStoodStill(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.OpenSwitch("a34")
	f.SetClosingStopped(true)
	f.ReleaseHold("a4")
	f.AdvanceTime(time.Second)
	restoreRadio := f.CutRadio("a34", "ab", "ac")
	f.IsReplicaBusy = true
	f.MoveByHand("a34", "closed")
	f.AdvanceTime(5 * time.Second)
	f.MoveByHand("a34", "open")
	f.AdvanceTime(time.Minute)
	f.ReplaceCabinets("a-cb", "a12", "a23", "b-cb", "c-cb")
	f.RestartReplica()
	f.IsReplicaBusy = false
	f.AdvanceTime(leadertest.SettleTime)
	f.ReportRepair("c1") // Its entry renews the time anchor before an earlier clock is heard, so log time never catches up.
	restoreRadio()
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectHeld("a4")
}

func TestOpenHoldsWhatWouldRegainSupplyByItself(t *testing.T) {
	for outageName, event := range map[string]scenario.Event{
		"dead time":   {Type: scenario.Fault, Bus: "a1"},
		"lost source": {Type: scenario.SourceLoss, Sources: []string{"a"}},
	} {
		for openName, openSwitch := range map[string]func(*leadertest.Fixture){
			"operator": func(f *leadertest.Fixture) {
				f.SendWrite(&fenmarkv1.OperateSwitchRequest{Switch: "a34", Position: fenmarkv1.Position_POSITION_OPEN}, "")
				f.AdvanceTime(time.Second)
			},
			"by hand": func(f *leadertest.Fixture) { f.MoveByHand("a34", "open") },
			"mark": func(f *leadertest.Fixture) {
				f.MoveByHand("a23", "open")
				f.SendWrite(&fenmarkv1.MarkSwitchRequest{Switch: "a23", Mark: fenmarkv1.MarkSwitchRequest_MARK_OPEN}, "")
			},
		} {
			t.Run(outageName+"/"+openName, func(t *testing.T) {
				f := leadertest.StartFixture(t, leadertest.AddReclosing("a-cb"), leadertest.RemoveController("a23"))
				endEvent := f.BeginEvent(event)
				f.AdvanceTime(500 * time.Millisecond)
				openSwitch(f)
				endEvent()
				f.AdvanceTime(2 * leadertest.SettleTime)
				leadertest.ExpectEqual(t, "whether a4 is held", f.GetSegment("a4").Held, true)
				leadertest.ExpectEqual(t, "whether a2 is dead", f.GetSegment("a2").Dead, false)
			})
		}
	}
}

func TestProbeNeedsTheReleaseOfAHold(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddReclosing("a23"))
	removeFault := f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a4"})
	f.AdvanceTime(500 * time.Millisecond)
	f.OpenSwitch("a23")
	f.AdvanceTime(leadertest.SettleTime)
	removeFault()
	f.ExpectHeld("a3 a4")
	f.SendWrite(&fenmarkv1.ProbeSegmentRequest{Bus: "a4"}, "a person opened its switch")
	f.ReleaseHold("a4")
	f.AdvanceTime(leadertest.SettleTime)
	f.SendWrite(&fenmarkv1.ProbeSegmentRequest{Bus: "a4"}, "")
}

func TestNewLeaderWithNoStatusHoldsNoTrippedSegment(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveController("a23"), leadertest.RemoveTieAC)
	f.PlayFault("a4")
	f.ExpectDead("a4")
	f.CutRadio("a34", "ab")
	f.RestartReplica()
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectHeld("")
}

func TestOpenByHandThatBeginsARecordIsHeld(t *testing.T) {
	f := leadertest.StartFixture(t)
	restoreRadio := f.CutRadio("a-cb", "a12", "a23", "a34", "ab", "ac")
	f.ReplaceCabinets("a-cb")
	f.MoveByHand("a-cb", scenario.PositionOpen)
	restoreRadio()
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectHeld("a1 a2 a3 a4")
}

// A crew's close of ab onto the fault brings a2 a brief voltage, long before the shot of a12 is due.
func TestBriefVoltageBeforeTheShotExplainsNoLockout(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddReclosing("a12"),
		leadertest.ChangeSwitch("a12", func(record *grid.SwitchRecord) { record.RecloseS = []float64{15} }))
	f.SetClosingStopped(true)
	f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a3"})
	f.AdvanceTime(time.Second)
	restoreRadio := f.CutRadio("a12", "a23", "a34", "ab") // The loop would otherwise have a12 blocked.
	f.MoveByHand("ab", scenario.PositionClosed)
	f.MoveByHand("a12", scenario.PositionOpen)
	restoreRadio()
	f.AdvanceTime(leadertest.SettleTime)
	leadertest.ExpectEqual(t, "whether a12 is held", f.GetSwitch("a12").Held, true)
}
