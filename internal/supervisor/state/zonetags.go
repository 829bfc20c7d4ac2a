package state

import (
	"cmp"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/topology"
)

// Only a mark says that a fuse or a manual switch is open. That mark may precede its move, and the crew under a tag may
// not be the one that made it. So a tag blocks its zone across each such open that its own holder has not attested.

// isAttested reports that the holder of tag has attested fuse as open, and that no mark of fuse has followed.
func (s *State) isAttested(tag *statepb.Tag, fuse grid.SwitchIndex) bool {
	return slices.Contains(tag.OpenFuses, int32(fuse)) && s.Switch(fuse).Inferred.GetLogTimeMs() <= tag.AttestedMs
}

// EndOutdatedAttestations removes sw from each tag whose attestation of it a later mark has ended. The time of that
// mark goes with its sighting, so it cannot stand for that.
func (d *Draft) EndOutdatedAttestations(sw grid.SwitchIndex) {
	var ended []*statepb.Tag
	for _, tag := range d.sortedTags {
		if slices.Contains(tag.OpenFuses, int32(sw)) && !d.isAttested(tag, sw) {
			ended = append(ended, tag.CloneVT())
		}
	}
	for _, tag := range ended {
		tag.OpenFuses = slices.DeleteFunc(tag.OpenFuses, func(fuse int32) bool { return fuse == int32(sw) })
		d.PutTag(tag)
	}
}

// isOpenByMark reports a switch with no controller that is recorded as open. A tie counts only while its mark is
// unproved or recent, since open is its normal position.
func (s *State) isOpenByMark(sw grid.SwitchIndex) bool {
	device := &s.Model.Switches[sw]
	return !device.Remote && !s.IsClosed(sw) &&
		(!device.NormallyOpen || s.IsOpenUnproved(sw) || s.Switch(sw).Inferred.GetByPerson())
}

// MayReachTag reports whether a supply on one side of sw counts as reaching the other, for tag.
func (s *State) MayReachTag(tag *statepb.Tag, sw grid.SwitchIndex) bool {
	if s.isOpenByMark(sw) && !s.IsUnsettled(sw) {
		return !s.isAttested(tag, sw)
	}
	return s.MayConduct(sw)
}

// ListReachedTags returns the tags for which MayReachTag lets a supply of segments, which are distinct, go on to the
// tag's own segment. It omits those on segments, and those beyond a switch for which
// mayPass(switch, far side) is false.
func (s *State) ListReachedTags(
	walker *topology.Walker, segments []grid.SegmentIndex, mayPass func(grid.SwitchIndex, grid.SegmentIndex) bool,
) (tags []*statepb.Tag) {
	if len(s.tags) == 0 {
		return nil
	}
	listReached := func(tag *statepb.Tag) []grid.SegmentIndex {
		return walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
			return s.MayReachTag(tag, sw) && mayPass(sw, far)
		}, segments...).Segments[len(segments):]
	}
	for _, segment := range listReached(&statepb.Tag{}) {
		for _, tag := range s.segmentTags[segment] {
			if len(tag.OpenFuses) == 0 || slices.Contains(listReached(tag), segment) {
				tags = append(tags, tag)
			}
		}
	}
	return tags
}

// FindZoneTag returns a tag that blocks segment across a fuse or an open mark, or nil. It prefers a
// do-not-energize tag.
func (s *State) FindZoneTag(segment grid.SegmentIndex) *statepb.Tag {
	if len(s.segmentTags) == 0 {
		return nil
	}
	// Open marks can form a loop, so an attested open on one path to a tag says nothing about the others.
	isReached := func(tag *statepb.Tag) bool {
		return len(tag.OpenFuses) == 0 ||
			s.searchZoneTags(segment, tag, func(other *statepb.Tag) bool { return other == tag }) != nil
	}
	first := s.searchZoneTags(segment, nil, isReached)
	if !first.GetLiveLine() {
		return first
	}
	return cmp.Or(s.searchZoneTags(segment, nil,
		func(tag *statepb.Tag) bool { return !tag.LiveLine && isReached(tag) }), first)
}

// searchZoneTags returns the first tag that isMatch selects beyond the fuses and open marks of segment, or nil.
// It crosses no open that attesting, which may be nil, has attested.
func (s *State) searchZoneTags(
	segment grid.SegmentIndex, attesting *statepb.Tag, isMatch func(*statepb.Tag) bool,
) *statepb.Tag {
	visited := []grid.SegmentIndex{segment}
	for next := 0; next < len(visited); next++ {
		near := visited[next]
		for _, sw := range s.Model.Segments[near].Switches {
			device := &s.Model.Switches[sw]
			feedsFuse := device.Kind == grid.Fuse && device.Segments[grid.From] == near
			isCrossed := (near != segment || feedsFuse) && !device.Remote && s.IsClosed(sw)
			if s.isOpenByMark(sw) {
				isCrossed = attesting == nil || !s.isAttested(attesting, sw)
			}
			far := device.Across(near)
			if !isCrossed || slices.Contains(visited, far) {
				continue
			}
			visited = append(visited, far)
			if index := slices.IndexFunc(s.segmentTags[far], isMatch); index >= 0 {
				return s.segmentTags[far][index]
			}
		}
	}
	return nil
}
