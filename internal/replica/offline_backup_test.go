package replica_test

import (
	"errors"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/cluster"
	"fenmark.example/fenmark/internal/replica"
	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/replication/memstore"
	"fenmark.example/fenmark/internal/supervisor"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// restoreOfflineBackup restores every replica from the store of the replica with the index survivor.
func (g *modelGroup) restoreOfflineBackup(survivor int) {
	log, err := g.stores[survivor].Load()
	g.check(err)
	backup, _, err := replica.ReplayLog(g.initial, log)
	g.check(err)
	restoredAt := time.UnixMilli(g.now.Milliseconds())
	backup.Data, err = supervisor.PrepareRestore(backup.Data, (&cluster.Backup{Index: backup.Index}).GetCommittedIndex(), restoredAt)
	g.check(err)
	g.isolated = -1
	for index := range groupSize {
		g.stores[index] = memstore.New()
		g.check(replication.InitializeFromSnapshot(g.stores[index], groupSize, backup, restoredAt))
		g.restartReplica(index)
	}
	g.advanceTime(15 * time.Second)
}

func TestUncommittedEntriesOfAnOfflineBackupHideNoLostTag(t *testing.T) {
	checkRestore := func(uncommittedCount int) error {
		g := startModelGroup(t, 0)
		g.startField()
		g.isolated = g.findLeader()
		for range uncommittedCount {
			g.submitRequest(g.isolated, alice, &fenmarkv1.ListTagsRequest{})
			g.advanceTime(15 * time.Millisecond)
		}
		g.advanceTime(2 * time.Second)
		g.acknowledgeWrite(&fenmarkv1.PlaceTagRequest{Switch: "s1"})
		g.advanceTime(5 * time.Second)
		if !g.awaitResponse(&fenmarkv1.ListTagsRequest{}).Message.(*fenmarkv1.ListTagsResponse).Tags[0].Confirmed {
			t.Fatal("the tag on s1 is not confirmed after 5 s")
		}
		g.restoreOfflineBackup(g.isolated)
		g.awaitResponse(&fenmarkv1.OperateSwitchRequest{Switch: "s1", Position: fenmarkv1.Position_POSITION_OPEN})
		if g.advanceTime(2 * time.Second); g.field[g.getSwitchIndex("s1")].moveCount > 0 {
			return errors.New("s1 moved under its lost tag before a resume")
		}
		return nil
	}
	for _, uncommittedCount := range []int{0, 12} {
		if err := checkRestore(uncommittedCount); err != nil {
			t.Errorf("with %d uncommitted entries: %v", uncommittedCount, err)
		}
	}
}

// Another leader's entries may replace the uncommitted ones, and may have released a line test before their time.
func TestOfflineBackupDatesALossFromItsLastCommittedEntry(t *testing.T) {
	g := startModelGroup(t, 0)
	g.commitWrite(alice, &fenmarkv1.PlaceTagRequest{Switch: "s1"})
	log, err := g.stores[g.findLeader()].Load()
	g.check(err)
	before, _, err := replica.ReplayLog(g.initial, log)
	g.check(err)
	last, err := state.Decode(before.Data)
	g.check(err)
	for _, delayMS := range []uint64{1000, 9000} {
		data, err := (&statepb.Entry{Format: last.Format, ModelDigest: last.ModelDigest, LastId: last.LastId,
			LogTimeMs: last.LogTimeMs + delayMS, Segments: []*statepb.Segment{{Index: 1, Dead: true}}}).MarshalVT()
		g.check(err)
		entry := log.Entries[len(log.Entries)-1]
		entry.Index, entry.Data = entry.Index+1, data
		log.Entries = append(log.Entries, entry)
	}
	log.State.Commit = before.Index + 1
	committed := log
	committed.Entries = log.Entries[:len(log.Entries)-1]
	snapshot, _, err := replica.ReplayLog(g.initial, committed)
	g.check(err)
	unmarked, err := state.Decode(snapshot.Data)
	g.check(err)
	unmarked.Segments[0].LostTestAfterMs = 0
	snapshot.Data, err = unmarked.MarshalVT()
	g.check(err)
	exported := replication.Contents{Snapshot: snapshot, Entries: log.Entries[len(log.Entries)-1:]}
	for name, contents := range map[string]replication.Contents{"stored": log, "exported": exported} {
		backup, _, err := replica.ReplayLog(g.initial, contents)
		g.check(err)
		backup.Data, err = supervisor.PrepareRestore(backup.Data, 0, time.Unix(0, 0))
		g.check(err)
		restored, err := state.Decode(backup.Data)
		g.check(err)
		if actual := restored.Segments[0].LostTestAfterMs; actual != last.LogTimeMs+1000 {
			t.Errorf("%s log: lost_test_after_ms is %d, expected %d", name, actual, last.LogTimeMs+1000)
		}
	}
}
