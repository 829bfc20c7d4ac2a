package audit

import (
	"maps"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

// The transmission grid is lost if more than gridLossCount sources, and more than one in gridLossDivisor,
// are lost within gridLossWindow. Automatic closing then stops until an operator resumes it.
const (
	gridLossCount   = 10
	gridLossDivisor = 10
	gridLossWindow  = 60 * time.Second
)

// addGridLosses adds the stops of closing that losses of the transmission grid cause.
func (t *timeline) addGridLosses(d *runData) {
	threshold := max(gridLossCount, len(d.model.Sources)/gridLossDivisor) + 1
	possible := t.findPossibleStops(d, threshold)
	t.operations.closingStopped = unite(t.operations.closingStopped, possible)
	t.operations.gridStops = t.findCertainStops(d, threshold, possible)
}

// findPossibleStops returns when closing may be stopped: from the loss that reaches threshold,
// until the acceptance of a resume that was sent once the supervisor had time to act on that loss.
func (t *timeline) findPossibleStops(d *runData, threshold int) (stops intervalSet) {
	o, countsFrom := &t.operations, -forever
	for last, loss := range t.sourceLosses {
		sources := map[grid.SourceIndex]bool{}
		for i := last; i >= 0 && t.sourceLosses[i].start >= max(countsFrom, loss.start-gridLossWindow); i-- {
			sources[t.sourceLosses[i].source] = true
		}
		if len(sources) < threshold {
			continue
		}
		stop := interval{loss.start, forever}
		knownAt := t.majority.unreachable.findGapEnd(loss.start+d.scenario.Switching.GetSourceLossDelay(), contactTime)
		countsFrom = forever
		for _, event := range o.eventsByAction[scenario.ActionResumeClosing] {
			if w := &o.writes[event]; w.sentAt >= knownAt && w.getAcceptanceTime() < stop.end {
				stop.end, countsFrom = w.answeredAt, w.sentAt
			}
		}
		stops = append(stops, stop)
	}
	return unite(stops)
}

// findCertainStops returns when closing is certainly stopped: from the time at which threshold losses of one window
// have been reported and have lasted for source_loss_delay_s, until the sending of a resume that may end that stop.
func (t *timeline) findCertainStops(d *runData, threshold int, possible intervalSet) (stops intervalSet) {
	if len(possible) == 0 {
		return nil
	}
	knownTimes := make([]time.Duration, len(t.sourceLosses))
	for i, loss := range t.sourceLosses {
		knownTimes[i] = t.findLossKnownTime(d, loss)
	}
	for first, loss := range t.sourceLosses {
		known := map[grid.SourceIndex]time.Duration{}
		for i := first; i < len(knownTimes) && t.sourceLosses[i].start <= loss.start+gridLossWindow; i++ {
			if _, isKnown := known[t.sourceLosses[i].source]; !isKnown && knownTimes[i] < forever {
				known[t.sourceLosses[i].source] = knownTimes[i]
			}
		}
		if len(known) < threshold {
			continue
		}
		stop := interval{slices.Sorted(maps.Values(known))[threshold-1], forever}
		for _, event := range t.operations.eventsByAction[scenario.ActionResumeClosing] {
			w := &t.operations.writes[event]
			if !w.hasNoEffect && w.answeredAt >= loss.start && possible.overlaps(w.sentAt, w.answeredAt) {
				stop.end = min(stop.end, w.sentAt)
			}
		}
		stops = append(stops, stop)
	}
	return unite(stops)
}

// findLossKnownTime returns when a breaker of the source has had contactTime to report that the loss
// has outlasted source_loss_delay_s, or forever.
func (t *timeline) findLossKnownTime(d *runData, loss sourceLoss) time.Duration {
	knownAt, dueAt := forever, loss.start+d.scenario.Switching.GetSourceLossDelay()
	for _, feeder := range d.model.Sources[loss.source].Feeders {
		if reportedAt := t.findContactEnd(d.model.Feeders[feeder].Breaker, dueAt); reportedAt <= loss.end {
			knownAt = min(knownAt, reportedAt)
		}
	}
	return knownAt
}

// describeStop returns why automatic closing may be stopped now.
func (r *replay) describeStop() string {
	o := &r.timeline.operations
	if slices.ContainsFunc(o.eventsByAction[scenario.ActionStopClosing], func(event int) bool {
		return o.writes[event].sentAt == o.closingStopped.getSuffix(r.now)[0].start
	}) {
		return "an operator has stopped automatic closing"
	}
	return "a loss of the transmission grid has stopped automatic closing"
}
