package replica

import (
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/util/workers"
)

// In a lost grid most controllers have unlogged events. All of their statuses at once, from every follower, would fill
// the new leader's queue ahead of the answers to its first commands. So a follower resends at most maxResentCount in
// each resendInterval, and omits those that have been logged meanwhile.
const (
	maxResentCount = 512
	resendInterval = 50 * time.Millisecond
)

// resendQueue holds the switches of model whose statuses are due, from dueAt on, to the leader of term.
type resendQueue struct {
	term     uint64
	model    *grid.Model
	switches []grid.SwitchIndex
	dueAt    time.Duration
}

func (q *resendQueue) getDeadline() time.Duration {
	if len(q.switches) == 0 {
		return never
	}
	return q.dueAt
}

// resendPending gives each new leader the stored statuses of the switches with unlogged events or an unresolved
// command. The leader may have restarted since, and a controller that is now silent cannot repeat them.
func (r *relay) resendPending() {
	q := &r.resend
	if q.term != r.status.AppliedTerm || q.model != r.Model() && len(q.switches) > 0 {
		*q = resendQueue{term: r.status.AppliedTerm, model: r.Model(), dueAt: r.now}
		if !r.status.Leading && !r.isVoteOnly(r.config.Index) {
			q.switches = workers.SelectElements(r.config.Workers, q.model.Controllers, r.isStatusPending)
		}
	}
	if r.now < q.getDeadline() {
		return
	}
	q.dueAt = r.now + resendInterval
	for count := 0; count < maxResentCount && len(q.switches) > 0; q.switches = q.switches[1:] {
		if sw := q.switches[0]; r.isStatusPending(sw) {
			r.addReports(r.encodeStoredStatus(nil, sw), nil)
			count++
		}
	}
}

func (r *relay) isStatusPending(sw grid.SwitchIndex) bool {
	record := r.supervisor.Committed.Switch(sw)
	return record.Pending != nil || r.supervisor.Links.Link(sw).Status.Sequence > record.Sequence
}
