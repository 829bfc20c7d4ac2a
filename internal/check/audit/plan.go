package audit

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/runfile/trace"
)

// appliedLimit is how long after its last step a plan must be seen as applied.
const appliedLimit = 5 * time.Second

// promptReportTime is how soon after a move its report must be sent for its delay to count, and
// the part of that delay which appliedLimit allows for.
const promptReportTime = 500 * time.Millisecond

// planEvidence is all that the trace says about one plan.
type planEvidence struct {
	id        string
	sightings []*trace.Record
	moves     []*trace.Record
	// failedTests gives the time of the plan's last failed line test at each switch.
	failedTests map[string]time.Duration
	// start is the earliest time at which the plan is known to have existed.
	start time.Duration
}

// checkPlans checks promise 4.
func checkPlans(d *runData) {
	var plans []*planEvidence
	byID := map[string]*planEvidence{}
	delayedReports := map[string][]*trace.Record{}
	getPlan := func(id string, t time.Duration) *planEvidence {
		p := byID[id]
		if p == nil {
			p = &planEvidence{id: id, start: t, failedTests: map[string]time.Duration{}}
			byID[id], plans = p, append(plans, p)
		}
		p.start = min(p.start, t)
		return p
	}
	for i := range d.records {
		switch record := &d.records[i]; {
		case record.Type == trace.TypePlan:
			p := getPlan(record.ID, record.T)
			p.sightings = append(p.sightings, record)
		case record.Type == trace.TypeReportDelayed:
			delayedReports[record.Switch] = append(delayedReports[record.Switch], record)
		case record.Type == trace.TypeLineTestFailed && !record.Reclose:
			getPlan(record.Plan, record.T).failedTests[record.Switch] = record.T
		case record.Type != trace.TypeSwitch || record.Cause != trace.CauseCommand:
		case record.Plan == "":
			d.summary.addViolation(AppliedMeansDone, record.T, []string{record.Switch}, "switch %q moved by a command that names no plan", record.Switch)
		default:
			p := getPlan(record.Plan, min(record.CommandT, record.T))
			p.moves = append(p.moves, record)
		}
	}
	for _, p := range plans {
		p.checkMoves(d)
		p.checkSightings(d)
		p.checkAppliedInTime(d, delayedReports)
	}
}

// mayLoseCommittedEntry reports that a replica lost its disk within period, and that the majority was lost within period while it was down. Commands wait for no witness, so a plan can be lost then.
func (d *runData) mayLoseCommittedEntry(period interval) bool {
	return slices.ContainsFunc(d.timeline.failures, func(f failure) bool {
		return f.losesEntries() && f.start >= period.start && f.start <= period.end && d.timeline.majority.lost.overlaps(f.start, min(f.end, period.end))
	})
}

// checkMoves requires each commanded move among the plan's steps, once the client has had time to see them.
func (p *planEvidence) checkMoves(d *runData) {
	for _, move := range p.moves {
		step := trace.SwitchPosition{Switch: move.Switch, Position: move.Position}
		if slices.ContainsFunc(p.sightings, func(s *trace.Record) bool { return slices.Contains(s.Steps, step) }) {
			continue
		}
		isFinal := len(p.sightings) > 0 && p.sightings[len(p.sightings)-1].State == trace.PlanApplied
		dueAt := d.timeline.majority.unreachable.findGapEnd(move.T, appliedLimit)
		admittedAt := d.getAdmissionTime(d.model.SwitchByID[move.Switch], move)
		if !isFinal && (dueAt >= d.end || d.mayLoseCommittedEntry(interval{admittedAt, dueAt})) {
			continue
		}
		problem := "which has no such step"
		if len(p.sightings) == 0 {
			problem = "which the client never saw"
		}
		d.summary.addViolation(AppliedMeansDone, move.T, []string{move.Switch, p.id}, "switch %q moved to %s for plan %s, %s", move.Switch, move.Position, p.id, problem)
	}
}

func (p *planEvidence) checkSightings(d *runData) {
	var applied *trace.Record
	for _, sighting := range p.sightings {
		if sighting.State == trace.PlanApplied {
			applied = sighting
			p.checkStepsReached(d, sighting)
		} else if applied != nil || sighting.State == trace.PlanLost {
			d.summary.addViolation(AppliedMeansDone, sighting.T, []string{p.id}, "plan %s was seen as %s after it was applied", p.id, sighting.State)
			return
		}
	}
}

