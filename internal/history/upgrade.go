package history

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"fenmark.example/fenmark/internal/history/boltfile"
)

// A legacy file is a history in legacyFormat: a bbolt file with the buckets meta,
// events and topics. Its name is that of the database, followed by legacySuffix.
const (
	legacyFormat = "fenmark-history/1"
	legacySuffix = ".db"
	// legacyKeyBytes is the size of (version, sequence), with which each key of a topic ends.
	legacyKeyBytes = 12
)

// legacyReader groups the events of a legacy file into batches.
type legacyReader struct {
	visit func(Batch) error
	// remaining holds the entries that no batch has been given. pending has events of its first range.
	remaining coverage
	pending   Batch
	// keys holds those of the events so far, in ascending order.
	keys [][legacyKeyBytes]byte
}

func readLegacyFile(file io.ReaderAt, size int64, visit func(Batch) error) error {
	err := (&legacyReader{visit: visit}).readBuckets(file, size)
	if errors.Is(err, boltfile.ErrDamaged) {
		return fmt.Errorf("%w: %w", errDamaged, err)
	}
	return err
}

func (r *legacyReader) readBuckets(reader io.ReaderAt, size int64) error {
	file, err := boltfile.Open(reader, size)
	if err != nil {
		return err
	}
	meta := map[string][]byte{}
	if err := file.ScanBucket("meta", func(key, value []byte) error { meta[string(key)] = value; return nil }); err != nil {
		return err
	}
	if err := errors.Join(checkFormat(string(meta["format"]), legacyFormat), json.Unmarshal(meta["coverage"], &r.remaining)); err != nil {
		return fmt.Errorf("%w: %w", errDamaged, err)
	}
	if err := file.ScanBucket("events", r.addEvent); err != nil {
		return err
	}
	err = file.ScanBucket("topics", r.checkIndexKey)
	for len(r.remaining) > 0 && err == nil {
		err = r.finishRange()
	}
	return err
}

func (r *legacyReader) addEvent(key, value []byte) error {
	event, err := decodeEvent(value)
	for err == nil && len(r.remaining) > 0 && event.Version > r.remaining[0].Through {
		err = r.finishRange()
	}
	if err != nil {
		return err
	}
	if len(r.remaining) == 0 || event.Version <= r.remaining[0].After || !bytes.Equal(key, encodeKey("", event.Version, event.Sequence)) {
		return fmt.Errorf("%w: the event of version %d has key %x, or is outside the coverage", errDamaged, event.Version, key)
	}
	if count := len(r.pending.Events); count >= copyEventLimit && event.Sequence == 0 {
		last, current := r.pending.Events[count-1], &r.remaining[0]
		err = r.finishBatch(Range{After: current.After, AfterMS: current.AfterMS, Through: last.Version, ThroughMS: last.UnixMs})
		current.After, current.AfterMS = last.Version, last.UnixMs
	}
	r.pending.Events = append(r.pending.Events, event)
	r.keys = append(r.keys, [legacyKeyBytes]byte(key))
	return err
}

// checkIndexKey verifies that the key's event was read. Pages have no checksum, so only the index reveals one that has lost events.
func (r *legacyReader) checkIndexKey(key, _ []byte) error {
	eventKey := key[max(0, len(key)-legacyKeyBytes):]
	if _, isFound := slices.BinarySearchFunc(r.keys, eventKey, func(a [legacyKeyBytes]byte, b []byte) int { return bytes.Compare(a[:], b) }); !isFound {
		return fmt.Errorf("%w: the index lists the key %x, which has no event", errDamaged, eventKey)
	}
	return nil
}

func (r *legacyReader) finishRange() error {
	finished := r.remaining[0]
	r.remaining = r.remaining[1:]
	return r.finishBatch(finished)
}

func (r *legacyReader) finishBatch(entries Range) error {
	batch := r.pending
	batch.Range, r.pending = entries, Batch{}
	return r.visit(batch)
}

// migrateLegacyFile copies the events of a legacy file into d, and renames the
// file once they are durable. After an interruption it starts again.
func (s *Store) migrateLegacyFile(d *database) error {
	path := s.path + legacySuffix
	err := readFile(s.fs, path, func(batch Batch) error {
		if err := s.checkSpace(reserveBytes); err != nil {
			return err
		}
		return d.appendBatches(batch)
	})
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case errors.Is(err, errDamaged):
		return s.setAside(path, err)
	case err != nil:
		return err
	}
	if err := s.fs.RunDurably(func() error { return d.appendBatches() }); err != nil {
		return err
	}
	s.logger.Info("history is migrated", "from", path, "to", s.path)
	return s.fs.Rename(path, path+".migrated")
}
