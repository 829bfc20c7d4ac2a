package generate

import (
	"slices"

	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/schedule"
	"fenmark.example/fenmark/internal/sim/seeded"
)

// Fractions of the storm's duration. Of three days, a repair takes about two hours, and a patrol half an hour.
const (
	repairTime = 1.0 / 36
	patrolTime = repairTime / 4
	// The crews are numerous enough to finish at about crewEnd.
	crewEnd = 0.85
	// From then until adviceEnd, they follow the supervisor's advice once in each patrolTime.
	adviceEnd = 0.99
)

// drawCrews sends crews to the faults in the order of their times. A crew tags a permanent fault's segment while it
// works. It visits the place of a temporary one too, which may have blown a fuse. At the end, all returns to normal.
func (w *weather) drawCrews(permanent, temporary []fault) (events []scenario.Event) {
	r := seeded.NewRandom(w.options.Seed, repairStream)
	type job struct {
		fault
		isPermanent bool
		workS       float64
	}
	var jobs []job
	totalS := 0.0
	for index, f := range slices.Concat(permanent, temporary) {
		j := job{f, index < len(permanent), w.durationS * patrolTime}
		if j.isPermanent {
			j.workS = w.durationS * repairTime * r.DrawUniform(0.5, 1.5)
		}
		if r.DrawBool(w.options.RepairShare) {
			jobs, totalS = append(jobs, j), totalS+j.workS
		}
	}
	slices.SortStableFunc(jobs, func(a, b job) int { return compareTimes(a.fault, b.fault) })
	var idleCrews schedule.Queue[struct{}]
	for range 1 + int(totalS/((crewEnd-w.damageEnd)*w.durationS)) {
		idleCrews.Push(0, struct{}{})
	}
	for _, j := range jobs {
		idleAt := idleCrews.NextDeadline()
		idleCrews.PopDue(idleAt)
		j.atS = max(idleAt.Seconds(), j.atS+max(minRepairDelayS, w.durationS*patrolTime))
		if j.isPermanent {
			tag := j.buildEvent(w.model, scenario.Tag)
			tag.ForS = 0.9 * j.workS
			events = append(events, tag)
		}
		j.atS += j.workS
		events = append(events, j.buildEvent(w.model, scenario.Repair))
		idleCrews.Push(scenario.Seconds(j.atS), struct{}{})
	}
	for share := crewEnd; share < adviceEnd; share += patrolTime {
		events = append(events, scenario.Event{
			AtS: share * w.durationS, Type: scenario.Operator, Action: scenario.ActionFollowAdvice,
		})
	}
	for _, feeder := range w.model.Feeders {
		events = append(events, scenario.Event{
			AtS: r.DrawUniform(0.93, 0.96) * w.durationS, Type: scenario.Operator,
			Action: scenario.ActionReturnToNormal, Feeder: feeder.ID,
		})
	}
	return events
}
