package judge_test

import (
	"testing"

	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/supervisor/estimate"
)

func TestClosedMarkExtendsAFaultAcrossASilentController(t *testing.T) {
	for name, followsElection := range map[string]bool{"steady leader": false, "new leader": true} {
		t.Run(name, func(t *testing.T) {
			p := leadertest.StartAfterCrewSteps(t, "a1-a2:remote a2-a3:manual a3-a4:remote | false | open a2-a3, release a3")
			p.CutRadio("a3-a4")
			p.CheckError(p.PlaySteps("wait - 5s", "move a2-a3", "fault a4"))
			if followsElection {
				p.RestartReplica()
				p.WaitUntil(func() bool { return p.Replica.GetActiveLeader() != nil })
			}
			p.SendWrite(leadertest.NewClosedMark("a2-a3"), "")
			p.AdvanceTime(leadertest.SettleTime)
			for _, bus := range []string{"a2", "a3", "a4"} {
				if verdict := p.GetVerdict(bus); verdict < estimate.InZone {
					t.Errorf("the verdict of %s is %v, expected at least in_zone", bus, verdict)
				}
			}
		})
	}
}
