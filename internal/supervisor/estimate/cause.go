package estimate

import (
	"slices"
	"time"
)

// A trip has shown a fault in a segment only under this hypothesis about one of the segment's supply paths:
//
//  1. the current of the trip that caused the loss entered through that path,
//  2. the nearest protective switch of the path tripped, and
//  3. each exit of current belongs to an earlier trip, which left the segment live.
//
// A loss is clear only if the records refute it for every path. An indicator on the segment's own boundary is
// correct under the hypothesis. Any other may flag nothing, so only one that has flagged a passage is a witness.
// A fuse is a protective switch that never reports.

// isJoint reports a switch that can neither report nor trip, so that its two sides count as one segment.
func isJoint(b *border) bool { return !b.device.Remote && !b.device.IsProtective() }

// mayBeShown reports whether the trip that caused l may have shown a fault in its segment.
func (e *Estimate) mayBeShown(l *loss) bool {
	node, boundary := e.collectZone(l, isJoint)
	own := e.countPassages(boundary)
	switch {
	case e.hasCurrentLeft(l, boundary, own):
		return false
	case own.isEntryCounted():
		return !e.areEntriesExplained(l, node, boundary)
	case !own.isEntryMissed && (!own.isPartial && !containsBorder(node, border.mayBeClosedUnreported) || e.hasNoSag(l)):
		return false
	}
	paths := e.listPossibleSupplies(l)
	if len(paths) == 0 {
		return true // A person has closed a switch that has not reported, or the losses were matched wrongly.
	}
	var trippers []*switchState
	for _, path := range paths {
		entry := slices.IndexFunc(path, func(b *border) bool { return slices.Contains(boundary, b) })
		nearest := findNearestProtection(path)
		switch {
		case entry >= 0 && path[entry].isIndicated() && !path[entry].hasTripped:
		case nearest < 0 && !e.mayExtendBeyond(l, path[len(path)-1]), nearest >= 0 && !path[nearest].mayHaveCausedLoss():
		case e.wasCutWithoutCurrent(l, path):
		case e.hasTooFewPassages(l, path, nearest, own.hasLeft() && !e.mayHaveLoop(l)):
		case nearest < 0 || !path[nearest].staysOpenAfterTrip():
			return true
		default:
			trippers = append(trippers, path[nearest].switchState)
		}
	}
	l.finding.trippers = trippers
	return len(trippers) > 0
}

// wasCutWithoutCurrent reports that an open other than a trip cut path, and that the nearest indicator on it has sensed no fault. No fuse behind that has then blown.
func (e *Estimate) wasCutWithoutCurrent(l *loss, path []*border) bool {
	if last := path[len(path)-1]; !last.hasCutSupply || last.hasTripped {
		return false
	}
	nearest := path[slices.IndexFunc(path, func(b *border) bool { return b.device.Remote })]
	return nearest.isFinal && nearest.isIndicated() && !nearest.hasSag && len(nearest.passages) == 0 && !e.mayHaveLoop(l)
}

// findNearestProtection returns the index of the first protective switch on a supply path, or -1.
func findNearestProtection(path []*border) int {
	return slices.IndexFunc(path, func(b *border) bool { return b.device.IsProtective() })
}

// mayBeClosedUnreported reports a switch that counts as open only because it has reported no close by hand.
func (b border) mayBeClosedUnreported() bool { return b.device.Remote && !b.isReported && !b.conducts }

// mayHaveCausedLoss reports whether the protective switch of b may have tripped at the instant of its loss.
func (b *border) mayHaveCausedLoss() bool { return b.hasTripped || b.isUnmatched || !b.isFinal }

// staysOpenAfterTrip reports a switch that counts as closed, and that nothing would have closed again if it had tripped.
func (b *border) staysOpenAfterTrip() bool {
	return b.IsSilent && b.isKnownClosed() && b.Command == nil && b.Sighting == nil
}

// listPossibleSupplies returns the supply paths of l that the records do not rule out.
func (e *Estimate) listPossibleSupplies(l *loss) [][]*border {
	return slices.DeleteFunc(e.listSupplyPaths(l), e.isImpossibleSupply)
}

// isImpossibleSupply reports a path on which the last fault current flowed outward, or whose last switch cannot have cut the supply.
func (e *Estimate) isImpossibleSupply(path []*border) bool {
	last := path[len(path)-1]
	return slices.ContainsFunc(path, e.hasFinalExit) || !last.hasCutSupply && !last.canInterrupt() && !last.IsSilent
}

// isLastEntry reports that the latest passage at b was an entry.
func (b *border) isLastEntry() bool { return len(b.passages) > 0 && b.passages[0].isEntry }

// hasFinalExit reports an exit that the switch of b sensed together with its loss.
func (e *Estimate) hasFinalExit(b *border) bool {
	return len(b.passages) > 0 && !b.passages[0].isEntry && b.passages[0].age <= e.settings.SenseTime
}

// hasNoSag reports that a closed switch lost voltage at l with no sag, so that no fault caused l. A switch in a loop may sense none.
func (e *Estimate) hasNoSag(l *loss) bool {
	return slices.ContainsFunc(l.borders, func(b border) bool { return b.isReported && b.farPhase != 0 && !b.hasSag && !b.hasOpened }) && !e.mayHaveLoop(l)
}

