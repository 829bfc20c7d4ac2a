package audit

import (
	"fmt"
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// While no switch on its bus can report, the loss of a source reads as opens of its breakers by hand. No trip
// or command explains that outage, so promise 8 holds it at once.

// isSilentSourceLoss reports a dead segment that lost its source unreported, and that no release has covered.
func (r *replay) isSilentSourceLoss(segment grid.SegmentIndex) bool {
	state := &r.segments[segment]
	if o := state.outage; o == nil || !o.isSourceLoss || o.isReleased || r.isSourceSegment(segment) {
		return false
	}
	bus := &r.model.Segments[r.model.Sources[state.lastSource].Segment]
	return !slices.ContainsFunc(bus.Switches, func(index grid.SwitchIndex) bool {
		return r.model.Switches[index].Remote &&
			r.timeline.switches[index].noStatus.measureGaps(state.outage.start, r.now+1) > 0
	})
}

// findSilentSourceCounterexample returns the history in which the last group of the present path is held, or nil.
func (s *safeSearch) findSilentSourceCounterexample() *Counterexample {
	segments := s.pathGroups[len(s.pathGroups)-1].segments
	i := slices.IndexFunc(segments, s.isSilentSourceLoss)
	if i < 0 || !s.respectsSilentSources {
		return nil
	}
	state := &s.segments[segments[i]]
	return &Counterexample{
		Kind: SilentSource, T: s.now.Seconds(), Steps: s.listSteps(nil), Promise: ForbiddenMove.GetPromise(),
		OpenedSource: SourceTime{s.model.Sources[state.lastSource].ID, state.outage.start.Seconds()},
		Violation: fmt.Sprintf("segment %q, which a person de-energized, is energized",
			s.model.SegmentID(segments[i])),
	}
}

// releaseSourceLoss follows the sending of a release of start. Promise 8 no longer binds from then on.
func (r *replay) releaseSourceLoss(start grid.SegmentIndex) {
	for _, segment := range r.collectComponent(start, &variant{}) {
		if o := r.segments[segment].outage; o != nil && o.isSourceLoss {
			o.isReleased = true
			r.notifySegment(segment)
		}
	}
}
