package replica_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/supervisor"
	"fenmark.example/fenmark/internal/supervisor/migrate"
)

// submitModelWithOneController removes two of the three witnesses.
func (g *modelGroup) submitModelWithOneController() uint64 {
	network := g.initial.Network()
	for index := range network.Switches {
		network.Switches[index].Remote = new(network.Switches[index].ID == "cb1")
	}
	model, err := network.Build()
	g.check(err)
	leader := g.replicas[g.requireLeader()]
	base, _ := leader.GetModelVersion(g.now)
	change, err := migrate.Prepare(base, model, nil, 0)
	g.check(err)
	g.lastID++
	leader.HandleModelRequest(g.now, g.lastID, administrator, supervisor.ModelRequest{Change: change})
	return g.lastID
}

func TestWitnessesAreRemovedOnlyWithEveryReplica(t *testing.T) {
	r := prepareRollback(t, 0)
	r.expectCode(r.submitModelWithOneController(), fenmarkv1.Refusal_CODE_UNSAFE)
	r.suspended = -1
	r.restartReplica(r.lagging)
	r.advanceTime(3 * time.Second)
	id := r.submitModelWithOneController()
	r.advanceTime(100 * time.Millisecond)
	r.suspended = r.lagging
	r.expectCode(id, accepted)
	r.restartReplica(r.follower)
	r.advanceTime(5 * time.Second)
	r.acknowledgeWrite(stopRequest)
}
