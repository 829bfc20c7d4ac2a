package advice

import (
	"cmp"
	"fmt"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/wording"
)

// Admission is the leader's check of a close by hand.
type Admission interface {
	// CheckManualClose returns why sw must not be closed once assumedClosed are closed too, or nil.
	CheckManualClose(sw grid.SwitchIndex, assumedClosed []grid.SwitchIndex) error
	// CheckCompletedClose checks a close that has happened, and is not yet recorded.
	CheckCompletedClose(grid.SwitchIndex) error
}

// admitManualClose returns why no crew may be told to close sw onto the dead segment start, or nil.
// The closes that it admits on one source are safe together, whichever of them a query asks about.
func (a *Advisor) admitManualClose(sw grid.SwitchIndex, start grid.SegmentIndex) error {
	if err := a.Admission.CheckManualClose(sw, nil); err != nil {
		return err
	}
	supply := a.model.Switches[sw].Across(start)
	source := a.model.Segments[supply].Source
	if source == grid.None {
		component := a.walker.WalkClosed(a.current.MayBeClosed, supply)
		if !component.IsSupplied() {
			return fmt.Errorf("segment %s has no known supply", a.model.SegmentID(supply))
		}
		source = a.model.Feeders[a.model.Switches[component.Breakers[0]].Heads].Source
	}
	if a.closeConflicts[source] == nil {
		a.closeConflicts[source] = a.findCloseConflicts(source)
	}
	return a.closeConflicts[source][sw]
}

// findCloseConflicts allots the headroom of source to the closes by hand, the longest outage first. It returns the error of each that gets none.
func (a *Advisor) findCloseConflicts(source grid.SourceIndex) map[grid.SwitchIndex]error {
	admitted, candidates := a.listManualPickups(source)
	getStartMS := func(sw grid.SwitchIndex) int64 { return a.current.Segment(a.findDeadSide(sw)).DeadSinceWallMs }
	slices.SortFunc(candidates, func(x, y grid.SwitchIndex) int {
		return cmp.Or(cmp.Compare(getStartMS(x), getStartMS(y)), cmp.Compare(x, y))
	})
	conflicts := map[grid.SwitchIndex]error{}
	for _, sw := range candidates {
		if err := a.Admission.CheckManualClose(sw, admitted); err != nil {
			ids := make([]string, len(admitted))
			for i, other := range admitted {
				ids[i] = a.model.Switches[other].ID
			}
			conflicts[sw] = fmt.Errorf("with %s closed by hand too, %w", wording.JoinNames(ids), err)
		} else {
			admitted = append(admitted, sw)
		}
	}
	return conflicts
}

// listManualPickups returns the switches with no controller, logged as open, between source and segments that reach no source.
// Behind those in unrecorded there is voltage, so a crew may have closed them. For those in candidates, the log allows a close.
func (a *Advisor) listManualPickups(source grid.SourceIndex) (unrecorded, candidates []grid.SwitchIndex) {
	root := a.model.Sources[source].Segment
	supplied := []grid.SegmentIndex{root}
	for _, breaker := range a.model.Segments[root].Switches {
		if a.current.MayBeClosed(breaker) {
			supplied = append(supplied, a.walker.WalkClosed(a.current.MayBeClosed, a.model.Switches[breaker].Across(root)).Segments...)
		}
	}
	for _, segment := range supplied {
		for _, sw := range a.model.Segments[segment].Switches {
			switch far := a.model.Switches[sw].Across(segment); {
			case a.model.Switches[sw].Remote || a.current.MayBeClosed(sw) || a.current.IsDead(segment):
			case a.model.Segments[far].Source != grid.None || a.MayGainSupply(far):
			case !a.current.IsDead(far):
				unrecorded = append(unrecorded, sw)
			case a.isClosedByHand(sw) && a.adviseBeforeManualClose(sw, far) == nil:
				candidates = append(candidates, sw)
			}
		}
	}
	return unrecorded, candidates
}
