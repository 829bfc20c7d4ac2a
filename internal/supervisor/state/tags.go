package state

import (
	"cmp"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// tagList is ascending by id.
type tagList []*statepb.Tag

func (l tagList) findIndex(id uint64) int {
	index, _ := slices.BinarySearchFunc(l, id, func(tag *statepb.Tag, id uint64) int { return cmp.Compare(tag.Id, id) })
	return index
}

func (l tagList) addTag(tag *statepb.Tag) tagList { return slices.Insert(l, l.findIndex(tag.Id), tag) }

func (l tagList) removeTag(tag *statepb.Tag) tagList {
	index := l.findIndex(tag.Id)
	return slices.Delete(l, index, index+1)
}

func cloneTagLists[Key comparable](lists map[Key]tagList) map[Key]tagList {
	clone := make(map[Key]tagList, len(lists))
	for key, list := range lists {
		clone[key] = slices.Clone(list)
	}
	return clone
}

// updateTagLists applies update to each list that covers tag.
func (s *State) updateTagLists(tag *statepb.Tag, update func(tagList, *statepb.Tag) tagList) {
	s.sortedTags = update(s.sortedTags, tag)
	if sw := grid.SwitchIndex(tag.Switch); tag.Bus == grid.None {
		s.switchTags[sw] = update(s.switchTags[sw], tag)
	} else {
		segment := s.Model.Buses[tag.Bus].Segment
		s.segmentTags[segment] = update(s.segmentTags[segment], tag)
	}
}

// ListSegmentTags returns the do-not-energize tags of segment in order of id. The result is valid until the next change of a tag.
func (s *State) ListSegmentTags(segment grid.SegmentIndex) []*statepb.Tag {
	return slices.Clip(s.segmentTags[segment])
}

// ListSwitchTags is ListSegmentTags for the do-not-operate tags of sw.
func (s *State) ListSwitchTags(sw grid.SwitchIndex) []*statepb.Tag {
	return slices.Clip(s.switchTags[sw])
}

// CountTagReasonBytes returns the total length of the tags' reasons.
func (s *State) CountTagReasonBytes() int { return s.tagReasonBytes }
