package history

import (
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/cluster/clustertest"
)

const memoryPath = "/history"

// memoryDisk is a file system in memory that has a free space and can lose power.
type memoryDisk struct {
	*vfs.MemFS
	isFull atomic.Bool
}

func (d *memoryDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if d.isFull.Load() {
		return vfs.DiskUsage{AvailBytes: reserveBytes - 1}, nil
	}
	return vfs.DiskUsage{AvailBytes: math.MaxInt64}, nil
}

func newMemoryConfig() StoreConfig {
	return StoreConfig{Path: memoryPath, FS: &memoryDisk{MemFS: vfs.NewCrashableMem()}}
}

// cloneDisk returns the disk of config after a crash that keeps that percentage of the unsynced data.
func cloneDisk(config StoreConfig, keptPercent int, seed uint64) StoreConfig {
	config.FS = &memoryDisk{MemFS: config.FS.(*memoryDisk).CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: keptPercent, RNG: rand.New(rand.NewPCG(seed, 0))})}
	return config
}

func writeFile(t *testing.T, fs vfs.FS, path string, data []byte) {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	check(t, err)
	_, err = file.Write(slices.Clone(data))
	check(t, err)
	check(t, file.Close())
}

func listFiles(t *testing.T, fs vfs.FS, directory, fragment string) []string {
	names, err := fs.List(directory)
	check(t, err)
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.Contains(name, fragment) })
}

func (f fixture) scanAll() error {
	return f.scanBackward(GetFeederTopic("f"), func(*fenmarkv1.Event) bool { return true })
}

// expectCoveredEvents checks that f has exactly the events of reference up to its own last version.
func (f fixture) expectCoveredEvents(reference []string) {
	f.Helper()
	end := slices.IndexFunc(reference, func(text string) bool { return strings.HasPrefix(text, fmt.Sprint(f.Store.GetLastVersion()+1, " ")) })
	if end >= 0 {
		reference = reference[:end]
	}
	expectTexts(f.T, f.listTexts(""), reference)
}

// startRun runs the recorder until the returned function is called.
func (f fixture) startRun() (stop func()) {
	ctx, cancel := context.WithCancel(f.Context())
	var group sync.WaitGroup
	group.Go(func() { f.Recorder.Run(ctx, func(int, []byte) {}) })
	return func() { cancel(); group.Wait() }
}

func TestWriteToAFullDiskIsRetried(t *testing.T) {
	log, config := buildStories(1), newMemoryConfig()
	f, reference, disk := openRecorder(t, config, 0), createRecorder(t, 0), config.FS.(*memoryDisk)
	reference.applyEntries(log, 0)
	disk.isFull.Store(true)
	f.publishEntry(1, log[0])
	if f.saveEvents() == nil {
		t.Fatal("a write to a full disk succeeded")
	}
	disk.isFull.Store(false)
	f.applyEntries(log, 1)
	expectTexts(t, f.listTexts(""), reference.listTexts(""))
}

func TestUnknownFormatIsReportedAndKept(t *testing.T) {
	config := newMemoryConfig()
	f := openRecorder(t, config, 0)
	check(t, f.Store.database.pebble.Set([]byte(formatKey), []byte("fenmark-history/99"), pebble.Sync))
	f.Store.close()
	f = newFixture(t, config, 0)
	f.Store.openIfDue()
	for _, err := range []error{f.Store.GetProblem(), f.scanAll(), f.saveEvents()} {
		if err == nil || !strings.Contains(err.Error(), "fenmark-history/99") {
			t.Errorf("the error is %v, expected one that names the format", err)
		}
	}
	if moved := listFiles(t, config.FS, "/", "damaged"); len(moved) > 0 {
		t.Errorf("%v was set aside", moved)
	}
}

func TestFlippedBitLeavesAGapAndNoWrongEvent(t *testing.T) {
	log, config := buildStories(30), newMemoryConfig()
	var reference []string
	for _, end := range []int{80, len(log)} { // The second opening moves the first part to a table.
		f := openRecorder(t, config, 0)
		f.applyEntries(log[:end], 0)
		reference = f.listTexts("")
		f.Store.close()
	}
	random, setAsideCount := rand.New(rand.NewPCG(1, 0)), 0
	for _, name := range slices.Repeat(listFiles(t, config.FS, memoryPath, ""), 20) {
		damaged, path := cloneDisk(config, 100, 0), memoryPath+"/"+name
		file, err := damaged.FS.Open(path)
		check(t, err)
		data, err := io.ReadAll(file)
		check(t, err)
		if len(data) == 0 {
			continue
		}
		data[random.IntN(len(data))] ^= 1 << random.IntN(8)
		writeFile(t, damaged.FS, path, data)
		f := openRecorder(t, damaged, 0)
		for f.scanAll() != nil {
			f.Store.openIfDue()
		}
		f.expectCoveredEvents(reference)
		lastVersion := f.Store.GetLastVersion()
		f.installSnapshot(log)
		check(t, f.saveEvents())
		if gaps := f.Store.ListGaps(); lastVersion < uint64(len(log)) && (len(gaps) != 1 || gaps[0].FirstVersion != lastVersion+1) {
			t.Errorf("%s: the gaps are %v, expected one after version %d", name, gaps, lastVersion)
		}
		setAsideCount += len(listFiles(t, damaged.FS, "/", "damaged"))
		f.Store.close()
	}
	if setAsideCount == 0 {
		t.Error("no database was set aside")
	}
}

