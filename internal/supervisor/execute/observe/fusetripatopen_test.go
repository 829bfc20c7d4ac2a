package observe_test

import (
	"fmt"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

func TestFuseTripAtOperatorOpenIsListed(t *testing.T) {
	for _, switches := range []string{"a1-a2:remote a2-a3:fuse", "a1-a2:remote a2-a3:fuse a2-a4:remote a4-b1:tie"} {
		for opened, heldBus := range map[string]string{"a0-a1": "a1", "a1-a2": "a2"} {
			for delay := time.Duration(0); delay <= 140*time.Millisecond; delay += 20 * time.Millisecond {
				t.Run(fmt.Sprintf("%s/%s/%v", switches, opened, delay), func(t *testing.T) {
					p := leadertest.StartCrewPlayer(t, leadertest.ParseCrewCase(switches+" | true | "))
					p.OpenByOperator(p.Model.SwitchByID[opened])
					p.AdvanceTime(delay)
					p.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a3"})
					p.FollowPlant(10 * time.Second)
					p.CheckError(p.PlaySteps("release "+heldBus, "wait - 15s", "wait - 60s"))
				})
			}
		}
	}
}
