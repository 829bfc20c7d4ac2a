package history

import (
	"errors"
	"testing"

	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/replication/memstore"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

func TestLogKeepsEntriesUntilTheirEventsAreDurable(t *testing.T) {
	f := createRecorder(t, 0)
	guard := &CompactionGuard{Store: memstore.New(), Recorder: f.Recorder}
	var index uint64
	saveEntry := func(compacts bool, expectedSnapshotIndex uint64) {
		t.Helper()
		index++
		f.publishEntry(index, &statepb.Entry{WallMs: originMS})
		update := replication.Update{Entries: []replication.Entry{{Index: index, Term: 1}}, LastIndex: index, IsCompaction: compacts, Sync: true}
		if compacts {
			update.Snapshot, update.CompactedEntries, update.Entries = &replication.Snapshot{Index: index, Term: 1}, update.Entries, nil
		}
		check(t, guard.Save(update))
		expectStoredLog(t, guard, expectedSnapshotIndex, index)
	}
	saveEntry(true, 0)
	saveEntry(false, 0)
	check(t, f.saveEvents())
	saveEntry(false, 1)

	t.Log("Further compactions end no wait, but a failure of the history does.")
	saveEntry(true, 1)
	saveEntry(true, 1)
	saveEntry(false, 1)
	f.Store.setProblem(errors.New("the disk has failed"))
	saveEntry(false, 4)
	f.Store.setProblem(nil)
	saveEntry(true, 4)

	t.Log("The leader's snapshot is stored at once, and replaces the postponed one.")
	index = 20
	check(t, guard.Save(replication.Update{Snapshot: &replication.Snapshot{Index: index, Term: 1}, LastIndex: index, Sync: true}))
	check(t, f.saveEvents())
	saveEntry(false, 20)
}

func expectStoredLog(t *testing.T, store replication.Store, snapshotIndex, lastIndex uint64) {
	t.Helper()
	contents, err := store.Load()
	check(t, err)
	if contents.Snapshot.Index != snapshotIndex || uint64(len(contents.Entries)) != lastIndex-snapshotIndex {
		t.Errorf("the store has snapshot %d and %d entries, expected %d and %d", contents.Snapshot.Index, len(contents.Entries), snapshotIndex, lastIndex-snapshotIndex)
	}
}
