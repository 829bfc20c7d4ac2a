package request

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// mayHaveLostSource reports that no open switch separates segment from some source which is lost, or for which no
// reading since the placing of tag shows voltage. A loss is reported late, so silence about one proves nothing.
func (h *Handler) mayHaveLostSource(tag *statepb.Tag, segment grid.SegmentIndex) bool {
	if h.Draft.IsLostSourceSegment(segment) {
		return true
	}
	joined := h.Walker.WalkClosed(func(sw grid.SwitchIndex) bool { return h.Draft.MayReachTag(tag, sw) }, segment)
	if !joined.IsSupplied() {
		return h.awaitsReadingsAcrossMarks(tag, slices.Clone(joined.Segments))
	}
	return slices.ContainsFunc(joined.Breakers, func(sw grid.SwitchIndex) bool {
		source := h.GetBreakerSource(sw)
		return h.Draft.IsSourceLost(source) ||
			!h.ProveSourceVoltage(source, h.tagsSeenAt[tag.Id]) && h.hasController(source)
	})
}

// awaitsReadingsAcrossMarks is mayHaveLostSource for the segments of a tag that the record joins to no source.
// An open mark may precede its move, which no reading shows while the source beyond it is lost. So the tag waits for
// that source, and then for a reading from each side of the mark, unless the controllers there are silent.
func (h *Handler) awaitsReadingsAcrossMarks(tag *statepb.Tag, segments []grid.SegmentIndex) (isAwaited bool) {
	breakers := h.Walker.WalkClosed(func(sw grid.SwitchIndex) bool {
		return h.Draft.MayReachTag(tag, sw) || h.Draft.IsUnattestedOpenMark(tag, sw)
	}, segments...).Breakers
	if len(breakers) == 0 {
		return false
	}
	since := h.tagsSeenAt[tag.Id]
	for _, breaker := range slices.Clone(breakers) {
		source := h.GetBreakerSource(breaker)
		if h.Draft.IsSourceLost(source) {
			delete(h.tagsSeenAt, tag.Id) // Only readings that follow the return count.
			return true
		}
		isAwaited = !h.ProveSourceVoltage(source, since) && !h.Contacts.IsSilent(breaker) || isAwaited
	}
	var sensors []grid.SwitchIndex
	for _, segment := range segments {
		sensors = append(sensors, h.Model.Segments[segment].Switches...)
	}
	sensors = slices.DeleteFunc(sensors, h.Contacts.IsSilent)
	if slices.ContainsFunc(sensors, func(sw grid.SwitchIndex) bool {
		return h.Links.Link(sw).SampledAfter > since+h.Settings.SenseTime
	}) {
		return isAwaited
	}
	for _, sw := range sensors {
		h.Contacts.RequestStatus(sw, max(0, since+h.Settings.SenseTime-h.Now), false)
	}
	return isAwaited || len(sensors) > 0
}

// hasController reports that some controller which has ever reported could sense the voltage of source.
func (h *Handler) hasController(source grid.SourceIndex) bool {
	supplied := h.Walker.ListSuppliedSegments(h.Draft.IsClosed, h.Model.Sources[source].Segment)
	return slices.ContainsFunc(supplied, func(segment grid.SegmentIndex) bool {
		return slices.ContainsFunc(h.Model.Segments[segment].Switches, func(sw grid.SwitchIndex) bool {
			return h.Draft.Switch(sw).Boot != 0
		})
	})
}
