package history

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"strconv"

	"google.golang.org/protobuf/proto"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
)

// Topic selects events. The zero value selects all of them.
type Topic string

// WritesTopic selects the audit log.
const WritesTopic Topic = "writes"

// GetIncidentTopic returns the topic of one incident's timeline.
func GetIncidentTopic(id uint64) Topic { return Topic("incident/" + strconv.FormatUint(id, 10)) }

// GetFeederTopic returns the topic of one feeder's events.
func GetFeederTopic(id string) Topic { return Topic("feeder/" + id) }

// getPrefix returns the start of the topic's keys. Hashes have a fixed length, so no prefix starts with another.
func (t Topic) getPrefix() string {
	if t == "" {
		return eventPrefix
	}
	hash := sha256.Sum256([]byte(t))
	return topicPrefix + string(hash[:12])
}

func listTopics(event *fenmarkv1.Event) []Topic {
	var topics []Topic
	if event.Kind == fenmarkv1.Event_KIND_WRITE {
		topics = append(topics, WritesTopic)
	}
	if event.Kind == fenmarkv1.Event_KIND_CLOCK_STEP {
		topics = append(topics, clockStepsTopic)
	}
	if event.Incident != 0 {
		topics = append(topics, GetIncidentTopic(event.Incident))
	}
	if event.Feeder != "" {
		topics = append(topics, GetFeederTopic(event.Feeder))
	}
	return topics
}

func encodeKey(prefix string, version uint64, sequence uint32) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64([]byte(prefix), version), sequence)
}

// Batch is all the events of a range of log entries, oldest first.
type Batch struct {
	Range
	Events []*fenmarkv1.Event
}

// CutAfter returns b without the entries above version. It reuses the memory of b.
func (b Batch) CutAfter(version uint64) Batch {
	if b.Through > version {
		b.Through, b.ThroughMS = version, 0
		b.Events = slices.DeleteFunc(b.Events, func(event *fenmarkv1.Event) bool { return event.Version > version })
	}
	return b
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
		return nil, fmt.Errorf("%w: an event fails its checksum", errDamaged)
	}
	event := new(fenmarkv1.Event)
	return event, proto.Unmarshal(data[crc32.Size:], event)
}

// encodedBatch is a Batch as it is sent to a peer, or written to an archive.
type encodedBatch struct {
	Range
	Events [][]byte `json:"events"`
}

func encodeBatch(batch Batch) (encodedBatch, error) {
	encoded := encodedBatch{Range: batch.Range}
	for _, event := range batch.Events {
		data, err := encodeEvent(event)
		if err != nil {
			return encodedBatch{}, err
		}
		encoded.Events = append(encoded.Events, data)
	}
	return encoded, nil
}

func decodeBatch(encoded encodedBatch) (Batch, error) {
	batch := Batch{Range: encoded.Range}
	for _, data := range encoded.Events {
		event, err := decodeEvent(data)
		if err != nil {
			return Batch{}, err
		}
		batch.Events = append(batch.Events, event)
	}
	return batch, nil
}
