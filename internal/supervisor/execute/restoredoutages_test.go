package execute_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/replication/memstore"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor"
	"fenmark.example/fenmark/internal/supervisor/supply"
)

// checkSuppliesAfterRestore restores backup, and requires each list of the next 6 s to give the segments of feeder a
// the supply expected, or an unknown one. The last list must have no unknown one at a2.
func checkSuppliesAfterRestore(f *leadertest.Fixture, backup replication.Snapshot, expected fenmarkv1.Supply) {
	var err error
	restoredAt := time.Unix(1.8e9, 0)
	backup.Data, err = supervisor.PrepareRestore(backup.Data, backup.Index, restoredAt)
	f.CheckError(err)
	f.Store = memstore.New()
	f.CheckError(replication.InitializeFromSnapshot(f.Store, 1, backup, restoredAt))
	f.RestartReplica()
	var supplies map[string]fenmarkv1.Supply
	for start := f.Now; f.Now < start+6*time.Second; f.RunTick() {
		response, refusal := f.Replica.ServeRead(f.Now, &fenmarkv1.ListOutagesRequest{})
		if refusal != nil {
			continue
		}
		supplies = map[string]fenmarkv1.Supply{"a1": supply.Live, "a2": supply.Live, "a4": supply.Live, "x": supply.Live}
		for _, row := range response.(*fenmarkv1.ListOutagesResponse).Segments {
			if _, isChecked := supplies[row.Id]; isChecked {
				supplies[row.Id] = row.Supply
			}
		}
		for id, listed := range supplies {
			if listed != expected && listed != supply.Unknown {
				f.T.Fatalf("%v after the restore, %s has %v, expected %v or unknown", f.Now-start, id, listed, expected)
			}
		}
	}
	leadertest.ExpectEqual(f.T, "the last supply of a2", supplies["a2"], expected)
}

func TestListAfterARestoreOmitsNoDeadSegment(t *testing.T) {
	t.Parallel()
	for _, silentIDs := range [][]string{nil, {"a-cb"}, {"a34"}, {"a34", "ab", "ac"}} {
		f := leadertest.StartFixture(t, leadertest.AddThreeLaterals, leadertest.MakeManual("a23", "sectionalizer"))
		backup := f.TakeBackup()
		f.SetClosingStopped(true)
		f.BeginEvent(scenario.Event{Type: scenario.SourceLoss, Sources: []string{"a"}})
		f.AdvanceTime(20 * time.Second)
		if silentIDs != nil {
			f.CutRadio(silentIDs...)
		}
		checkSuppliesAfterRestore(f, backup, supply.Dead)
	}
}

func TestListAfterARestoreShowsNoLiveSegmentAsDead(t *testing.T) {
	t.Parallel()
	f := leadertest.StartFixture(t, leadertest.AddThreeLaterals, leadertest.MakeManual("a23", "sectionalizer"))
	f.MoveByHand("a-cb", scenario.PositionOpen)
	f.AdvanceTime(leadertest.SettleTime)
	backup := f.TakeBackup()
	f.MoveByHand("a-cb", scenario.PositionClosed)
	f.AdvanceTime(leadertest.SettleTime)
	checkSuppliesAfterRestore(f, backup, supply.Live)
}
