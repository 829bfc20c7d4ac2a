package audit

import (
	"slices"
	"sort"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

// indications holds the switches that fault current passed in one trip, and those whose indicator said otherwise.
type indications struct {
	passed, incorrect map[grid.SwitchIndex]bool
}

func (n indications) isFlagged(index grid.SwitchIndex) bool {
	return n.passed[index] != n.incorrect[index]
}

// trip is one loss of supply by protection. Its tree has the tripped switch as its root.
type trip struct {
	*tree
	indications
	t time.Duration
	// source supplied the tripped switch. Only its feeders sense the sag.
	source grid.SourceIndex
	// upstream lists the switches between the tripped one and the source.
	upstream []grid.SwitchIndex
	// bypassed lists the protection in the tree that was not to open on a fault.
	bypassed []grid.SwitchIndex
	// ambiguous lists the undirected indicators that do not count as correct.
	ambiguous []grid.SwitchIndex
	// undirectedInLoop lists the undirected indicators that flagged passage in this trip, or in a simultaneous one that
	// cut the other supply of the same fault. Their flags are the same for a fault on either side.
	undirectedInLoop []grid.SwitchIndex
	// loopSwitches lists the closed switches between two segments of the tree that it does not cross.
	loopSwitches []grid.SwitchIndex
	// causes holds the faults whose nearest protection tripped. cause is the earliest, or nil.
	causes []*fault
	cause  *fault
	// dueAt is when the trip was due. On real processes it can be late.
	dueAt time.Duration
}

// recordTrip derives the indications of a loss of supply by protection, and which faults they show.
// sequence is nil unless the device has reclose_s.
func (r *replay) recordTrip(loss *episode, sequence *sequenceState) *trip {
	t := &trip{tree: loss.tree, t: r.now, dueAt: r.now, upstream: r.listSupplyPath(r.model.Switches[loss.root].Across(loss.segments[0]))}
	r.trips = append(r.trips, t)
	t.bypassed = r.listBypassedProtection(t, sequence)
	r.indicatePassage(t, loss.faults)
	for _, segment := range t.segments {
		for _, index := range r.model.Segments[segment].Switches {
			if !t.passed[index] && r.timeline.switches[index].indicatorFalse.contains(r.now) &&
				!r.lacksIndicator(index, r.now) {
				t.incorrect[index] = true
			}
			if r.switches[index].closed && !t.crosses(index) && t.contains(r.model.Switches[index].Across(segment)) {
				t.loopSwitches = append(t.loopSwitches, index)
			}
		}
	}
	t.ambiguous = r.listAmbiguousIndicators(t)
	for _, f := range loss.faults {
		if f.trippedAt == forever {
			f.trippedAt, f.unsensedTime = r.now, max(f.start, r.segments[f.segment].energizedAt)-f.start
			f.sequence = sequence
		}
		if t.findProtection(f.segment) != t.root {
			continue
		}
		if t.causes = append(t.causes, f); t.cause == nil || f.start < t.cause.start {
			t.cause = f
		}
		if last := len(f.unshown) - 1; last >= 0 {
			f.unshown[last].end = min(f.unshown[last].end, r.now)
		}
		if f.lastTrip = t; !r.model.Switches[t.root].Remote {
			f.blownAt = r.now
		}
		t.dueAt = min(t.dueAt, max(f.start, r.segments[f.segment].energizedAt)+r.getTripTime())
		wasShown := f.isShown()
		if moves := r.listFeedingMoves(f, t); r.assessShown(f, t, t.indications) && (!wasShown || len(moves) == 0) {
			f.manualMoves = moves
		}
	}
	if sequence != nil {
		sequence.addCauses(t.causes)
	}
	t.undirectedInLoop = r.listUndirectedInLoop(t)
	return t
}

// listFeedingMoves returns the unreported closes by hand without which f would have had no supply at t. They energized
// its segment, or were its only supply since a trip that opened their loop before f began.
func (r *replay) listFeedingMoves(f *fault, t *trip) []*manualMove {
	state := &r.segments[f.segment]
	if first := state.loopTrip; first == nil || first.t < state.energizedAt || first.t >= f.start {
		return state.supplyingMoves
	}
	path := slices.Concat(t.upstream, t.listPath(f.segment))
	return slices.DeleteFunc(r.listUnreportedMoves(t.t), func(move *manualMove) bool {
		return !move.isClose || !slices.Contains(path, move.index)
	})
}

// listBypassedProtection returns the protection beyond the tripped device that would not have opened on a fault:
// what has failed, and the devices with no controller that the first trip of a sequence saves.
func (r *replay) listBypassedProtection(t *trip, sequence *sequenceState) (bypassed []grid.SwitchIndex) {
	savesFuses := r.model.Switches[t.root].FuseSaving && sequence != nil && sequence.start == t.t &&
		sequence.settledAt > t.t+maxTripLateness
	for _, segment := range t.segments[1:] {
		index := t.entries[segment]
		if savesFuses && !r.model.Switches[index].Remote ||
			r.timeline.switches[index].protectionFailed.overlaps(t.t-r.getTripTime()-maxTripLateness, t.t) {
			bypassed = append(bypassed, index)
		}
	}
	return bypassed
}

// recordLoopTrip derives the indications between a tripped switch and the faults that a second supply still feeds.
func (r *replay) recordLoopTrip(tripped grid.SwitchIndex) {
	for _, side := range r.model.Switches[tripped].Segments {
		t := &trip{tree: r.buildTree(tripped, side, func(index grid.SwitchIndex) bool { return r.switches[index].closed }), t: r.now}
		t.causes = r.listPresentFaults(t.segments)
		r.indicatePassage(t, t.causes)
		for _, segment := range t.segments {
			r.segments[segment].loopTrip = t
		}
		for _, f := range t.causes {
			f.loopMisses = slices.DeleteFunc(t.listPath(f.segment), t.isFlagged)
		}
	}
}

// indicatePassage sets the indications of the switches that the current of faults passes in t.
func (r *replay) indicatePassage(t *trip, faults []*fault) {
	t.passed, t.incorrect = t.tracePassage(faults), map[grid.SwitchIndex]bool{}
	for index := range t.passed {
		if r.timeline.switches[index].indicatorMiss.contains(r.now) && !r.lacksIndicator(index, r.now) {
			t.incorrect[index] = true
		}
	}
}

// tracePassage returns the switches between the source and faults.
func (t *trip) tracePassage(faults []*fault) map[grid.SwitchIndex]bool {
	passed := map[grid.SwitchIndex]bool{}
	for _, f := range faults {
		for _, index := range append(t.listPath(f.segment), t.upstream...) {
			passed[index] = true
		}
	}
	return passed
}

// findProtection returns the working protection of the tree that is nearest to a member, or None.
func (t *trip) findProtection(segment grid.SegmentIndex) grid.SwitchIndex {
	for _, index := range t.listPath(segment) {
		if t.model.Switches[index].IsProtective() && !slices.Contains(t.bypassed, index) {
			return index
		}
	}
	return grid.None
}

// assessShown reports whether the indications n show a fault that tripped its protection at t, and records the first such trip.
func (r *replay) assessShown(f *fault, t *trip, n indications) bool {
	boundary, path := r.listZoneBoundary(t, f.segment), t.listPath(f.segment)
	isHidden := slices.ContainsFunc(boundary, func(index grid.SwitchIndex) bool {
		return n.incorrect[index] || slices.Contains(f.loopMisses, index) || slices.Contains(t.ambiguous, index) ||
			(n.passed[index] && !slices.Contains(path, index))
	})
	if !isHidden && !f.isShown() {
		f.shownAt, f.boundary = t.t, boundary
		f.indicatorsCorrect = len(n.incorrect)+len(f.loopMisses)+len(t.ambiguous) == 0
	}
	return !isHidden
}

// listZoneBoundary returns the switches around segment and all that closed switches
// with no controller or no indicator join to it, once its own protection has opened.
func (r *replay) listZoneBoundary(t *trip, segment grid.SegmentIndex) (boundary []grid.SwitchIndex) {
	protection := t.findProtection(segment)
	isInner := func(index grid.SwitchIndex, _ grid.SegmentIndex) bool {
		return (!r.model.Switches[index].Remote || r.lacksIndicator(index, t.t)) && index != protection &&
			(t.crosses(index) || slices.Contains(t.loopSwitches, index))
	}
	for _, member := range r.collectSegments(segment, isInner) {
		for _, index := range r.model.Segments[member].Switches {
			if !isInner(index, member) {
				boundary = append(boundary, index)
			}
		}
	}
	return boundary
}

// isRepairedBefore reports whether a fault that caused the trip was repaired before time end.
func (t *trip) isRepairedBefore(end time.Duration) bool {
	return slices.ContainsFunc(t.causes, func(f *fault) bool { return f.repairedAt < end })
}

// listTrips returns the trips from time first to time last.
func (r *replay) listTrips(first, last time.Duration) []*trip {
	start := sort.Search(len(r.trips), func(i int) bool { return r.trips[i].t >= first })
	return r.trips[start:sort.Search(len(r.trips), func(i int) bool { return r.trips[i].t > last })]
}

// isInFaultZone reports whether the indications of operable controllers place a dead segment in the same zone as a fault, real or only
// indicated. Those of an earlier trip further out count too, if a switch can have sensed them together with the loss of supply at t.
// So do those of a trip that cut the other supply of the same fault.
func (r *replay) isInFaultZone(segment grid.SegmentIndex, t *trip) bool {
	if first := r.segments[segment].loopTrip; first != nil && first.t >= r.segments[segment].energizedAt &&
		slices.ContainsFunc(first.causes, func(f *fault) bool { return slices.Contains(t.causes, f) }) && r.isIndicatedZone(segment, first, first) {
		return true
	}
	return slices.ContainsFunc(r.listTrips(t.t-scenario.Milliseconds(r.scenario.Switching.SenseMS), t.t), func(flagging *trip) bool {
		return (flagging == t || slices.Contains(flagging.upstream, t.root)) && r.isIndicatedZone(segment, t, flagging)
	})
}

// maxTripLateness is the most by which protection may exceed its trip time.
const maxTripLateness = 250 * time.Millisecond

// wasInFaultZone reports that an earlier trip placed a dead segment in the zone of a fault, and that no supply since has cleared it:
// each ended before a trip was overdue, in a trip whose current entered the segment, and so would have masked a fault there.
func (r *replay) wasInFaultZone(segment grid.SegmentIndex) bool {
	var later *trip
	for _, e := range slices.Backward(r.segments[segment].episodes) {
		switch {
		case e.isFailedTest():
		case e.isEnergization():
			if later.t-e.record.T > r.getTripTime()+maxTripLateness || !later.isFlagged(later.entries[segment]) {
				return false
			}
		case e.trip == nil:
			return false
		case later != nil && r.isInFaultZone(segment, e.trip):
			return true
		default:
			later = e.trip
		}
	}
	return false
}

// isIndicatedZone is isInFaultZone for the indications of the trip flagging. A zone is a part of the outage of t that no operable switch subdivides.
// The repair of another member does not take a segment out of it.
// An indicator that has been marked as bad adds the zones that arise without it, and so does one with no direction in
// a loop that tripped at both ends.
func (r *replay) isIndicatedZone(segment grid.SegmentIndex, t, flagging *trip) bool {
	ignored := append(r.listBadIndicators(min(t.t, flagging.t)), t.undirectedInLoop...)
	return r.isZoneWithout(nil, segment, t, flagging) || len(ignored) > 0 && r.isZoneWithout(ignored, segment, t, flagging)
}

func (r *replay) isZoneWithout(ignored []grid.SwitchIndex, segment grid.SegmentIndex, t, flagging *trip) bool {
	isInner := func(index grid.SwitchIndex, _ grid.SegmentIndex) bool {
		return (!r.isOperable(index) || r.lacksIndicator(index, t.t) || slices.Contains(ignored, index)) &&
			t.crosses(index)
	}
	hasEntered, hasLeft := false, false
	for _, member := range r.collectSegments(segment, isInner) {
		if len(r.segments[member].faults) > 0 {
			return true
		}
		for _, index := range r.model.Segments[member].Switches {
			if (index == flagging.root || flagging.isFlagged(index)) && !isInner(index, member) {
				far := r.model.Switches[index].Across(member)
				hasEntered = hasEntered || t.isEntryOf(index, member)
				hasLeft = hasLeft || t.isEntryOf(index, far) || flagging.isEntryOf(index, far)
			}
		}
	}
	return hasEntered && !hasLeft && r.segments[segment].clearedAt < t.t
}
