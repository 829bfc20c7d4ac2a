package state

import (
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/position"
)

// GetPositions returns the positions that sw may have, given the commands, the recloses and the announced moves by
// hand. Every safety check reads this. It omits the opens by protection and by grants, which position.Get adds.
func (s *State) GetPositions(sw grid.SwitchIndex) position.Set {
	switch {
	case s.IsUnsettled(sw) || s.IsOpenUnproved(sw) || s.IsInDoubt(sw):
		return position.Unknown
	case s.IsClosed(sw):
		return position.Closed
	}
	return position.Open
}

// MayConduct reports that GetPositions includes the closed position.
func (s *State) MayConduct(sw grid.SwitchIndex) bool { return s.GetPositions(sw)&position.Closed != 0 }

// MayAddLoad reports that the load behind sw counts toward an allowance: sw may conduct, or a crew may close it under
// an order before any report of its controller.
func (s *State) MayAddLoad(sw grid.SwitchIndex) bool { return s.MayConduct(sw) || s.IsOrdered(sw) }

// MustConduct reports that GetPositions excludes the open position.
func (s *State) MustConduct(sw grid.SwitchIndex) bool { return s.GetPositions(sw) == position.Closed }

// MayBeClosedByHand reports a switch with no controller for which MayConduct holds.
func (s *State) MayBeClosedByHand(sw grid.SwitchIndex) bool {
	return !s.Model.Switches[sw].Remote && s.MayConduct(sw)
}

// IsUnmovedJoint reports a closed switch that can neither report nor trip, and that has no mark. A closed mark may
// precede its close.
func (s *State) IsUnmovedJoint(sw grid.SwitchIndex) bool {
	device := &s.Model.Switches[sw]
	return !device.Remote && !device.IsProtective() && s.MustConduct(sw) && s.Switch(sw).Inferred == nil
}
