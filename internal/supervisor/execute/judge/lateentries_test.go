package judge_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor/estimate"
)

func TestLocatedFaultWithdrawsACloseThatHasNotStarted(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveLineTests)
	f.OpenSwitch("a34")
	f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a4"})
	restoreRadio := f.CutRadio("a34")
	f.SendWrite(&fenmarkv1.OperateSwitchRequest{Switch: "a34", Position: fenmarkv1.Position_POSITION_CLOSED}, "")
	f.WaitUntil(func() bool { return f.GetSwitch("a34").Pending.GetClose() })
	f.BeginEvent(scenario.Event{Type: scenario.ManualSwitch, Switches: []string{"ab"}, Position: scenario.PositionClosed})
	f.WaitUntil(func() bool { return f.GetVerdict("a4") >= estimate.InZone })
	f.AdvanceTime(100 * time.Millisecond)
	restoreRadio()
	f.AdvanceTime(leadertest.SettleTime)
	leadertest.ExpectEqual(t, "the number of moves of a34", f.CountMovesOf("a34"), 1)
}

func TestFaultOfASequenceMakesALateralBehindAnOpenMarkUnproved(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddReclosing("a-cb"), leadertest.AddLateralOfKindFuse("a1", "x"),
		leadertest.RemoveLineTests,
		leadertest.ChangeSwitch("a-cb", func(record *grid.SwitchRecord) { record.FuseSaving = true }))
	f.MarkPosition("s-x", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "x"})
	f.AdvanceTime(200 * time.Millisecond)
	f.MoveByHand("s-x", scenario.PositionOpen)
	f.AdvanceTime(leadertest.CompactionTime)
	f.ExpectDead("x")
	leadertest.ExpectEqual(t, "the verdict of x", f.GetVerdict("x"), estimate.Unproved)
}
