package history

import (
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestArchiveKeepsGapsAndEndsAtItsVersion(t *testing.T) {
	log, directory := buildStories(1000), t.TempDir() // The archive needs several batches.
	sourcePath, archivePath, copyPath := filepath.Join(directory, "source"), filepath.Join(directory, "archive"), filepath.Join(directory, "copy")
	source := openRecorder(t, StoreConfig{Path: sourcePath}, 0)
	source.applyEntries(log[:8], 0)
	source.installSnapshot(log[:12])
	source.applyEntries(log[:3990], 12)
	expected := source.listTexts(GetFeederTopic("f"))
	source.applyEntries(log, 3990)
	source.Store.close()
	gaps, err := WriteArchive(archivePath, ReadStopped(sourcePath), 3990)
	check(t, err)
	if len(gaps) != 1 || gaps[0].FirstVersion != 9 || gaps[0].LastVersion != 12 {
		t.Errorf("gaps are %v, expected versions 9 to 12", gaps)
	}
	if gaps, err := WriteArchive(archivePath+".short", ReadStopped(sourcePath), 1<<20); err != nil || len(gaps) != 2 || gaps[1].LastVersion != 1<<20 {
		t.Errorf("a source that ends early gives the gaps %v and the error %v, expected a second gap up to the archive's version", gaps, err)
	}
	check(t, RestoreArchive(copyPath, archivePath, 3990))
	expectTexts(t, openRecorder(t, StoreConfig{Path: copyPath}, 0).listTexts(GetFeederTopic("f")), expected)

	data, err := os.ReadFile(archivePath)
	check(t, err)
	for _, size := range []int{5, len(data) / 2, len(data) - 1} {
		if err := readArchive(bytes.NewReader(data), int64(size), func(Batch) error { return nil }); !errors.Is(err, errDamaged) {
			t.Errorf("the first %d of %d bytes give %v, expected damage", size, len(data), err)
		}
	}
}

// loadLegacyFile returns the history.db of a replica of the first release, after a storm and a restore.
func loadLegacyFile(t *testing.T) []byte {
	file, err := os.Open("testdata/legacy.db.gz")
	check(t, err)
	defer file.Close()
	decompressor, err := gzip.NewReader(file)
	check(t, err)
	data, err := io.ReadAll(decompressor)
	check(t, err)
	return data
}

// legacyEventCount is the number of events that the first release reads from that file.
const legacyEventCount = 97

func TestLegacyFileIsMigrated(t *testing.T) {
	config := newMemoryConfig()
	writeFile(t, config.FS, memoryPath+legacySuffix, loadLegacyFile(t))
	openRecorder(t, config, 0)
	if names := listFiles(t, config.FS, "/", legacySuffix); !slices.Equal(names, []string{"history.db.migrated"}) {
		t.Errorf("the files are %v, expected the legacy file to be renamed", names)
	}
	f := openRecorder(t, cloneDisk(config, 0, 0), 0)
	gaps, writes := f.Store.ListGaps(), strings.Join(f.listTexts(WritesTopic), "\n")
	if count := len(f.listTexts("")); count != legacyEventCount || len(gaps) != 1 || gaps[0].FirstVersion != 68 || !strings.Contains(writes, "ana called PlaceTag") {
		t.Errorf("%d events, gaps %v and writes\n%s\nexpected %d events, the gap of the restore, and ana's tag", count, gaps, writes, legacyEventCount)
	}
}

func TestDamagedLegacyFileIsSetAside(t *testing.T) {
	data := loadLegacyFile(t)
	for _, damaged := range [][]byte{nil, data[:100], data[:4196], data[:8192], make([]byte, len(data)), bytes.ReplaceAll(data, []byte("ana called"), []byte("bob reported"))} {
		config := newMemoryConfig()
		writeFile(t, config.FS, memoryPath+legacySuffix, damaged)
		f := openRecorder(t, config, 0)
		if kept := listFiles(t, config.FS, "/", "history.db.damaged-"); len(kept) != 1 || f.Store.GetLastVersion() != 0 {
			t.Errorf("with %d bytes, %v was set aside and the last version is %d; expected one file and 0", len(damaged), kept, f.Store.GetLastVersion())
		}
	}
}

// The first 32 bytes of a page hold its element count, its overflow count and its first branch pointer.
func TestFlippedBitInALegacyPageIsHarmlessOrDetected(t *testing.T) {
	data, detectedCount := loadLegacyFile(t), 0
	for page := range slices.Chunk(data[2*4096:], 4096) { // A damaged meta page selects the previous transaction.
		for bit := range 32 * 8 {
			page[bit/8] ^= 1 << (bit % 8)
			eventCount := 0
			err := readLegacyFile(bytes.NewReader(data), int64(len(data)), func(batch Batch) error { eventCount += len(batch.Events); return nil })
			page[bit/8] ^= 1 << (bit % 8)
			if errors.Is(err, errDamaged) {
				detectedCount++
			} else if err != nil || eventCount != legacyEventCount {
				t.Fatalf("bit %d of page %d gives %d events and error %v, expected %d events or damage", bit, page[0], eventCount, err, legacyEventCount)
			}
		}
	}
	if detectedCount == 0 {
		t.Error("no damage was detected")
	}
}
