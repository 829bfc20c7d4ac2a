package replica_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/replica"
	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/replication/memstore"
	"fenmark.example/fenmark/internal/supervisor"
)

var stopRequest = &fenmarkv1.SetClosingStoppedRequest{Options: &fenmarkv1.WriteOptions{IdempotencyKey: "stop"}, Stopped: true}

// awaitResponse sends request to the leader that is neither suspended nor isolated, and waits for its answer.
func (g *modelGroup) awaitResponse(request proto.Message) replica.Response {
	g.t.Helper()
	id := g.submitRequest(g.requireLeader(), alice, request)
	for end := g.now + 3*time.Second; g.responses[id].ID == 0 && g.now < end; {
		g.advanceTime(time.Millisecond)
	}
	if g.responses[id].ID == 0 {
		g.t.Fatalf("%T has no response after 3 s", request)
	}
	return g.responses[id]
}

// acknowledgeWrite is commitWrite for a write that may have to wait for the witnesses.
func (g *modelGroup) acknowledgeWrite(request proto.Message) *fenmarkv1.WriteResponse {
	g.t.Helper()
	response := g.awaitResponse(request)
	if response.Refusal != nil {
		g.t.Fatalf("%T is refused: %v", request, response.Refusal)
	}
	return response.Message.(*fenmarkv1.WriteResponse)
}

func (g *modelGroup) findRunningLeader() int {
	for index, r := range g.replicas {
		if r.Status().Leading && index != g.suspended && index != g.isolated {
			return index
		}
	}
	return -1
}

func (g *modelGroup) requireLeader() int {
	g.t.Helper()
	if g.findRunningLeader() < 0 {
		g.t.Fatal("no replica leads")
	}
	return g.findRunningLeader()
}

func (g *modelGroup) isClosingStopped() bool {
	g.t.Helper()
	return g.callReplica(g.requireLeader(), viewer, &fenmarkv1.GetSettingsRequest{}, accepted).Message.(*fenmarkv1.GetSettingsResponse).ClosingStopped
}

func (g *modelGroup) listProblems(index int) string {
	status := g.callReplica(index, viewer, &fenmarkv1.GetStatusRequest{}, accepted).Message.(*fenmarkv1.GetStatusResponse)
	return strings.Join(status.Replicas[index].Problems, "; ")
}

// rollback is a group in which only the leader and one follower get further entries, and that follower will lose them.
type rollback struct {
	*modelGroup
	leader, follower, lagging int
	oldStore                  *memstore.Store
}

func prepareRollback(t *testing.T, snapshotEntries int) rollback {
	g := startModelGroup(t, snapshotEntries)
	g.startField()
	leader := g.findLeader()
	r := rollback{modelGroup: g, leader: leader, follower: (leader + 1) % groupSize, lagging: (leader + 2) % groupSize}
	g.suspended, r.oldStore = r.lagging, g.stores[r.follower].Clone()
	return r
}

func (g *modelGroup) restartReplica(index int) {
	g.clockLags[index] = 0
	g.check(g.startReplica(index, g.initial))
}

// loseEntries stops the leader, and starts the two others, of which the follower has its old disk.
func (r rollback) loseEntries() {
	r.suspended, r.stores[r.follower] = r.leader, r.oldStore
	r.restartReplica(r.follower)
	r.restartReplica(r.lagging)
	r.advanceTime(10 * time.Second)
}

func (r rollback) restartLeader() {
	r.suspended = -1
	r.restartReplica(r.leader)
	r.advanceTime(5 * time.Second)
}

func (r rollback) requireObstacle(expected string) {
	r.t.Helper()
	if leader, problems := r.findRunningLeader(), r.listProblems(r.follower); leader >= 0 || !strings.Contains(problems, expected) {
		r.t.Fatalf("the leader is %d and the problems are %q, expected no leader and %q", leader, problems, expected)
	}
}

