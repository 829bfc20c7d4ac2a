package release

import (
	"slices"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/observe"
	"fenmark.example/fenmark/internal/supervisor/plan"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// OpenBreakerEarly releases the open of sw, the breaker of a source that has outlasted its delay, before its feeder is
// planned. It does nothing unless the breaker's own status shows it dead, any unlogged events show only that loss, and
// the open needs no approval and no wait. Planning handles every other breaker, and every failure.
func (r *Releaser) OpenBreakerEarly(sw grid.SwitchIndex) {
	device, record := &r.Model.Switches[sw], r.Draft.Switch(sw)
	head := device.Segments[r.GetSourceSide(sw).Opposite()]
	isLoggedDead := r.IsLogged(sw) && r.IsDeadSwitch(sw) && r.Links.Link(sw).Status.Live == [2]bool{}
	if !record.Closed || !isLoggedDead && r.FindUnloggedLoss(sw) == nil || record.Inferred != nil || record.Stuck ||
		r.Draft.IsReserved(sw) || len(r.Draft.PlansServing(head)) > 0 || r.FindAwaitedLockout(head) != grid.None ||
		!r.IsOperable(sw) || r.CheckOperable(sw, false, Automatic) != nil || record.RecloseBlock.GetPending() != nil ||
		!r.Contacts.IsReady(sw, 0) {
		return
	}
	served := r.Walker.Walk(func(other grid.SwitchIndex, far grid.SegmentIndex) bool {
		return r.Draft.IsClosed(other) && r.Draft.IsDead(far) == r.Draft.IsDead(head)
	}, head).Segments
	slices.Sort(served)
	opening := r.newPlan(statepb.Purpose_PURPOSE_RESTORATION)
	opening.Steps, opening.Segments = []*statepb.Step{r.newStep(plan.Step{Switch: sw})},
		state.ConvertIndexes[int32](served)
	opening.Incident, opening.FeederId = r.Draft.GetSourceLoss(r.GetBreakerSource(sw)).Incident,
		r.Model.Feeders[device.Heads].ID
	r.putPlan(opening)
	if r.releaseStep(opening, opening.Steps[0]) == nil { // Otherwise advanceRestoration withdraws the step.
		r.Counters["breaker_opened_early"]++
		r.DuePlans.Cancel(opening.Id) // Its result has it advanced.
	}
}

// FinishOpenEarly logs the plan whose only step opens sw as applied, if the newest status of sw shows that its command
// has done so, and reports whether it has. The record of sw stays closed, with that command, until its events are
// logged.
func (r *Releaser) FinishOpenEarly(sw grid.SwitchIndex) bool {
	active, step := r.Draft.FindStep(sw)
	if step == nil || step.Close || step.State != statepb.StepState_STEP_STATE_RELEASED || len(active.Steps) > 1 ||
		active.Purpose != statepb.Purpose_PURPOSE_RESTORATION {
		return false
	}
	pending, status := r.Draft.Switch(sw).Pending, &r.Links.Link(sw).Status
	if result, _ := observe.GetResult(pending, status); result != fieldlink.ResultDone || status.Closed ||
		pending.Epoch != step.Epoch {
		return false
	}
	done := active.CloneVT()
	done.Steps[0].State = statepb.StepState_STEP_STATE_DONE
	r.finishPlan(done)
	return true
}
