package judge_test

import (
	"fmt"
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

// The recloser a34 trips for a fault in a2, which a transfer with no marks supplies from feeder b.
func TestLateEntryReopensTheZoneBeyondASwitchWithNoIndicator(t *testing.T) {
	setIndicator := func(id string, indicator grid.Indicator) func(*grid.Network) {
		return leadertest.ChangeSwitch(id, func(record *grid.SwitchRecord) { record.Indicator = indicator.String() })
	}
	for _, indicator := range []grid.Indicator{grid.IndicatorDirectional, grid.IndicatorNone} {
		for _, delay := range []time.Duration{0, 1500 * time.Millisecond} {
			t.Run(fmt.Sprintf("indicator %v, report delayed by %v", indicator, delay), func(t *testing.T) {
				t.Parallel()
				f := leadertest.StartFixture(t, leadertest.RemoveController("a12"), leadertest.RemoveController("ab"),
					leadertest.AddRecloser, setIndicator("a34", indicator), setIndicator("a23", grid.IndicatorNone))
				f.MoveByHand("ab", scenario.PositionClosed)
				f.MoveByHand("a12", scenario.PositionOpen)
				restoreRadio := f.CutRadio("a34")
				f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a2"})
				f.AdvanceTime(delay)
				restoreRadio()
				f.AdvanceTime(leadertest.SettleTime)
				for _, bus := range []string{"a2", "a3"} {
					if verdict := f.GetVerdict(bus); verdict.AllowsLineTest() {
						t.Errorf("the verdict of %s is %v, expected a located fault", bus, verdict)
					}
				}
			})
		}
	}
}
