package virtual

import (
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
)

// Residue is what the last leader's committed state holds at the end of a simulation.
type Residue struct {
	// RestrictionCount counts the holds, restricted or dead segments, failed tests, lateral incidents, tags,
	// orders, reclose blocks and unfinished plans.
	RestrictionCount int
	// GrowthBytes is by how much a snapshot exceeds that of time 0.
	GrowthBytes int
}

// getCommittedState returns that of the latest leader, or nil if it has stopped leading.
func (s *simulation) getCommittedState() *state.State {
	if core := s.replicas[s.leader].core; core != nil && core.GetActiveLeader() != nil {
		return core.GetActiveLeader().Committed
	}
	return nil
}

// measureResidue returns nil if the run has failed, or ends with no leader.
func (s *simulation) measureResidue() *Residue {
	final := s.getCommittedState()
	if final == nil || s.err != nil {
		return nil
	}
	snapshot := final.Snapshot()
	count := len(snapshot.FailedTests) + len(snapshot.LateralIncidents) + len(snapshot.Tags) + len(snapshot.Orders) +
		final.CountActivePlans()
	for _, segment := range snapshot.Segments {
		if segment.Dead || segment.Held || segment.Unpatrolled || segment.Restriction != nil ||
			final.HoldsKnownFault(grid.SegmentIndex(segment.Index)) {
			count++
		}
	}
	for _, sw := range snapshot.Switches {
		if sw.Held || sw.RecloseBlock != nil {
			count++
		}
	}
	return &Residue{RestrictionCount: count, GrowthBytes: snapshot.SizeVT() - s.initialStateBytes}
}

// checkWakes sets missedWake. It changes the leader, so nothing may be read after it.
func (s *simulation) checkWakes() {
	if s.ChecksWakes && s.err == nil && s.getCommittedState() != nil {
		s.missedWake = s.replicas[s.leader].core.GetActiveLeader().ReplanIdleAreas()
	}
}
