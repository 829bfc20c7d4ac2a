package state

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// IsOutageUnexplained reports a dead segment that a person may have de-energized, although no hold is proved.
func (s *State) IsOutageUnexplained(segment grid.SegmentIndex) bool {
	return s.Segment(segment).Origin == statepb.Origin_ORIGIN_UNEXPLAINED
}

// NeedsRelease reports a segment that is held, or whose outage is unexplained. Automation energizes neither.
func (s *State) NeedsRelease(segment grid.SegmentIndex) bool {
	return s.Segment(segment).Held || s.IsOutageUnexplained(segment)
}

// hasHold includes a suspended hold, which returns if the segment proves dead.
func hasHold(record *statepb.Segment) bool {
	return record.Held || record.Origin == statepb.Origin_ORIGIN_HOLD_SUSPENDED
}

// isHoldEndProved reports that after keeps any hold of before, or that one of proofs ends it: a release or a supply
// of that very segment, which followed the start of the hold.
func isHoldEndProved(before, after *statepb.Segment, proofs []Proof) bool {
	return !hasHold(before) || hasHold(after) || slices.ContainsFunc(proofs, func(proof Proof) bool {
		return (proof.Kind == HoldRelease || proof.Kind == HoldSupply) && int32(proof.Segment) == before.Index &&
			proof.LogTimeMS >= before.HeldMs
	})
}
