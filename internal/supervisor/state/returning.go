package state

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// IsReturning reports that a requested return to normal may still move sw.
func (s *State) IsReturning(sw grid.SwitchIndex) bool {
	return s.Switch(sw).Returning && s.IsClosed(sw) == s.Model.Switches[sw].NormallyOpen
}

// ListReturning returns the switches in and around feeder for which IsReturning holds, in ascending order.
func (s *State) ListReturning(feeder grid.FeederIndex) (switches []grid.SwitchIndex) {
	for _, segment := range s.Model.Feeders[feeder].Segments {
		for _, sw := range s.Model.Segments[segment].Switches {
			if s.IsReturning(sw) {
				switches = append(switches, sw)
			}
		}
	}
	slices.Sort(switches)
	return slices.Compact(switches)
}
