package release

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/plan"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// OpenBreakerEarly releases the open of sw, the breaker of a source that has outlasted its delay, before the outage of its
// feeder is logged. It does nothing unless the unlogged events show only that loss, and the open needs no approval and no
// wait. Planning handles every other breaker, and every result.
func (r *Releaser) OpenBreakerEarly(sw grid.SwitchIndex) {
	device, record := &r.Model.Switches[sw], r.Draft.Switch(sw)
	head := device.Segments[r.GetSourceSide(sw).Opposite()]
	if r.FindUnloggedLoss(sw) == nil || r.Draft.IsDead(head) || r.Draft.IsReserved(sw) || record.Stuck || !r.IsOperable(sw) ||
		r.CheckOperable(sw, false, Automatic) != nil || record.RecloseBlock.GetPending() != nil || !r.Contacts.IsReady(sw, 0) {
		return
	}
	served := slices.DeleteFunc(r.Walker.WalkClosed(r.Draft.IsClosed, head).Segments, r.Draft.IsDead)
	slices.Sort(served)
	opening := r.newPlan(statepb.Purpose_PURPOSE_RESTORATION)
	opening.Steps, opening.Segments = []*statepb.Step{r.newStep(plan.Step{Switch: sw})}, state.ConvertIndexes[int32](served)
	opening.Incident, opening.FeederId = r.Draft.GetSourceLoss(r.GetBreakerSource(sw)).Incident, r.Model.Feeders[device.Heads].ID
	r.putPlan(opening)
	if r.releaseStep(opening, opening.Steps[0]) == nil { // Otherwise advanceRestoration withdraws the step.
		r.Counters["breaker_opened_early"]++
	}
}
