package replication_test

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/replication/memstore"
)

func restoreSnapshot(t *testing.T, backup replication.Snapshot, restoredAt time.Time) replication.Snapshot {
	store := memstore.New()
	if err := replication.InitializeFromSnapshot(store, 3, backup, restoredAt); err != nil {
		t.Fatal(err)
	}
	contents, _ := store.Load()
	return contents.Snapshot
}

// Each restored group commits 1,000 entries and skips terms once, in the 10 s before the next restore.
func TestEachRestoreExceedsAllEarlierGroups(t *testing.T) {
	now := time.Unix(1.8e9, 0)
	// The second is a group that an earlier release restored twice, just now.
	backups := []replication.Snapshot{{Index: 100, Term: 1}, {Index: 1.8e9<<20 + 1<<32, Term: 1.8e9<<20 + 1<<32}}
	for _, backupIndex := range []int{0, 2, 0, 3, 3, 1, 5} {
		now = now.Add(10 * time.Second)
		restored, latest := restoreSnapshot(t, backups[backupIndex], now), backups[len(backups)-1]
		if restored.Index <= latest.Index || restored.Term <= latest.Term || restored.Index+restored.Term >= 1<<53 {
			t.Fatalf("backup %d gives %+v, expected more than %+v and a sum below 2^53", backupIndex, restored, latest)
		}
		backups = append(backups, replication.Snapshot{Index: restored.Index + 1000, Term: restored.Term + 1<<20})
	}
	latest := backups[len(backups)-1]
	if restored := restoreSnapshot(t, latest, time.Unix(0, 0)); restored.Index < latest.Index+1<<32 || restored.Term < latest.Term+1<<32 {
		t.Errorf("with a wall clock at 1970, %+v gives %+v, expected a jump of 2^32", latest, restored)
	}
}
