package diskstore

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"fenmark.example/fenmark/internal/replication"
)

// createStoreWithTable returns a data directory, and its one table, which holds entryCount entries.
func createStoreWithTable(t *testing.T, entryCount uint64) (directory, tablePath string) {
	directory = t.TempDir()
	update := replication.Update{State: replication.State{WriteCounts: []uint64{1}}, LastIndex: entryCount, Sync: true}
	random := rand.NewChaCha8([32]byte{})
	for index := range entryCount {
		data := make([]byte, 1000)
		_, _ = random.Read(data)
		update.Entries = append(update.Entries, replication.Entry{Index: index + 1, Term: 1, Data: data})
	}
	store := openStore(t, vfs.Default, directory)
	requireNoError(t, errors.Join(store.Save(update), store.database.Flush(), store.Close()))
	paths, err := filepath.Glob(filepath.Join(directory, databaseName, "*.sst"))
	requireNoError(t, err)
	return directory, paths[0]
}

// flipBit takes a negative offset from the end.
func flipBit(t *testing.T, path string, offset, bit int) {
	data, err := os.ReadFile(path)
	requireNoError(t, err)
	data[(offset+len(data))%len(data)] ^= 1 << bit
	requireNoError(t, os.WriteFile(path, data, 0o600))
}

func TestDamagedTableVersionIsCorruption(t *testing.T) {
	for bit := range 8 {
		directory, tablePath := createStoreWithTable(t, 10)
		flipBit(t, tablePath, -12, bit)
		store := openStore(t, vfs.Default, directory)
		if !store.wasCorrupt {
			t.Errorf("with bit %d flipped, the store was not set aside", bit)
		}
		requireNoError(t, store.Close())
	}
}

func TestUnreadableTableIsCorruption(t *testing.T) {
	directory, tablePath := createStoreWithTable(t, 10)
	var hasFailed atomic.Bool
	store := openStore(t, errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, filepath.Base(tablePath)) {
			hasFailed.Store(true)
			return &fs.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
		}
		return nil
	})), directory)
	if !store.wasCorrupt || !hasFailed.Load() {
		t.Error("the store was not set aside")
	}
	requireNoError(t, store.Close())
}

func TestDamagedDeletedEntryLosesNothing(t *testing.T) {
	const entryCount = 100
	directory, tablePath := createStoreWithTable(t, entryCount)
	store := openStore(t, vfs.Default, directory)
	update := replication.Update{
		State: replication.State{WriteCounts: []uint64{2}}, LastIndex: entryCount, Sync: true,
		Snapshot: &replication.Snapshot{Index: entryCount - 1, Term: 1, Data: []byte("state")},
	}
	requireNoError(t, errors.Join(store.Save(update), store.Close()))
	flipBit(t, tablePath, 50_000, 0)

	store = openStore(t, vfs.Default, directory)
	ctx, cancel := context.WithCancel(t.Context())
	var compaction sync.WaitGroup
	compaction.Go(func() { _ = store.database.Compact(ctx, nil, []byte{0xff}, false) }) // Pebble retries it without end.
	for deadline := time.Now().Add(time.Minute); store.damage.Load() == nil; time.Sleep(time.Millisecond) {
		if store.wasCorrupt || time.Now().After(deadline) {
			t.Fatalf("wasCorrupt is %t, expected only a compaction to meet the damage", store.wasCorrupt)
		}
	}
	cancel()
	compaction.Wait()
	expected := describeContents(t, store)
	update.Snapshot = nil
	requireNoError(t, errors.Join(store.Save(update), store.Close()))

	store = openStore(t, vfs.Default, directory)
	requireNoError(t, store.database.Compact(t.Context(), nil, []byte{0xff}, false))
	if actual := describeContents(t, store); actual != expected {
		t.Errorf("the store holds %.200s, expected %.200s", actual, expected)
	}
	requireNoError(t, store.Close())
}

func TestDamagedSnapshotIsFoundWithoutASearchForTheBit(t *testing.T) {
	directory, data := t.TempDir(), make([]byte, 200<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	store := openStore(t, vfs.Default, directory)
	requireNoError(t, errors.Join(store.Save(replication.Update{
		State: replication.State{WriteCounts: []uint64{1}}, LastIndex: 1, Sync: true,
		Snapshot: &replication.Snapshot{Index: 1, Term: 1, Data: data},
	}), store.database.Flush(), store.Close()))
	store = openStore(t, vfs.Default, directory)
	if contents, err := store.Load(); err != nil || !bytes.Equal(contents.Snapshot.Data, data) {
		t.Fatalf("the intact snapshot has %d bytes, with the error %v", len(contents.Snapshot.Data), err)
	}
	requireNoError(t, store.Close())

	paths, err := filepath.Glob(filepath.Join(directory, databaseName, "*.sst"))
	requireNoError(t, err)
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil && info.Size() > int64(len(data)) {
			flipBit(t, path, len(data)/2, 0)
		}
	}
	store, err = OpenReadOnly(directory)
	requireNoError(t, err)
	defer store.Close()
	if _, err := store.Load(); !isCorruption(err) || !strings.Contains(err.Error(), "large block") {
		t.Errorf("Load returned %v, expected corruption of a large block", err)
	}
}
