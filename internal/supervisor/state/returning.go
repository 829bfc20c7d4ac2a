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

// ListUncoveredOpens returns the normally closed switches of feeder that automation has left open
// between two live segments, and that no return to normal covers.
func (s *State) ListUncoveredOpens(feeder grid.FeederIndex) (switches []grid.SwitchIndex) {
	for _, sw := range s.Model.Feeders[feeder].Switches {
		device, record := &s.Model.Switches[sw], s.Switch(sw)
		if !record.Closed && record.MovedByAutomation && !record.Returning && device.Remote && !device.NormallyOpen &&
			!slices.ContainsFunc(device.Segments[:], s.IsDead) {
			switches = append(switches, sw)
		}
	}
	return switches
}
