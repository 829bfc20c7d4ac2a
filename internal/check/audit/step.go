package audit

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// The trace does not say exactly when a step joined its plan, or when a plan
// ended. Promise 4 therefore uses two bounds on the time at which a step was
// reached: the earliest possible to judge a claim that the plan is applied, and
// a proved one to judge that this claim is late. Both are forever for a step
// that was never reached, and both match the steps on one switch in order.

// findEarliestReachTimes returns when each step's switch first had the position during the plan.
func (p *planEvidence) findEarliestReachTimes(d *runData, steps []trace.SwitchPosition) []time.Duration {
	return p.matchSteps(d, steps, func(step trace.SwitchPosition, index grid.SwitchIndex, first int) int {
		if failedAt, hasFailed := p.findFailedClose(step); hasFailed {
			first = max(first, d.history.findPeriod(index, failedAt))
		}
		return findMatchingPeriod(d, index, first, step, func(*trace.Record) bool { return true })
	})
}

// findProvedReachTimes returns the time of the plan's own move for each step.
// With no such move, the switch must have had the position once the step had
// been seen, and not through another plan that may have followed this one's end.
func (p *planEvidence) findProvedReachTimes(d *runData, steps []trace.SwitchPosition) []time.Duration {
	runningUntil := p.findLastTimeRunning()
	return p.matchSteps(d, steps, func(step trace.SwitchPosition, index grid.SwitchIndex, first int) int {
		own := findMatchingPeriod(d, index, first, step, func(move *trace.Record) bool { return move != nil && move.Plan == p.id })
		if _, hasFailed := p.findFailedClose(step); own >= 0 || hasFailed {
			return own
		}
		sighting := p.sightings[slices.IndexFunc(p.sightings, func(s *trace.Record) bool { return slices.Contains(s.Steps, step) })]
		first = max(first, d.history.findPeriod(index, sighting.T))
		return findMatchingPeriod(d, index, first, step, func(move *trace.Record) bool {
			return move == nil || move.Cause != trace.CauseCommand || move.T <= runningUntil
		})
	})
}

// findLastTimeRunning returns the last time at which a failed or cancelled plan
// is known not to have ended, or forever for any other plan.
func (p *planEvidence) findLastTimeRunning() time.Duration {
	final := slices.IndexFunc(p.sightings, func(s *trace.Record) bool { return s.State == trace.PlanFailed || s.State == trace.PlanCancelled })
	switch {
	case final < 0:
		return forever
	case final == 0:
		return -forever
	}
	return p.sightings[final-1].T
}

// findFailedClose reports whether the step is a close that the plan tried, and that only ever failed its line test.
func (p *planEvidence) findFailedClose(step trace.SwitchPosition) (failedAt time.Duration, hasFailed bool) {
	failedAt, hasFailed = p.failedTests[step.Switch]
	return failedAt, hasFailed && step.Position == trace.Closed && !slices.ContainsFunc(p.moves, func(move *trace.Record) bool {
		return move.Switch == step.Switch && move.Position == trace.Closed
	})
}

// matchSteps converts the period that match chooses for each step, from first on, to a time. match returns -1 for none.
func (p *planEvidence) matchSteps(d *runData, steps []trace.SwitchPosition, match func(step trace.SwitchPosition, index grid.SwitchIndex, first int) int) []time.Duration {
	times := slices.Repeat([]time.Duration{forever}, len(steps))
	matchedPeriods := map[grid.SwitchIndex]int{}
	for i, step := range steps {
		index := d.model.SwitchByID[step.Switch]
		first, isMatched := matchedPeriods[index]
		if !isMatched {
			first = d.history.findPeriod(index, p.start-1)
		}
		if period := match(step, index, first); period >= 0 {
			times[i], matchedPeriods[index] = max(p.start, d.history.getPeriodStart(index, period)), period
		}
	}
	return times
}

// findMatchingPeriod returns the first period, from first on, that has the step's
// position and began with a move that accepts takes (nil for period 0), or -1.
func findMatchingPeriod(d *runData, index grid.SwitchIndex, first int, step trace.SwitchPosition, accepts func(*trace.Record) bool) int {
	moves := d.history.moves[index]
	for period := first; period <= len(moves); period++ {
		var move *trace.Record
		if period > 0 {
			move = moves[period-1]
		}
		if d.history.getPosition(index, period) == step.Position && accepts(move) {
			return period
		}
	}
	return -1
}
