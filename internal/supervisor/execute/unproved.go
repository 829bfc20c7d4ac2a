package execute

import (
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// recordUnprovedElection logs that entries may be missing, and that any open switch may therefore be closed.
func (l *Leader) recordUnprovedElection() {
	hadUnverified := false
	for i := range l.model.Switches {
		sw := grid.SwitchIndex(i)
		hadUnverified = hadUnverified || l.draft.Switch(sw).Unverified
		if !l.draft.IsClosed(sw) && l.model.Switches[sw].Remote {
			l.draft.UpdateSwitch(sw, func(record *statepb.Switch) { record.Unverified = true })
		}
	}
	l.draft.UpdatePolicy(func(policy *statepb.Policy) {
		policy.UnprovedTerm, policy.UnprovedVersion = l.Term, l.draft.Version
		if !hadUnverified {
			policy.UnprovedFrom = l.LastChangeIndex + 1
		}
	})
}

// isLogProvedComplete reports that the unproved elections lost no entry. With at most a
// minority of disks damaged, some replica held each committed entry, and would have
// had to discard it to match this log.
func (l *Leader) isLogProvedComplete() bool {
	policy := l.draft.Policy()
	return l.progress.MinMatch >= policy.UnprovedVersion && l.progress.DiscardedIndex < policy.UnprovedFrom && !l.progress.HistoryConflict
}

// verifyByLog ends the doubt about a silent switch that no lost entry can have closed.
func (l *Leader) verifyByLog(sw grid.SwitchIndex) {
	if !l.draft.Switch(sw).Unverified || l.now < l.getSettledTime(sw) || !l.isLogProvedComplete() {
		return
	}
	l.Counters["open_proved_by_log"]++
	l.draft.UpdateSwitch(sw, func(record *statepb.Switch) { record.Unverified = false })
	l.updateSupply(sw, l.draft.IsClosed(sw))
}
