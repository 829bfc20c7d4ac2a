package replica_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/replica"
	"fenmark.example/fenmark/internal/util/knownbug"
)

// cloneAge is the time from the snapshot of a replica's memory and disk to the start of its clone.
const cloneAge = 2 * time.Second

// prepareClone returns a group of three running replicas, and a second run with equal inputs as its snapshot.
func prepareClone(t *testing.T) (r rollback, snapshot *modelGroup) {
	r, snapshot = prepareRollback(t, 0), prepareRollback(t, 0).modelGroup
	for index := range groupSize {
		if original, clone := r.replicas[index].Status(), snapshot.replicas[index].Status(); original != clone {
			t.Fatalf("the clone has status %+v, expected %+v", clone, original)
		}
	}
	r.suspended = -1
	return r, snapshot
}

// startClone returns a group with the field and the replicas of g, but the replica with index from snapshot.
// That replica corrects its clock in snapshot, so the result reuses it.
func (g *modelGroup) startClone(snapshot *modelGroup, index int) *modelGroup {
	clone, store, clockLag := snapshot.replicas[index], snapshot.stores[index], g.now-snapshot.now
	*snapshot = *g
	snapshot.replicas[index], snapshot.stores[index], snapshot.clockLags[index] = clone, store, clockLag
	snapshot.isolated, snapshot.lastID, snapshot.responses = -1, 1000, map[uint64]replica.Response{}
	return snapshot
}

// startClonedGroup splits a group into two majorities that share the field. The second has the lagging replica, and a
// clone of the leader or the follower whose clock lags by clockLag.
func startClonedGroup(t *testing.T, isLeaderCloned bool, clockLag time.Duration) *splitGroup {
	r, snapshot := prepareClone(t)
	cloned, absent := r.follower, r.leader
	if isLeaderCloned {
		cloned, absent = absent, cloned
	}
	r.isolated = r.lagging
	r.advanceTime(cloneAge)
	second := r.startClone(snapshot, cloned)
	second.suspended, second.clockLags[cloned] = absent, clockLag
	r.suspended, r.isolated = r.lagging, -1
	return joinSplitGroup(r, second)
}

// checkClonedGroup has each majority place a tag while the second gets no answer from the field in between. It then
// stops the clone, and returns an error if an acknowledged tag is lost.
func checkClonedGroup(t *testing.T, isLeaderCloned bool, clockLag time.Duration) error {
	s := startClonedGroup(t, isLeaderCloned, clockLag)
	s.isSecondCutOff = true
	s.advanceBoth(time.Second)
	if !s.placeTag(s.modelGroup, "b2") {
		t.Fatal("the first majority acknowledges no tag")
	}
	s.isSecondCutOff = false
	if s.placeTag(s.second, "b3") {
		return fmt.Errorf("the second majority acknowledges a write without the tag, with isLeaderCloned %t",
			isLeaderCloned)
	}
	s.moveToFirstGroup(s.lagging)
	s.advanceTime(20 * time.Second)
	if tags := s.listTags(); !slices.ContainsFunc(tags, func(tag *fenmarkv1.Tag) bool { return tag.Bus == "b2" }) {
		return fmt.Errorf("the tags are %v with isLeaderCloned %t, expected one on b2", tags, isLeaderCloned)
	}
	return nil
}

func TestCloneWhoseClockStoodStillLosesNoAcknowledgedWrite(t *testing.T) {
	t.Parallel()
	for _, isLeaderCloned := range []bool{false, true} {
		if err := checkClonedGroup(t, isLeaderCloned, cloneAge); err != nil {
			t.Error(err)
		}
	}
}

func TestCloneWhoseClockRanLosesNoAcknowledgedWrite(t *testing.T) {
	t.Parallel()
	for _, isLeaderCloned := range []bool{false, true} {
		knownbug.ExpectFailure(t, "clone-with-running-clock-loses-writes", func() error {
			return checkClonedGroup(t, isLeaderCloned, 0)
		})
	}
}

// The leader and the follower acknowledge a tag. The leader then stops, and the follower returns to a snapshot.
// With isQueued, the messages that the third replica has sent meanwhile arrive then, and show the lag in parts.
func TestReplicaRevertedWithItsMemoryElectsNoLeaderWithoutAnAcknowledgedWrite(t *testing.T) {
	t.Parallel()
	for _, isQueued := range []bool{false, true} {
		r, snapshot := prepareClone(t)
		var queued [][]byte
		r.isolated, r.observeOutput = r.lagging, func(from int, output *replica.Output) {
			for _, message := range output.Messages {
				if isQueued && from == r.lagging && message.To == r.follower {
					queued = append(queued, message.Data)
				}
			}
		}
		r.advanceTime(cloneAge)
		r.acknowledgeWrite(&fenmarkv1.PlaceTagRequest{Bus: "b2"})
		r.modelGroup = r.startClone(snapshot, r.follower)
		r.suspended, r.observeOutput = r.leader, nil
		for _, data := range queued {
			r.replicas[r.follower].HandlePeer(r.readClock(r.follower), r.lagging, data)
		}
		if r.advanceTime(10 * time.Second); r.clockLags[r.follower] > 400*time.Millisecond {
			t.Errorf("the clock lags by %v, expected its correction", r.clockLags[r.follower])
		}
		r.requireObstacle("which no running replica holds")
		if r.restartLeader(); len(r.listTags()) != 1 || r.isClosingStopped() {
			t.Errorf("the tags are %v, expected one and no stop of closing", r.listTags())
		}
	}
}

func TestFollowerRevertedWithItsMemoryRejoinsItsLeader(t *testing.T) {
	t.Parallel()
	r, snapshot := prepareClone(t)
	r.advanceTime(cloneAge)
	version := r.acknowledgeWrite(&fenmarkv1.PlaceTagRequest{Bus: "b2"}).Version
	term := r.replicas[r.leader].Status().Term
	r.modelGroup = r.startClone(snapshot, r.follower)
	r.advanceTime(time.Second)
	if status := r.replicas[r.follower].Status(); status.Recovering || status.Applied < version || status.Term != term {
		t.Errorf("the follower has status %+v, expected index %d in term %d", status, version, term)
	}
}
