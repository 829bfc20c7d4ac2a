package restore

import (
	"cmp"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/release"
	"fenmark.example/fenmark/internal/supervisor/plan"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// No signal says that a stuck mechanism is free again, so it is retried. Retries come after every
// other way to restore load, take turns, and leave a pause in which a transfer can start.

// planPickups returns the best plan that needs no stuck switch or, if that restores nothing, one that retries those which have waited longest.
func (v *planView) planPickups(options plan.Options) plan.Result {
	v.postponed = v.listStuckSwitches()
	result := v.planWithFewShots(options)
	isPausing := slices.ContainsFunc(v.postponed, func(sw grid.SwitchIndex) bool {
		return !v.Draft.IsClosed(sw) && v.Now < v.releaser.GetRetryPauseEnd(sw)
	})
	for !isPausing && !v.avoidsTies && len(result.Steps) == 0 && len(v.postponed) > 0 {
		v.postponed = v.postponed[1:]
		if retry := v.planWithFewShots(options); !v.isAutomaticOnly || !v.displacesProposal(retry.Steps) {
			result = retry
		}
	}
	v.postponed = nil
	return result
}

// displacesProposal reports that steps would energize a segment whose plan is proposed, or has yet to release an approved step.
func (v *planView) displacesProposal(steps []plan.Step) bool {
	isProposed := func(id uint64) bool {
		active := v.Draft.ActivePlan(id)
		return active.GetState() == statepb.PlanState_PLAN_STATE_PROPOSED ||
			slices.ContainsFunc(active.GetSteps(), func(step *statepb.Step) bool { return step.Approved && release.IsWaiting(step) })
	}
	for _, segments := range v.iteratePickups(steps) {
		if slices.ContainsFunc(segments, func(segment grid.SegmentIndex) bool {
			return slices.ContainsFunc(v.Draft.PlansServing(segment), isProposed)
		}) {
			return true
		}
	}
	return false
}

// listStuckSwitches returns those around the area, with the open ones whose controller's disk has failed, in the order of their last attempts.
func (v *planView) listStuckSwitches() (stuck []grid.SwitchIndex) {
	for _, segment := range v.area {
		for _, sw := range v.listOuterSwitches(segment) {
			if v.Draft.HasDefect(sw, !v.Draft.IsClosed(sw)) && !slices.Contains(stuck, sw) {
				stuck = append(stuck, sw)
			}
		}
	}
	slices.SortStableFunc(stuck, func(a, b grid.SwitchIndex) int {
		return cmp.Compare(v.releaser.GetRetryPauseEnd(a), v.releaser.GetRetryPauseEnd(b))
	})
	return stuck
}

// retryStuckOpens opens the stuck switches that only other stuck or inoperable ones separate from zone. Each would
// otherwise get a plan of its own, after the retry of the one before it has failed.
func (v *planView) retryStuckOpens(zone []grid.SegmentIndex) {
	v.Walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		if !v.Draft.IsDead(far) || !v.Draft.IsClosed(sw) {
			return false
		}
		if !v.Draft.Switch(sw).Stuck {
			return v.IsClosed(sw) && !v.CanOpen(sw)
		}
		if v.IsClosed(sw) && v.CanOpen(sw) {
			v.addSteps(plan.Step{Switch: sw})
		}
		return true
	}, zone...)
}

// isFirstAttempt reports a step that is no retry of a failed switch.
func (v *planView) isFirstAttempt(step plan.Step) bool {
	return v.releaser.GetRetryTime(step.Switch) == 0
}
