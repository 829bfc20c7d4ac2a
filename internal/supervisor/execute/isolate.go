package execute

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/locate"
)

// isolateFaults opens the nearest operable switches around every fault in the area.
func (l *Leader) isolateFaults(view *planView) {
	faults := slices.DeleteFunc(slices.Clone(view.area), func(segment grid.SegmentIndex) bool {
		return !l.holdsFault(segment) && l.verdicts[segment] != locate.InZone
	})
	for _, segment := range l.encloseSegments(view, faults) {
		view.excluded[segment] = true
	}
}

// encloseSegments opens, in view, the nearest operable switches around seeds, and returns the enclosed segments.
func (l *Leader) encloseSegments(view *planView, seeds []grid.SegmentIndex) []grid.SegmentIndex {
	zone := l.findInseparable(view, seeds)
	for _, segment := range zone {
		for _, sw := range l.model.Segments[segment].Switches {
			if view.IsClosed(sw) && view.CanOpen(sw) {
				view.addOpen(sw)
			}
		}
	}
	return zone
}

// findInseparable returns seeds and the dead segments that no operable switch separates from them.
func (l *Leader) findInseparable(view *planView, seeds []grid.SegmentIndex) []grid.SegmentIndex {
	return l.walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		return l.draft.IsDead(far) && view.IsClosed(sw) && !view.CanOpen(sw)
	}, seeds...).Segments
}

// encloseUnreportedSwitches opens, in view, the operable switches around each closed switch that
// is silent and may have opened alone. A line test through it reaches an unknown set of segments. If
// that test failed, no division of the far side could be tested without perhaps repeating it.
// It also encloses a segment that may hold the fault for which a silent switch tripped.
func (l *Leader) encloseUnreportedSwitches(view *planView) {
	var unreported []grid.SegmentIndex
	for _, segment := range view.area {
		for _, sw := range l.model.Segments[segment].Switches {
			isInside := l.isDeadSwitch(sw) && view.IsClosed(sw) && !l.draft.Segment(segment).Held
			mayHaveTripped := !l.isDeadSwitch(sw) && l.model.Switches[sw].IsProtective() && l.verdicts[segment] == locate.Unproved
			if (isInside || mayHaveTripped) && l.isSilent(sw) && l.mayHaveOpenedAlone(sw, segment) {
				unreported = append(unreported, segment)
			}
		}
	}
	l.encloseSegments(view, unreported)
}
