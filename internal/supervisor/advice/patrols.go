package advice

import "fenmark.example/fenmark/internal/grid"

// unpatrolledDetail explains Segment.Unpatrolled.
const unpatrolledDetail = "the trunk was reported, but the fault may lie behind a fuse or a recloser that did not open"

// PredictUnpatrolled returns the effect of a repair report that makes suspects of laterals.
func (a *Advisor) PredictUnpatrolled(laterals []grid.SegmentIndex) Effects {
	if len(laterals) == 0 {
		return nil
	}
	return buildWarning("A fault may lie behind a fuse or a recloser that did not open. The zone stays dead until a "+
		"report covers %s. Behind a fuse, a report that a fault was found (`--found`) is enough.", a.NameSegments(laterals))
}
