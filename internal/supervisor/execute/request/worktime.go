package request

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// DateWork calls perform, which records work on or beside segments that a crew did at the wall time occurredMS. It gives
// that time to each change of supply that perform logs and that no controller senses. No switching depends on it.
func (h *Handler) DateWork(segments []grid.SegmentIndex, occurredMS int64, perform func()) {
	if occurredMS == 0 || occurredMS >= h.Draft.WallMS() {
		perform()
		return
	}
	isManual := func(sw grid.SwitchIndex) bool { return !h.Model.Switches[sw].Remote }
	members := slices.Clone(h.Walker.WalkClosed(isManual, segments...).Segments)
	before := make([]*statepb.Segment, len(members))
	for index, segment := range members {
		before[index] = h.Draft.Segment(segment).CloneVT()
	}
	perform()
	for index, segment := range members {
		switch isDead := h.Draft.IsDead(segment); {
		case isDead == before[index].Dead || h.Model.Segments[segment].Source != grid.None ||
			slices.ContainsFunc(h.Model.Segments[segment].Switches, func(sw grid.SwitchIndex) bool { return !isManual(sw) }):
		case isDead:
			h.Draft.UpdateSegment(segment, func(record *statepb.Segment) {
				if record.OutageOffsetMs == 0 { // Otherwise a passage or a sensor has dated it.
					record.OutageOffsetMs = max(occurredMS, record.LastInterruption.GetEndWallMs()) - record.DeadSinceWallMs
				}
			})
		default:
			endMS := max(occurredMS, h.findLastSupplyMS(segment, before, members))
			h.Draft.UpdateSegment(segment, func(record *statepb.Segment) {
				last := record.LastInterruption.CloneVT()
				last.EndWallMs, last.HasStatedEnd = max(endMS, last.StartWallMs), true
				record.LastInterruption = last
			})
		}
	}
}

// findLastSupplyMS returns the wall time at which the nearest segment on the supply path of segment that was live before
// the work had last regained supply, or 0. before holds the earlier record of each of members.
func (h *Handler) findLastSupplyMS(
	segment grid.SegmentIndex, before []*statepb.Segment, members []grid.SegmentIndex,
) int64 {
	for _, sw := range h.Walker.FindSupplyPath(h.Draft.IsClosed, segment) {
		segment = h.Model.Switches[sw].Across(segment)
		if index := slices.Index(members, segment); index < 0 || !before[index].Dead {
			return h.Draft.Segment(segment).LastInterruption.GetEndWallMs()
		}
	}
	return 0
}
