package execute

import (
	"slices"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/observe"
)

// Logging the loss of a whole grid takes far longer than the source loss delay, and a breaker that is still closed when
// its battery ends energizes its feeder at the return. So under such a backlog the replica passes on the breakers'
// statuses at once, and the leader postpones only their logging, until the turn of their region. Meanwhile it logs each
// lost source and opens its breakers. No event is logged without its outage, so every other decision sees a late report.

const (
	// maxEarlyOpensPerStep bounds the opens of postponed breakers in one step.
	maxEarlyOpensPerStep = 1024
	// maxEarlyRecordsPerStep bounds the statuses that one step logs before the turn of their region.
	maxEarlyRecordsPerStep = 64
)

// breakerQueue holds the breakers whose newest status awaits its logging.
type breakerQueue struct {
	switches []grid.SwitchIndex
	// stages is indexed by the feeder that a breaker heads.
	stages []breakerStage
	// hasDueOpens means that the last step has used up maxEarlyOpensPerStep.
	hasDueOpens bool
}

type breakerStage uint8

const (
	notPostponed breakerStage = iota
	// awaitingOpen: its open may be released before its status is logged.
	awaitingOpen
	// awaitingRecord: it has had that attempt.
	awaitingRecord
)

// postponeStatus queues the status of sw instead of logging it, and reports whether it has.
func (l *Leader) postponeStatus(sw grid.SwitchIndex) bool {
	feeder := l.Model.Switches[sw].Heads
	if feeder == grid.None {
		return false
	}
	if stage := &l.breakers.stages[feeder]; *stage == notPostponed {
		if !l.Links.Link(sw).IsHeard() || l.IsLogged(sw) || l.Progress.IsDeferred == nil || !l.Progress.IsDeferred(sw) {
			return false
		}
		*stage, l.breakers.switches = awaitingOpen, append(l.breakers.switches, sw)
	}
	l.observer.NoteUnloggedStatus(sw)
	return true
}

// takePostponedStatuses removes the breakers whose status is to be logged now from the queue, and returns them.
func (l *Leader) takePostponedStatuses() (taken []grid.SwitchIndex) {
	earlyCount := 0
	l.breakers.switches = slices.DeleteFunc(l.breakers.switches, func(sw grid.SwitchIndex) bool {
		if l.Progress.IsDeferred != nil && l.Progress.IsDeferred(sw) {
			if earlyCount == maxEarlyRecordsPerStep || !l.needsEarlyRecord(sw) {
				return false
			}
			earlyCount++
		}
		l.breakers.stages[l.Model.Switches[sw].Heads], taken = notPostponed, append(taken, sw)
		return true
	})
	return taken
}

// needsEarlyRecord reports that planning awaits the status of the postponed breaker sw: its feeder is logged as dead, or
// its early open has failed.
func (l *Leader) needsEarlyRecord(sw grid.SwitchIndex) bool {
	device, draft := &l.Model.Switches[sw], l.Draft()
	if draft.IsDead(device.Segments[l.GetSourceSide(sw).Opposite()]) {
		return true
	}
	if l.breakers.stages[device.Heads] != awaitingRecord {
		return false
	}
	pending, status := draft.Switch(sw).Pending, &l.Links.Link(sw).Status
	result, isResolved := observe.GetResult(pending, status)
	return status.Closed && (pending == nil || isResolved && result != fieldlink.ResultDone)
}

// openPostponedBreakers releases the opens of the postponed breakers whose source has outlasted its delay.
func (l *Leader) openPostponedBreakers() {
	count := 0
	for _, sw := range l.breakers.switches {
		stage, source := &l.breakers.stages[l.Model.Switches[sw].Heads], l.GetBreakerSource(sw)
		if *stage != awaitingOpen || !l.Draft().IsSourceLost(source) || !l.Draft().GetSourceLoss(source).Lasting {
			continue
		}
		if count++; count > maxEarlyOpensPerStep {
			break
		}
		*stage = awaitingRecord
		l.releaser.OpenBreakerEarly(sw)
	}
	l.breakers.hasDueOpens = count > maxEarlyOpensPerStep
}

// HasDueOpens reports that breakers of lost sources wait for the next step, so that it should take few other reports.
func (l *Leader) HasDueOpens() bool { return l.breakers.hasDueOpens }
