package replica_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/supervisor"
	"fenmark.example/fenmark/internal/supervisor/state"
)

// commitEmptyEntries advances the log by count entries that hold no write.
func (r rollback) commitEmptyEntries(count int) {
	for range count {
		r.awaitResponse(&fenmarkv1.ListTagsRequest{})
	}
}

func TestWriteThatNeverCommittedStopsNothing(t *testing.T) {
	r := prepareRollback(t, 0)
	r.isolated = r.leader
	r.submitRequest(r.leader, alice, &fenmarkv1.PlaceTagRequest{Bus: "b2"})
	r.advanceTime(time.Second)
	r.isolated, r.oldStore = -1, r.stores[r.follower]
	r.loseEntries()
	if r.restartLeader(); r.isClosingStopped() {
		t.Error("closing is stopped, although every disk is intact")
	}
}

// The controller of cb1 takes a grant whose entry is then lost.
func TestTagIsConfirmedOnlyByAGrantOfThePresentLog(t *testing.T) {
	r := prepareRollback(t, 0)
	cb1 := r.field[r.getSwitchIndex("cb1")]
	r.setFieldCutOff(true)
	cb1.isCutOff = false
	r.commitEmptyEntries(600)
	lostVersion := r.awaitResponse(&fenmarkv1.PlaceTagRequest{Switch: "s1"}).Refusal.GetCommittedVersion()
	r.advanceTime(3 * time.Second)
	lostRecord := cb1.record
	cb1.record = nil // Three witnesses must all answer, so this one hides its state during the election.
	r.startController(r.getSwitchIndex("cb1"))
	r.setFieldCutOff(false)
	r.loseEntries()
	cb1.record = lostRecord
	r.startController(r.getSwitchIndex("cb1"))
	r.advanceTime(5 * time.Second)
	r.acknowledgeWrite(&fenmarkv1.SetClosingStoppedRequest{})
	version := r.acknowledgeWrite(&fenmarkv1.PlaceTagRequest{Switch: "cb1"}).Version
	if r.advanceTime(5 * time.Second); !r.listTags()[0].Confirmed || cb1.reading.InhibitVersion != version || version <= lostVersion {
		t.Errorf("the tags are %v and the register is %d, expected a confirmed tag and %d, above %d", r.listTags(), cb1.reading.InhibitVersion, version, lostVersion)
	}
}

func TestReplicaAheadOfAnIdleLogRejoins(t *testing.T) {
	r := prepareRollback(t, 0)
	r.setFieldCutOff(true)
	r.commitEmptyEntries(600)
	r.suspended = r.leader
	r.setFieldCutOff(false)
	r.loseEntries()
	if r.restartLeader(); r.replicas[r.leader].Status().Diverged || r.isClosingStopped() {
		t.Errorf("the former leader has status %+v, expected it to follow with no stop", r.replicas[r.leader].Status())
	}
}

func TestDivergedReplicaCompletesAMajorityAndClosingStops(t *testing.T) {
	r := prepareRollback(t, 0)
	r.commitUnsecuredWrite(&fenmarkv1.PlaceTagRequest{Bus: "b2"})
	r.listTags() // The next entry stores the commit index.
	r.setFieldCutOff(false)
	r.loseEntries()
	r.advanceTime(5 * time.Second)
	r.suspended = r.follower
	r.advanceTime(time.Second)
	r.restartReplica(r.leader)
	if r.advanceTime(5 * time.Second); !r.isClosingStopped() || len(r.stores[r.leader].DivergedLogs) != 1 {
		t.Fatalf("the former leader has status %+v, expected it to set its log aside and closing to stop",
			r.replicas[r.leader].Status())
	}
	if contents, _ := r.stores[r.leader].Load(); len(contents.State.LostEntries) > 0 {
		t.Errorf("the store still names %v, expected none once the loss is logged", contents.State.LostEntries)
	}
}

func TestAnswerThatRestsOnAnUnacknowledgedWriteSaysSo(t *testing.T) {
	r := prepareRollback(t, 0)
	r.setFieldCutOff(true)
	for range 2 { // The repeat has no key, and finds no difference.
		r.expectCode(r.submitModel(administrator, "renamed", supervisor.ModelRequest{}), fenmarkv1.Refusal_CODE_OUTCOME_UNKNOWN)
	}
	isListUnacknowledged := func() bool {
		return r.awaitResponse(&fenmarkv1.ListTagsRequest{}).Message.(*fenmarkv1.ListTagsResponse).Unacknowledged
	}
	if !isListUnacknowledged() {
		t.Error("the list has no caveat while the field is cut off")
	}
	r.setFieldCutOff(false)
	if r.advanceTime(5 * time.Second); isListUnacknowledged() {
		t.Error("the list keeps its caveat")
	}
}

func TestIDOfALostTagIsNotReused(t *testing.T) {
	r := prepareRollback(t, 0)
	r.commitUnsecuredWrite(&fenmarkv1.PlaceTagRequest{Bus: "b2"})
	lostID := r.listTags()[0].Id
	r.setFieldCutOff(false)
	if r.loseEntries(); r.acknowledgeWrite(&fenmarkv1.PlaceTagRequest{Bus: "b4"}).Id <= lostID {
		t.Errorf("the tags are %v, expected an id above %d", r.listTags(), lostID)
	}
}

func TestReusedVersionsAreBoundedOnceEveryReplicaMatches(t *testing.T) {
	r := prepareRollback(t, 0)
	r.setFieldCutOff(true)
	r.commitEmptyEntries(20)
	lostVersion := r.replicas[r.leader].Status().Applied
	r.suspended = r.leader
	r.setFieldCutOff(false)
	r.loseEntries()
	mayBeReused := func(version uint64) bool {
		leader := r.replicas[r.requireLeader()]
		return leader.GetActiveLeader().GetTerm().Committed.GetVersionReuse().
			MayBeReused(version, leader.Status().SkipIndex-1)
	}
	if !mayBeReused(lostVersion + 1000) {
		t.Error("the lost versions have a bound before their holder has returned")
	}
	if r.restartLeader(); !mayBeReused(lostVersion) || mayBeReused(lostVersion+1000) {
		t.Errorf("the bound on the lost versions is not near %d", lostVersion)
	}
}

func TestLossOfEntriesAndAnOperatorsStopKeepEachOthersReason(t *testing.T) {
	r := prepareRollback(t, 0)
	stopClosing := func(reason string) {
		r.acknowledgeWrite(&fenmarkv1.SetClosingStoppedRequest{
			Stopped: true, Options: &fenmarkv1.WriteOptions{Reason: reason},
		})
	}
	expectReason := func(expected string) {
		response := r.callReplica(r.requireLeader(), viewer, &fenmarkv1.GetSettingsRequest{}, accepted)
		if reason := response.Message.(*fenmarkv1.GetSettingsResponse).StopReason; reason != expected {
			t.Errorf("the reason is %q, expected %q", reason, expected)
		}
	}
	r.commitUnsecuredWrite(&fenmarkv1.PlaceTagRequest{Bus: "b2"})
	r.listTags() // The next entry stores the commit index.
	r.setFieldCutOff(false)
	r.loseEntries()
	stopClosing("radio work")
	r.restartLeader()
	expectReason("radio work; since then, " + state.LostEntriesReason)
	stopClosing("crews")
	expectReason("crews; before that, " + state.LostEntriesReason)
}
