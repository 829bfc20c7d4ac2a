package request

import (
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// mayBeSuppliedByEarlierCluster reports an open switch that reaches segment, and that the cluster from before a
// takeover may still close. That cluster lacks tag, so it would restore segment after a trip.
func (h *Handler) mayBeSuppliedByEarlierCluster(tag *statepb.Tag, segment grid.SegmentIndex) bool {
	if h.Draft.Policy().UnprovedTerm == 0 { // The first leader after a takeover sets it.
		return false
	}
	isFound := false
	h.Walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		record := h.Draft.Switch(sw)
		isFound = isFound || state.IsUnfenced(record) && !record.Closed
		return !isFound && h.Model.Segments[far].Source == grid.None && h.Draft.MayReachTag(tag, sw)
	}, segment)
	return isFound
}
