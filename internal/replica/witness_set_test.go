package replica_test

import (
	"slices"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/supervisor"
	"fenmark.example/fenmark/internal/supervisor/modelchange"
)

// submitModelWithControllers gives a controller to just the switches with those ids.
func (g *modelGroup) submitModelWithControllers(ids ...string) uint64 {
	network := g.initial.Network()
	for index := range network.Switches {
		network.Switches[index].Remote = new(slices.Contains(ids, network.Switches[index].ID))
	}
	model, err := network.Build()
	g.check(err)
	leader := g.replicas[g.requireLeader()]
	base, _ := leader.GetModelVersion(g.now)
	change, err := modelchange.Prepare(base, model, nil, 0)
	g.check(err)
	g.lastID++
	leader.HandleModelRequest(g.now, g.lastID, administrator, supervisor.ModelRequest{Change: change})
	return g.lastID
}

func TestWitnessesAreRemovedOnlyWithEveryReplica(t *testing.T) {
	r := prepareRollback(t, 0)
	r.expectCode(r.submitModelWithControllers("cb1"), fenmarkv1.Refusal_CODE_UNSAFE)
	r.suspended = -1
	r.restartReplica(r.lagging)
	r.advanceTime(3 * time.Second)
	id := r.submitModelWithControllers("cb1")
	r.advanceTime(100 * time.Millisecond)
	r.suspended = r.lagging
	r.expectCode(id, accepted)
	r.restartReplica(r.follower)
	r.advanceTime(5 * time.Second)
	r.acknowledgeWrite(stopRequest)
}

func TestTwoEmptyWitnessesCompleteNoQuorum(t *testing.T) {
	r := prepareRollback(t, 0)
	r.field[r.getSwitchIndex("cb2")].isCutOff = true
	r.acknowledgeWrite(stopRequest)
	for _, id := range []string{"cb1", "s1"} {
		r.field[r.getSwitchIndex(id)].record = nil
		r.startController(r.getSwitchIndex(id))
	}
	r.setFieldCutOff(false)
	r.loseEntries()
	r.requireObstacle("2 of the required 3 witness controllers answer")
	if r.restartLeader(); !r.isClosingStopped() {
		t.Error("the acknowledged stop is lost")
	}
}

// With four members, a write would need three, and so cb2.
func TestControllerThatIsNotInstalledIsNoWitness(t *testing.T) {
	g := startModelGroup(t, 0)
	g.startField()
	g.expectCode(g.submitModelWithControllers("cb1", "cb2", "s1", "tie"), accepted)
	g.advanceTime(10 * time.Second)
	g.suspended, g.field[g.getSwitchIndex("cb2")].isCutOff = (g.requireLeader()+1)%groupSize, true
	g.acknowledgeWrite(stopRequest)
}
