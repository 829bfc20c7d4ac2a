package replica_test

import (
	"slices"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/replica"
	"fenmark.example/fenmark/internal/witnessset"
)

// electUnheardLeader restarts replicas 0 and 1 as a bare majority, and suspends their leader before a witness hears it.
func (g *modelGroup) electUnheardLeader() (leader int) {
	g.isolated = 2
	g.restartReplica(0)
	g.restartReplica(1)
	for end := g.now + 10*time.Second; g.findRunningLeader() < 0 && g.now < end; g.advanceTime(time.Millisecond) {
		g.setFieldCutOff(slices.ContainsFunc(g.replicas[:2], func(r *replica.Replica) bool {
			return r.Status().Leader >= 0
		}))
	}
	leader = g.requireLeader()
	g.suspended, g.isolated = leader, -1
	g.setFieldCutOff(false)
	return leader
}

// Each holder of the tag returns on an old disk, one before the tag and one as the forgotten leader resumes.
func TestTagSurvivesAForgottenLeaderAndASecondOldDisk(t *testing.T) {
	t.Parallel()
	higherCount := 0
	for seed := range uint64(6) {
		g := startModelGroup(t, 0)
		g.startField()
		g.lastID += 100 * seed
		oldStores := g.stores
		for index, store := range g.stores {
			oldStores[index] = store.Clone()
		}
		forgotten := g.electUnheardLeader()
		holder := 1 - forgotten
		g.stores[holder] = oldStores[holder]
		g.restartReplica(holder)
		g.restartReplica(2)
		g.advanceTime(5 * time.Second)
		g.acknowledgeWrite(&fenmarkv1.PlaceTagRequest{Bus: "b2"})
		if g.replicas[forgotten].Status().Term > g.replicas[holder].Status().Term {
			higherCount++
		}

		g.suspended, g.stores[2] = holder, oldStores[2]
		g.restartReplica(2)
		if g.advanceTime(10 * time.Second); g.findRunningLeader() >= 0 && len(g.listTags()) == 0 {
			t.Errorf("seed %d: replica %d leads with no tag, expected no leader or the tag", seed, g.requireLeader())
		}
	}
	if higherCount == 0 {
		t.Error("no seed acknowledged the tag below the forgotten term")
	}
}

func TestWitnessesOfAnAcknowledgedWriteNameItsHistory(t *testing.T) {
	t.Parallel()
	g := startModelGroup(t, 0)
	g.startField()
	g.isolated = 2
	g.restartReplica(0)
	g.restartReplica(1)
	g.advanceTime(5 * time.Second)
	written := g.acknowledgeWrite(stopRequest)
	leader := g.replicas[g.requireLeader()]
	links, history, namingCount := leader.GetActiveLeader().GetTerm().Links, leader.Status().History, 0
	witnesses := witnessset.ChooseInitial(g.initial)
	for _, address := range witnesses {
		status := links.Link(g.initial.FindSwitchAt(int(address))).Status
		if status.WitnessIndex >= written.Version && status.WitnessHistory == history {
			namingCount++
		}
	}
	if history == 0 || namingCount <= len(witnesses)/2 {
		t.Errorf("%d of %d witnesses name the history %x, expected a majority", namingCount, len(witnesses), history)
	}
}
