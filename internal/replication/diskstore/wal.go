package diskstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"fenmark.example/fenmark/internal/util/pebblefs"
)

// Pebble does not record which write-ahead log must exist, and takes damage in the last block
// of the newest one for a torn write. Either would make a known loss look like an intact store.

// walMarkerName is the file that holds the number of a write-ahead log whose directory entry is durable.
const walMarkerName = "NEWEST-WAL"

// The layout of a write-ahead log, as package record of Pebble documents it. A chunk has a checksum, a
// length, a type, the log's number and, from type firstSyncChunkType on, an offset. No chunk crosses a block.
const (
	walBlockBytes            = 32 << 10
	recyclableHeaderBytes    = 11
	syncHeaderBytes          = 19
	firstRecyclableChunkType = 5
	firstSyncChunkType       = 9
	// Each format has that many types, of which the first recordStartTypeCount begin a record.
	chunkTypeCount       = 4
	recordStartTypeCount = 2
)

// checkNewestWAL returns errCorrupt if the newest write-ahead log is missing, or if a valid record follows
// damage in it. Each record is synced before the next is written, so a power loss tears only the last.
// walBytes is the size of that log's valid part.
func checkNewestWAL(fs vfs.FS, path string) (walBytes int, err error) {
	names, err := fs.List(path)
	if err != nil {
		return 0, ignoreAbsence(err)
	}
	newestName, newestNumber := "", uint64(0)
	for _, name := range names {
		if digits, isWAL := strings.CutSuffix(name, ".log"); isWAL {
			if number, err := strconv.ParseUint(digits, 10, 64); err == nil && number > newestNumber {
				newestName, newestNumber = name, number
			}
		}
	}
	marker, err := readFile(fs, fs.PathJoin(path, walMarkerName))
	if ignoreAbsence(err) != nil {
		return 0, err
	}
	if expected, err := strconv.ParseUint(string(marker), 10, 64); err == nil && newestNumber < expected {
		return 0, fmt.Errorf("%w: write-ahead log %d is missing", errCorrupt, expected)
	}
	if newestName == "" {
		return 0, nil
	}
	data, err := readFile(fs, fs.PathJoin(path, newestName))
	if err != nil {
		return 0, err
	}
	end := findValidEnd(data, uint32(newestNumber))
	for offset := end; offset < len(data); offset++ {
		if _, startsRecord := parseChunk(data, offset, uint32(newestNumber)); startsRecord {
			return 0, fmt.Errorf("%w: %s is damaged at offset %d, before a valid record at offset %d", errCorrupt, newestName, end, offset)
		}
	}
	return end, nil
}

// findValidEnd returns the offset after the unbroken run of valid chunks with which data begins.
func findValidEnd(data []byte, logNumber uint32) (offset int) {
	for {
		if byteCount, _ := parseChunk(data, offset, logNumber); byteCount > 0 {
			offset += byteCount
		} else if paddingBytes := walBlockBytes - offset%walBlockBytes; paddingBytes < syncHeaderBytes &&
			bytes.HasPrefix(data[offset:], make([]byte, paddingBytes)) {
			offset += paddingBytes
		} else {
			return offset
		}
	}
}

// parseChunk returns the size of the chunk at offset, or 0 if no valid chunk of the log with logNumber starts there.
func parseChunk(data []byte, offset int, logNumber uint32) (byteCount int, startsRecord bool) {
	chunk := data[offset:min(offset-offset%walBlockBytes+walBlockBytes, len(data))]
	if len(chunk) < recyclableHeaderBytes || chunk[6] < firstRecyclableChunkType || chunk[6] >= firstSyncChunkType+chunkTypeCount ||
		binary.LittleEndian.Uint32(chunk[7:]) != logNumber {
		return 0, false
	}
	if byteCount = recyclableHeaderBytes; chunk[6] >= firstSyncChunkType {
		byteCount = syncHeaderBytes
	}
	if byteCount += int(binary.LittleEndian.Uint16(chunk[4:])); byteCount > len(chunk) {
		return 0, false
	}
	if pebblefs.ComputeChecksum(chunk[6:byteCount]) != binary.LittleEndian.Uint32(chunk) {
		return 0, false
	}
	return byteCount, (chunk[6]-firstRecyclableChunkType)%chunkTypeCount < recordStartTypeCount
}

// writeWALMarker records that the log with number exists. A torn marker is ignored, and an earlier one still holds.
func writeWALMarker(fs vfs.FS, path string, number uint64) error {
	temporaryPath := fs.PathJoin(path, walMarkerName+".new")
	file, err := fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(strconv.AppendUint(nil, number, 10))
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	return fs.Rename(temporaryPath, fs.PathJoin(path, walMarkerName))
}

// removeWALMarker precedes pebble.Open, which may delete the replayed logs before it creates the next.
func removeWALMarker(fs vfs.FS, path string) error {
	if err := fs.Remove(fs.PathJoin(path, walMarkerName)); err != nil {
		return ignoreAbsence(err)
	}
	directory, err := fs.OpenDir(path)
	if err != nil {
		return ignoreAbsence(err)
	}
	return errors.Join(directory.Sync(), directory.Close())
}

func readFile(fs vfs.FS, path string) ([]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(file)
	return data, errors.Join(err, file.Close())
}

func ignoreAbsence(err error) error {
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return err
}
