package execute_test

import (
	"slices"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/cluster"
	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/replication/memstore"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/supervisor"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

func (f *fixture) takeBackup() replication.Snapshot {
	f.t.Helper()
	backup, isFresh := f.replica.Backup(f.now)
	expectEqual(f.t, "the backup's freshness", isFresh, true)
	return backup
}

func (f *fixture) restoreBackup(backup replication.Snapshot) {
	f.t.Helper()
	f.restoreSnapshot(backup, backup.Index)
}

func (f *fixture) restoreSnapshot(backup replication.Snapshot, committedIndex uint64) {
	f.t.Helper()
	var err error
	restoredAt := time.Unix(1.8e9, 0).Add(f.now)
	backup.Data, err = supervisor.PrepareRestore(backup.Data, committedIndex, restoredAt)
	f.checkError(err)
	f.store = memstore.New()
	f.checkError(replication.InitializeFromSnapshot(f.store, 1, backup, restoredAt))
	f.restartReplica()
	f.advanceTime(15 * time.Second)
}

// placeConfirmedTag returns the id of the tag.
func (f *fixture) placeConfirmedTag(request *fenmarkv1.PlaceTagRequest) uint64 {
	f.t.Helper()
	f.sendWrite(request, "")
	id := f.response.Message.(*fenmarkv1.WriteResponse).Id
	f.waitUntil(func() bool { return f.getTerm().Committed.Tag(id).Confirmed })
	return id
}

func (f *fixture) countMovesOf(id string) int {
	return f.countRecords(func(r trace.Record) bool { return r.Type == trace.TypeSwitch && r.Switch == id })
}

func TestRestoreConfirmsATagOnlyAfterItsControllerHasANewGrant(t *testing.T) {
	f := startFixture(t)
	id := f.placeConfirmedTag(&fenmarkv1.PlaceTagRequest{Switch: "a12"})
	backup := f.takeBackup()
	f.sendWrite(&fenmarkv1.ReleaseTagRequest{Id: id}, "")
	f.advanceTime(10 * time.Second)
	restoreRadio := f.cutRadio("a12")
	f.restoreBackup(backup)
	expectEqual(t, "the confirmation with a silent controller", f.getTerm().Committed.Tag(id).Confirmed, false)
	restoreRadio()
	f.waitUntil(func() bool { return f.getTerm().Committed.Tag(id).Confirmed })
	f.playFault("a2")
	expectEqual(t, "the number of moves of a12", f.countMovesOf("a12"), 0)
}

func TestSwitchWhoseTagMayBeLostMovesOnlyAfterAResume(t *testing.T) {
	f := startFixture(t)
	backup := f.takeBackup()
	f.placeConfirmedTag(&fenmarkv1.PlaceTagRequest{Switch: "a12"})
	f.restoreBackup(backup)
	f.playFault("a2")
	f.sendWrite(&fenmarkv1.OperateSwitchRequest{Switch: "a12", Position: fenmarkv1.Position_POSITION_OPEN}, "log entries were lost")
	expectEqual(t, "the number of moves of a12", f.countMovesOf("a12"), 0)
	f.sendWrite(&fenmarkv1.OperateSwitchRequest{Switch: "c-cb", Position: fenmarkv1.Position_POSITION_OPEN}, "") // Its grant precedes the loss.
	f.sendWrite(&fenmarkv1.SetClosingStoppedRequest{}, "")
	f.advanceTime(settleTime)
	expectEqual(t, "the number of moves of a12 after the resume", f.countMovesOf("a12"), 1)
}

func TestUncommittedEntriesOfABackupHideNoLostTag(t *testing.T) {
	f := startFixture(t)
	backup := f.takeBackup()
	f.placeConfirmedTag(&fenmarkv1.PlaceTagRequest{Switch: "a12"})
	backup.Index += 20 // A leader that was cut off had appended these.
	f.restoreSnapshot(backup, (&cluster.Backup{Index: backup.Index}).GetCommittedIndex())
	f.playFault("a2")
	expectEqual(t, "the number of moves of a12", f.countMovesOf("a12"), 0)
	expectEqual(t, "the number of moves of a23", f.countMovesOf("a23"), 1)
}

func TestRestoreLeavesASilentTieInDoubt(t *testing.T) {
	f := startFixture(t)
	backup := f.takeBackup()
	f.openSwitch("a12")
	f.advanceTime(settleTime)
	f.sendWrite(&fenmarkv1.OperateSwitchRequest{Switch: "ab", Position: fenmarkv1.Position_POSITION_CLOSED}, "")
	f.advanceTime(settleTime)
	f.cutRadio("ab")
	f.restoreBackup(backup)
	expectEqual(t, "whether ab may be closed", f.getTerm().Draft.MayBeClosed(f.model.SwitchByID["ab"]), true)
	expectEqual(t, "whether ac may be closed", f.getTerm().Draft.MayBeClosed(f.model.SwitchByID["ac"]), false)
}

func TestRestoresOfOneBackupGiveDifferentIDs(t *testing.T) {
	f := startFixture(t)
	backup := f.takeBackup()
	f.restoreBackup(backup)
	first := f.placeConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: "a2"})
	if f.restoreBackup(backup); f.placeConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: "a3"}) <= first {
		t.Errorf("the second restore gives out the id %v, expected more than %d", f.response.Message, first)
	}
}

func TestRestoreCancelsAProposedPlan(t *testing.T) {
	f := startFixture(t)
	f.sendWrite(&fenmarkv1.SetModeRequest{Mode: fenmarkv1.Mode_MODE_ADVISORY, Feeder: "b"}, "")
	f.sendWrite(&fenmarkv1.SetModeRequest{Mode: fenmarkv1.Mode_MODE_ADVISORY, Feeder: "c"}, "")
	f.playFault("a1")
	plans := f.getTerm().Committed.ActivePlans()
	index := slices.IndexFunc(plans, func(plan *statepb.Plan) bool { return plan.State == statepb.PlanState_PLAN_STATE_PROPOSED })
	if index < 0 {
		t.Fatalf("the plans are %v, expected a proposed one", plans)
	}
	f.restoreBackup(f.takeBackup())
	finished := f.getTerm().Committed.FinishedPlans(0)
	restored := finished[slices.IndexFunc(finished, func(plan *statepb.Plan) bool { return plan.Id == plans[index].Id })]
	expectEqual(t, "the plan's state", restored.State, statepb.PlanState_PLAN_STATE_CANCELLED)
	expectEqual(t, "the number of its steps", len(restored.Steps), len(plans[index].Steps))
}

func TestFaultIsIsolatedAfterARestoreThatLostOnlyGrants(t *testing.T) {
	f := startFixture(t)
	backup := f.takeBackup()
	for _, mode := range []fenmarkv1.Mode{fenmarkv1.Mode_MODE_ADVISORY, fenmarkv1.Mode_MODE_AUTOMATIC} {
		f.sendWrite(&fenmarkv1.SetModeRequest{Mode: mode}, "")
		f.advanceTime(10 * time.Second)
	}
	f.restoreBackup(backup)
	f.playFault("a2")
	expectEqual(t, "the number of moves of a12", f.countMovesOf("a12"), 1)
	expectEqual(t, "the number of moves of a23", f.countMovesOf("a23"), 1)
	f.sendWrite(&fenmarkv1.OperateSwitchRequest{Switch: "c-cb", Position: fenmarkv1.Position_POSITION_OPEN}, "")
}
