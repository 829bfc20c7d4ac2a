package supervisor

import (
	"testing"

	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

func TestDecoderReturnsTheCommittedEntryAndDropsEarlierProposals(t *testing.T) {
	encodeEntry := func(lastID uint64) []byte {
		data, err := (&statepb.Entry{Format: state.Format, LastId: lastID}).MarshalVT()
		if err != nil {
			t.Fatal(err)
		}
		return data
	}
	var decoder entryDecoder
	for lastID := range uint64(maxPreparedEntryCount + 2) {
		decoder.startDecoding(encodeEntry(lastID))
	}
	// The first was dropped, the second is another leader's, and the third follows two that were lost.
	for _, c := range []struct {
		lastID        uint64
		preparedCount int
	}{{1, maxPreparedEntryCount}, {99, maxPreparedEntryCount}, {4, maxPreparedEntryCount - 3}} {
		entry, err := decoder.decodeEntry(encodeEntry(c.lastID))
		if err != nil || entry.LastId != c.lastID || len(decoder.prepared) != c.preparedCount {
			t.Errorf("got %v, %v and %d prepared entries, expected last_id %d and %d",
				entry, err, len(decoder.prepared), c.lastID, c.preparedCount)
		}
	}
}
