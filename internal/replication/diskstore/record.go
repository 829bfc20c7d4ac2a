package diskstore

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"fenmark.example/fenmark/internal/replication"
)

// formatVersion identifies the layout of keys and values below.
const formatVersion = 1

// Every value ends in a CRC-32C of its key and payload. The keys sort in the order
// in which decodeRecord needs them.
const (
	headerKey   = "a" // JSON header
	snapshotKey = "b" // index, term, data
	entryPrefix = "e" // followed by the index; term, data
)

var (
	errCorrupt    = errors.New("store is corrupt")
	checksumTable = crc32.MakeTable(crc32.Castagnoli)
)

// header is rewritten by every update. Its indexes reveal a missing record, and
// its sum an overwritten entry that has returned because Pebble lost a table.
type header struct {
	Version       int               `json:"version"`
	State         replication.State `json:"state"`
	SnapshotIndex uint64            `json:"snapshot_index"`
	LastIndex     uint64            `json:"last_index"`
	// EntrySum is the sum of the entries' checksums. It is nil in a store of the first release.
	EntrySum *uint32 `json:"entry_sum,omitempty"`
}

// checksumSums holds running sums of checksums: one for the snapshot's index, and then one for each entry.
type checksumSums []uint32

// appendValue adds the checksum that ends an entry's encoded value.
func (s checksumSums) appendValue(value []byte) checksumSums {
	return append(s, s[len(s)-1]+binary.BigEndian.Uint32(value[len(value)-crc32.Size:]))
}

func (s checksumSums) getTotal() uint32 { return s[len(s)-1] - s[0] }

// selectKept returns the sums of the entries that update neither compacts nor replaces. s describes the log of h.
func (s checksumSums) selectKept(h *header, update *replication.Update) checksumSums {
	first, last := h.SnapshotIndex, update.LastIndex-uint64(len(update.Entries))
	if update.Snapshot != nil {
		first = update.Snapshot.Index
	}
	if last <= first {
		return checksumSums{0}
	}
	kept := s[first-h.SnapshotIndex : last-h.SnapshotIndex+1]
	if last < h.LastIndex {
		return slices.Clip(kept) // s stays valid in case the update is not written.
	}
	return kept
}

func encodeEntryKey(index uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(entryPrefix), index)
}

func computeChecksum(key, payload []byte) uint32 {
	return crc32.Update(crc32.Checksum(key, checksumTable), checksumTable, payload)
}

// encodeValue concatenates numbers, data and the checksum.
func encodeValue(key, data []byte, numbers ...uint64) []byte {
	value := make([]byte, 0, 8*len(numbers)+len(data)+crc32.Size)
	for _, number := range numbers {
		value = binary.BigEndian.AppendUint64(value, number)
	}
	value = append(value, data...)
	return binary.BigEndian.AppendUint32(value, computeChecksum(key, value))
}

// decoder rebuilds the contents from the records in key order.
type decoder struct {
	header   header
	sums     checksumSums
	contents replication.Contents
}

// decodeRecord retains value.
func (d *decoder) decodeRecord(key, value []byte) error {
	size := len(value) - crc32.Size
	if size < 0 || computeChecksum(key, value[:size]) != binary.BigEndian.Uint32(value[size:]) {
		return fmt.Errorf("%w: wrong checksum at key %q", errCorrupt, key)
	}
	payload, c := value[:size], &d.contents
	nextIndex := c.Snapshot.Index + uint64(len(c.Entries)) + 1
	switch {
	case string(key) == headerKey:
		err := json.Unmarshal(payload, &d.header)
		if d.header.Version != formatVersion {
			return fmt.Errorf("store has format version %d, but this program supports only version %d", d.header.Version, formatVersion)
		}
		c.State = d.header.State
		return err
	case string(key) == snapshotKey && size >= 16:
		c.Snapshot = replication.Snapshot{Index: binary.BigEndian.Uint64(payload), Term: binary.BigEndian.Uint64(payload[8:]), Data: payload[16:]}
	case string(key) == string(encodeEntryKey(nextIndex)) && size >= 8:
		c.Entries = append(c.Entries, replication.Entry{Index: nextIndex, Term: binary.BigEndian.Uint64(payload), Data: payload[8:]})
		d.sums = d.sums.appendValue(value)
	default:
		return fmt.Errorf("%w: found key %q, expected entry %d", errCorrupt, key, nextIndex)
	}
	return nil
}

func (d *decoder) checkComplete() error {
	first := d.contents.Snapshot.Index
	last := first + uint64(len(d.contents.Entries))
	if first != d.header.SnapshotIndex || last != d.header.LastIndex {
		return fmt.Errorf("%w: log spans indexes %d to %d, expected %d to %d", errCorrupt, first, last, d.header.SnapshotIndex, d.header.LastIndex)
	}
	if expected := d.header.EntrySum; expected != nil && *expected != d.sums.getTotal() {
		return fmt.Errorf("%w: the entries' checksums sum to %d, expected %d", errCorrupt, d.sums.getTotal(), *expected)
	}
	return nil
}
