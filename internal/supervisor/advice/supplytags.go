package advice

import (
	"fmt"

	"fenmark.example/fenmark/internal/grid"
)

// findSupplyTag returns the obstacle of a tagged segment through which a close of sw would draw its supply, or nil.
func (a *Advisor) findSupplyTag(sw grid.SwitchIndex) *Reason {
	if a.current.TagCount() == 0 {
		return nil
	}
	segment := a.walker.FindOnSupplyPaths(a.current.IsClosed, sw, a.current.IsSegmentTagged)
	if segment == grid.None {
		return nil
	}
	tags := a.current.ListSegmentTags(segment)
	return &Reason{
		Cause:      CauseTagged,
		NextAction: adviseRelease(tags[0]),
		Detail: fmt.Sprintf(
			"its supply passes through segment %s, which carries %s",
			a.model.SegmentID(segment),
			nameTags(tags),
		),
	}
}

// warnOfSupplyTag returns a warning if a close of sw draws its supply through a tagged segment.
func (a *Advisor) warnOfSupplyTag(sw grid.SwitchIndex) Effects {
	if obstacle := a.findSupplyTag(sw); obstacle != nil {
		return buildWarning("DANGER: %s. A fault behind %s would draw its current through that segment.",
			obstacle.Detail, a.model.Switches[sw].ID)
	}
	return nil
}
