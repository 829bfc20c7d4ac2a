package history

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/util/pebblefs"
)

// Format is the version of the database and of an archive.
const Format = "fenmark-history/2"

// A key of eventPrefix and (version, sequence) holds a CRC-32 and an Event. A key
// of topicPrefix, a topic's hash and (version, sequence) has an empty value.
const (
	eventPrefix, topicPrefix = "e", "t"
	// The first update writes formatKey. Each one stores the coverage under coveragePrefix and
	// its own number, and deletes that of the update before. Pebble takes damage to the last record
	// of its manifest for a torn write, and silently drops a table; these keys reveal that.
	formatKey, coveragePrefix = "format", "c"
	// skipsKey holds the skips of the log from which the events come. A database of an earlier release lacks it.
	skipsKey = "skips"
)

var errDamaged = errors.New("the history is damaged")

// database is one opening of the Pebble database. Any goroutine may read it, and one may write.
type database struct {
	pebble *pebble.DB
	// coverage is replaced after each write, so it never claims an event that a read would miss.
	coverage    atomic.Pointer[coverage]
	skips       atomic.Pointer[[]replication.Skip]
	updateCount uint64
	isDamaged   atomic.Bool
	// mutex keeps a deletion, or the close, from falling between a read of coverage and the read of its events.
	mutex    sync.RWMutex
	isClosed bool
}

// openDatabase opens or creates the database at path. options gives the file system, the logger and the mode.
func openDatabase(path string, options *pebble.Options) (*database, error) {
	d := new(database)
	d.coverage.Store(&coverage{})
	// Later formats take an unsynced tail of the write-ahead log for damage; see pebblefs.Paced.
	options.FormatMajorVersion = pebble.FormatColumnarBlocks
	options.FS = pebblefs.Checked{FS: cmp.Or(options.FS, vfs.Default)}
	options.EventListener = &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) { d.isDamaged.Store(true) }}
	var err error
	if d.pebble, err = pebble.Open(path, options); err != nil {
		return nil, err
	}
	if err := d.loadMetadata(); err != nil {
		return nil, errors.Join(err, d.close())
	}
	return d, nil
}

func isDamage(err error) bool { return errors.Is(err, errDamaged) || pebblefs.IsDamage(err) }

// loadMetadata accepts a database without metadata, which has never been written to.
func (d *database) loadMetadata() error {
	expectedCount := 1
	err := d.readValue([]byte(formatKey), func(format []byte) error { return checkFormat(string(format), Format) })
	if errors.Is(err, pebble.ErrNotFound) {
		expectedCount = 0
	} else if err != nil {
		return err
	}
	err = d.readValue([]byte(skipsKey), func(data []byte) error {
		d.skips.Store(new([]replication.Skip))
		return json.Unmarshal(data, d.skips.Load())
	})
	if err != nil && !errors.Is(err, pebble.ErrNotFound) {
		return err
	}
	iterator, err := d.pebble.NewIter(&pebble.IterOptions{LowerBound: encodeCoverageKey(0), UpperBound: encodeCoverageKey(math.MaxUint64)})
	if err != nil {
		return err
	}
	count := 0
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		count++
		d.updateCount = binary.BigEndian.Uint64(iterator.Key()[len(coveragePrefix):])
		err = json.Unmarshal(iterator.Value(), d.coverage.Load())
	}
	if err = errors.Join(err, iterator.Close()); err == nil && count != expectedCount {
		return fmt.Errorf("%w: it has %d coverage records, expected %d, so updates are missing", errDamaged, count, expectedCount)
	}
	return err
}

func encodeCoverageKey(updateNumber uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(coveragePrefix), updateNumber)
}

func checkFormat(format, expected string) error {
	if format != expected {
		return fmt.Errorf("the format is %.80q; this release reads %q", format, expected)
	}
	return nil
}

func (d *database) readValue(key []byte, read func([]byte) error) error {
	value, closer, err := d.pebble.Get(key)
	if err != nil {
		return err
	}
	defer closer.Close()
	return read(value)
}

func (d *database) getEvent(key []byte) (event *fenmarkv1.Event, err error) {
	err = d.readValue(key, func(data []byte) (err error) {
		event, err = decodeEvent(data)
		return err
	})
	return event, err
}

func (d *database) close() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isClosed = true
	return d.pebble.Close()
}

