package state

import "fenmark.example/fenmark/internal/supervisor/state/statepb"

// ModelRecord returns the encoding of Model in the log, or nil for the initial model.
func (s *State) ModelRecord() *statepb.Model { return s.modelRecord }

// ModelDigest returns the digest that every entry for this state carries.
func (s *State) ModelDigest() uint64 {
	if s.modelRecord != nil {
		return s.modelRecord.Digest
	}
	return s.Model.GetDigest()
}

// ExtractReceipt reduces an entry that changes the model to one that only records who changed it.
func ExtractReceipt(data []byte) ([]byte, error) {
	entry, err := Decode(data)
	if err != nil {
		return nil, err
	}
	return (&statepb.Entry{
		Format: Format, LogTimeMs: entry.LogTimeMs, WallMs: entry.WallMs, LastId: entry.LastId,
		Receipts: entry.Receipts[max(0, len(entry.Receipts)-1):],
	}).MarshalVT()
}