func (p *planEvidence) checkStepsReached(d *runData, sighting *trace.Record) {
	for i, reachedAt := range p.findEarliestReachTimes(d, sighting.Steps) {
		if step := sighting.Steps[i]; reachedAt > sighting.T && !p.wasUndoneUnseen(d, step, sighting.T) {
			d.summary.addViolation(AppliedMeansDone, sighting.T, []string{p.id, step.Switch},
				"plan %s was seen as applied, but switch %q had not reached position %s", p.id, step.Switch, step.Position)
		}
	}
}

// wasUndoneUnseen excuses a step that may have been reached and undone before the
// plan's first sighting: by or after a crew's move, or, if the plan moved nothing itself, by a later plan.
func (p *planEvidence) wasUndoneUnseen(d *runData, step trace.SwitchPosition, seenAt time.Duration) bool {
	index := d.model.SwitchByID[step.Switch]
	period := d.history.findPeriod(index, p.start)
	if period == 0 {
		return false
	}
	last := d.history.moves[index][period-1]
	hasMoved := len(p.moves) > 0 && p.moves[0].T <= seenAt
	mayBeDuringPlan := func(t time.Duration) bool {
		return d.timeline.majority.unreachable.findGapEnd(t, appliedLimit) >= p.start
	}
	if period > 1 {
		if reaching := d.history.moves[index][period-2]; reaching.Cause == trace.CauseManual && mayBeDuringPlan(reaching.T) {
			return true
		}
	}
	return (last.Cause == trace.CauseCommand && !hasMoved || last.Cause == trace.CauseManual) && mayBeDuringPlan(last.T)
}

// checkAppliedInTime applies the 5 s rule to the plan's latest steps. delayedReports lists those records by switch.
func (p *planEvidence) checkAppliedInTime(d *runData, delayedReports map[string][]*trace.Record) {
	sightings := slices.DeleteFunc(slices.Clone(p.sightings), func(s *trace.Record) bool { return s.State == trace.PlanLost })
	if len(sightings) == 0 || len(sightings[len(sightings)-1].Steps) == 0 {
		return
	}
	steps := sightings[len(sightings)-1].Steps
	reachTimes := p.findProvedReachTimes(d, steps)
	reachedAt, appliedAt, abandonedAt := slices.Max(reachTimes), forever, forever
	for i, sighting := range sightings {
		if i > 0 && !slices.Equal(sighting.Steps, sightings[i-1].Steps) {
			reachedAt = max(reachedAt, min(sighting.T, p.findAmendmentBound(d, sightings[i-1].Steps, sighting.Steps)))
		}
		switch sighting.State {
		case trace.PlanApplied:
			appliedAt = min(appliedAt, sighting.T)
		case trace.PlanFailed, trace.PlanCancelled:
			abandonedAt = min(abandonedAt, sighting.T)
		}
	}
	deadline := d.timeline.unsecured.findGapEnd(reachedAt, appliedLimit)
	for i, step := range steps {
		if excess := d.measureExcessDelay(delayedReports[step.Switch], reachTimes[i]); excess > 0 {
			deadline = max(deadline, d.timeline.unsecured.findGapEnd(reachTimes[i], appliedLimit)+excess)
		}
	}
	if abandonedAt < reachedAt || appliedAt <= deadline || deadline >= d.end {
		return
	}
	for _, step := range steps {
		if d.timeline.switches[d.model.SwitchByID[step.Switch]].inoperable.overlaps(p.start, deadline) {
			return
		}
	}
	d.summary.addViolation(AppliedMeansDone, deadline, []string{p.id}, "every step of plan %s was reached at t=%.3f, but it was not seen as applied within %g s (last seen as %s)",
		p.id, reachedAt.Seconds(), appliedLimit.Seconds(), sightings[len(sightings)-1].State)
}

// measureExcessDelay returns by how much a radio worse than the reference has delayed the report
// of a move at movedAt beyond promptReportTime. reports are the delayed ones of its switch.
func (d *runData) measureExcessDelay(reports []*trace.Record, movedAt time.Duration) (excess time.Duration) {
	for _, report := range reports {
		if report.SentT >= movedAt && report.SentT <= movedAt+promptReportTime &&
			!d.hasReferenceRadio(d.model.SwitchByID[report.Switch]) {
			excess = max(excess, report.Delay-promptReportTime)
		}
	}
	return excess
}

// findAmendmentBound returns until when the steps that an amendment removed kept the plan from being done.
func (p *planEvidence) findAmendmentBound(d *runData, before, after []trace.SwitchPosition) time.Duration {
	bound := p.start
	for i, reachedAt := range p.findProvedReachTimes(d, before) {
		if !slices.Contains(after, before[i]) {
			bound = max(bound, reachedAt)
		}
	}
	return bound
}
