package judge_test

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor/estimate"
)

func TestRecordThatEndsJustAfterItsLossIsNotAwaited(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveLineTests, func(network *grid.Network) {
		for index := range network.Switches {
			network.Switches[index].LatchedFlags = true
		}
	})
	f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a2"})
	f.WaitUntil(func() bool { return len(f.ListEvents("a23")) > 1 })
	f.ReplaceCabinets("a23")
	f.AdvanceTime(20 * time.Second)
	if verdict := f.GetVerdict("a3"); verdict == estimate.Pending || verdict == estimate.Provisional {
		t.Fatalf("the verdict of a3 is %v, expected a final one", verdict)
	}
}
