package diskstore

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/replication/memstore"
)

// sizedFS reports a chosen amount of free space.
type sizedFS struct {
	vfs.FS
	freeBytes uint64
}

func (fs *sizedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: fs.freeBytes}, nil
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openStore(t testing.TB, fs vfs.FS, directory string) *Store {
	t.Helper()
	store, err := OpenOnFS(&sizedFS{fs, 1 << 40}, directory, slog.New(slog.NewTextHandler(t.Output(), nil)))
	requireNoError(t, err)
	return store
}

func describeContents(t *testing.T, store replication.Store) string {
	t.Helper()
	contents, err := store.Load()
	requireNoError(t, err)
	return fmt.Sprint(contents)
}

// drawUpdate returns an append, an overwrite, a compaction or an installed snapshot that fits model.
func drawUpdate(random *rand.Rand, model *memstore.Store) replication.Update {
	contents, _ := model.Load()
	first := contents.Snapshot.Index
	term := contents.State.Term + 1
	update := replication.Update{
		State: replication.State{Term: term, WriteCounts: []uint64{term}}, LastIndex: first + uint64(len(contents.Entries)), Sync: true,
	}
	data := fmt.Appendf(nil, "%0*d", 1+random.IntN(200), random.Uint64())
	switch random.IntN(12) {
	case 0:
		update.Snapshot = &replication.Snapshot{Index: first + random.Uint64N(update.LastIndex-first+1), Term: term, Data: data}
	case 1:
		update.LastIndex = first + 1 + random.Uint64N(20)
		update.Snapshot = &replication.Snapshot{Index: update.LastIndex, Term: term, Data: data}
	case 2:
		update.LastIndex = first + random.Uint64N(update.LastIndex-first+1)
	}
	for range random.IntN(4) {
		update.LastIndex++
		update.Entries = append(update.Entries, replication.Entry{Index: update.LastIndex, Term: term, Data: data})
	}
	return update
}

// The file system is cloned before each of its operations, with a random share of
// the unsynced data dropped. Each clone must hold the state before or after the
// update in progress, and a clone after Save returns must hold the state after it.
func TestPowerLossKeepsEverySavedUpdate(t *testing.T) {
	for seed := range uint64(6) {
		random, model, memory := rand.New(rand.NewPCG(seed, 0)), memstore.New(), vfs.NewCrashableMem()
		for range 5 {
			clones, operationCount, source := make(chan *vfs.MemFS, 1000), new(atomic.Uint64), memory
			var cloning sync.Mutex // A background task's clone must not be queued during a later update.
			store := openStore(t, errorfs.Wrap(source, errorfs.InjectorFunc(func(errorfs.Op) error {
				cloning.Lock()
				defer cloning.Unlock()
				config := vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(seed, operationCount.Add(1)))}
				clones <- source.CrashClone(config)
				return nil
			})), "data/replica")
			for range 8 {
				before, update := describeContents(t, model), drawUpdate(random, model)
				requireNoError(t, errors.Join(store.Save(update), model.Save(update)))
				after := describeContents(t, model)
				memory = source.CrashClone(vfs.CrashCloneCfg{})
				requireContents(t, memory.CrashClone(vfs.CrashCloneCfg{}), after)
				cloning.Lock()
				count := len(clones)
				cloning.Unlock()
				for ; count > 0; count-- {
					if clone := <-clones; random.IntN(count) < 3 {
						requireContents(t, clone, before, after)
					}
				}
			}
			requireNoError(t, store.Close())
		}
	}
}

func requireContents(t *testing.T, fs vfs.FS, expected ...string) {
	t.Helper()
	store := openStore(t, fs, "data/replica")
	defer store.Close()
	if actual := describeContents(t, store); actual != expected[0] && actual != expected[len(expected)-1] {
		t.Fatalf("store holds %s, expected one of %q", actual, expected)
	}
}

// A damaged store must open, either empty or with a state that it once had. The
// second is a rollback, which the replication protocol handles.
func TestDamagedFileNeverGivesWrongContents(t *testing.T) {
	random, model, original := rand.New(rand.NewPCG(1, 0)), memstore.New(), t.TempDir()
	history := map[string]bool{describeContents(t, model): true}
	for range 3 { // Reopening moves the write-ahead log into a table.
		store := openStore(t, vfs.Default, original)
		for range 20 {
			update := drawUpdate(random, model)
			requireNoError(t, errors.Join(store.Save(update), model.Save(update)))
			history[describeContents(t, model)] = true
		}
		requireNoError(t, store.Close())
	}
	files, err := os.ReadDir(filepath.Join(original, databaseName))
	requireNoError(t, err)
	setAsideCount := 0
	for _, file := range files {
		for trial := range 14 {
			directory := t.TempDir()
			requireNoError(t, os.CopyFS(directory, os.DirFS(original)))
			damageFile(t, filepath.Join(directory, databaseName, file.Name()), trial, random)
			store, err := Open(directory, nil)
			if err != nil {
				t.Errorf("trial %d on %s: %v", trial, file.Name(), err)
				continue
			}
			if store.wasCorrupt {
				setAsideCount++
				_, err := os.Stat(filepath.Join(directory, setAsideName))
				requireNoError(t, err)
			} else if actual := describeContents(t, store); !history[actual] {
				t.Errorf("trial %d on %s: store holds %s, which was never saved", trial, file.Name(), actual)
			}
			requireNoError(t, store.Close())
		}
	}
	if setAsideCount == 0 {
		t.Error("no damaged store was set aside")
	}
}

