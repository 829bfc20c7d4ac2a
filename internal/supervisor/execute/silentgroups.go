package execute

import "fenmark.example/fenmark/internal/grid"

// encloseUnreportedSwitches opens, in view, the operable switches around each closed switch that
// is silent and may have opened alone. A line test through it reaches an unknown set of segments. If
// that test failed, no division of the far side could be tested without perhaps repeating it.
func (l *Leader) encloseUnreportedSwitches(view *planView) {
	var unreported []grid.SegmentIndex
	for _, segment := range view.area {
		for _, sw := range l.model.Segments[segment].Switches {
			if l.isSilent(sw) && l.isDeadSwitch(sw) && view.IsClosed(sw) && l.mayHaveOpenedAlone(sw, segment) && view.CanEnergize(segment) {
				unreported = append(unreported, segment)
			}
		}
	}
	l.encloseSegments(view, unreported)
}
