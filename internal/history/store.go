package history

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"hash/crc32"
	"strconv"
	"sync"
	"sync/atomic"

	"go.etcd.io/bbolt"
	"google.golang.org/protobuf/proto"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
)

// Format is the version of the file and of the messages between replicas.
const Format = "fenmark-history/1"

// The events bucket maps (version, sequence) to a CRC-32 and an Event. The topics
// bucket has an empty value for each (topic, version, sequence).
var (
	metaBucket, eventsBucket, topicsBucket = []byte("meta"), []byte("events"), []byte("topics")
	formatKey, coverageKey                 = []byte("format"), []byte("coverage")
)

const keyBytes = 12

// Topic selects events. The zero value selects all of them.
type Topic string

// WritesTopic selects the audit log.
const WritesTopic Topic = "writes"

// GetIncidentTopic returns the topic of one incident's timeline.
func GetIncidentTopic(id uint64) Topic { return Topic("incident/" + strconv.FormatUint(id, 10)) }

// GetFeederTopic returns the topic of one feeder's events.
func GetFeederTopic(id string) Topic { return Topic("feeder/" + id) }

// getPrefix has a fixed length, so that no topic's keys start with another's prefix.
func (t Topic) getPrefix() []byte {
	hash := sha256.Sum256([]byte(t))
	return hash[:12:12]
}

func listTopics(event *fenmarkv1.Event) []Topic {
	var topics []Topic
	if event.Kind == fenmarkv1.Event_KIND_WRITE {
		topics = append(topics, WritesTopic)
	}
	if event.Incident != 0 {
		topics = append(topics, GetIncidentTopic(event.Incident))
	}
	if event.Feeder != "" {
		topics = append(topics, GetFeederTopic(event.Feeder))
	}
	return topics
}

func appendKey(prefix []byte, version uint64, sequence uint32) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(prefix, version), sequence)
}

// Batch is all the events of a range of log entries, oldest first.
type Batch struct {
	Range
	Events []*fenmarkv1.Event
}

// Store is the history file. It is safe for concurrent use.
type Store struct {
	database *bbolt.DB
	// coverage is replaced after each write, so it never claims an event that a read would miss.
	coverage atomic.Pointer[coverage]
	// pruneMutex keeps a deletion from falling between a read of coverage and the read of its events.
	pruneMutex sync.RWMutex
}

// Close closes the file.
func (s *Store) Close() error { return s.database.Close() }

// GetLastVersion returns the index of the newest log entry whose events are stored.
func (s *Store) GetLastVersion() uint64 { return s.coverage.Load().getLastVersion() }

// ListGaps returns the entries below the last version whose events are missing.
func (s *Store) ListGaps() []*fenmarkv1.HistoryGap { return s.coverage.Load().listGaps() }

// appendBatches stores batches in one durable transaction. Storing a batch again
// changes nothing. Only one goroutine may call it.
func (s *Store) appendBatches(batches ...Batch) error {
	return s.updateEvents(func(tx *bbolt.Tx, covered coverage) (coverage, error) {
		tx.Bucket(eventsBucket).FillPercent = 0.95 // Keys mostly ascend.
		for _, batch := range batches {
			for _, event := range batch.Events {
				if err := putEvent(tx, event); err != nil {
					return nil, err
				}
			}
			covered = covered.addRange(batch.Range)
		}
		return covered, nil
	})
}

// updateEvents stores what change does, and the coverage that it returns, in one durable transaction.
func (s *Store) updateEvents(change func(*bbolt.Tx, coverage) (coverage, error)) error {
	var covered coverage
	err := runTransaction(s.database.Update, func(tx *bbolt.Tx) (err error) {
		if covered, err = change(tx, *s.coverage.Load()); err != nil {
			return err
		}
		data, err := json.Marshal(covered)
		if err != nil {
			return err
		}
		return tx.Bucket(metaBucket).Put(coverageKey, data)
	})
	if err == nil {
		s.coverage.Store(&covered)
	}
	return err
}

func putEvent(tx *bbolt.Tx, event *fenmarkv1.Event) error {
	data, err := encodeEvent(event)
	if err != nil {
		return err
	}
	for _, topic := range listTopics(event) {
		if err := tx.Bucket(topicsBucket).Put(appendKey(topic.getPrefix(), event.Version, event.Sequence), []byte{}); err != nil {
			return err
		}
	}
	return tx.Bucket(eventsBucket).Put(appendKey(nil, event.Version, event.Sequence), data)
}

func encodeEvent(event *fenmarkv1.Event) ([]byte, error) {
	data, err := proto.MarshalOptions{}.MarshalAppend(make([]byte, crc32.Size), event)
	if err == nil {
		binary.BigEndian.PutUint32(data, crc32.ChecksumIEEE(data[crc32.Size:]))
	}
	return data, err
}

func decodeEvent(data []byte) (*fenmarkv1.Event, error) {
	if len(data) < crc32.Size || binary.BigEndian.Uint32(data) != crc32.ChecksumIEEE(data[crc32.Size:]) {
		return nil, errors.New("a history event fails its checksum")
	}
	event := new(fenmarkv1.Event)
	return event, proto.Unmarshal(data[crc32.Size:], event)
}

// ScanBackward visits the events of topic with a version below before, newest
// first, until visit returns false.
func (s *Store) ScanBackward(topic Topic, before uint64, visit func(*fenmarkv1.Event) bool) error {
	return runTransaction(s.database.View, func(tx *bbolt.Tx) error {
		events := tx.Bucket(eventsBucket)
		cursor, prefix := events.Cursor(), []byte(nil)
		if topic != "" {
			cursor, prefix = tx.Bucket(topicsBucket).Cursor(), topic.getPrefix()
		}
		key, _ := cursor.Seek(appendKey(prefix, before, 0))
		if key == nil {
			key, _ = cursor.Last()
		} else {
			key, _ = cursor.Prev()
		}
		for ; key != nil && bytes.HasPrefix(key, prefix); key, _ = cursor.Prev() {
			event, err := decodeEvent(events.Get(key[len(key)-keyBytes:]))
			if err != nil || !visit(event) {
				return err
			}
		}
		return nil
	})
}

// ReadBatch returns the first stored entries above after and up to through. It
// stops at a gap, and at the end of the entry with which it reaches eventLimit.
// The batch's After exceeds after if a gap comes first. ok is false if there is no such entry.
func (s *Store) ReadBatch(after, through uint64, eventLimit int) (batch Batch, ok bool, err error) {
	s.pruneMutex.RLock()
	defer s.pruneMutex.RUnlock()
	covered, ok := s.coverage.Load().findRange(after)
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
	err = runTransaction(s.database.View, func(tx *bbolt.Tx) error {
		cursor := tx.Bucket(eventsBucket).Cursor()
		for key, data := cursor.Seek(appendKey(nil, batch.After+1, 0)); key != nil; key, data = cursor.Next() {
			event, err := decodeEvent(data)
			if err != nil || event.Version > batch.Through {
				return err
			}
			if batch.Events = append(batch.Events, event); len(batch.Events) >= eventLimit {
				batch.Through, batch.ThroughMS = event.Version, event.UnixMs
			}
		}
		return nil
	})
	return batch, err == nil, err
}
