package replica_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/replica"
)

// splitGroup has two majorities that share the field: the leader with the follower, and a copy of the follower's
// directory with the lagging replica.
type splitGroup struct {
	rollback
	second *modelGroup
	// isSecondCutOff drops the datagrams between the field and the second majority.
	isSecondCutOff bool
}

func startSplitGroup(t *testing.T) *splitGroup {
	r := prepareRollback(t, 0)
	r.advanceTime(time.Second) // The copy has the idle entry that is due.
	second := &modelGroup{
		t: t, now: r.now, initial: r.initial, field: r.field, suspended: r.leader, isolated: -1, lastID: 1000,
		responses: map[uint64]replica.Response{},
	}
	for index, store := range r.stores {
		second.stores[index] = store.Clone()
		second.restartReplica(index)
	}
	return joinSplitGroup(r, second)
}

// startSplitGroupAfterProof has both peers prove the copy while the original is cut off, so no restart skips terms.
// With isCopyOld, the copy precedes restarts of the original, and both peers restart as it starts.
func startSplitGroupAfterProof(t *testing.T, isCopyOld bool) *splitGroup {
	r := prepareRollback(t, 0)
	if r.suspended = -1; isCopyOld {
		for range 3 {
			r.restartReplica(r.follower)
			r.advanceTime(time.Second)
		}
		r.acknowledgeWrite(&fenmarkv1.SetClosingStoppedRequest{})
		r.restartReplica(r.leader)
		r.restartReplica(r.lagging)
	}
	original, originalStore, pausedAt := r.replicas[r.follower], r.stores[r.follower], r.now
	r.stores[r.follower] = r.oldStore
	r.restartReplica(r.follower)
	if r.advanceTime(6 * time.Second); r.requireLeader() == r.lagging {
		r.leader, r.lagging = r.lagging, r.leader
	}
	second := &modelGroup{
		t: t, now: r.now, initial: r.initial, field: r.field, suspended: r.leader, isolated: -1, lastID: 1000,
		responses: map[uint64]replica.Response{}, replicas: r.replicas, stores: r.stores,
	}
	r.replicas[r.follower], r.stores[r.follower], r.clockLags[r.follower] = original, originalStore, r.now-pausedAt
	r.suspended = r.lagging
	return joinSplitGroup(r, second)
}

func joinSplitGroup(r rollback, second *modelGroup) *splitGroup {
	s := &splitGroup{rollback: r, second: second}
	forwardTo := func(g *modelGroup) func(fieldlink.Datagram) {
		return func(datagram fieldlink.Datagram) {
			if to := datagram.To.Index(); to != g.suspended && !s.isSecondCutOff {
				g.replicas[to].HandleDatagram(g.readClock(to), datagram.Data)
			}
		}
	}
	r.observeUplink, second.observeUplink = forwardTo(second), forwardTo(r.modelGroup)
	second.observeOutput = func(from int, output *replica.Output) {
		if s.isSecondCutOff {
			output.Datagrams = nil
		}
	}
	return s
}

func (s *splitGroup) advanceBoth(duration time.Duration) {
	for range duration / time.Millisecond {
		s.advanceTime(time.Millisecond)
		if s.second.field = s.field; s.isSecondCutOff {
			s.second.field = nil
		}
		s.second.advanceTime(time.Millisecond)
	}
}

// placeTag reports whether a leader of g acknowledges a tag on bus within 10 s.
func (s *splitGroup) placeTag(g *modelGroup, bus string) bool {
	request := &fenmarkv1.PlaceTagRequest{Bus: bus, Options: &fenmarkv1.WriteOptions{IdempotencyKey: bus}}
	var ids []uint64
	for range 100 {
		if leader := g.findRunningLeader(); leader >= 0 {
			ids = append(ids, g.submitRequest(leader, alice, request))
		}
		s.advanceBoth(100 * time.Millisecond)
		if slices.ContainsFunc(ids, func(id uint64) bool { return g.responses[id].Message != nil }) {
			return true
		}
	}
	return false
}

