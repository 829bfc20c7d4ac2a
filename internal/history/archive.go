package history

import (
	"bufio"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/renameio/v2"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/util/pebblefs"
)

// An archive is the history of a backup: a gzip stream of JSON lines, which are an
// archiveHeader and then each encodedBatch. gzip's trailer reveals truncation and damage.
type archiveHeader struct {
	Format string `json:"format"`
}

const (
	gzipMagic = "\x1f\x8b"
	// copyEventLimit is the number of events at which a copy ends a batch.
	copyEventLimit = 10_000
)

// BatchSource passes batches to visit, and returns the first error of visit or of its own.
type BatchSource func(visit func(Batch) error) error

// limitBatches returns the part of source up to the version through.
func limitBatches(source BatchSource, through uint64) BatchSource {
	return func(visit func(Batch) error) error {
		return source(func(batch Batch) error {
			if batch.After > through {
				return nil
			}
			return visit(batch.CutAfter(through))
		})
	}
}

// WriteArchive atomically replaces the file at path with an archive of the entries
// of source up to the version through. It returns the archive's gaps.
func WriteArchive(path string, source BatchSource, through uint64) ([]*fenmarkv1.HistoryGap, error) {
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithStaticPermissions(0o600))
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Cleanup() }()
	buffer := bufio.NewWriter(file)
	compressor := gzip.NewWriter(buffer)
	encoder := json.NewEncoder(compressor)
	if err := encoder.Encode(archiveHeader{Format}); err != nil {
		return nil, err
	}
	var covered coverage
	err = limitBatches(source, through)(func(batch Batch) error {
		encoded, err := encodeBatch(batch)
		if err != nil {
			return err
		}
		covered = covered.addRange(batch.Range)
		return encoder.Encode(encoded)
	})
	if err := errors.Join(err, compressor.Close(), buffer.Flush()); err != nil {
		return nil, err
	}
	covered = covered.addRange(Range{After: through, Through: through, AfterMS: time.Now().UnixMilli()}) // A source may end early.
	return covered.listGaps(), file.CloseAtomicallyReplace()
}

func readArchive(file io.ReaderAt, size int64, visit func(Batch) error) error {
	decompressor, err := gzip.NewReader(io.NewSectionReader(file, 0, size))
	if err != nil {
		return fmt.Errorf("%w: %w", errDamaged, err)
	}
	decoder := json.NewDecoder(decompressor)
	var header archiveHeader
	if err := decoder.Decode(&header); err != nil {
		return fmt.Errorf("%w: %w", errDamaged, err)
	}
	for err = checkFormat(header.Format, Format); err == nil; {
		var encoded encodedBatch
		if err := decoder.Decode(&encoded); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("%w: %w", errDamaged, err)
		}
		var batch Batch
		if batch, err = decodeBatch(encoded); err == nil {
			err = visit(batch)
		}
	}
	return err
}

// readFile passes the batches of an archive or a legacy file to visit, after it has verified the whole file.
func readFile(fileSystem vfs.FS, path string, visit func(Batch) error) error {
	file, err := fileSystem.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	read, magic := readLegacyFile, make([]byte, len(gzipMagic))
	if _, err := file.ReadAt(magic, 0); err == nil && string(magic) == gzipMagic {
		read = readArchive
	}
	if err := read(file, info.Size(), func(Batch) error { return nil }); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return read(file, info.Size(), visit)
}

// ListArchiveRanges returns the entries that a restore would get from the archive, or legacy file, at path.
func ListArchiveRanges(path string) []Range {
	var covered coverage
	_ = readFile(vfs.Default, path, func(batch Batch) error { // A damaged or absent file has no batch.
		covered = covered.addRange(batch.Range)
		return nil
	})
	return covered
}

// ReadStopped returns the history of a stopped replica, whose database is at path.
// It changes no file, and includes a legacy file that the replica has not yet migrated.
func ReadStopped(path string) BatchSource {
	return func(visit func(Batch) error) error {
		if err := readFile(vfs.Default, path+legacySuffix, visit); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		d, err := openDatabase(path, &pebble.Options{FS: pebblefs.ReadOnly, ReadOnly: true, Logger: pebblefs.DiscardLogger})
		if err != nil {
			return err
		}
		defer func() { _ = d.close() }()
		for after := uint64(0); ; {
			batch, ok, err := d.readBatch(after, math.MaxUint64, copyEventLimit)
			if !ok {
				return err
			}
			if err := visit(batch); err != nil {
				return err
			}
			after = batch.Through
		}
	}
}

// RestoreArchive creates the database at path with the entries up to the version
// through of the archive, or legacy file, at archivePath.
func RestoreArchive(path, archivePath string, through uint64) error {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	d, err := openDatabase(path, &pebble.Options{Logger: pebblefs.DiscardLogger})
	if err != nil {
		return err
	}
	source := func(visit func(Batch) error) error { return readFile(vfs.Default, archivePath, visit) }
	return errors.Join(limitBatches(source, through)(func(batch Batch) error { return d.appendBatches(batch) }), d.close())
}
