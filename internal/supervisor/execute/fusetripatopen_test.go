package execute_test

import (
	"fmt"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/runfile/scenario"
)

func TestFuseTripAtOperatorOpenIsListed(t *testing.T) {
	for _, switches := range []string{"a1-a2:remote a2-a3:fuse", "a1-a2:remote a2-a3:fuse a2-a4:remote a4-b1:tie"} {
		for opened, heldBus := range map[string]string{"a0-a1": "a1", "a1-a2": "a2"} {
			for delay := time.Duration(0); delay <= 140*time.Millisecond; delay += 20 * time.Millisecond {
				t.Run(fmt.Sprintf("%s/%s/%v", switches, opened, delay), func(t *testing.T) {
					p := startCrewPlayer(t, parseCrewCase(switches+" | true | "))
					p.openByOperator(p.model.SwitchByID[opened])
					p.advanceTime(delay)
					p.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "a3"})
					p.followPlant(10 * time.Second)
					p.checkError(p.playSteps("release "+heldBus, "wait - 15s", "wait - 60s"))
				})
			}
		}
	}
}
