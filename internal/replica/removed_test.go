package replica_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/supervisor"
	"fenmark.example/fenmark/internal/supervisor/migrate"
)

func TestRemovedControllerLosesItsGrant(t *testing.T) {
	for _, isCutOff := range []bool{false, true} {
		g := startModelGroup(t, 0)
		g.startField()
		sw, network, leader := g.initial.SwitchByID["s1"], g.initial.Network(), g.replicas[g.findLeader()]
		removed := g.field[int(sw)]
		if removed.reading.InhibitVersion != 0 {
			t.Fatal("the controller may not isolate before the change")
		}
		network.Switches[sw].Remote, removed.isCutOff = new(false), isCutOff
		model, err := network.Build()
		g.check(err)
		base, _ := leader.GetModelVersion(g.now)
		change, err := migrate.Prepare(base, model, nil, 0)
		g.check(err)
		g.lastID++
		leader.HandleModelRequest(g.now, g.lastID, administrator, supervisor.ModelRequest{Change: change})
		g.expectCode(g.lastID, fenmarkv1.Refusal_CODE_UNSPECIFIED)
		if isCutOff {
			removed.isCutOff = false
			g.advanceTime(10 * time.Second) // Its unanswered heartbeats go to each replica in turn.
		}
		if removed.reading.InhibitVersion == 0 {
			t.Errorf("cut off during the change %t: the removed controller may still isolate", isCutOff)
		}
	}
}
