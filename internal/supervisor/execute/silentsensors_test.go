package execute_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
)

func TestEarlyMarkKeepsAFaultWhileItsOnlySensorIsSilent(t *testing.T) {
	for name, findFault := range map[string]func(*crewPlayer){
		"trip": func(p *crewPlayer) { p.checkError(p.playSteps("fault a3", "open a2-a3", "repair a2")) },
		"line test": func(p *crewPlayer) {
			p.openSwitch("a1-a2")
			p.playFault("a3")
			p.completeClose("a1-a2")
			p.openUnderOrder("a2-a3")
			p.releaseHold("a2")
		},
	} {
		for _, markDelay := range []time.Duration{3 * time.Second, time.Minute} {
			t.Run(name+"/"+markDelay.String(), func(t *testing.T) {
				p := startAfterCrewSteps(t, "a1-a2:remote a2-a3:manual a3-b1:tie | true | wait - 1s")
				p.cutRadio("a3-b1")
				p.advanceTime(settleTime)
				findFault(p)
				p.advanceTime(markDelay)
				p.expectDead("a3")
				p.markPosition("a2-a3", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
				for range 6 {
					p.advanceTime(settleTime)
					p.expectDead("a3")
				}
			})
		}
	}
}
