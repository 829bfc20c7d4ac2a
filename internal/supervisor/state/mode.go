package state

import (
	"cmp"
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// Mode limits automatic switching. A higher mode is more restrictive, except that SupplyOnly
// picks up load without the approval that Advisory needs. The numbers equal the API's.
type Mode int32

// The modes.
const (
	Automatic Mode = iota + 1
	Advisory
	SupplyOnly
	Disabled
)

// SystemMode returns the system-wide mode.
func (s *State) SystemMode() Mode { return cmp.Or(Mode(s.policy.Mode), Automatic) }

// IsAllAutomatic reports that every mode is Automatic, and that no switching order is open.
func (s *State) IsAllAutomatic() bool {
	return s.SystemMode() == Automatic && s.restrictedFeederCount == 0 && len(s.orders.byID) == 0 &&
		!slices.ContainsFunc(s.policy.SubstationModes, func(mode int32) bool { return Mode(mode) > Automatic })
}

// ListFeederModes returns the system's, the substation's and the own mode of feeder, which may be grid.None. Each must allow a move.
func (s *State) ListFeederModes(feeder grid.FeederIndex) [3]Mode {
	modes := [3]Mode{s.SystemMode(), Automatic, Automatic}
	if feeder == grid.None {
		return modes
	}
	substation := int(s.Model.Sources[s.Model.Feeders[feeder].Source].Substation)
	if substation < len(s.policy.SubstationModes) {
		modes[1] = max(Automatic, Mode(s.policy.SubstationModes[substation]))
	}
	modes[2] = max(Automatic, Mode(s.feeders[feeder].Mode))
	return modes
}

// AppendSwitchModes appends each mode other than Automatic that applies to a side of sw, unless modes holds it.
func (s *State) AppendSwitchModes(modes []Mode, sw grid.SwitchIndex) []Mode {
	for _, feeder := range s.Model.ListSwitchFeeders(sw) {
		for _, mode := range s.ListFeederModes(feeder) {
			if mode != Automatic && !slices.Contains(modes, mode) {
				modes = append(modes, mode)
			}
		}
	}
	return modes
}

// FeederMode returns the highest of ListFeederModes, which decides every move but a pickup of another feeder's load.
func (s *State) FeederMode(feeder grid.FeederIndex) Mode {
	modes := s.ListFeederModes(feeder)
	return slices.Max(modes[:])
}

// SegmentMode returns the mode of the feeder that normally supplies segment, or Disabled under a switching order.
func (s *State) SegmentMode(segment grid.SegmentIndex) Mode {
	if s.IsUnderOrder(segment) {
		return Disabled
	}
	return s.FeederMode(s.Model.Segments[segment].Feeder)
}

// SwitchMode returns the more restrictive mode of the feeders at sw.
func (s *State) SwitchMode(sw grid.SwitchIndex) Mode {
	feeders := s.Model.ListSwitchFeeders(sw)
	return max(s.FeederMode(feeders[grid.From]), s.FeederMode(feeders[grid.To]))
}