// acknowledgeTagInWindow has the first majority acknowledge a tag on b2 after the second has read the witnesses, and
// before they hear its leader.
func (s *splitGroup) acknowledgeTagInWindow() {
	for end := s.now + 10*time.Second; s.now < end && !s.isSecondCutOff; s.advanceBoth(time.Millisecond) {
		s.isSecondCutOff = s.second.replicas[s.follower].Status().Leader == s.follower ||
			s.second.replicas[s.lagging].Status().Leader == s.lagging
	}
	s.advanceBoth(100 * time.Millisecond)
	s.second.requireLeader()
	if !s.placeTag(s.modelGroup, "b2") {
		s.t.Fatal("the first majority acknowledges no tag")
	}
	s.isSecondCutOff = false
}

// hasCommittedStop is isClosingStopped for a leader that may answer no query.
func (g *modelGroup) hasCommittedStop() bool {
	return g.replicas[g.requireLeader()].GetActiveLeader().GetTerm().Committed.Policy().ClosingStopped
}

func (s *splitGroup) moveToFirstGroup(index int) {
	s.replicas[index], s.stores[index] = s.second.replicas[index], s.second.stores[index]
	s.clockLags[index], s.suspended, s.observeUplink = s.second.clockLags[index], -1, nil
}

func TestCopyOfARunningReplicaLosesNoAcknowledgedWrite(t *testing.T) {
	t.Parallel()
	s := startSplitGroup(t)
	s.acknowledgeTagInWindow()
	if s.placeTag(s.second, "b3") {
		t.Error("the second majority acknowledges a write in a log that lacks the tag")
	}
	if !s.second.hasCommittedStop() {
		t.Error("the second majority has not stopped closing")
	}
	s.second.requireProblem(s.second.requireLeader(), "until `fenmark closing resume` accepts that loss")
	s.moveToFirstGroup(s.lagging)
	s.advanceTime(20 * time.Second)
	if tags := s.listTags(); len(tags) != 1 || tags[0].Bus != "b2" {
		t.Errorf("with the copy stopped, the tags are %v, expected one on b2", tags)
	}
	s.acknowledgeWrite(&fenmarkv1.PlaceTagRequest{Bus: "b4"})
}

func TestHolderOfAnAcknowledgedWriteYieldsToTheCopyOnlyAfterAResume(t *testing.T) {
	t.Parallel()
	s := startSplitGroup(t)
	s.acknowledgeTagInWindow()
	s.moveToFirstGroup(s.lagging)
	s.moveToFirstGroup(s.follower)
	if s.advanceTime(10 * time.Second); len(s.stores[s.leader].DivergedLogs) > 0 || !s.hasCommittedStop() {
		t.Fatal("the holder has set its log aside or closing goes on, expected neither")
	}
	s.acknowledgeWrite(&fenmarkv1.SetClosingStoppedRequest{})
	if s.advanceTime(10 * time.Second); len(s.stores[s.leader].DivergedLogs) != 1 {
		t.Errorf("the holder has status %+v, expected it to follow", s.replicas[s.leader].Status())
	}
}

// requireProblem fails unless the replica with index names a problem with fragment.
func (g *modelGroup) requireProblem(index int, fragment string) {
	g.t.Helper()
	problems := g.replicas[index].DescribeCluster(g.readClock(index)).Replicas[index].Problems
	if !strings.Contains(strings.Join(problems, "\n"), fragment) {
		g.t.Errorf("replica %d has the problems %q, expected %q", index, problems, fragment)
	}
}

// Within 500 ms of the commit, the holder's disk shows the tag as uncommitted.
func TestHolderThatRestartsKeepsItsWriteFromTheCopy(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{0, time.Second} {
		s := startSplitGroup(t)
		s.acknowledgeTagInWindow()
		s.advanceBoth(delay)
		s.moveToFirstGroup(s.lagging)
		s.moveToFirstGroup(s.follower)
		s.restartReplica(s.leader)
		if s.advanceTime(10 * time.Second); !s.hasCommittedStop() {
			t.Error("closing goes on, expected a stop")
		}
		if s.replicas[s.leader].Status().DiscardedIndex != 0 {
			t.Fatalf("after a restart at %v, the holder has discarded the acknowledged tag", delay)
		}
		s.requireProblem(s.leader, "restore from an offline backup of this replica")
		s.acknowledgeWrite(&fenmarkv1.SetClosingStoppedRequest{})
		if s.advanceTime(10 * time.Second); s.replicas[s.leader].Status().DiscardedIndex == 0 {
			t.Errorf("the holder has status %+v after a resume, expected it to follow", s.replicas[s.leader].Status())
		}
	}
}

