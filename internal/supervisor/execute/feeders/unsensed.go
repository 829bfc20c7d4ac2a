package feeders

import (
	"time"

	"fenmark.example/fenmark/internal/grid"
)

// Until a crew's open of a switch with no controller is marked, the lost current looks like a fall of the load, and
// lowers the measured scales behind that switch. The mark restores them.

// markDelayLimit is how long after an open by hand its mark still restores the measured scales.
const markDelayLimit = 30 * time.Minute

// earlierScale is the highest measured scale that a segment has had within markDelayLimit, and when it was lowered.
type earlierScale struct {
	scale     float64
	loweredAt time.Duration
}

// noteLoweredScale remembers scale, which segment is about to lose.
func (r *Reviewer) noteLoweredScale(segment grid.SegmentIndex, scale float64) {
	if earlier := r.earlierScales[segment]; scale >= earlier.scale || r.Now-earlier.loweredAt > markDelayLimit {
		r.earlierScales[segment] = earlierScale{scale, r.Now}
	}
}

// restoreUnsensedScales gives the dead segments behind sw, if that has no controller and is open, their earlier scales.
func (r *Reviewer) restoreUnsensedScales(sw grid.SwitchIndex) {
	if r.Model.Switches[sw].Remote || r.Draft.IsClosed(sw) || len(r.earlierScales) == 0 {
		return
	}
	for _, side := range r.Model.Switches[sw].Segments {
		for _, segment := range r.FindDeadComponent(side) {
			earlier := r.earlierScales[segment]
			if earlier.scale > r.Draft.Segment(segment).MeasuredScale && r.Now-earlier.loweredAt <= markDelayLimit {
				r.logMeasuredScale(r.Model.Segments[segment].Feeder, segment, earlier.scale)
			}
			delete(r.earlierScales, segment)
		}
	}
}
