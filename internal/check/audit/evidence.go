package audit

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// reportTimeout is the unbroken contact with a majority after which a leader must know of a change. It exceeds contactTime to allow for slow radios.
const reportTimeout = 3 * contactTime

// Evidence tells from a trace alone what the supervisor had to know, and what it may have been told.
type Evidence struct{ *runData }

// NewEvidence takes the arguments of Check.
func NewEvidence(model *grid.Model, s *scenario.Scenario, records []trace.Record) Evidence {
	return Evidence{newRunData(model, s, records, &Summary{})}
}

// IsReportDue reports whether the controller of a switch has had reportTimeout in touch with a majority between changedAt and now.
func (e Evidence) IsReportDue(index grid.SwitchIndex, changedAt, now time.Duration) bool {
	return unite(e.timeline.switches[index].noUplink, e.timeline.majority.unreachable).findGapEnd(changedAt, reportTimeout) <= now
}

// IsMarkDue reports whether the move by hand at movedAt had been marked for reportTimeout at time now, with no contrary mark since.
func (e Evidence) IsMarkDue(index grid.SwitchIndex, movedAt, now time.Duration) bool {
	if e.isReplacementDue(index, movedAt, now) {
		return true
	}
	position := trace.PositionOf(e.history.isClosedAt(index, movedAt))
	return e.timeline.operations.hasMark(index, position, func(w *write) bool {
		return w.isAccepted && e.timeline.majority.unreachable.findGapEnd(max(movedAt, w.answeredAt), reportTimeout) <= now &&
			!e.timeline.operations.hasMark(index, trace.PositionOf(position == trace.Open),
				func(other *write) bool { return other.mayPrecede(now) && other.answeredAt >= w.sentAt })
	})
}

// isReplacementDue reports that a repair's crew closed a fuse at movedAt, and that its mark, which has no trace record,
// has had reportTimeout at time now.
func (e Evidence) isReplacementDue(index grid.SwitchIndex, movedAt, now time.Duration) bool {
	isReplacement := e.isFuse(index) && !e.timeline.operations.isMovedByEvent[index] &&
		e.history.isClosedAt(index, movedAt) && !e.history.isClosedAt(index, movedAt-1)
	return isReplacement && e.timeline.majority.unreachable.findGapEnd(movedAt, fuseReportTime+reportTimeout) <= now
}

// HasContraryMark reports a switch that has been marked in the other position since its last move before time now. The supervisor must believe such a mark,
// until a later mark or a report of its controller is due.
func (e Evidence) HasContraryMark(index grid.SwitchIndex, now time.Duration) bool {
	movedAt := e.history.getPeriodStart(index, e.history.findPeriod(index, now))
	return e.timeline.operations.hasMark(index, trace.PositionOf(!e.history.isClosedAt(index, now)), func(w *write) bool {
		return w.mayPrecede(now) && w.answeredAt >= movedAt && (w.answeredAt > now || !e.IsMarkDue(index, w.answeredAt, now) && !e.IsReportDue(index, w.answeredAt, now))
	})
}

// MayBeReleased reports whether a release that is recent at time now may cover segment.
func (e Evidence) MayBeReleased(segment grid.SegmentIndex, now time.Duration) bool {
	joined := e.listJoined([]grid.SegmentIndex{segment}, func(index grid.SwitchIndex, far grid.SegmentIndex) bool {
		return e.model.Segments[far].Source == grid.None && e.mayAppearClosed(index, now)
	})
	return slices.ContainsFunc(e.timeline.operations.releases, func(w release) bool {
		return !w.hasNoEffect && e.isRecent(interval{w.sentAt, w.answeredAt}, now) && slices.Contains(joined, w.segment)
	})
}

// listJoined returns starts, and the segments that the switches which canCross accepts join to them.
func (e Evidence) listJoined(
	starts []grid.SegmentIndex, canCross func(index grid.SwitchIndex, far grid.SegmentIndex) bool,
) []grid.SegmentIndex {
	joined := slices.Clone(starts)
	for next := 0; next < len(joined); next++ {
		for _, index := range e.model.Segments[joined[next]].Switches {
			far := e.model.Switches[index].Across(joined[next])
			if !slices.Contains(joined, far) && canCross(index, far) {
				joined = append(joined, far)
			}
		}
	}
	return joined
}

// MayBeMarkedSupplied reports a closed mark of a switch on the feeder of segment that is recent at time now. Such a mark may precede the close.
func (e Evidence) MayBeMarkedSupplied(segment grid.SegmentIndex, now time.Duration) bool {
	return slices.ContainsFunc(e.timeline.operations.marks, func(mark positionMark) bool {
		return !mark.isOpen && !mark.hasNoEffect && e.isRecent(interval{mark.sentAt, mark.answeredAt}, now) &&
			e.model.Switches[mark.index].Feeder == e.model.Segments[segment].Feeder
	})
}

// hasRecentWrite reports an operator event that matches, whose write was under way at time now or answered within reportTimeout.
func (e Evidence) hasRecentWrite(action string, now time.Duration, matches func(*scenario.Event) bool) bool {
	o := &e.timeline.operations
	return slices.ContainsFunc(o.eventsByAction[action], func(event int) bool {
		w := &o.writes[event]
		return !w.hasNoEffect && e.isRecent(interval{w.sentAt, w.answeredAt}, now) && matches(&e.scenario.Events[event])
	})
}

func (e Evidence) mayAppearClosed(index grid.SwitchIndex, now time.Duration) bool {
	movedAt := e.history.getPeriodStart(index, e.history.findPeriod(index, now))
	return e.history.isClosedAt(index, now) || movedAt > -forever && !e.IsReportDue(index, movedAt, now) && !e.IsMarkDue(index, movedAt, now)
}

// MayLoseEntries reports whether a replica was down with a lost disk at some time from start to end.
func (e Evidence) MayLoseEntries(start, end time.Duration) bool {
	return slices.ContainsFunc(e.timeline.failures, func(f failure) bool { return f.losesEntries() && f.start <= end && f.end >= start })
}

func (f failure) losesEntries() bool {
	return f.event.Type == scenario.ReplicaKill && slices.Contains([]string{scenario.DiskEmpty, scenario.DiskOld, scenario.DiskCorrupt}, f.event.Disk)
}

// IsPassageDue reports that the leader must know at time now of the fault current that entered a zone through
// entry at time t, and left it through none of boundary. A cabinet that is replaced first may lose its evidence.
func (e Evidence) IsPassageDue(entry grid.SwitchIndex, boundary []grid.SwitchIndex, t, now time.Duration) bool {
	if e.lacksIndicator(entry, t) || e.timeline.switches[entry].indicatorMiss.contains(t) {
		return false
	}
	return !slices.ContainsFunc(boundary, func(index grid.SwitchIndex) bool {
		isErased := func(replacedAt time.Duration) bool {
			return replacedAt >= t && replacedAt <= now && !e.IsReportDue(index, t, replacedAt)
		}
		return !e.IsReportDue(index, t, now) || slices.ContainsFunc(e.timeline.switches[index].replacements, isErased)
	})
}
