package state

import (
	"cmp"

	"fenmark.example/fenmark/internal/grid"
)

// Mode limits automatic switching. A higher mode is more restrictive. The
// numbers equal the API's.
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

// FeederMode returns the most restrictive of the feeder's, its substation's and the system's mode.
func (s *State) FeederMode(feeder grid.FeederIndex) Mode {
	mode := s.SystemMode()
	if feeder == grid.None {
		return mode
	}
	substation := int(s.Model.Sources[s.Model.Feeders[feeder].Source].Substation)
	if substation < len(s.policy.SubstationModes) {
		mode = max(mode, Mode(s.policy.SubstationModes[substation]))
	}
	return max(mode, Mode(s.feeders[feeder].Mode))
}

// SegmentMode returns the mode of the feeder that normally supplies segment.
func (s *State) SegmentMode(segment grid.SegmentIndex) Mode {
	return s.FeederMode(s.Model.Segments[segment].Feeder)
}

// SwitchMode returns the more restrictive mode of the two segments at sw.
func (s *State) SwitchMode(sw grid.SwitchIndex) Mode {
	segments := s.Model.Switches[sw].Segments
	return max(s.SegmentMode(segments[grid.From]), s.SegmentMode(segments[grid.To]))
}
