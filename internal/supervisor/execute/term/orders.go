package term

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// WakeAroundOrder wakes the dead areas that order may bind: those at its segments and switches, and those beside
// each source on which it may reserve load. The areas that watch one of those sources are reviewed.
func (t *Term) WakeAroundOrder(order *statepb.Order) {
	starts := state.ConvertIndexes[grid.SegmentIndex](order.Segments)
	for _, step := range order.Steps {
		starts = append(starts, t.Model.Switches[step.Switch].Segments[:]...)
	}
	reach := t.Walker.WalkClosed(func(sw grid.SwitchIndex) bool {
		return t.Draft.IsClosed(sw) || t.Draft.IsOrdered(sw) || t.Draft.IsOpenUnproved(sw) || t.Draft.IsReserved(sw)
	}, starts...)
	var buses []grid.SegmentIndex
	for _, segment := range reach.Segments {
		for _, sw := range t.Model.Segments[segment].Switches {
			t.WakeSwitch(sw)
			if source := t.GetBreakerSource(sw); source != grid.None {
				buses = append(buses, t.Model.Sources[source].Segment)
			}
		}
	}
	slices.Sort(buses)
	for _, bus := range slices.Compact(buses) {
		t.WakeSupplied(bus)
		t.FreedSources = append(t.FreedSources, t.Model.Segments[bus].Source)
	}
}
