package audit

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

// indicatorMark is an operator's mark of a switch's indicator as bad. It has no effect on a trip after end.
type indicatorMark struct {
	index grid.SwitchIndex
	end   time.Duration
}

// findIndicatorMarkEnd returns when a good mark has replaced the write bad, and new grants have reached the controllers around the switch, or forever.
func (r *replay) findIndicatorMarkEnd(index grid.SwitchIndex, bad *write) time.Duration {
	replacedAt, device := forever, &r.model.Switches[index]
	for _, event := range r.timeline.operations.eventsByAction[scenario.ActionMarkSwitch] {
		if e, w := &r.scenario.Events[event], &r.timeline.operations.writes[event]; e.Mode == "indicator_good" && w.sentAt >= bad.answeredAt && slices.Contains(e.Switches, device.ID) {
			replacedAt = min(replacedAt, w.getAcceptanceTime())
		}
	}
	end := replacedAt
	for _, side := range device.Segments {
		for _, peer := range r.model.Segments[side].Switches {
			if replacedAt < forever && r.model.Switches[peer].Remote {
				end = max(end, r.timeline.findContactEnd(peer, replacedAt))
			}
		}
	}
	return end
}

// listBadIndicators returns the switches whose indicators may have been marked as bad at some time from since until now.
func (r *replay) listBadIndicators(since time.Duration) (switches []grid.SwitchIndex) {
	for _, mark := range r.badIndicators {
		if mark.end > since {
			switches = append(switches, mark.index)
		}
	}
	return switches
}

// hasFalseEntry reports that an open other than a trip cut the supply of segment at time t, so near another trip that its sag was sensed with
// the loss, and that only the operable switch which had supplied the segment flagged a passage then. That looks like a fault in it until its repair report.
func (r *replay) hasFalseEntry(segment grid.SegmentIndex, t time.Duration) bool {
	entry := r.segments[segment].parent
	isFlagged := func(index grid.SwitchIndex) bool {
		return r.timeline.switches[index].indicatorFalse.contains(t) && !r.lacksIndicator(index, t)
	}
	window := getSimultaneityWindow(r.scenario)
	causesSag := func(other *trip) bool { return other.source == r.segments[segment].lastSource }
	return isFlagged(entry) && r.isOperable(entry) && r.segments[segment].clearedAt < t && slices.ContainsFunc(r.listTrips(t-window, t), causesSag) &&
		!slices.ContainsFunc(r.model.Segments[segment].Switches, func(index grid.SwitchIndex) bool { return index != entry && isFlagged(index) })
}

// lacksIndicator reports a switch whose indicator is none, or whose battery is empty at time t.
func (d *runData) lacksIndicator(index grid.SwitchIndex, t time.Duration) bool {
	return d.model.Switches[index].Indicator == grid.IndicatorNone ||
		d.timeline.switches[index].batteryEmpty.contains(t)
}

// listAmbiguousIndicators returns the undirected indicators that flag passage in the trip t, if a
// second device tripped too.
func (r *replay) listAmbiguousIndicators(t *trip) (ambiguous []grid.SwitchIndex) {
	for _, segment := range t.segments {
		entry := t.entries[segment]
		if r.model.Switches[entry].Indicator == grid.IndicatorUndirected && t.isFlagged(entry) {
			ambiguous = append(ambiguous, entry)
		}
	}
	if len(ambiguous) == 0 || !r.hasSecondTrip(t) {
		return nil
	}
	return ambiguous
}

// listUndirectedInLoop returns trip.undirectedInLoop for t.
func (r *replay) listUndirectedInLoop(t *trip) (switches []grid.SwitchIndex) {
	first := r.findSimultaneousLoopTrip(t)
	if first == nil || !slices.ContainsFunc(first.causes, func(f *fault) bool { return slices.Contains(t.causes, f) }) {
		return nil
	}
	for _, segment := range t.segments[1:] {
		entry := t.entries[segment]
		if r.model.Switches[entry].Indicator == grid.IndicatorUndirected && t.isFlagged(entry) != first.isFlagged(entry) {
			switches = append(switches, entry)
		}
	}
	return switches
}

// findSimultaneousLoopTrip returns the trip that opened the loop of t, if no sensor orders the two, or nil.
func (r *replay) findSimultaneousLoopTrip(t *trip) *trip {
	first := r.segments[t.segments[0]].loopTrip
	if first == nil || t.t-first.t > GetOrderingWindow(r.scenario)+maxTripLateness {
		return nil
	}
	return first
}

// hasSecondTrip reports that another device, in series with that of t or on the other side of a loop,
// tripped so near to t that no sensor orders the two.
func (r *replay) hasSecondTrip(t *trip) bool {
	window := GetOrderingWindow(r.scenario)
	if r.findSimultaneousLoopTrip(t) != nil {
		return true
	}
	isInner := func(other *trip) bool { return slices.Contains(other.upstream, t.root) }
	return slices.ContainsFunc(r.listTrips(t.t-window, t.t), isInner) ||
		slices.ContainsFunc(t.upstream, func(index grid.SwitchIndex) bool {
			return slices.ContainsFunc(r.history.listMovesBetween(index, t.t-1, t.t+window), isTrip)
		})
}
