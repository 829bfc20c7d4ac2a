package state

import (
	"cmp"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// MayReclose reports that sw is open in a reclosing sequence, so that it may close by itself.
func (s *State) MayReclose(sw grid.SwitchIndex) bool {
	return s.Switch(sw).InSequence && !s.Switch(sw).Closed
}

// GetUnresolvedCommand returns the command that moves sw or writes its reclose block, or nil.
func (s *State) GetUnresolvedCommand(sw grid.SwitchIndex) *statepb.Command {
	return cmp.Or(s.Switch(sw).Pending, s.Switch(sw).RecloseBlock.GetPending())
}

// HasOnlyLiveLineTags reports that every tag of segment is for work on a live line.
func (s *State) HasOnlyLiveLineTags(segment grid.SegmentIndex) bool {
	for _, tag := range s.segmentTags[segment] {
		if !tag.LiveLine {
			return false
		}
	}
	return true
}

// BordersLoopFeeder reports that a side of sw belongs to a feeder with Feeder.InLoop.
func (s *State) BordersLoopFeeder(sw grid.SwitchIndex) bool {
	return slices.ContainsFunc(s.Model.Switches[sw].Segments[:], func(side grid.SegmentIndex) bool {
		feeder := s.Model.Segments[side].Feeder
		return feeder != grid.None && s.Feeder(feeder).InLoop
	})
}
