package judge_test

import (
	"fmt"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

// The number of events before the last sequence decides at which of its shots a record overflows.
func TestShortenedRecordLeavesAZoneWithAManualSwitchClear(t *testing.T) {
	for faultCount := range 8 {
		t.Run(fmt.Sprint(faultCount), func(t *testing.T) {
			f := leadertest.StartFixture(t, leadertest.RemoveLineTests, leadertest.RemoveController("a23"),
				leadertest.ChangeSwitch("a12", func(record *grid.SwitchRecord) {
					record.Kind, record.RecloseS, record.ResetS = "recloser", []float64{0.3, 1, 2}, 3
				}))
			for range faultCount {
				f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a4", ClearsAfter: 1})
				f.AdvanceTime(5 * time.Second)
			}
			f.PlayFault("a4")
			f.AdvanceTime(leadertest.SettleTime)
			f.ExpectDead("a4")
		})
	}
}

func TestEarlierLossesLeaveATiedLateralClear(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveLineTests, leadertest.RemoveController("a23"), addTiedLateral)
	f.OpenSwitch("a34")
	endLoss := f.BeginEvent(scenario.Event{Type: scenario.SourceLoss, Sources: []string{"a"}})
	f.AdvanceTime(3 * time.Second)
	endLoss()
	f.AdvanceTime(leadertest.CompactionTime)
	f.OpenSwitch("a12")
	f.CloseAndSettle("a12", "")
	f.ExpectDead("a4")
}

func TestPassedTestOfTheTrunkEndsTheFailedTestOfATiedLateral(t *testing.T) {
	f := leadertest.StartFixture(t, addTiedLateral,
		leadertest.ChangeSwitch("a-cb", func(record *grid.SwitchRecord) { record.RecloseS = []float64{0.5, 2} }))
	f.PlayFault("a1")
	f.MarkPosition("s-x", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	f.AdvanceTime(leadertest.CompactionTime)
	f.ExpectOutages("a1:faulted")
}

func addTiedLateral(network *grid.Network) {
	leadertest.AddLateralOfKindFuse("a2", "x")(network)
	network.Switches = append(network.Switches,
		grid.SwitchRecord{ID: "xb", From: "x", To: "b1", NormallyOpen: true, Remote: new(false)})
}