// acknowledgeTagWithCopy has the second majority acknowledge a tag, and the first elect a leader of a higher term.
// It then stops the copy.
func (s *splitGroup) acknowledgeTagWithCopy() {
	if !s.placeTag(s.second, "b3") || s.placeTag(s.modelGroup, "b2") {
		s.t.Fatal("expected only the second majority to acknowledge a tag")
	}
	s.moveToFirstGroup(s.lagging)
}

func TestWriteOfTheCopysMajorityIsKeptOnceTheCopyHasStopped(t *testing.T) {
	t.Parallel()
	s := startSplitGroup(t)
	s.acknowledgeTagWithCopy()
	s.restartReplica(s.lagging)
	if s.advanceTime(15 * time.Second); len(s.stores[s.lagging].DivergedLogs) > 0 {
		t.Fatal("the holder has discarded the acknowledged tag")
	}
	s.requireProblem(s.lagging, "restore from an offline backup of this replica")
}

func TestForkedReplicasWithNoLeaderNameTheLogToRestore(t *testing.T) {
	t.Parallel()
	s := startSplitGroup(t)
	s.acknowledgeTagWithCopy()
	for index := range s.replicas {
		s.restartReplica(index)
	}
	if s.advanceTime(15 * time.Second); s.findRunningLeader() >= 0 {
		t.Fatal("a replica leads, expected none")
	}
	s.requireProblem(s.lagging, "this one lacks the entries of 0 of the")
	s.requireProblem(s.leader, "restore the one that lacks the fewest")
}

func TestMajorityWithACopyKeepsItsWritesOnceItHoldsTheWitnesses(t *testing.T) {
	t.Parallel()
	s := startSplitGroup(t)
	if !s.placeTag(s.second, "b3") {
		t.Fatal("the second majority acknowledges no tag")
	}
	if s.placeTag(s.modelGroup, "b2") {
		t.Error("the first majority acknowledges a write in a log that lacks the tag")
	}
}

// The second majority is out of contact with the field from its election until the first has had its chance.
func TestCopyThatBothPeersHaveProvedLosesNoAcknowledgedWrite(t *testing.T) {
	t.Parallel()
	for _, isCopyOld := range []bool{false, true} {
		s := startSplitGroupAfterProof(t, isCopyOld)
		s.acknowledgeTagInWindow()
		if s.placeTag(s.second, "b3") {
			t.Errorf("the second majority acknowledges a write without the tag, with isCopyOld %t", isCopyOld)
		}
		s.moveToFirstGroup(s.lagging)
		s.moveToFirstGroup(s.follower)
		s.restartReplica(s.leader)
		s.advanceTime(20 * time.Second)
		if s.replicas[s.leader].Status().DiscardedIndex != 0 {
			t.Errorf("the holder has discarded the acknowledged tag, with isCopyOld %t", isCopyOld)
		}
	}
}

// No peer deposes the first leader, and its log stays shorter than the witnessed one.
func TestMajorityThatHasLostTheWitnessesAnswersNoQuery(t *testing.T) {
	t.Parallel()
	s := startSplitGroup(t)
	s.advanceBoth(3 * time.Second)
	for range 50 {
		s.second.submitRequest(s.second.requireLeader(), alice, &fenmarkv1.ListTagsRequest{})
		s.advanceBoth(20 * time.Millisecond)
	}
	if !s.placeTag(s.second, "b3") {
		t.Fatal("the second majority acknowledges no tag")
	}
	s.advanceBoth(7 * time.Second)
	for _, request := range []proto.Message{&fenmarkv1.ListTagsRequest{}, &fenmarkv1.GetSettingsRequest{}} {
		id := s.submitRequest(s.leader, alice, request)
		if s.advanceBoth(2 * time.Second); s.responses[id].Refusal == nil {
			t.Errorf("%T has the answer %v, expected a refusal", request, s.responses[id].Message)
		}
	}
	s.requireProblem(s.leader, "superseded")
}