// Pebble's OPTIONS file has no checksum, so damage to it shows as a mismatch of names.
func TestDamagedOptionsFileIsCorruption(t *testing.T) {
	for _, name := range []string{pebble.DefaultComparer.Name, pebble.DefaultMerger.Name} {
		directory := t.TempDir()
		requireNoError(t, openStore(t, vfs.Default, directory).Close())
		paths, _ := filepath.Glob(filepath.Join(directory, databaseName, "OPTIONS-*"))
		data, err := os.ReadFile(paths[0])
		requireNoError(t, errors.Join(err, os.WriteFile(paths[0], []byte(strings.Replace(string(data), name, name[1:], 1)), 0o600)))
		store := openStore(t, vfs.Default, directory)
		if !store.wasCorrupt {
			t.Errorf("with damage to %q, the store was not set aside", name)
		}
		requireNoError(t, store.Close())
	}
}

// damageFile removes the file in trial 0, truncates it in trial 1, and otherwise flips one bit.
func damageFile(t *testing.T, path string, trial int, random *rand.Rand) {
	t.Helper()
	data, err := os.ReadFile(path)
	requireNoError(t, errors.Join(err, os.Remove(path)))
	switch {
	case trial == 0 || len(data) == 0:
		return
	case trial == 1:
		data = data[:len(data)/2]
	default:
		data[random.IntN(len(data))] ^= 1 << random.IntN(8)
	}
	requireNoError(t, os.WriteFile(path, data, 0o600))
}

func TestFullDiskWritesNothingAndRecovers(t *testing.T) {
	fs := &sizedFS{vfs.NewMem(), reserveBytes}
	store, err := OpenOnFS(fs, "data", nil)
	requireNoError(t, err)
	defer store.Close()
	empty := describeContents(t, store)
	if err := replication.Initialize(store, 3); !errors.Is(err, replication.ErrFull) || describeContents(t, store) != empty {
		t.Fatalf("Initialize returned %v and stored %s, expected ErrFull and no data", err, describeContents(t, store))
	}
	fs.freeBytes *= 2
	requireNoError(t, replication.Initialize(store, 3))
}

func TestFailedWriteIsFatalAndKeepsEarlierData(t *testing.T) {
	memory, isFailing := vfs.NewCrashableMem(), new(atomic.Bool)
	store := openStore(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isFailing.Load() && op.Kind == errorfs.OpFileWrite {
			return syscall.ENOSPC
		}
		return nil
	})), "data/replica")
	requireNoError(t, replication.Initialize(store, 3))
	expected := describeContents(t, store)
	isFailing.Store(true)
	for range 2 {
		if err := store.Save(replication.Update{Sync: true}); err == nil || errors.Is(err, replication.ErrFull) {
			t.Fatalf("Save returned %v, expected a fatal error", err)
		}
	}
	requireContents(t, memory.CrashClone(vfs.CrashCloneCfg{}), expected)
}

func TestUnknownVersionAndHeldLockAreRefused(t *testing.T) {
	directory := t.TempDir()
	store := openStore(t, vfs.Default, directory)
	if _, err := Open(directory, nil); err == nil {
		t.Error("Open succeeded on a directory in use")
	}
	key := []byte(headerKey)
	requireNoError(t, errors.Join(store.database.Set(key, encodeValue(key, []byte(`{"version":2}`)), pebble.Sync), store.Close()))
	if _, err := Open(directory, nil); err == nil || !strings.Contains(err.Error(), "format version 2") {
		t.Errorf("Open returned %v, expected an error that names format version 2", err)
	}
	if _, err := os.Stat(filepath.Join(directory, setAsideName)); err == nil {
		t.Error("an intact store was set aside")
	}
}

func BenchmarkSave(b *testing.B) {
	for _, entryCount := range []int{1, 100} {
		b.Run(fmt.Sprint(entryCount), func(b *testing.B) {
			store, err := Open(b.TempDir(), nil)
			requireNoError(b, err)
			defer store.Close()
			update := replication.Update{State: replication.State{WriteCounts: make([]uint64, 3)}, Sync: true}
			for b.Loop() {
				update.Entries = update.Entries[:0]
				for range entryCount {
					update.LastIndex++
					update.Entries = append(update.Entries, replication.Entry{Index: update.LastIndex, Term: 1, Data: make([]byte, 200)})
				}
				requireNoError(b, store.Save(update))
			}
		})
	}
}
