package locate

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// IsLateralTap reports a switch with no controller, such as a fuse, that leads only to segments with no controller.
// If it has tripped unseen, it keeps the fault behind it isolated from every close that can be commanded.
func (l *Locator) IsLateralTap(sw grid.SwitchIndex) bool {
	model := l.model
	return !model.Switches[sw].Remote && slices.ContainsFunc(model.Switches[sw].Segments[:], func(side grid.SegmentIndex) bool {
		hasOtherSupply := model.Segments[side].Source != grid.None
		l.walker.WalkClosed(func(other grid.SwitchIndex) bool {
			device := &model.Switches[other]
			hasOtherSupply = hasOtherSupply || device.Remote || device.NormallyOpen || device.Heads != grid.None
			return other != sw && !hasOtherSupply
		}, side)
		return !hasOtherSupply
	})
}

// ExcludesShownFault reports that the boundary of segment proves that no fault in it was shown: current left
// it, or every switch reports that none entered. That holds whichever indicators are wrong, so a switch with no line test
// may rely on it. Segments that closed switches with no controller join count as one.
func (l *Locator) ExcludesShownFault(evidence Evidence, segment grid.SegmentIndex) bool {
	hasLeft, mayHaveEntered := false, false
	l.walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		if !l.model.Switches[sw].Remote && evidence.IsClosed(sw) && evidence.IsDead(far) {
			return true
		}
		passage := evidence.GetPassage(sw, l.model.Switches[sw].Across(far))
		hasLeft, mayHaveEntered = hasLeft || passage == Out, mayHaveEntered || passage != NoPassage
		return false
	}, segment)
	return hasLeft || !mayHaveEntered
}
