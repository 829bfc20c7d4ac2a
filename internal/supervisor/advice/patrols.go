package advice

import "fenmark.example/fenmark/internal/grid"

// unpatrolledDetail explains Segment.Unpatrolled.
const unpatrolledDetail = "no fault was reported found on the trunk, so it may lie behind a fuse that did not open"

// PredictUnpatrolled returns the effect of a repair report that makes suspects of laterals.
func (a *Advisor) PredictUnpatrolled(laterals []grid.SegmentIndex) Effects {
	if len(laterals) == 0 {
		return nil
	}
	return buildWarning("No fault is reported found, so it may lie behind a fuse that did not open. The zone stays "+
		"dead until a report says that one was found (`--found`), or covers %s.", a.NameSegments(laterals))
}
