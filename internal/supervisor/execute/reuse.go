package execute

import (
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/contact"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
)

// Epochs and grant versions are log indexes, and controllers accept only higher ones. After a loss of
// entries, the leader therefore fills the log past the lost indexes, and then replaces the grants that use them.

// maxPendingPadding bounds the empty entries that await their commit.
const maxPendingPadding = 256

// countMissingEntries returns how many entries, from the draft's on, take the log past every lost index.
func (l *Leader) countMissingEntries() uint64 {
	lastIndex := max(l.Draft().GetLastLostIndex(), l.Progress.DivergedIndex) + 1
	if lastIndex < l.Draft().Version {
		return 0
	}
	return lastIndex - l.Draft().Version + 1
}

// padLog follows the proposal of the draft's entry.
func (l *Leader) padLog(propose func(data []byte) error) error {
	for count := uint64(1); count < l.countMissingEntries() && l.Draft().Version+count <= l.Committed.Version+maxPendingPadding; count++ {
		l.Counters["padding_entry"]++
		if err := l.sharedTerm.Draft.Propose(propose); err != nil {
			return err
		}
	}
	return nil
}

// getProposalDeadline returns when an entry is due even if nothing has changed.
func (l *Leader) getProposalDeadline() time.Duration {
	if l.countMissingEntries() > 0 {
		return l.proposedAt + term.StepInterval
	}
	return l.proposedAt + logTimeInterval
}

// reissueReusedGrants runs once for each loss and term. A controller that is heard later gets its grant from the observer.
func (l *Leader) reissueReusedGrants() {
	lastLost := l.Draft().GetLastLostIndex()
	if lastLost == l.reissuedThrough || lastLost >= l.Draft().Version {
		return
	}
	l.reissuedThrough = lastLost
	for sw := range grid.SwitchIndex(len(l.Model.Switches)) {
		if version := contact.GetGrantVersion(l.Draft(), sw); l.Draft().IsIndexReused(version) || l.Links.Link(sw).Status.GrantVersion > version {
			l.ReissueGrants(sw)
		}
	}
}
