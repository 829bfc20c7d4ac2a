// Package slowdisk slows the syncs of a replica's stores, for the replica_disk_slow event.
package slowdisk

import (
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// fileName is the file in a replica's directory that holds the duration of a sync.
const fileName = "disk-sync-time"

// pollInterval is how soon a running sync notices that the disk is fast again.
const pollInterval = 100 * time.Millisecond

// SetSyncTime sets the duration of each sync of the replica in directory.
func SetSyncTime(directory string, syncTime time.Duration) error {
	return os.WriteFile(filepath.Join(directory, fileName), []byte(syncTime.String()), 0o600)
}

// NewFS returns a file system whose syncs run one at a time, and take the time last given to SetSyncTime.
func NewFS(directory string) vfs.FS {
	var disk sync.Mutex
	return errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind != errorfs.OpFileSync && operation.Kind != errorfs.OpFileSyncData {
			return nil
		}
		disk.Lock()
		defer disk.Unlock()
		for start, remaining := time.Now(), readSyncTime(directory); remaining > 0; remaining = readSyncTime(directory) - time.Since(start) {
			time.Sleep(min(remaining, pollInterval))
		}
		return nil
	}))
}

// readSyncTime returns 0 while there is no file.
func readSyncTime(directory string) time.Duration {
	text, _ := os.ReadFile(filepath.Join(directory, fileName))
	syncTime, _ := time.ParseDuration(string(text))
	return syncTime
}
