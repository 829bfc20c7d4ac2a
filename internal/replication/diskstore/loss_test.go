package diskstore

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"fenmark.example/fenmark/internal/replication"
)

// makeUpdate returns an update that makes one entry the last.
func makeUpdate(index, term uint64, size int) replication.Update {
	entries := []replication.Entry{{Index: index, Term: term, Data: make([]byte, size)}}
	return replication.Update{State: replication.State{Term: term}, Entries: entries, LastIndex: index, Sync: true}
}

// Pebble takes a damaged manifest record for a torn write, and drops the table that it added.
func TestDamagedManifestNeverLosesDataSilently(t *testing.T) {
	// Each element is what one process saves. The next Open moves that into a table.
	for name, sessions := range map[string][][]replication.Update{
		"table holds an overwrite":      {{makeUpdate(1, 1, 1)}, {makeUpdate(1, 2, 1)}, {makeUpdate(2, 2, 1)}},
		"table holds an append":         {{makeUpdate(1, 1, 1)}, {makeUpdate(2, 1, 1)}, {makeUpdate(3, 1, 1)}},
		"table holds the latest update": {{makeUpdate(1, 1, 1)}, {makeUpdate(2, 2, 1)}, {}},
	} {
		t.Run(name, func(t *testing.T) {
			original, expected := t.TempDir(), ""
			for index, updates := range sessions {
				store := openStore(t, vfs.Default, original)
				if index == 1 { // With one table in level 0, no compaction follows the last record.
					requireNoError(t, store.database.Compact(t.Context(), nil, []byte{0xff}, false))
				}
				for _, update := range updates {
					requireNoError(t, store.Save(update))
				}
				expected = describeContents(t, store)
				requireNoError(t, store.Close())
			}
			paths, _ := filepath.Glob(filepath.Join(original, databaseName, "MANIFEST-*"))
			manifest, err := os.ReadFile(paths[len(paths)-1])
			requireNoError(t, err)
			for offset := len(manifest) - 1; offset >= 0; offset -= 7 {
				directory, damaged := t.TempDir(), []byte(string(manifest))
				damaged[offset] ^= 1
				requireNoError(t, errors.Join(os.CopyFS(directory, os.DirFS(original)),
					os.WriteFile(filepath.Join(directory, databaseName, filepath.Base(paths[len(paths)-1])), damaged, 0o600)))
				store, err := Open(directory, nil)
				requireNoError(t, err)
				if actual := describeContents(t, store); !store.wasCorrupt && actual != expected {
					t.Errorf("with byte %d of %d damaged, the store holds %s, expected %s or corruption", offset, len(manifest), actual, expected)
				}
				requireNoError(t, store.Close())
			}
		})
	}
}

// A failed rotation of the write-ahead log is a fatal error of the Go runtime, so a child process makes the writes.
func TestFailedRotationEndsProcessAndKeepsSavedEntries(t *testing.T) {
	const directoryVariable, savedLine = "FENMARK_TEST_ROTATION_DIRECTORY", "entry is saved\n"
	if directory := os.Getenv(directoryVariable); directory != "" {
		var isFailing atomic.Bool
		store := openStore(t, errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if isFailing.Load() && op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".log") {
				return &os.PathError{Op: "open", Path: op.Path, Err: syscall.EIO}
			}
			return nil
		})), directory)
		isFailing.Store(true)
		for index := range uint64(1000) {
			requireNoError(t, store.Save(makeUpdate(index+1, 1, 32<<10)))
			fmt.Print(savedLine)
		}
		return
	}
	directory, child := t.TempDir(), exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run", t.Name())
	child.Env = append(os.Environ(), directoryVariable+"="+directory)
	output, err := child.CombinedOutput()
	if err == nil || !strings.Contains(string(output), syscall.EIO.Error()) {
		t.Fatalf("the process ended with %v, expected a failure that names %q:\n%.2000s", err, syscall.EIO, output)
	}
	store := openStore(t, vfs.Default, directory)
	defer store.Close()
	contents, err := store.Load()
	if savedCount := strings.Count(string(output), savedLine); err != nil || savedCount == 0 || len(contents.Entries) != savedCount {
		t.Errorf("Load returned %d entries and error %v, expected the %d that were saved, and at least 1", len(contents.Entries), err, savedCount)
	}
}
