package restore

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/release"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// Dead areas that could use the same source are planned together when its capacity runs short.

// findBackupSources returns the sources of the live segments that border the area.
func (v *planView) findBackupSources() (sources []grid.SourceIndex) {
	for index, segment := range v.area {
		for _, sw := range v.Model.Segments[segment].Switches {
			if far := v.Model.Switches[sw].Across(segment); !v.Draft.IsDead(far) && !v.segments[index].holdsFault {
				if source := v.FindSource(far); source != grid.None && !slices.Contains(sources, source) {
					sources = append(sources, source)
				}
			}
		}
	}
	return sources
}

// addCompetitors notes that the healthy segments of area, which is sorted, have a use for the capacity of the sources.
// An ordinary lateral is restored only with its anchor, which stands for it.
func (r *Restorer) addCompetitors(sources []grid.SourceIndex, area []grid.SegmentIndex) {
	hasNoUse := func(segment grid.SegmentIndex) bool {
		return !r.Draft.IsDead(segment) || r.Draft.Laterals.Contains(segment) || r.Draft.HoldsKnownFault(segment)
	}
	healthy := slices.DeleteFunc(slices.Clone(area), hasNoUse)
	for _, source := range sources {
		if len(healthy) > 0 && len(subtractSorted(healthy, r.competitors[source])) == 0 {
			continue
		}
		// The lists are sorted and never changed, so that sources can share one.
		others := slices.DeleteFunc(subtractSorted(r.competitors[source], area), hasNoUse)
		if r.competitors[source] = healthy; len(others) > 0 {
			r.competitors[source] = append(others, healthy...)
			slices.Sort(r.competitors[source])
		}
	}
}

// subtractSorted returns a new list of the segments that are not in removed. Both must be sorted.
func subtractSorted(segments, removed []grid.SegmentIndex) (rest []grid.SegmentIndex) {
	for _, segment := range segments {
		for len(removed) > 0 && removed[0] < segment {
			removed = removed[1:]
		}
		if len(removed) == 0 || removed[0] != segment {
			rest = append(rest, segment)
		}
	}
	return rest
}

// findCompetitors returns the dead segments outside area whose plans hold capacity of the sources in a close not yet released.
func (r *Restorer) findCompetitors(sources []grid.SourceIndex, area []grid.SegmentIndex) (competitors []grid.SegmentIndex) {
	holdsCapacity := map[uint64]bool{}
	checkPlan := func(id uint64) bool {
		if _, isKnown := holdsCapacity[id]; !isKnown {
			holdsCapacity[id] = hasWaitingClose(r.Draft.ActivePlan(id))
		}
		return holdsCapacity[id]
	}
	for _, source := range sources {
		for _, segment := range subtractSorted(r.competitors[source], area) {
			if r.Draft.IsDead(segment) && slices.ContainsFunc(r.Draft.PlansServing(segment), checkPlan) {
				competitors = append(competitors, segment)
			}
		}
	}
	return competitors
}

func hasWaitingClose(active *statepb.Plan) bool {
	return active.Purpose == statepb.Purpose_PURPOSE_RESTORATION && active.State == statepb.PlanState_PLAN_STATE_RUNNING &&
		slices.ContainsFunc(active.Steps, func(step *statepb.Step) bool { return step.Close && release.IsWaiting(step) })
}

// wakeCompetitors plans again the areas that lack capacity, and could use what has been freed.
func (r *Restorer) wakeCompetitors() {
	if r.AreAllFeedersDue {
		r.noteAllSources()
	}
	for _, segment := range r.RetaggedSegments {
		r.noteSource(r.getNormalSource(segment))
	}
	r.RetaggedSegments = r.RetaggedSegments[:0]
	slices.Sort(r.FreedSources)
	for _, source := range slices.Compact(r.FreedSources) {
		r.noteSource(source)
		for _, segment := range r.competitors[source] {
			if r.marks[segment].isLimited {
				r.RecheckSegment(segment)
			}
		}
	}
	r.FreedSources = r.FreedSources[:0]
}

// findJointArea returns the area of d and those with which it competes, or nil if it is to be planned by itself.
// Capacity that no released close holds yet then goes to the outage that needs it most.
func (r *Restorer) findJointArea(d *decision) []grid.SegmentIndex {
	if !d.isLimited || r.isBacklogged() || len(d.area) >= maxJointSegments || slices.ContainsFunc(d.area, func(segment grid.SegmentIndex) bool { return !r.Draft.IsDead(segment) }) {
		return nil
	}
	if competitors := r.findCompetitors(d.backups, d.area); len(competitors) > 0 {
		if area := r.findArea(append(competitors, d.area...)); len(area) > len(d.area) && len(area) <= maxJointSegments {
			return area
		}
	}
	return nil
}
