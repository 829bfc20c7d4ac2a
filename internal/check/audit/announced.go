package audit

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// MustAllowClosed reports that the supervisor has to count with the closed position of a switch with no controller,
// which is closed at time now. Either an order is open for it, or it has been closed since a time at which the
// supervisor knew that, and nobody may have attested a later open mark.
func (e Evidence) MustAllowClosed(index grid.SwitchIndex, now time.Duration) bool {
	if e.MayLoseEntries(0, now) {
		return false
	}
	o, movedAt := &e.timeline.operations, e.history.getPeriodStart(index, e.history.findPeriod(index, now))
	isKnownClosed := movedAt == -forever || o.hasMark(index, trace.Closed, func(w *write) bool {
		return w.isAccepted && w.sentAt >= movedAt && w.answeredAt <= now
	})
	return e.isUnderUnmarkedStep(index, now) || isKnownClosed && !o.hasMark(index, trace.Open, func(w *write) bool {
		return w.mayPrecede(now) && w.answeredAt >= movedAt && e.mayBeAttested(index, w.sentAt, now)
	})
}

// isUnderUnmarkedStep reports an order for the switch that has been answered, and that no write may have
// marked or ended.
func (e Evidence) isUnderUnmarkedStep(index grid.SwitchIndex, now time.Duration) bool {
	o := &e.timeline.operations
	return slices.ContainsFunc(o.steps, func(step *orderStep) bool {
		return step.index == index && now < step.end &&
			!slices.ContainsFunc(o.eventsByAction[scenario.ActionOpenOrder], func(event int) bool {
				return o.writes[event].sentAt == step.start && o.writes[event].answeredAt > now
			}) && step.start <= now && !slices.ContainsFunc(o.marks, func(mark positionMark) bool {
			return mark.index == index && mark.mayPrecede(now) && mark.answeredAt >= step.start
		})
	})
}

// mayBeAttested reports a write between markedAt and now that may attest an open mark of the switch: a release
// on the feeder of either side, or the end of its order. The mark of a candidate fuse needs none.
func (e Evidence) mayBeAttested(index grid.SwitchIndex, markedAt, now time.Duration) bool {
	o, device := &e.timeline.operations, &e.model.Switches[index]
	isNearby := func(segment grid.SegmentIndex) bool {
		return slices.ContainsFunc(device.Segments[:], func(side grid.SegmentIndex) bool {
			return e.model.Segments[side].Feeder == e.model.Segments[segment].Feeder
		})
	}
	return slices.ContainsFunc(o.releases, func(w release) bool {
		return w.mayPrecede(now) && w.answeredAt >= markedAt && isNearby(w.segment)
	}) || slices.ContainsFunc(o.marks, func(mark positionMark) bool {
		return mark.index == index && mark.isCompletion && mark.mayPrecede(now) && mark.answeredAt >= markedAt
	}) || device.IsProtective() && e.mayBeCandidate(index, now)
}

// mayBeCandidate reports a trip by time now that may have made a switch with no controller a candidate of a lateral
// incident: switches that may have been closed joined the two. Only a fuse's sag crosses a source's bus.
func (e Evidence) mayBeCandidate(index grid.SwitchIndex, now time.Duration) bool {
	return slices.ContainsFunc(e.records, func(record trace.Record) bool {
		if record.T > now || !isTrip(&record) {
			return false
		}
		tripped := &e.model.Switches[e.model.SwitchByID[record.Switch]]
		canCross := func(other grid.SwitchIndex, far grid.SegmentIndex) bool {
			return (e.history.isClosedAt(other, record.T-1) || !e.model.Switches[other].Remote) &&
				(!tripped.Remote || e.model.Segments[far].Source == grid.None)
		}
		joined := e.listJoined(e.model.Switches[index].Segments[:], canCross)
		return slices.ContainsFunc(tripped.Segments[:], func(side grid.SegmentIndex) bool {
			return slices.Contains(joined, side)
		})
	})
}
