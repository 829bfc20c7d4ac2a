package diskstore

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"fenmark.example/fenmark/internal/replication"
)

// saveEntries returns a closed store with a table and a write-ahead log, that log's name, and the offset in it at which each entry's record ends.
func saveEntries(t *testing.T, count, size int) (directory, walName string, recordEnds []int) {
	directory = t.TempDir()
	store := openStore(t, vfs.Default, directory)
	requireNoError(t, errors.Join(store.Save(makeUpdate(1, 1, 1)), store.Close()))
	store = openStore(t, vfs.Default, directory)
	paths, _ := filepath.Glob(filepath.Join(directory, databaseName, "*.log"))
	for index := range uint64(count) {
		requireNoError(t, store.Save(makeUpdate(index+2, 1, size)))
		info, err := os.Stat(slices.Max(paths))
		requireNoError(t, err)
		recordEnds = append(recordEnds, int(info.Size()))
	}
	requireNoError(t, store.Close())
	return directory, filepath.Base(slices.Max(paths)), recordEnds
}

// openDamagedCopy reports whether a copy of original is taken as corrupt after damage to its log walName, and how many entries it then has.
func openDamagedCopy(t *testing.T, original, walName string, damage func(path string) error) (isCorrupt bool, entryCount int) {
	directory := t.TempDir()
	requireNoError(t, errors.Join(os.CopyFS(directory, os.DirFS(original)), damage(filepath.Join(directory, databaseName, walName))))
	readOnly, readOnlyError := OpenReadOnly(directory)
	if readOnlyError == nil {
		requireNoError(t, readOnly.Close())
	}
	store := openStore(t, vfs.Default, directory)
	defer store.Close()
	contents, err := store.Load()
	requireNoError(t, err)
	if contents.WasCorrupt != (readOnlyError != nil) {
		t.Errorf("WasCorrupt is %t, but OpenReadOnly returned %v", contents.WasCorrupt, readOnlyError)
	}
	return contents.WasCorrupt, len(contents.Entries)
}

func TestMissingWALIsCorruption(t *testing.T) {
	directory, walName, _ := saveEntries(t, 3, 10)
	if isCorrupt, entryCount := openDamagedCopy(t, directory, walName, os.Remove); !isCorrupt {
		t.Errorf("the store opens with %d of 4 entries, expected corruption", entryCount)
	}
}

func TestOnlyTheLastRecordOfAWALCanBeTorn(t *testing.T) {
	for _, size := range []int{10, 20_000} { // Within one block, and across several.
		directory, walName, recordEnds := saveEntries(t, 4, size)
		for offset := 0; offset < recordEnds[3]; offset += recordEnds[3] / 60 {
			isCorrupt, entryCount := openDamagedCopy(t, directory, walName, func(path string) error {
				data, err := os.ReadFile(path)
				data[offset] ^= 1
				return errors.Join(err, os.WriteFile(path, data, 0o600))
			})
			if isLast := offset >= recordEnds[2]; isCorrupt == isLast || isLast && entryCount != 4 {
				t.Errorf("with damage at offset %d of records that end at %v, corruption is %t and %d entries remain", offset, recordEnds, isCorrupt, entryCount)
			}
		}
	}
}

func TestOpenOnFullDiskFails(t *testing.T) {
	directory, _, _ := saveEntries(t, 3, 10)
	if _, err := OpenOnFS(&sizedFS{vfs.Default, 0}, directory, nil); !errors.Is(err, replication.ErrFull) {
		t.Errorf("Open returned %v, expected ErrFull", err)
	}
	store := openStore(t, vfs.Default, directory)
	defer store.Close()
	if contents, _ := store.Load(); len(contents.Entries) != 4 {
		t.Errorf("the store has %d entries, expected 4", len(contents.Entries))
	}
}

func TestFailedFlushEndsProcess(t *testing.T) {
	const directoryVariable, maxFailureCount = "FENMARK_TEST_FLUSH_DIRECTORY", 100
	if directory := os.Getenv(directoryVariable); directory != "" {
		var failureCount atomic.Int32
		openStore(t, errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".sst") && failureCount.Add(1) <= maxFailureCount {
				return syscall.ENOSPC
			}
			return nil
		})), directory)
		return
	}
	directory, _, _ := saveEntries(t, 3, 10)
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
	child.Env = append(os.Environ(), directoryVariable+"="+directory)
	if output, err := child.CombinedOutput(); err == nil || !strings.Contains(string(output), syscall.ENOSPC.Error()) {
		t.Errorf("the process ended with %v, expected a failure that names %q:\n%.2000s", err, syscall.ENOSPC, output)
	}
}
