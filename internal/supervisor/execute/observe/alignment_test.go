package observe_test

import (
	"fmt"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

func TestDipAtSomeSwitchesHidesNoLaterFault(t *testing.T) {
	latchFlags := func(network *grid.Network) {
		for index := range network.Switches {
			network.Switches[index].LatchedFlags = true
		}
	}
	for _, gap := range []time.Duration{time.Second, 2 * time.Second, 3 * time.Second, 10 * time.Second, time.Minute} {
		t.Run(fmt.Sprint(gap), func(t *testing.T) {
			f := leadertest.StartFixture(t, leadertest.RemoveLineTests, latchFlags)
			f.PlayDip("a23", "a34")
			f.AdvanceTime(gap)
			restoreRadio := f.CutRadio("a23")
			f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a2"})
			f.AdvanceTime(2 * time.Second)
			restoreRadio()
			f.AdvanceTime(leadertest.SettleTime)
			if f.ExpectTripsAndFailedTests(1, 0); gap >= 10*time.Second {
				f.ExpectDead("a2")
			}
		})
	}
}
