package diskstore

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/replication/memstore"
)

// replacement has a snapshot below that of divergedLog.
var (
	divergedLog = replication.Update{
		State: replication.State{Term: 1, Commit: 8, WriteCounts: []uint64{1}}, LastIndex: 8, Sync: true,
		Snapshot: &replication.Snapshot{Index: 7, Term: 1, Data: []byte("old")},
		Entries:  []replication.Entry{{Index: 8, Term: 1, Data: []byte("lost")}},
	}
	replacement = replication.Update{
		State: replication.State{Term: 9, Commit: 3, WriteCounts: []uint64{2}}, LastIndex: 4, Sync: true,
		Snapshot: &replication.Snapshot{Index: 3, Term: 1, Data: []byte("new")},
		Entries:  []replication.Entry{{Index: 4, Term: 9, Data: []byte("kept")}},
		SetAside: &replication.StoredPosition{Term: 1, Index: 8},
	}
)

func describeUpdates(t *testing.T, updates ...replication.Update) string {
	model := memstore.New()
	for _, update := range updates {
		requireNoError(t, model.Save(update))
	}
	return describeContents(t, model)
}

func TestPowerLossAtAnyWriteKeepsTheDivergedLog(t *testing.T) {
	memory, crashes := vfs.NewCrashableMem(), make(chan *vfs.MemFS, 1<<12)
	store := openStore(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			crashes <- memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50,
				RNG: rand.New(rand.NewPCG(uint64(len(crashes)), 0))})
		}
		return nil
	})), "data")
	requireNoError(t, store.Save(divergedLog))
	for len(crashes) > 0 {
		<-crashes
	}
	requireNoError(t, errors.Join(store.Save(replacement), store.Close()))
	crashes <- memory.CrashClone(vfs.CrashCloneCfg{})
	close(crashes)
	for crashed := range crashes {
		store := openStore(t, crashed, "data")
		if describeContents(t, store) == describeUpdates(t, divergedLog) {
			requireNoError(t, store.Save(replacement))
		}
		copied := openStore(t, crashed, "data/diverged-1-8")
		actual, expected := describeContents(t, store), describeUpdates(t, divergedLog, replacement)
		if actual != expected {
			t.Fatalf("the store holds %s, expected %s", actual, expected)
		}
		if actual, expected := describeContents(t, copied), describeUpdates(t, divergedLog); actual != expected {
			t.Fatalf("the copy holds %s, expected %s", actual, expected)
		}
		requireNoError(t, errors.Join(store.Close(), copied.Close()))
	}
}
