package audit

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// ReplacementWindow is the most by which another history delays the replacement of a cabinet. The new cabinet's status
// dates that to within its uplink delay, which is under 0.5 s at an operable switch. The rest allows for the client's delay in seeing a close step.
const ReplacementWindow = time.Second

// listErasedTestTimes returns the times within dead at which a line test by the switch onto target could have failed, with
// no record left after the replacement of its cabinet. That needs a plan whose close of the switch can have had no result.
func (r *replay) listErasedTestTimes(index grid.SwitchIndex, target grid.SegmentIndex, dead interval) (times []time.Duration) {
	for _, replacedAt := range r.timeline.switches[index].replacements {
		silentSince := replacedAt
		if noUplink := r.timeline.switches[index].noUplink; noUplink.contains(replacedAt) {
			silentSince = noUplink.getSuffix(replacedAt)[0].start
		}
		if silentSince > dead.end || replacedAt+ReplacementWindow < dead.start {
			continue
		}
		for _, t := range r.listUnansweredCloses(index, interval{silentSince, min(replacedAt+ReplacementWindow, dead.end)}) {
			// An event that the new cabinet has sensed would date the replacement.
			unchanged := interval{min(replacedAt, t), t}
			if t > dead.start && r.keptSupplyState(r.model.Switches[index].Across(target), true, unchanged) && r.keptSupplyState(target, false, unchanged) {
				times = append(times, t)
			}
		}
	}
	return times
}

// listUnansweredCloses returns, for each plan that may have had a close of the switch and did not carry it out, the first and the last time of period at which it was under way.
func (r *replay) listUnansweredCloses(index grid.SwitchIndex, period interval) (times []time.Duration) {
	step := trace.SwitchPosition{Switch: r.model.Switches[index].ID, Position: trace.Closed}
	for id, sightings := range r.timeline.operations.sightings {
		first := slices.IndexFunc(sightings, func(sighting *trace.Record) bool {
			// A plan drops an unanswered close, so one that is first seen with no step may have had this one.
			return sighting.State != trace.PlanProposed && (len(sightings[0].Steps) == 0 || slices.Contains(sighting.Steps, step))
		})
		if first < 0 {
			continue
		}
		start := max(period.start, sightings[first].T)
		end := min(period.end, r.findSightingTime(id, trace.PlanApplied, trace.PlanFailed, trace.PlanCancelled))
		if start <= end && !slices.ContainsFunc(r.records, func(record trace.Record) bool {
			return record.Switch == r.model.Switches[index].ID && record.Plan == id && record.Position != trace.Open
		}) {
			times = append(times, start-TripWindow, end-TripWindow)
		}
	}
	slices.Sort(times)
	return times
}
