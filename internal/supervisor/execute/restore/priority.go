package restore

import (
	"cmp"
	"math"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// The first decision of a round gets the capacity that several compete for. After the loss or the
// return of a source, and under an allowance, those can be far too many to be planned together.

// sortByPriority orders such decisions by the highest priority that each restores. The others stay ahead of them.
func (r *Restorer) sortByPriority(decisions []*decision) {
	isRationed := func(d *decision) bool {
		return len(r.Draft.Policy().Allowances) > 0 || slices.ContainsFunc(d.area, func(index grid.SegmentIndex) bool {
			return r.Draft.Segment(index).Origin == statepb.Origin_ORIGIN_SOURCE
		})
	}
	if len(decisions) < 2 || !slices.ContainsFunc(decisions, isRationed) {
		return
	}
	priorities := make(map[*decision]float64, len(decisions))
	for _, d := range decisions {
		if priorities[d] = math.Inf(1); isRationed(d) {
			priorities[d] = d.findHighestPriority()
		}
	}
	slices.SortStableFunc(decisions, func(a, b *decision) int { return cmp.Compare(priorities[b], priorities[a]) })
}

// findHighestPriority returns the highest mean priority among the segments that the closes of d energize, or 0.
func (d *decision) findHighestPriority() (priority float64) {
	for _, index := range listPickups(d.termServices, d.LoadView, d.steps) {
		priority = max(priority, getSegmentPriority(&d.Model.Segments[index]))
	}
	return priority
}
