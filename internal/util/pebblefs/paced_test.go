package pebblefs

import (
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestSlowSyncsRunOneAtATimeWithPauses(t *testing.T) {
	const syncTime = fastSyncTime + 10*time.Millisecond
	var mutex sync.Mutex
	var starts []time.Time
	fs := NewPaced(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData {
			mutex.Lock()
			starts = append(starts, time.Now())
			mutex.Unlock()
			time.Sleep(syncTime)
		}
		return nil
	})), func(err error) { panic(err) })
	var group sync.WaitGroup
	for _, name := range []string{"1.sst", "2.sst", "3.sst", "4.log"} {
		group.Go(func() {
			file, err := fs.Create(name, vfs.WriteCategoryUnspecified)
			if err == nil {
				err = file.SyncData()
			}
			if err != nil {
				t.Error(err)
			}
		})
	}
	group.Wait()
	if len(starts) != 3 {
		t.Fatalf("the disk got %d syncs, expected one for each table and none for the write-ahead log", len(starts))
	}
	for index, start := range starts[1:] {
		if interval, expected := start.Sub(starts[index]), syncTime+pauseRatio*(syncTime-fastSyncTime); interval < expected {
			t.Errorf("sync %d started %v after the one before, expected at least %v", index+1, interval, expected)
		}
	}
}
