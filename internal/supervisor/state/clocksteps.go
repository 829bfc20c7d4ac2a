package state

import (
	"time"

	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// WallReference returns the cabinet clock readings against which a leader checks its wall clock, or nil.
func (s *State) WallReference() *statepb.TimeAnchor {
	s.reads.addAll()
	return s.wallReference
}

// PutWallReference replaces the wall reference. It causes no entry, and is logged with the next one.
func (d *Draft) PutWallReference(reference *statepb.TimeAnchor) {
	d.wallReference, d.unloggedReference = reference, reference
}

// AddClockStep logs that the wall clock has changed by step.
func (d *Draft) AddClockStep(step time.Duration) {
	d.editEntry().ClockStepMs += step.Milliseconds()
	if moved := d.wallReference.CloneVT(); moved != nil {
		moved.WallMs += step.Milliseconds()
		d.PutWallReference(moved)
	}
}

// SetUnloggedClockStep has entries dated as if the wall clock had not changed by step.
func (d *Draft) SetUnloggedClockStep(step time.Duration) { d.unloggedStepMS = step.Milliseconds() }

// EstimateWallMS returns the leader's wall time at the local time now, from that of the last applied entry.
func (s *State) EstimateWallMS(now time.Duration) int64 {
	return s.wallMS + (now - s.logTimeAt).Milliseconds()
}
