package state

import (
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/position"
)

// GetPositions returns the positions that sw may have, given the commands, the recloses and the announced moves by
// hand. Every safety check reads this. It omits the opens by protection and by grants, which position.Get adds.
func (s *State) GetPositions(sw grid.SwitchIndex) position.Set {
	switch {
	case s.IsUnsettled(sw) || s.IsInDoubt(sw):
		return position.Unknown
	case s.IsClosed(sw):
		return position.Closed
	}
	return position.Open
}

// MayConduct reports that GetPositions includes the closed position.
func (s *State) MayConduct(sw grid.SwitchIndex) bool { return s.GetPositions(sw)&position.Closed != 0 }

// MustConduct reports that GetPositions excludes the open position.
func (s *State) MustConduct(sw grid.SwitchIndex) bool { return s.GetPositions(sw) == position.Closed }
