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
