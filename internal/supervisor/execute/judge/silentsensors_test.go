package judge_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
)

func TestEarlyMarkKeepsAFaultWhileItsOnlySensorIsSilent(t *testing.T) {
	for name, findFault := range map[string]func(*leadertest.CrewPlayer){
		"trip": func(p *leadertest.CrewPlayer) {
			p.CheckError(p.PlaySteps("fault a3", "open a2-a3", "repair a2", "release a2"))
		},
		"line test": func(p *leadertest.CrewPlayer) {
			p.OpenSwitch("a1-a2")
			p.PlayFault("a3")
			p.CompleteClose("a1-a2")
			p.OpenUnderOrder("a2-a3")
			p.ReleaseHold("a2")
		},
	} {
		for _, markDelay := range []time.Duration{3 * time.Second, time.Minute} {
			t.Run(name+"/"+markDelay.String(), func(t *testing.T) {
				p := leadertest.StartAfterCrewSteps(t, "a1-a2:remote a2-a3:manual a3-b1:tie | true | wait - 1s")
				p.CutRadio("a3-b1")
				p.AdvanceTime(leadertest.SettleTime)
				findFault(p)
				p.AdvanceTime(markDelay)
				p.ExpectDead("a3")
				p.MarkPosition("a2-a3", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
				for range 6 {
					p.AdvanceTime(leadertest.SettleTime)
					p.ExpectDead("a3")
				}
			})
		}
	}
}
