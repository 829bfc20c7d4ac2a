package estimate

import (
	"slices"
)

// getFarLoss returns the loss on the other side of a border that belongs to the same trip, or nil.
func (e *Estimate) getFarLoss(b *border) *loss {
	if b.far == nil && b.farPhase != 0 && !e.isSource(b.getFarSegment()) {
		losses := e.getMatchedSegment(b.getFarSegment()).losses
		if index := slices.IndexFunc(losses, func(l *loss) bool { return l.phase == b.farPhase }); index >= 0 {
			b.far = losses[index]
		}
	}
	return b.far
}

// collectZone returns start and the losses of the same trip that the borders for which joins holds lead to, and the other borders that may have carried current.
func (e *Estimate) collectZone(start *loss, joins func(*border) bool) (members []*loss, boundary []*border) {
	members = e.memory.lossLists.Append(nil, start)
	visited := e.memory.beginTraversal()
	defer visited.endTraversal()
	visited.addMember(&start.mark)
	for next := 0; next < len(members); next++ {
		for i := range members[next].borders {
			switch b := &members[next].borders[i]; {
			case !b.conducts && len(b.passages) == 0 && !b.hasOpenedLoop:
			case !joins(b) || e.getFarLoss(b) == nil:
				boundary = e.memory.borderLists.Append(boundary, b)
			case b.far.mark != visited.mark:
				visited.addMember(&b.far.mark)
				members = e.memory.lossLists.Append(members, b.far)
			}
		}
	}
	if len(members) > 1 { // A switch that has reported only one of its losses joins from the other side.
		boundary = slices.DeleteFunc(boundary, func(b *border) bool { return e.getFarLoss(b) != nil && b.far.mark == visited.mark })
	}
	return members, boundary
}

// collectTrip is collectZone for all the losses of the trip of start.
func (e *Estimate) collectTrip(start *loss) (members []*loss, boundary []*border) {
	return e.collectZone(start, func(*border) bool { return true })
}

// maxBacktrackCount bounds the search for supply paths, which is exponential in the number of loops. Beyond it, no loss is visited again.
const maxBacktrackCount = 256

// listSupplyPaths returns each chain of borders, from l outward, through which its segment may have had supply.
// The last border of a chain is that of the switch that cut it.
func (e *Estimate) listSupplyPaths(l *loss) [][]*border {
	var paths, reportedPaths [][]*border
	visited := e.memory.beginTraversal()
	defer visited.endTraversal()
	visited.addMember(&l.mark)
	backtrackCount := 0
	var extend func(from *loss, path []*border, isReported bool)
	extend = func(from *loss, path []*border, isReported bool) {
		for i := range from.borders {
			b := &from.borders[i]
			far := e.getFarLoss(b)
			switch {
			case !b.conducts || far != nil && far.mark == visited.mark:
			case far != nil:
				earlierMark := far.mark
				visited.addMember(&far.mark)
				extend(far, e.memory.borderLists.Append(path, b), isReported && b.isReported && !b.isUnmatched)
				if backtrackCount++; backtrackCount <= maxBacktrackCount {
					far.mark = earlierMark // Switches in doubt may form a loop, which offers a second path to far.
				}
			case b.hasCutSupply && isReported:
				reportedPaths = append(reportedPaths, e.memory.borderLists.Append(slices.Clip(path), b))
			case b.hasCutSupply || b.isUnmatched || b.farPhase != 0:
				paths = append(paths, e.memory.borderLists.Append(slices.Clip(path), b))
			}
		}
	}
	extend(l, nil, true)
	// A reported path excludes the others, unless there may be a second supply. Any path may be that one while no reported trip explains a sag.
	endsInTrip := func(path []*border) bool { return path[len(path)-1].hasTripped && path[len(path)-1].hasCutSupply }
	hasSag := slices.ContainsFunc(l.borders, func(b border) bool { return b.hasSag })
	if len(paths) > 0 && len(reportedPaths) > 0 && (!hasSag || slices.ContainsFunc(reportedPaths, endsInTrip)) && !e.mayHaveLoop(l) {
		paths = slices.DeleteFunc(paths, func(path []*border) bool { return !endsInTrip(path) })
	}
	if slices.ContainsFunc(paths, endsInTrip) {
		paths = slices.DeleteFunc(paths, func(path []*border) bool { return e.wasOpenAtTrip(l, path[len(path)-1]) })
	}
	return slices.Insert(paths, 0, reportedPaths...)
}

// wasOpenAtTrip reports, if a trip caused l, that end was closed only later: it is marked closed, cannot trip, and its other side kept its voltage.
func (e *Estimate) wasOpenAtTrip(l *loss, end *border) bool {
	return isJoint(end) && end.isKnownClosed() && (end.Sighting != nil || end.SightingDroppedAt != 0) && (!e.mayExtendBeyond(l, end) || e.hasUnmeasuredSideStayedLive(l, end))
}

// mayHaveLoop reports whether the segments of the trip of l may have had a second supply. Only a person can cause that, so either
// a switch of the section, or behind one that tripped, has reported a close by hand, or the trip has signs of one that is yet to be reported.
func (e *Estimate) mayHaveLoop(l *loss) bool {
	if l.isLoopDecided {
		return l.hasLoop
	}
	lost, ends := e.collectTrip(l)
	hasReportedTrip := slices.ContainsFunc(ends, func(b *border) bool { return b.hasTripped })
	mayHaveBeenClosed := func(s *switchState) bool {
		return !hasReportedTrip || !slices.ContainsFunc(ends, func(b *border) bool { return b.switchState == s && e.wasOpenAtTrip(l, b) })
	}
	hasLoop, cutCount, joinedCount := false, 0, 0
	for _, member := range lost {
		entryCount := 0
		for i := range member.borders {
			b := &member.borders[i]
			if b.hasCutSupply && b.far == nil {
				cutCount++
			} else if b.farPhase != 0 && b.far != nil {
				joinedCount++
			}
			if b.isLastEntry() {
				entryCount++
			}
			hasLoop = hasLoop || len(b.reversed) > 0 || b.hasOpenedLoop ||
				b.hasJustTripped && !e.isSource(b.getFarSegment()) && len(e.getMatchedSegment(b.getFarSegment()).handCloses) > 0
		}
		hasLoop = hasLoop || entryCount > 1 || slices.ContainsFunc(member.segment.handCloses, mayHaveBeenClosed)
	}
	// A tree has fewer switches than segments, and each switch has two borders.
	hasLoop = hasLoop || cutCount > 1 || joinedCount >= 2*len(lost)
	for _, member := range lost {
		member.isLoopDecided, member.hasLoop = true, member.hasLoop || hasLoop
	}
	return l.hasLoop
}