// commitUnsecuredWrite leaves the field cut off.
func (r rollback) commitUnsecuredWrite(request proto.Message) {
	r.t.Helper()
	r.setFieldCutOff(true)
	if refusal := r.awaitResponse(request).Refusal; refusal.GetCode() != fenmarkv1.Refusal_CODE_OUTCOME_UNKNOWN || !strings.Contains(refusal.Reason, "in effect") ||
		refusal.CommittedVersion == 0 {
		r.t.Fatalf("the refusal is %v, expected OUTCOME_UNKNOWN for a write that is in effect", refusal)
	}
}

func TestWriteTakesEffectAtOnceAndIsAcknowledgedOnceWitnessed(t *testing.T) {
	r := prepareRollback(t, 0)
	r.commitUnsecuredWrite(stopRequest)
	if !r.isClosingStopped() {
		t.Error("the committed stop is not in effect")
	}
	r.commitUnsecuredWrite(stopRequest)
	if problems, expected := r.listProblems(r.leader), fmt.Sprintf("not acknowledged: replica %d is unreachable", r.lagging); !strings.Contains(problems, expected) {
		t.Errorf("the problems are %q, expected %q", problems, expected)
	}
	r.setFieldCutOff(false)
	r.acknowledgeWrite(stopRequest)
	if r.advanceTime(time.Second); strings.Contains(r.listProblems(r.leader), "not acknowledged") {
		t.Error("the problem outlasts the acknowledgement")
	}
}

func TestTagIsNotConfirmedByItsBoundaryControllersAlone(t *testing.T) {
	r := prepareRollback(t, 0)
	r.setFieldCutOff(true)
	r.field[r.getSwitchIndex("cb2")].isCutOff = false
	r.submitRequest(r.leader, alice, &fenmarkv1.PlaceTagRequest{Bus: "b4"})
	r.advanceTime(10 * time.Second)
	if r.listTags()[0].Confirmed {
		t.Error("the tag is confirmed with one of three witnesses")
	}
	r.setFieldCutOff(false)
	if r.advanceTime(5 * time.Second); !r.listTags()[0].Confirmed {
		t.Error("the tag is not confirmed with every witness")
	}
}

func (g *modelGroup) getSwitchIndex(id string) int { return int(g.initial.SwitchByID[id]) }

// Two of the three witnesses save the write. One of them then loses its disk, and the other is at first cut off.
func TestAcknowledgedWriteSurvivesOldDiskAndOneEmptyWitness(t *testing.T) {
	r := prepareRollback(t, 0)
	uninformed, emptied, informed := r.getSwitchIndex("cb2"), r.getSwitchIndex("s1"), r.getSwitchIndex("cb1")
	r.field[uninformed].isCutOff = true
	r.acknowledgeWrite(stopRequest)
	r.field[uninformed].isCutOff, r.field[informed].isCutOff, r.field[emptied].record = false, true, nil
	r.startController(emptied)
	r.loseEntries()
	r.requireObstacle("2 of the required 3 witness controllers answer")
	r.field[informed].isCutOff = false
	r.startController(informed) // Only what it has saved counts.
	r.advanceTime(5 * time.Second)
	r.requireObstacle("controller cb1 has witnessed entry")
	if r.restartLeader(); !r.isClosingStopped() {
		t.Error("the acknowledged stop is lost")
	}
}

func TestFirstStartOfBareMajorityPollsWitnesses(t *testing.T) {
	r := prepareRollback(t, 0)
	r.acknowledgeWrite(stopRequest)
	r.oldStore, r.stores[r.lagging] = memstore.New(), memstore.New()
	r.check(replication.Initialize(r.oldStore, groupSize))
	r.check(replication.Initialize(r.stores[r.lagging], groupSize))
	r.loseEntries()
	r.requireObstacle("has witnessed entry")
}

