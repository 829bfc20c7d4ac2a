package restore

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/plan"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/topology"
)

const (
	// maxJointSegments bounds the area that shared plans and competition for capacity make of separate outages. In a dense
	// blackout, each would otherwise absorb every outage that it touches. journal/runtime-overload.md has the measurements.
	maxJointSegments = 256
)

// isIsolatedFault reports a known fault that open switches enclose. Ordinary laterals are enclosed with their anchor.
func isIsolatedFault(t *term.Data, segment grid.SegmentIndex) bool {
	isEnclosed := func(faulted grid.SegmentIndex, switches []grid.SwitchIndex) bool {
		return t.Draft.HoldsKnownFault(faulted) && !slices.ContainsFunc(switches, t.Draft.MayBeClosed)
	}
	anchor := t.Draft.Laterals.GetAnchor(segment)
	return isEnclosed(anchor, t.Draft.Laterals.ListOuterSwitches(t.Model, anchor)) ||
		anchor != segment && isEnclosed(segment, t.Model.Segments[segment].Switches)
}

// findJoinedDead returns seeds and the dead segments that any switches join to them, short of an isolated fault, in ascending order.
// If those are too many, or planning is behind, it crosses no open switch between two incidents. Each incident is then
// planned by itself, and can use a neighbour's supply once that has been restored.
func (r *Restorer) findJoinedDead(seeds []grid.SegmentIndex) []grid.SegmentIndex {
	isJoined := func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		device := &r.Model.Switches[sw]
		return r.Draft.IsDead(far) && (r.Draft.Laterals.ContainsSwitch(device) && r.Draft.IsClosed(sw) ||
			!isIsolatedFault(r.Data, far) && !isIsolatedFault(r.Data, device.Across(far)))
	}
	var joined topology.Component
	isWhole := !r.isBacklogged()
	if isWhole {
		joined, isWhole = r.Walker.WalkAtMost(plan.MaxJoinedSegments, isJoined, seeds...)
	}
	if !isWhole {
		joined.Segments = r.Draft.ListOutageSegments(r.Walker, isJoined, seeds...)
	}
	slices.Sort(joined.Segments)
	return joined.Segments
}

// mayNeedRetest reports a dead segment that holds no known fault, and has an open switch with no line test.
func (r *Restorer) mayNeedRetest(segment grid.SegmentIndex) bool {
	return r.Draft.IsDead(segment) &&
		slices.ContainsFunc(r.Draft.Laterals.ListOuterSwitches(r.Model, segment), func(sw grid.SwitchIndex) bool {
			return r.Model.Switches[sw].Remote && !r.Draft.IsClosed(sw) && !r.MayTestLine(sw)
		}) && !r.Draft.HoldsKnownFault(segment)
}

// listSharedSuspects returns the segments outside area that may need a retest for the same failed test as one in it.
// Planned apart, each would cost the same customers an interruption.
func (r *Restorer) listSharedSuspects(area []grid.SegmentIndex) (shared []grid.SegmentIndex) {
	var seen []uint64
	for _, segment := range area {
		if !r.mayNeedRetest(segment) {
			continue
		}
		for _, test := range r.Draft.FailedTestsOf(segment) {
			if slices.Contains(seen, test.Id) {
				continue
			}
			seen = append(seen, test.Id)
			for _, member := range state.ConvertIndexes[grid.SegmentIndex](test.Segments) {
				if _, isInArea := slices.BinarySearch(area, member); !isInArea && r.mayNeedRetest(member) {
					shared = append(shared, member)
				}
			}
		}
	}
	return shared
}

// findArea returns the dead segments that any switches, a shared plan or a shared retest join to seeds, in ascending
// order.
func (r *Restorer) findArea(seeds []grid.SegmentIndex) []grid.SegmentIndex {
	for {
		area := r.findJoinedDead(seeds)
		seeds = append(slices.Clip(area), r.listSharedSuspects(area)...)
		var seen []uint64
		for _, segment := range area {
			for _, id := range r.Draft.PlansServing(segment) {
				if slices.Contains(seen, id) {
					continue
				}
				seen = append(seen, id)
				for _, served := range r.Draft.ActivePlan(id).Segments {
					if _, isInArea := slices.BinarySearch(area, grid.SegmentIndex(served)); !isInArea && r.Draft.IsDead(grid.SegmentIndex(served)) {
						seeds = append(seeds, grid.SegmentIndex(served))
					}
				}
			}
		}
		if len(seeds) == len(area) {
			return area
		}
	}
}
