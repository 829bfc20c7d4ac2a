package release

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/plan"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// OpenBreakerEarly releases the open of sw, the breaker of a source that has outlasted its delay, before its feeder is
// planned. It does nothing unless the breaker's own status shows it dead, any unlogged events show only that loss, and the
// open needs no approval and no wait. Planning handles every other breaker, and every result.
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
	opening.Steps, opening.Segments = []*statepb.Step{r.newStep(plan.Step{Switch: sw})}, state.ConvertIndexes[int32](served)
	opening.Incident, opening.FeederId = r.Draft.GetSourceLoss(r.GetBreakerSource(sw)).Incident, r.Model.Feeders[device.Heads].ID
	r.putPlan(opening)
	if r.releaseStep(opening, opening.Steps[0]) == nil { // Otherwise advanceRestoration withdraws the step.
		r.Counters["breaker_opened_early"]++
	}
}
