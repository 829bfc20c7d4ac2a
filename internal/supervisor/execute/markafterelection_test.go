package execute_test

import (
	"testing"

	"fenmark.example/fenmark/internal/supervisor/estimate"
)

func TestClosedMarkExtendsAFaultAcrossASilentController(t *testing.T) {
	for name, followsElection := range map[string]bool{"steady leader": false, "new leader": true} {
		t.Run(name, func(t *testing.T) {
			p := startAfterCrewSteps(t, "a1-a2:remote a2-a3:manual a3-a4:remote | false | open a2-a3, release a3")
			p.cutRadio("a3-a4")
			p.checkError(p.playSteps("wait - 5s", "move a2-a3", "fault a4"))
			if followsElection {
				p.restartReplica()
				p.waitUntil(func() bool { return p.replica.GetActiveLeader() != nil })
			}
			p.sendWrite(newClosedMark("a2-a3"), "")
			p.advanceTime(settleTime)
			for _, bus := range []string{"a2", "a3", "a4"} {
				if verdict := p.getVerdict(bus); verdict < estimate.InZone {
					t.Errorf("the verdict of %s is %v, expected at least in_zone", bus, verdict)
				}
			}
		})
	}
}
