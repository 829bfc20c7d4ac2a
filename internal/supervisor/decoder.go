package supervisor

import (
	"bytes"
	"sync"

	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

const (
	// minPreparedEntryBytes take about 100 µs to decode, which repays a goroutine.
	minPreparedEntryBytes = 16 << 10
	// maxPreparedEntryCount bounds the memory of proposals that do not commit.
	maxPreparedEntryCount = 8
)

// entryDecoder decodes the leader's large proposals beside its loop, while they are replicated.
type entryDecoder struct {
	// prepared is in the order of the proposals.
	prepared []preparedEntry
}

type preparedEntry struct {
	data   []byte
	decode func() (*statepb.Entry, error)
}

// PrepareEntry starts the work of the Apply of a proposed entry. Nobody may change data afterwards.
func (s *Supervisor) PrepareEntry(data []byte) {
	if s.config.Workers > 1 && len(data) >= minPreparedEntryBytes {
		s.decoder.startDecoding(data)
	}
}

func (d *entryDecoder) startDecoding(data []byte) {
	if len(d.prepared) == maxPreparedEntryCount {
		d.dropEntries(1)
	}
	decode := sync.OnceValues(func() (*statepb.Entry, error) { return state.Decode(data) })
	d.prepared = append(d.prepared, preparedEntry{data, decode})
	go func() { _, _ = decode() }() // decodeEntry takes the results.
}

// decodeEntry returns the results of state.Decode.
func (d *entryDecoder) decodeEntry(data []byte) (*statepb.Entry, error) {
	for index, entry := range d.prepared {
		if bytes.Equal(entry.data, data) {
			d.dropEntries(index + 1) // The earlier ones will never commit.
			return entry.decode()
		}
	}
	return state.Decode(data)
}

func (d *entryDecoder) dropEntries(count int) {
	clear(d.prepared[:count])
	d.prepared = d.prepared[count:]
}
