package state

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// Only a mark says that a fuse is open, and the crew under a tag may not be the one that made it. So a tag
// blocks its zone across every open switch of the kind fuse that its own holder has not attested.

// isAttested reports that the holder of tag has attested fuse as open, and that no mark of fuse has followed.
func (s *State) isAttested(tag *statepb.Tag, fuse grid.SwitchIndex) bool {
	return slices.Contains(tag.OpenFuses, int32(fuse)) && s.switches[fuse].Inferred.GetLogTimeMs() <= tag.AttestedMs
}

func (s *State) isOpenFuse(sw grid.SwitchIndex) bool {
	return s.Model.Switches[sw].Kind == grid.Fuse && !s.IsClosed(sw)
}

// MayReachTag reports whether a supply on one side of sw counts as reaching the other, for tag.
func (s *State) MayReachTag(tag *statepb.Tag, sw grid.SwitchIndex) bool {
	return s.MayBeClosed(sw) || s.isOpenFuse(sw) && !s.isAttested(tag, sw)
}

// IsUnattestedOpenMark reports that only a mark records sw as open, and that the holder of tag has not attested it.
// Such a mark may precede its move.
func (s *State) IsUnattestedOpenMark(tag *statepb.Tag, sw grid.SwitchIndex) bool {
	return !s.Model.Switches[sw].Remote && !s.IsClosed(sw) && s.switches[sw].Inferred.GetByPerson() &&
		!s.isAttested(tag, sw)
}

// FindTagBehindFuse returns a do-not-energize tag that blocks segment across one of its fuses, or nil.
func (s *State) FindTagBehindFuse(segment grid.SegmentIndex) *statepb.Tag {
	if len(s.segmentTags) == 0 {
		return nil
	}
	visited := []grid.SegmentIndex{segment}
	var searchBeyond func(near grid.SegmentIndex, crossed []grid.SwitchIndex) *statepb.Tag
	searchBeyond = func(near grid.SegmentIndex, crossed []grid.SwitchIndex) *statepb.Tag {
		for _, sw := range s.Model.Segments[near].Switches {
			device, fuses := &s.Model.Switches[sw], slices.Clip(crossed)
			feedsFuse := device.Kind == grid.Fuse && device.Segments[grid.From] == near
			if s.isOpenFuse(sw) {
				fuses = append(fuses, sw)
			} else if near == segment && !feedsFuse || device.Remote || !s.IsClosed(sw) {
				continue
			}
			far := device.Across(near)
			if slices.Contains(visited, far) {
				continue
			}
			visited = append(visited, far)
			for _, tag := range s.segmentTags[far] {
				if !slices.ContainsFunc(fuses, func(fuse grid.SwitchIndex) bool { return s.isAttested(tag, fuse) }) {
					return tag
				}
			}
			if tag := searchBeyond(far, fuses); tag != nil {
				return tag
			}
		}
		return nil
	}
	return searchBeyond(segment, nil)
}
