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
// lost source and opens its breakers. No event is logged without its outage, so every other decision sees a late
// report, provided that it checks Term.IsLogged before it dates the draft by the status.

const (
	// maxEarlyOpensPerStep bounds the opens that one step releases without planning.
	maxEarlyOpensPerStep = 1024
	// maxEarlyResultsPerStep bounds the plans that it applies before their breakers' events are logged.
	maxEarlyResultsPerStep = 2 * maxEarlyOpensPerStep
	// maxEarlyRecordsPerStep bounds the statuses that one step logs before the turn of their region.
	maxEarlyRecordsPerStep = 64
)

// breakerQueue holds the breakers whose newest status awaits its logging.
type breakerQueue struct {
	switches []grid.SwitchIndex
	// feeders is indexed by the feeder that a breaker heads.
	feeders []breakerState
	// hasDueOpens means that the last step has used up maxEarlyOpensPerStep.
	hasDueOpens bool
}

type breakerState struct {
	isPostponed bool
	// attemptedIncident is that of the last loss of its source for which an early open was attempted.
	attemptedIncident uint64
}

// postponeStatus queues the status of sw instead of logging it, and reports whether it has.
func (l *Leader) postponeStatus(sw grid.SwitchIndex) bool {
	feeder := l.Model.Switches[sw].Heads
	if feeder == grid.None {
		return false
	}
	if breaker := &l.breakers.feeders[feeder]; !breaker.isPostponed {
		if !l.Links.Link(sw).IsHeard() || l.IsLogged(sw) || l.Progress.IsDeferred == nil || !l.Progress.IsDeferred(sw) {
			return false
		}
		breaker.isPostponed, l.breakers.switches = true, append(l.breakers.switches, sw)
	}
	l.observer.NoteUnloggedStatus(sw)
	return true
}

// takePostponedStatuses removes the breakers whose status is to be logged now from the queue, and returns them.
func (l *Leader) takePostponedStatuses() (taken []grid.SwitchIndex) {
	earlyCount := 0
	l.breakers.switches = slices.DeleteFunc(l.breakers.switches, func(sw grid.SwitchIndex) bool {
		// finishOpensEarly applies no plan of several steps, and the pace of planning bounds their statuses.
		active, _ := l.Draft().FindStep(sw)
		if l.Progress.IsDeferred != nil && l.Progress.IsDeferred(sw) && len(active.GetSteps()) <= 1 {
			if earlyCount == maxEarlyRecordsPerStep || !l.needsEarlyRecord(sw) {
				return false
			}
			earlyCount++
		}
		l.breakers.feeders[l.Model.Switches[sw].Heads].isPostponed, taken = false, append(taken, sw)
		return true
	})
	return taken
}

// needsEarlyRecord reports that planning awaits the status of the postponed breaker sw: its feeder is logged as dead,
// or its early open has failed.
func (l *Leader) needsEarlyRecord(sw grid.SwitchIndex) bool {
	device, draft := &l.Model.Switches[sw], l.Draft()
	if draft.IsDead(device.Segments[l.GetSourceSide(sw).Opposite()]) {
		return true
	}
	loss := draft.GetSourceLoss(l.GetBreakerSource(sw))
	if loss == nil || l.breakers.feeders[device.Heads].attemptedIncident != loss.Incident {
		return false
	}
	pending, status := draft.Switch(sw).Pending, &l.Links.Link(sw).Status
	result, isResolved := observe.GetResult(pending, status)
	return status.Closed && (pending == nil || isResolved && result != fieldlink.ResultDone)
}

// openBreakersEarly releases the opens of the breakers whose source has outlasted its delay, while reports are
// deferred. Planning then waits behind the logging too, so this includes the breakers whose loss is logged.
func (l *Leader) openBreakersEarly() {
	if l.breakers.hasDueOpens = false; l.Progress.IsDeferred == nil {
		return
	}
	draft, count := l.Draft(), 0
	for _, source := range draft.ListLostSources() {
		loss := draft.GetSourceLoss(source)
		for _, feeder := range l.Model.Sources[source].Feeders {
			breaker, sw := &l.breakers.feeders[feeder], l.Model.Feeders[feeder].Breaker
			if !loss.Lasting || breaker.attemptedIncident == loss.Incident ||
				!breaker.isPostponed && !l.IsDeadSwitch(sw) {
				continue
			}
			if l.breakers.hasDueOpens = count == maxEarlyOpensPerStep; l.breakers.hasDueOpens {
				return
			}
			breaker.attemptedIncident, count = loss.Incident, count+1
			l.releaser.OpenBreakerEarly(sw)
		}
	}
}

// finishOpensEarly applies the plans whose open the status of a postponed breaker shows.
func (l *Leader) finishOpensEarly() {
	count := 0
	for _, sw := range l.breakers.switches {
		if l.Draft().IsReserved(sw) && l.releaser.FinishOpenEarly(sw) {
			if count++; count == maxEarlyResultsPerStep {
				return
			}
		}
	}
}

// HasDueOpens reports that breakers of lost sources wait for the next step, so that it should take few other reports.
func (l *Leader) HasDueOpens() bool { return l.breakers.hasDueOpens }
