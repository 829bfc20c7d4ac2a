package audit

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// ReplacementWindow is the most by which another history delays the replacement of a cabinet, which no switch senses.
// The new cabinet's first status is due within it.
const ReplacementWindow = maxStatusAge

// listErasedTestTimes returns the times within dead at which a line test by the switch onto target could have failed, with
// no record left after the replacement of its cabinet. That needs a plan whose close of the switch can have had no result.
func (r *replay) listErasedTestTimes(index grid.SwitchIndex, target grid.SegmentIndex, dead interval) (times []time.Duration) {
	for _, replacedAt := range r.timeline.switches[index].replacements {
		silentSince := replacedAt
		if noUplink := r.timeline.switches[index].noUplink; noUplink.contains(replacedAt) {
			silentSince = noUplink.getSuffix(replacedAt)[0].start
		}
		for _, t := range r.listUnansweredCloses(index, target, interval{silentSince, min(replacedAt+ReplacementWindow, dead.end)}) {
			// An event that the new cabinet has sensed would date the replacement.
			unchanged := interval{min(replacedAt, t), t}
			if t > dead.start && r.keptSupplyState(r.model.Switches[index].Across(target), true, unchanged) && r.keptSupplyState(target, false, unchanged) {
				times = append(times, t)
			}
		}
	}
	return times
}

// listUnansweredCloses returns, for each plan that may serve target and carried out no close of the switch, the first and the last time of period at which it was under way.
func (r *replay) listUnansweredCloses(index grid.SwitchIndex, target grid.SegmentIndex, period interval) (times []time.Duration) {
	for id, sightings := range r.timeline.operations.sightings {
		first := slices.IndexFunc(sightings, func(sighting *trace.Record) bool { return r.mayServe(sighting, target) })
		if first < 0 || slices.ContainsFunc(r.records, func(record trace.Record) bool {
			return record.Switch == r.model.Switches[index].ID && record.Plan == id && record.Position != trace.Open
		}) {
			continue
		}
		start := max(period.start, sightings[first].T)
		if end := min(period.end, r.findSightingTime(id, trace.PlanApplied, trace.PlanFailed, trace.PlanCancelled)); start <= end {
			times = append(times, start-TripWindow, end-TripWindow)
		}
	}
	slices.Sort(times)
	return times
}

// mayServe reports a sighting of a started plan with a step on the feeder of target, or with no step.
// A plan drops an unanswered close, possibly before the client has seen it.
func (r *replay) mayServe(sighting *trace.Record, target grid.SegmentIndex) bool {
	return sighting.State != trace.PlanProposed && (len(sighting.Steps) == 0 || slices.ContainsFunc(sighting.Steps, func(step trace.SwitchPosition) bool {
		return slices.ContainsFunc(r.model.Switches[r.model.SwitchByID[step.Switch]].Segments[:], func(side grid.SegmentIndex) bool {
			return r.model.Segments[side].Feeder == r.model.Segments[target].Feeder
		})
	}))
}