// appendBatches stores batches atomically. Storing a batch again changes nothing.
func (d *database) appendBatches(batches ...Batch) error {
	return d.updateEvents(func(update *pebble.Batch, covered coverage) (coverage, error) {
		lastVersion := covered.getLastVersion()
		for _, batch := range batches {
			isStored := false
			for _, event := range batch.Events {
				if event.Sequence == 0 {
					isStored = event.Version <= lastVersion && d.hasEntry(event)
				}
				if isStored {
					continue
				}
				if err := putEvent(update, event); err != nil {
					return nil, err
				}
			}
			covered = covered.addRange(batch.Range)
		}
		return covered, nil
	})
}

// hasEntry reports whether the events of first's log entry are stored. They are then
// kept as they are, since another release may have derived other events from it.
func (d *database) hasEntry(first *fenmarkv1.Event) bool {
	stored, err := d.getEvent(encodeKey(eventPrefix, first.Version, 0))
	return err == nil && stored.UnixMs == first.UnixMs
}

// updateEvents atomically stores what change does, and the coverage that it returns.
func (d *database) updateEvents(change func(*pebble.Batch, coverage) (coverage, error)) error {
	update := d.pebble.NewBatch()
	covered, err := change(update, *d.coverage.Load())
	if err != nil {
		return err
	}
	data, _ := json.Marshal(covered) // It has no type that can fail.
	if d.updateCount == 0 {
		err = update.Set([]byte(formatKey), []byte(Format), nil)
	}
	if err := errors.Join(err, update.Delete(encodeCoverageKey(d.updateCount), nil), update.Set(encodeCoverageKey(d.updateCount+1), data, nil)); err != nil {
		return err
	}
	if err := update.Commit(pebble.Sync); err != nil {
		return err
	}
	d.updateCount++
	d.coverage.Store(&covered)
	return update.Close()
}

func putEvent(update *pebble.Batch, event *fenmarkv1.Event) error {
	data, err := encodeEvent(event)
	for _, topic := range listTopics(event) {
		err = errors.Join(err, update.Set(encodeKey(topic.getPrefix(), event.Version, event.Sequence), nil, nil))
	}
	return errors.Join(err, update.Set(encodeKey(eventPrefix, event.Version, event.Sequence), data, nil))
}

func deleteEvent(update *pebble.Batch, event *fenmarkv1.Event) (err error) {
	for _, topic := range append(listTopics(event), "") {
		err = errors.Join(err, update.Delete(encodeKey(topic.getPrefix(), event.Version, event.Sequence), nil))
	}
	return err
}

// scanEvents visits the events of topic from the version first and below the version end,
// until visit returns false. The caller holds mutex, or is the writer.
func (d *database) scanEvents(topic Topic, first, end uint64, isBackward bool, visit func(*fenmarkv1.Event) bool) (err error) {
	defer func() {
		if err != nil {
			d.isDamaged.CompareAndSwap(false, isDamage(err))
			err = newUnavailableError(err)
		}
	}()
	if d.isClosed {
		return pebble.ErrClosed
	}
	prefix := topic.getPrefix()
	iterator, err := d.pebble.NewIter(&pebble.IterOptions{LowerBound: encodeKey(prefix, first, 0), UpperBound: encodeKey(prefix, end, 0)})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	start, advance := iterator.First, iterator.Next
	if isBackward {
		start, advance = iterator.Last, iterator.Prev
	}
	for isValid := start(); isValid; isValid = advance() {
		var event *fenmarkv1.Event
		if topic == "" {
			event, err = decodeEvent(iterator.Value())
		} else {
			event, err = d.getEvent(append([]byte(eventPrefix), iterator.Key()[len(prefix):]...))
		}
		if err != nil || !visit(event) {
			return err
		}
	}
	return nil
}

func (d *database) scanBackward(topic Topic, before uint64, visit func(*fenmarkv1.Event) bool) error {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.scanEvents(topic, 0, before, true, visit)
}

// readBatch implements Recorder.ReadBatch.
func (d *database) readBatch(after, through uint64, eventLimit int) (batch Batch, ok bool, err error) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	covered, ok := d.coverage.Load().findRange(after)
	if !ok || max(after, covered.After) >= through {
		return Batch{}, false, nil
	}
	batch.Range = covered
	if after > covered.After {
		batch.After, batch.AfterMS = after, 0
	}
	if through < covered.Through {
		batch.Through, batch.ThroughMS = through, 0
	}
	err = d.scanEvents("", batch.After+1, batch.Through+1, false, func(event *fenmarkv1.Event) bool {
		if event.Version > batch.Through {
			return false
		}
		if batch.Events = append(batch.Events, event); len(batch.Events) >= eventLimit {
			batch.Through, batch.ThroughMS = event.Version, event.UnixMs
		}
		return true
	})
	return batch, err == nil, err
}