// hasCurrentLeft reports that the trip which caused l had an exit through boundary, whose passages own counts.
// Each earlier trip needs an entry of its own and, outside a loop, a switch that tripped behind its only exit.
func (e *Estimate) hasCurrentLeft(l *loss, boundary []*border, own flow) bool {
	if own.exitCount == 0 || !e.mayHaveLoop(l) {
		return own.isEntryCounted() && own.hasLeft() || e.hasCertainExit(boundary)
	}
	// In a loop, an earlier trip may have had several exits, and an entry that is missing wherever a supply may have been.
	return own.isEntryCounted() && !slices.ContainsFunc(boundary, func(b *border) bool {
		if len(b.passages) == 0 {
			return e.mayMatchBeyond(b, func(other border) bool { return other.hasJustTripped })
		}
		return b.isLastEntry() && !slices.ContainsFunc(boundary, func(exit *border) bool { return exit != b && e.hasSurplusExit(exit, boundary) })
	})
}

// hasSurplusExit reports that the recent exits through one border need all the entries through the others.
// An earlier trip of which only the entry lies within the first window lies wholly within the second.
func (e *Estimate) hasSurplusExit(exit *border, boundary []*border) bool {
	return e.hasSurplusExitWithin(exit, boundary, e.getOverlapTime()) ||
		e.hasFinalExit(exit) && e.hasSurplusExitWithin(exit, boundary, e.getOverlapTime()+4*e.settings.SenseTime)
}

// hasSurplusExitWithin counts the exits up to maxExitAge. It counts entries for longer, by as much as two switches can differ on an age, so that it has the entry of each exit.
func (e *Estimate) hasSurplusExitWithin(exit *border, boundary []*border, maxExitAge time.Duration) bool {
	exitCount, entryCount := 0, 0
	for _, b := range boundary {
		for _, p := range slices.Concat(b.passages, b.reversed) {
			if b == exit && !p.isEntry && p.age <= maxExitAge {
				exitCount++
			} else if b != exit && p.isEntry && p.age <= maxExitAge+2*e.settings.SenseTime {
				entryCount++
			}
		}
	}
	return exitCount > 0 && exitCount >= entryCount
}

// areEntriesExplained reports that each recent entry into node belongs to the reported trip of a switch further out, whose exit was not flagged.
func (e *Estimate) areEntriesExplained(l *loss, node []*loss, boundary []*border) bool {
	entry := boundary[max(0, slices.IndexFunc(boundary, (*border).isLastEntry))]
	entryCount := countMatches(entry.passages, func(p passage) bool { return p.age <= 2*e.getOverlapTime() })
	// These switches have reported that they stayed closed, so the losses behind them are simultaneous with l.
	beyond, _ := e.collectZone(node[0], func(b *border) bool { return b != entry && (isJoint(b) || b.farPhase != 0 && !b.hasOpened) })
	tripCount := 0
	for _, member := range beyond {
		tripCount += countMatches(member.borders, func(b border) bool { return b.hasJustTripped && !b.hasCutSupply && b.index != entry.index })
	}
	return entryCount > 0 && tripCount >= entryCount && !e.mayHaveLoop(l)
}

// hasCertainExit reports an exit that no trip further out can have caused.
func (e *Estimate) hasCertainExit(boundary []*border) bool {
	return slices.ContainsFunc(boundary, func(b *border) bool { return e.hasFinalExit(b) && !e.mayMatchBeyond(b, border.mayHaveTripped) })
}

// mayMatchBeyond reports that isMatch holds for start or for a border behind it, or that the loss was not followed to every end there.
func (e *Estimate) mayMatchBeyond(start *border, isMatch func(border) bool) bool {
	if isMatch(*start) || e.getFarLoss(start) == nil {
		return true
	}
	beyond, ends := e.collectZone(start.far, func(b *border) bool { return b.index != start.index })
	// The events of a switch further out may have been compacted.
	return containsBorder(beyond, isMatch) || slices.ContainsFunc(ends, func(b *border) bool { return b.index != start.index })
}

// hasTooFewPassages reports a witness on path that counted one trip, where a fault that tripped path[nearest] at l needs a second: the
// earlier one of an exit, or the witness's own. Only a fuse is cleared by the latter, since a controller may yet report the trip.
func (e *Estimate) hasTooFewPassages(l *loss, path []*border, nearest int, hasExit bool) bool {
	isBehindFuse := nearest >= 0 && !path[nearest].device.Remote && (path[nearest].Sighting == nil || !path[nearest].Sighting.HasTripped)
	return slices.ContainsFunc(path, func(witness *border) bool {
		return (hasExit || isBehindFuse && witness.hasTripped) && len(witness.passages) > 0 &&
			!slices.ContainsFunc(witness.passages[1:], func(p passage) bool { return e.mayOverlap(l, witness, p) })
	})
}

// mayOverlap reports whether a passage at the switch of b may belong to the trip that caused l, to one that was sensed together with it, or to a later one.
func (e *Estimate) mayOverlap(l *loss, b *border, p passage) bool {
	return p.age <= e.getOverlapTime() || l.phase == 0 || !e.isBeforeBy(e.getLatestCause(b.switchState, p.time), e.getLossStamp(l), 2*e.settings.SenseTime)
}

// mayExtendBeyond reports that the supply may not have been cut at last, the end of a supply
// path of l: the loss was not followed beyond it, or the records there no longer reach back to it.
func (e *Estimate) mayExtendBeyond(l *loss, last *border) bool {
	if last.hasCutSupply || e.isSource(last.getFarSegment()) {
		return false
	}
	far := e.getSegment(last.getFarSegment())
	return last.farPhase != 0 || !e.mayJoin(last.terminal) || far.phase == unmeasured || !e.isBefore(e.getPhaseStart(far, far.firstPhase), e.getLossStamp(l))
}

func countMatches[T any](elements []T, isMatch func(T) bool) (count int) {
	for _, element := range elements {
		if isMatch(element) {
			count++
		}
	}
	return count
}
