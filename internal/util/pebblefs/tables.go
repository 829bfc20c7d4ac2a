package pebblefs

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"math/bits"
	"os"
	"regexp"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// tableVersion is that of sstable.TableFormatPebblev5, in which every release has written both databases.
	tableVersion = 5
	// versionEndBytes is the distance of the version from the end of a table. An 8-byte magic number follows it.
	versionEndBytes = 12
	// minCheckedBlockBytes exceeds every read that is not of one block, such as that of a footer.
	minCheckedBlockBytes = 32 << 10
)

// Checked refuses a table whose version is damaged. No checksum covers that field, and Pebble would panic while it
// parses the intact blocks in another format.
type Checked struct{ vfs.FS }

// Open implements vfs.FS.
func (fs Checked) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return file, err
	}
	if err := checkTableVersion(file); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", name, err), file.Close())
	}
	return checkedTable{file, name}, nil
}

// checkedTable verifies each large block before Pebble does. For a block that fails, Pebble searches for the flipped
// bit with 327,680 further checksums, which takes 16 s for each megabyte of a snapshot.
type checkedTable struct {
	vfs.File
	name string
}

// ReadAt relies on Pebble's reading of each block, with its trailer, in one call.
func (t checkedTable) ReadAt(data []byte, offset int64) (int, error) {
	count, err := t.File.ReadAt(data, offset)
	if end := len(data) - crc32.Size; err == nil && len(data) >= minCheckedBlockBytes &&
		ComputeChecksum(data[:end]) != binary.LittleEndian.Uint32(data[end:]) {
		return 0,
			fmt.Errorf("%w: %s: the large block at offset %d fails its checksum", pebble.ErrCorruption, t.name, offset)
	}
	return count, err
}

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// ComputeChecksum returns the masked CRC-32C that Pebble stores with a block or a chunk of a write-ahead log.
func ComputeChecksum(data []byte) uint32 {
	const maskDelta = 0xa282ead8
	return bits.RotateLeft32(crc32.Checksum(data, checksumTable), -15) + maskDelta
}

func checkTableVersion(file vfs.File) error {
	info, err := file.Stat()
	if err != nil || info.Size() < versionEndBytes { // Pebble reports a truncated table.
		return err
	}
	var field [4]byte
	if _, err := file.ReadAt(field[:], info.Size()-versionEndBytes); err != nil {
		return err
	}
	if version := binary.LittleEndian.Uint32(field[:]); version != tableVersion {
		return fmt.Errorf("%w: the table version is %d, expected %d", pebble.ErrCorruption, version, tableVersion)
	}
	return nil
}

// damagePattern matches the damage for which Pebble has no error value: a truncated table, and a changed name in the
// OPTIONS file, which has no checksum.
var damagePattern = regexp.MustCompile(`object size mismatch|(comparer|merger) name from file`)

// IsDamage separates damaged, unreadable or missing files from errors of the environment, such as a held lock or a
// denied permission, which must not discard data.
func IsDamage(err error) bool {
	pathError, isPathError := errors.AsType[*fs.PathError](err)
	return pebble.IsCorruptionError(err) || errors.Is(err, os.ErrNotExist) ||
		errors.Is(err, pebble.ErrDBNotPristine) || // The format marker is missing.
		isPathError && pathError.Op == "read" && errors.Is(err, syscall.EIO) ||
		err != nil && damagePattern.MatchString(err.Error())
}
