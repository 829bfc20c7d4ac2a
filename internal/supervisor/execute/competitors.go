package execute

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// Dead areas that could use the same source are planned together when its capacity runs short.

// findBackupSources returns the sources of the live segments that border area.
func (l *Leader) findBackupSources(area []grid.SegmentIndex) []grid.SourceIndex {
	var sources []grid.SourceIndex
	for _, segment := range area {
		for _, sw := range l.model.Segments[segment].Switches {
			if far := l.model.Switches[sw].Across(segment); !l.draft.IsDead(far) && !l.holdsFault(segment) {
				if source := l.findSource(far); source != grid.None && !slices.Contains(sources, source) {
					sources = append(sources, source)
				}
			}
		}
	}
	return sources
}

// addCompetitors notes that the healthy segments of area, which is sorted, have a use for the capacity of the sources.
func (l *Leader) addCompetitors(sources []grid.SourceIndex, area []grid.SegmentIndex) {
	hasNoUse := func(segment grid.SegmentIndex) bool { return !l.draft.IsDead(segment) || l.holdsFault(segment) }
	healthy := slices.DeleteFunc(slices.Clone(area), hasNoUse)
	for _, source := range sources {
		// The lists are sorted and never changed, so that sources can share one.
		others := slices.DeleteFunc(subtractSorted(l.competitors[source], area), hasNoUse)
		if l.competitors[source] = healthy; len(others) > 0 {
			l.competitors[source] = append(others, healthy...)
			slices.Sort(l.competitors[source])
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
func (l *Leader) findCompetitors(sources []grid.SourceIndex, area []grid.SegmentIndex) []grid.SegmentIndex {
	var competitors []grid.SegmentIndex
	holdsCapacity := map[uint64]bool{}
	checkPlan := func(id uint64) bool {
		if _, isKnown := holdsCapacity[id]; !isKnown {
			holdsCapacity[id] = l.hasWaitingClose(id)
		}
		return holdsCapacity[id]
	}
	for _, source := range sources {
		for _, segment := range subtractSorted(l.competitors[source], area) {
			if l.draft.IsDead(segment) && slices.ContainsFunc(l.draft.PlansServing(segment), checkPlan) {
				competitors = append(competitors, segment)
			}
		}
	}
	return competitors
}

func (l *Leader) hasWaitingClose(id uint64) bool {
	active := l.draft.ActivePlan(id)
	return active.Purpose == statepb.Purpose_PURPOSE_RESTORATION && active.State == statepb.PlanState_PLAN_STATE_RUNNING &&
		slices.ContainsFunc(active.Steps, func(step *statepb.Step) bool { return step.Close && isWaitingStep(step) })
}

// wakeCompetitors plans again the areas that could use capacity freed on source.
func (l *Leader) wakeCompetitors(source grid.SourceIndex) {
	for _, segment := range l.competitors[source] {
		l.wakeSegment(segment)
	}
}
