package restore

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/plan"
)

// round is a set of disjoint areas that are decided at the same time, from the same draft. No decision
// sees what the others reserve, so one whose inputs an earlier one has changed is made again.
type round struct {
	areas     [][]grid.SegmentIndex
	isClaimed map[grid.SegmentIndex]bool
}

// addArea claims the segments of area, and marks them as planned. It returns false if another area has claimed any.
func (r *Restorer) addArea(current *round, area []grid.SegmentIndex) bool {
	if slices.ContainsFunc(area, func(segment grid.SegmentIndex) bool { return current.isClaimed[segment] }) {
		return false
	}
	if current.isClaimed == nil {
		current.isClaimed = make(map[grid.SegmentIndex]bool, len(area))
	}
	for _, segment := range area {
		current.isClaimed[segment] = true
		r.MarkPlanned(segment, r.Now)
		r.reviews.Cancel(segment)
		r.backlog.Cancel(segment)
	}
	current.areas = append(current.areas, area)
	return true
}

// decideAreas returns the decisions of a round, in the order of its areas.
func (r *Restorer) decideAreas(current *round) []*decision {
	decisions := make([]*decision, len(current.areas))
	copies := make([]*Restorer, min(len(decisions), len(r.WorkerTools)))
	for worker := range copies {
		shared, releaser, restorer := *r.Term, *r.releaser, *r
		shared.Tools, releaser.Term, restorer.Term, restorer.releaser = r.WorkerTools[worker], &shared, &shared, &releaser
		copies[worker] = &restorer
	}
	r.Workers.RunTasks(len(decisions), func(worker, task int) { decisions[task] = copies[worker].decide(current.areas[task]) })
	for _, d := range decisions {
		d.Term, d.releaser = r.Term, r.releaser
		r.workInStep += d.work
		r.Counters["area_decided"]++
		r.Counters["area_segments_decided"] += uint64(len(d.area))
		r.Counters["planner_run"] += uint64(d.plannerRunCount)
	}
	return decisions
}

// isOutdated reports that applying another decision of the round has changed the area of d, or has
// reserved capacity of a source on which d may reserve some. usedSources lists those sources.
func (r *Restorer) isOutdated(d *decision, usedSources map[grid.SourceIndex]bool) bool {
	return slices.ContainsFunc(d.area, func(segment grid.SegmentIndex) bool { return !r.Draft.IsDead(segment) || r.IsStale(segment) }) ||
		d.reservesCapacity() && slices.ContainsFunc(d.backups, func(source grid.SourceIndex) bool { return usedSources[source] })
}

// reservesCapacity reports that d has a close which no logged plan holds yet.
func (d *decision) reservesCapacity() bool {
	return slices.ContainsFunc(d.steps, func(step plan.Step) bool { return step.Close && !d.Draft.IsReserved(step.Switch) })
}

// applyDecisions applies the decisions of one round in order, and has the outdated ones made again.
func (r *Restorer) applyDecisions(decisions []*decision) {
	usedSources := map[grid.SourceIndex]bool{}
	for _, d := range decisions {
		if r.isOutdated(d, usedSources) {
			r.Counters["decision_outdated"]++
			r.wakeArea(d.area)
			continue
		}
		if d.reservesCapacity() {
			for _, source := range d.backups {
				usedSources[source] = true
			}
		}
		r.applyDecision(d)
	}
}

func (r *Restorer) wakeArea(area []grid.SegmentIndex) {
	for _, segment := range area {
		r.WakeSegment(segment)
	}
}
