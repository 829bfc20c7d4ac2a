package execute_test

import (
	"slices"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/cluster"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

func TestRestoreConfirmsATagOnlyAfterItsControllerHasANewGrant(t *testing.T) {
	f := leadertest.StartFixture(t)
	id := f.PlaceConfirmedTag(&fenmarkv1.PlaceTagRequest{Switch: "a12"})
	backup := f.TakeBackup()
	f.SendWrite(&fenmarkv1.ReleaseTagRequest{Id: id}, "")
	f.AdvanceTime(10 * time.Second)
	restoreRadio := f.CutRadio("a12")
	f.RestoreBackup(backup)
	leadertest.ExpectEqual(t, "the confirmation with a silent controller", f.GetTerm().Committed.Tag(id).Confirmed, false)
	restoreRadio()
	f.WaitUntil(func() bool { return f.GetTerm().Committed.Tag(id).Confirmed })
	f.PlayFault("a2")
	leadertest.ExpectEqual(t, "the number of moves of a12", f.CountMovesOf("a12"), 0)
}

func TestSwitchWhoseTagMayBeLostMovesOnlyAfterAResume(t *testing.T) {
	f := leadertest.StartFixture(t)
	backup := f.TakeBackup()
	f.PlaceConfirmedTag(&fenmarkv1.PlaceTagRequest{Switch: "a12"})
	f.RestoreBackup(backup)
	f.PlayFault("a2")
	f.SendWrite(&fenmarkv1.OperateSwitchRequest{Switch: "a12", Position: fenmarkv1.Position_POSITION_OPEN},
		"log entries were lost")
	leadertest.ExpectEqual(t, "the number of moves of a12", f.CountMovesOf("a12"), 0)
	f.SendWrite(&fenmarkv1.OperateSwitchRequest{Switch: "c-cb", Position: fenmarkv1.Position_POSITION_OPEN},
		"") // Its grant precedes the loss.
	f.SendWrite(&fenmarkv1.SetClosingStoppedRequest{}, "")
	f.AdvanceTime(leadertest.SettleTime)
	leadertest.ExpectEqual(t, "the number of moves of a12 after the resume", f.CountMovesOf("a12"), 1)
}

func TestUncommittedEntriesOfABackupHideNoLostTag(t *testing.T) {
	f := leadertest.StartFixture(t)
	backup := f.TakeBackup()
	f.PlaceConfirmedTag(&fenmarkv1.PlaceTagRequest{Switch: "a12"})
	backup.Index += 20 // A leader that was cut off had appended these.
	f.RestoreSnapshot(backup, (&cluster.Backup{Index: backup.Index}).GetCommittedIndex())
	f.PlayFault("a2")
	leadertest.ExpectEqual(t, "the number of moves of a12", f.CountMovesOf("a12"), 0)
	leadertest.ExpectEqual(t, "the number of moves of a23", f.CountMovesOf("a23"), 1)
}

func TestRestoreLeavesASilentTieInDoubt(t *testing.T) {
	f := leadertest.StartFixture(t)
	backup := f.TakeBackup()
	f.OpenSwitch("a12")
	f.AdvanceTime(leadertest.SettleTime)
	f.SendWrite(&fenmarkv1.OperateSwitchRequest{Switch: "ab", Position: fenmarkv1.Position_POSITION_CLOSED}, "")
	f.AdvanceTime(leadertest.SettleTime)
	f.CutRadio("ab")
	f.RestoreBackup(backup)
	leadertest.ExpectEqual(t, "whether ab may be closed", f.GetTerm().Draft.MayBeClosed(f.Model.SwitchByID["ab"]), true)
	leadertest.ExpectEqual(t, "whether ac may be closed", f.GetTerm().Draft.MayBeClosed(f.Model.SwitchByID["ac"]), false)
}

func TestRestoresOfOneBackupGiveDifferentIDs(t *testing.T) {
	f := leadertest.StartFixture(t)
	backup := f.TakeBackup()
	f.RestoreBackup(backup)
	first := f.PlaceConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: "a2"})
	if f.RestoreBackup(backup); f.PlaceConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: "a3"}) <= first {
		t.Errorf("the second restore gives out the id %v, expected more than %d", f.Response.Message, first)
	}
}

func TestRestoreCancelsAProposedPlan(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.SendWrite(&fenmarkv1.SetModeRequest{Mode: fenmarkv1.Mode_MODE_ADVISORY, Feeder: "b"}, "")
	f.SendWrite(&fenmarkv1.SetModeRequest{Mode: fenmarkv1.Mode_MODE_ADVISORY, Feeder: "c"}, "")
	f.PlayFault("a1")
	plans := f.GetTerm().Committed.ActivePlans()
	index := slices.IndexFunc(plans, func(plan *statepb.Plan) bool { return plan.State == statepb.PlanState_PLAN_STATE_PROPOSED })
	if index < 0 {
		t.Fatalf("the plans are %v, expected a proposed one", plans)
	}
	f.RestoreBackup(f.TakeBackup())
	finished := f.GetTerm().Committed.FinishedPlans(0)
	restored := finished[slices.IndexFunc(finished, func(plan *statepb.Plan) bool { return plan.Id == plans[index].Id })]
	leadertest.ExpectEqual(t, "the plan's state", restored.State, statepb.PlanState_PLAN_STATE_CANCELLED)
	leadertest.ExpectEqual(t, "the number of its steps", len(restored.Steps), len(plans[index].Steps))
}

func TestFaultIsIsolatedAfterARestoreThatLostOnlyGrants(t *testing.T) {
	f := leadertest.StartFixture(t)
	backup := f.TakeBackup()
	for _, mode := range []fenmarkv1.Mode{fenmarkv1.Mode_MODE_ADVISORY, fenmarkv1.Mode_MODE_AUTOMATIC} {
		f.SendWrite(&fenmarkv1.SetModeRequest{Mode: mode}, "")
		f.AdvanceTime(10 * time.Second)
	}
	f.RestoreBackup(backup)
	f.PlayFault("a2")
	leadertest.ExpectEqual(t, "the number of moves of a12", f.CountMovesOf("a12"), 1)
	leadertest.ExpectEqual(t, "the number of moves of a23", f.CountMovesOf("a23"), 1)
	f.SendWrite(&fenmarkv1.OperateSwitchRequest{Switch: "c-cb", Position: fenmarkv1.Position_POSITION_OPEN}, "")
}