// The write is the last entry of the former leader, so no later entry stores its commit.
func TestDiscardOfUnacknowledgedWriteStopsClosingOnce(t *testing.T) {
	r := prepareRollback(t, 0)
	r.commitUnsecuredWrite(&fenmarkv1.PlaceTagRequest{Bus: "b2"})
	r.setFieldCutOff(false)
	if r.loseEntries(); r.isClosingStopped() {
		t.Fatal("closing is stopped before the lost write has shown")
	}
	if r.restartLeader(); !r.isClosingStopped() {
		t.Fatal("the lost write was discarded with no conflict")
	}
	r.requireLastingResume()
}

// requireLastingResume resumes closing, and then has each replica but the former leader lead again.
func (r rollback) requireLastingResume() {
	r.t.Helper()
	r.acknowledgeWrite(&fenmarkv1.SetClosingStoppedRequest{})
	r.submitModel(administrator, "renamed", supervisor.ModelRequest{})
	for round := range 2 * groupSize {
		if r.advanceTime(3 * time.Second); r.isClosingStopped() {
			r.t.Fatalf("closing is stopped again after a model change and %d elections", round)
		}
		r.isolated = r.requireLeader()
		r.advanceTime(time.Second)
		r.isolated = -1
	}
}

func TestConflictOutlastsCompactionAndStopsClosingOnce(t *testing.T) {
	r := prepareRollback(t, 4)
	r.commitUnsecuredWrite(&fenmarkv1.PlaceTagRequest{Bus: "b2"})
	r.listTags() // The next entry stores the commit index.
	r.setFieldCutOff(false)
	r.loseEntries()
	for range 30 {
		r.acknowledgeWrite(&fenmarkv1.SetModeRequest{Mode: fenmarkv1.Mode_MODE_AUTOMATIC})
	}
	r.restartReplica(r.follower)
	r.restartReplica(r.lagging)
	r.advanceTime(5 * time.Second)
	if r.restartLeader(); !r.isClosingStopped() || len(r.stores[r.leader].DivergedLogs) != 1 {
		t.Fatalf("the former leader has status %+v, expected it to set its log aside and closing to stop",
			r.replicas[r.leader].Status())
	}
	r.requireLastingResume()
}

func TestTagWithNoControllerIsConfirmedWhileAReplicaIsDown(t *testing.T) {
	r := prepareRollback(t, 0)
	r.acknowledgeWrite(&fenmarkv1.PlaceTagRequest{Switch: "tie"})
	if r.advanceTime(time.Second); !r.listTags()[0].Confirmed {
		t.Error("the tag is not confirmed")
	}
}

// The lagging replica joins first, and waits for the holder of its floor, which needs longer.
func TestEveryReplicaRecoversWithoutAQuorumOfWitnesses(t *testing.T) {
	r := prepareRollback(t, 0)
	r.field[r.getSwitchIndex("cb2")].isCutOff = true
	r.acknowledgeWrite(stopRequest)
	for range 5 { // The leader stores the follower's count of writes, which exposes the old disk.
		r.listTags()
	}
	r.setFieldCutOff(true)
	r.field[r.getSwitchIndex("cb2")].isCutOff = false
	r.loseEntries()
	if r.restartLeader(); !r.isClosingStopped() {
		t.Error("the acknowledged stop is lost")
	}
}

func TestUnacknowledgedCancellationIsNotReportedAsAWrite(t *testing.T) {
	r := prepareRollback(t, 0)
	r.setFieldCutOff(true)
	refusal := r.awaitResponse(&fenmarkv1.CancelWriteRequest{Options: &fenmarkv1.WriteOptions{IdempotencyKey: "unused"}}).Refusal
	if refusal.GetCode() != fenmarkv1.Refusal_CODE_OUTCOME_UNKNOWN || refusal.CommittedVersion != 0 || strings.Contains(refusal.Reason, "in effect") {
		t.Errorf("the refusal is %v, expected OUTCOME_UNKNOWN with no write in effect", refusal)
	}
}