func TestCrashKeepsSavedEventsAndPowerLossKeepsSyncedOnes(t *testing.T) {
	const syncedVersion = 200
	log, config := buildStories(100), newMemoryConfig()
	f := openRecorder(t, config, 0)
	for version := range log {
		if version+1 == syncedVersion {
			f.RequestSync()
		}
		f.applyEntries(log[:version+1], version)
	}
	reference := f.listTexts("")
	for keptPercent := 0; keptPercent <= 100; keptPercent += 5 {
		restarted := openRecorder(t, cloneDisk(config, keptPercent, uint64(keptPercent)), 0)
		restarted.expectCoveredEvents(reference)
		version := int(restarted.Store.GetLastVersion())
		if version < syncedVersion || keptPercent == 0 && version == len(log) || keptPercent == 100 && version != len(log) {
			t.Errorf("with %d%% of the unsynced data, the last version is %d; %d of %d were synced", keptPercent, version, syncedVersion, len(log))
		}
	}
}

func TestFailedDiskDoesNotStopTheRecorder(t *testing.T) {
	for _, failedFile := range []string{".log", "MANIFEST"} { // Pebble writes the second on its own goroutine.
		var hasFailed atomic.Bool
		config, log := newMemoryConfig(), buildStories(1000)
		config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if hasFailed.Load() && operation.Kind == errorfs.OpFileWrite && strings.Contains(operation.Path, failedFile) {
				return errorfs.ErrInjected
			}
			return nil
		}))
		f := openRecorder(t, config, 0)
		hasFailed.Store(true)
		stop, version := f.startRun(), uint64(0)
		observeLog := func() {
			for _, entry := range log {
				version++
				f.publishEntry(version, entry)
			}
			clustertest.WaitUntil(t, "the queue is drained", func() bool {
				f.queueMutex.Lock()
				defer f.queueMutex.Unlock()
				return len(f.queue) == 0
			})
		}
		clustertest.WaitUntil(t, "the failure is reported", func() bool { observeLog(); return f.Store.GetProblem() != nil })
		observeLog()
		if err := f.scanAll(); err == nil || !strings.Contains(err.Error(), "injected") {
			t.Errorf("%s: a read returned %v, expected the disk's error", failedFile, err)
		}
		stop()
	}
}

func TestReplayKeepsTheEventsThatAnotherReleaseDerived(t *testing.T) {
	log, f := buildStories(1), createRecorder(t, 0)
	check(t, f.Store.appendBatches(Batch{Range{Through: 2}, []*fenmarkv1.Event{
		{Version: 1, UnixMs: log[0].WallMs, Text: "earlier wording"}, {Version: 2, UnixMs: 1, Text: "lost entry"},
	}}))
	f.applyEntries(log, 0)
	if texts := f.listTexts(""); texts[0] != "1 earlier wording" || !strings.HasPrefix(texts[1], "2 ") || texts[1] == "2 lost entry" {
		t.Errorf("the events are %q, expected the stored one of entry 1, and new ones of entry 2", texts)
	}
}

// Whether Pebble panics in another format depends on the contents.
func TestDamagedTableVersionSetsTheDatabaseAside(t *testing.T) {
	log, config := buildStories(40), newMemoryConfig()
	for end := 7; end < len(log); end += 13 { // Each opening moves the earlier events to a table.
		f := openRecorder(t, config, 0)
		f.applyEntries(log[:end], 0)
		expected := f.listTexts("")
		f.Store.close()
		for _, name := range listFiles(t, config.FS, memoryPath, ".sst") {
			damaged, path := cloneDisk(config, 100, 0), memoryPath+"/"+name
			file, err := damaged.FS.Open(path)
			check(t, err)
			data, err := io.ReadAll(file)
			check(t, err)
			data[len(data)-12] ^= 1
			writeFile(t, damaged.FS, path, data)
			reopened := openRecorder(t, damaged, 0)
			if reopened.scanAll() != nil {
				reopened.Store.openIfDue()
			}
			isSetAside := len(listFiles(t, damaged.FS, "/", "damaged")) == 1
			if !isSetAside && len(reopened.listTexts("")) != len(expected) { // The table may be obsolete.
				t.Errorf("%s: events are missing, and the database was not set aside", name)
			}
			reopened.Store.close()
		}
	}
}
