package release

import (
	"errors"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// advancePlan releases the steps that are ready, and finishes a plan that has none left.
func (r *Releaser) advancePlan(id uint64) {
	r.waitingPlans.Cancel(id)
	active := r.Draft.ActivePlan(id)
	if active == nil {
		return
	}
	r.cancelUnsuppliedCloses(active)
	r.requestMissingReports(active)
	switch {
	case active.Purpose != statepb.Purpose_PURPOSE_RESTORATION:
		r.expireRequest(active)
		r.advanceSequence(r.Draft.ActivePlan(id))
	case !r.isPlanStale(active):
		r.advanceRestoration(r.updateApproval(active))
	case slices.ContainsFunc(active.Steps, state.IsUnfinished):
		return // The planning of its area, or the end of the outage, has it advanced.
	}
	active = r.Draft.ActivePlan(id)
	switch {
	case !slices.ContainsFunc(active.Steps, state.IsUnfinished):
		r.finishPlan(active)
	case slices.ContainsFunc(active.Steps, func(step *statepb.Step) bool { return IsWaiting(step) && !IsAwaitingApproval(active, step) }):
		r.waitingPlans.Schedule(id, r.Now+term.StepInterval)
	}
}

// isPlanStale reports that the area of a restoration plan is to be planned again.
func (r *Releaser) isPlanStale(active *statepb.Plan) bool {
	return slices.ContainsFunc(active.Segments, func(segment int32) bool { return r.IsStale(grid.SegmentIndex(segment)) })
}

// requestMissingReports polls each switch whose command a sighting has ended, and whose step still waits for its own report.
func (r *Releaser) requestMissingReports(active *statepb.Plan) {
	for _, step := range active.Steps {
		if sw := grid.SwitchIndex(step.Switch); step.State == statepb.StepState_STEP_STATE_RELEASED && r.Draft.Switch(sw).Pending == nil {
			r.Contacts.RequestStatus(sw, 0, false)
		}
	}
}

// advanceRestoration releases every step that is ready, in parallel.
func (r *Releaser) advanceRestoration(active *statepb.Plan) {
	isNeeded := !active.Cancelled && slices.ContainsFunc(active.Segments, func(segment int32) bool { return r.Draft.IsDead(grid.SegmentIndex(segment)) })
	blocked, awaitsStatus := grid.SwitchIndex(grid.None), false
	for _, step := range active.Steps {
		sw := grid.SwitchIndex(step.Switch)
		switch {
		case !IsWaiting(step):
		case !step.Close && (!r.Draft.MayBeClosed(sw) || IsAwaitingApproval(active, step) && r.isOpenUnverified(sw)):
			r.setStepState(sw, statepb.StepState_STEP_STATE_DONE, "")
		case !isNeeded || !step.Close && !r.IsDeadSwitch(sw):
			r.withdrawStep(sw)
		case IsAwaitingApproval(active, step):
		case r.deferOutdatedClose(active, sw):
			awaitsStatus = true
		default:
			err := r.releaseStep(active, step)
			awaitsStatus = awaitsStatus || errors.Is(err, errAwaitingStatus)
			if err != nil && !slices.Contains(transientErrors, err) {
				blocked = sw
			}
		}
	}
	if (blocked != grid.None || !awaitsStatus) && r.isBlockedTooLong(active.Id, blocked != grid.None) {
		r.Counters["close_blocked"]++
		r.avoidSwitch(blocked)
	}
}

// advanceSequence releases the next step of an ordered plan. If the plan cannot go
// on, it is cancelled, and restoration picks up whatever it has interrupted.
func (r *Releaser) advanceSequence(active *statepb.Plan) {
	index := findNextStep(active)
	if index > 0 && isFailed(active.Steps[index]) {
		r.preventRepeat(active)
	}
	if index < 0 || !slices.ContainsFunc(active.Steps, IsWaiting) {
		return
	}
	step := active.Steps[index]
	sw := grid.SwitchIndex(step.Switch)
	switch {
	case isFailed(step) || active.Cancelled || len(active.Steps) > 1 && r.IsStalled(active):
		r.cancelSequence(active, "an earlier step failed, or a controller is silent")
	case r.isReturnWithdrawn(active):
		r.cancelSequence(active, "the return to normal no longer covers the switches")
	case !IsWaiting(step):
	case step.Close && r.Draft.IsClosed(sw) || !step.Close && !r.Draft.MayBeClosed(sw):
		r.setStepState(sw, statepb.StepState_STEP_STATE_DONE, "")
	case r.isReturnRestoringThroughTie(active):
		r.cancelSequence(active, "the close would now restore load through a tie")
	default:
		var err error
		startsRetest := step.UnderLoad && active.Purpose == statepb.Purpose_PURPOSE_RETEST
		if startsRetest {
			err = r.prepareRetest(active)
		} else if step.UnderLoad && index+1 < len(active.Steps) {
			err = r.prepareTransfer(active, sw, grid.SwitchIndex(active.Steps[index+1].Switch))
		}
		if err == nil {
			err = r.releaseStep(active, step)
		}
		if err == nil && startsRetest && step.Epoch == 0 {
			r.recordInterruptions(active)
		}
		// Contact is renewed more often than BlockedTimeout, so waiting for it must not restart that timeout.
		// The verification of sw after an unproved election takes longer, and would delay a restoration too.
		isAwaited := index > 0 && (isAwaitingReports(err) || r.Draft.Switch(sw).Unverified)
		if !errors.Is(err, errAwaitingStatus) && !isAwaited &&
			r.isBlockedTooLong(active.Id, err != nil) {
			r.cancelSequence(active, err.Error())
		}
	}
}

// isAwaitingReports reports a refusal that lasts only until the controllers have reported an outage, or are silent. The
// close that would end the interruption of a cancelled plan needs the same reports.
func isAwaitingReports(err error) bool {
	refusal, isRefusal := errors.AsType[*estimate.Refusal](err)
	return isRefusal && (refusal.Verdict == estimate.Pending || refusal.Verdict == estimate.Provisional)
}

// findNextStep returns the index of the step that an ordered plan waits for, or -1. Consecutive dead closes travel in
// parallel.
func findNextStep(active *statepb.Plan) int {
	first := slices.IndexFunc(active.Steps, func(step *statepb.Step) bool { return !isDone(step) })
	for index := first; first >= 0 && index < len(active.Steps) && active.Steps[index].Dead; index++ {
		if step := active.Steps[index]; IsWaiting(step) || isFailed(step) {
			return index
		}
	}
	return first
}

// cancelSequence cancels an ordered plan.
func (r *Releaser) cancelSequence(active *statepb.Plan, reason string) {
	r.CancelPlan(active.Id, reason)
	if isDone(active.Steps[0]) {
		r.preventRepeat(active)
	}
}

// preventRepeat keeps an ordered plan that has interrupted customers in vain from being tried again at once.
func (r *Releaser) preventRepeat(active *statepb.Plan) {
	r.WithdrawReturnsAt(active)
	if active.Purpose == statepb.Purpose_PURPOSE_TRANSFER {
		r.FailedTransfers = append(r.FailedTransfers, state.ConvertIndexes[grid.SegmentIndex](active.Segments)...)
	}
}

func (r *Releaser) isBlockedTooLong(id uint64, isBlocked bool) bool {
	since, wasBlocked := r.blockedSince[id]
	switch {
	case isBlocked && !wasBlocked:
		r.blockedSince[id] = r.Now
	case !isBlocked || r.Now-since >= term.BlockedTimeout+r.Progress.CommitLatency:
		delete(r.blockedSince, id)
		return isBlocked
	}
	return false
}

// stallRoundTrips extends a brief silence on a slow radio, whose round trips vary by seconds.
const stallRoundTrips = 3

// IsStalled reports that a plan waits for a silent controller, other than in a brief silence that it outlasts.
func (r *Releaser) IsStalled(active *statepb.Plan) bool {
	return slices.ContainsFunc(active.Steps, func(step *statepb.Step) bool {
		sw := grid.SwitchIndex(step.Switch)
		timeout := term.BlockedTimeout + stallRoundTrips*r.Links.RoundTrip(sw)
		return state.IsUnfinished(step) && r.Contacts.IsSilent(sw) &&
			(!outlastsBriefSilence(active, step) || r.Now-r.Contacts.GetSilentSince(sw) >= timeout)
	})
}

// outlastsBriefSilence reports that active may have interrupted customers, and waits for the controller of step.
// A retest waits for any, since its search has few interruptions. A transfer and a return to normal wait only for
// the switch that they open, since the restoration that follows a cancellation may undo that open.
func outlastsBriefSilence(active *statepb.Plan, step *statepb.Step) bool {
	switch active.Purpose {
	case statepb.Purpose_PURPOSE_RETEST:
		return !IsWaiting(active.Steps[0])
	case statepb.Purpose_PURPOSE_TRANSFER, statepb.Purpose_PURPOSE_RETURN_TO_NORMAL:
		return step.UnderLoad && !IsWaiting(step)
	default:
		return false
	}
}
