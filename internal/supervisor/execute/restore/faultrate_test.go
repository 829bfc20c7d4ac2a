package restore_test

import (
	"fmt"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
)

func TestTemporaryFaultsAndLateralsAddNoCutToAPickup(t *testing.T) {
	changes := []func(*grid.Network){leadertest.AddReclosing("c-cb"),
		leadertest.ChangeSwitch("c-cb", func(record *grid.SwitchRecord) {
			record.RecloseS, record.ResetS = []float64{0.5}, 1
		}),
		leadertest.ChangeSwitch("ac", func(record *grid.SwitchRecord) { record.From = "a2" })}
	for number := range 20 {
		changes = append(changes, leadertest.AddLateralOfKindFuse(fmt.Sprint("a", 2+number%3), fmt.Sprint("x", number)))
	}
	f := leadertest.StartFixture(t, changes...)
	for range 15 {
		f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "c1", ClearsAfter: 1})
		f.AdvanceTime(3 * time.Second)
	}
	f.PlayFault("a1")
	f.ExpectDead("a1")
	leadertest.ExpectEqual(t, "the number of commanded closes", f.CountRecords(func(record trace.Record) bool {
		return record.Cause == trace.CauseCommand && record.Position == trace.Closed
	}), 1)
}
