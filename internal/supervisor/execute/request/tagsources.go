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
	return slices.ContainsFunc(joined.Breakers, func(sw grid.SwitchIndex) bool {
		source := h.GetBreakerSource(sw)
		return h.Draft.IsSourceLost(source) ||
			!h.ProveSourceVoltage(source, h.tagsSeenAt[tag.Id]) && h.hasController(source)
	})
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
