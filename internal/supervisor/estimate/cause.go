package estimate

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/switchio"
)

// A trip has shown a fault in a segment only under this hypothesis about one of the segment's supply paths:
//
//  1. the current of the trip that caused the loss entered through that path,
//  2. the nearest working protective switch of the path tripped, and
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
	case !own.isEntryMissed && (!own.isPartial && !containsBorder(node, border.mayBeClosedUnreported) && !e.mayHaveUnmarkedSupply(l, node) || e.hasNoSag(l)):
		return false
	case e.isInheritedWithoutCurrent(l):
		return false
	case slices.ContainsFunc(boundary, func(b *border) bool { return !b.isReported && !b.IsSilent }) && e.mayHaveLoop(l):
		return true // Around a loop, the losses of an incomplete boundary may be matched wrongly.
	}
	paths := e.listPossibleSupplies(l)
	if len(paths) == 0 {
		l.finding.lacksSupply = true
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

// isInheritedWithoutCurrent reports that an unmeasured segment has inherited l from a loss with no sag, and that the
// controllers of its section have recorded that time, and no passage. No fuse has then blown at l or just before it.
func (e *Estimate) isInheritedWithoutCurrent(l *loss) bool {
	return l.segment.phase == unmeasured && l.origin != nil && e.hasNoSag(l.origin) && !slices.ContainsFunc(l.segment.section, func(member *segmentState) bool {
		return slices.ContainsFunc(member.terminals, func(t terminal) bool {
			return t.device.Remote && (t.mayBeClosed() || slices.ContainsFunc(t.Events, isClosedEvent)) && !e.isRecordedAround(t.switchState, e.getLossStamp(l)) ||
				slices.ContainsFunc(t.Events, func(event switchio.Event) bool { return event.Passage != switchio.NoPassage })
		})
	})
}

// wasCutWithoutCurrent reports that an open other than a trip cut path, and that the nearest indicator on it has sensed no fault. No fuse behind that has then blown.
func (e *Estimate) wasCutWithoutCurrent(l *loss, path []*border) bool {
	if last := path[len(path)-1]; !last.hasCutSupply || last.hasTripped {
		return false
	}
	nearest := path[slices.IndexFunc(path, func(b *border) bool { return b.device.Remote })]
	return nearest.isFinal && nearest.isIndicated() && !e.mayHaveSensedFault(l, nearest) && (!e.mayHaveLoop(l) || e.hasSingleCutWithoutCurrent(l))
}

// hasSingleCutWithoutCurrent reports that one reported open cut the only supply of the segments of l, and that each of their controllers
// has reported the loss with no sign of a fault. A mark among them has then closed no loop with a second supply.
func (e *Estimate) hasSingleCutWithoutCurrent(l *loss) bool {
	lost, ends := e.collectTrip(l)
	return len(ends) == 1 && ends[0].hasCutSupply && ends[0].isFinal && !containsBorder(lost, func(b border) bool {
		return b.device.Remote && (!b.isFinal || b.hasTrippedRecently || e.mayHaveSensedFault(l, &b))
	})
}

// mayHaveSensedFault reports a sag at b, or a passage that the segment of l did not provably outlast, and that its repair did not follow.
func (e *Estimate) mayHaveSensedFault(l *loss, b *border) bool {
	return b.hasSag || slices.ContainsFunc(b.passages, func(p passage) bool { return e.mayOverlap(l, b, p) && !e.precedesRepair(l, b, p) })
}

// precedesRepair reports that a repair report for the segment of l followed an earlier passage at b, which then shows no fault that is still there.
func (e *Estimate) precedesRepair(l *loss, b *border, p passage) bool {
	repairedAt := e.records.GetSegmentRecord(l.segment.index).RepairedAt
	return repairedAt != 0 && p.age > e.getOverlapTime() && e.isBefore(e.getLatestCause(b.switchState, p.time), getLogStamp(repairedAt))
}

// findNearestProtection returns the index of the first protective switch on a supply path, or -1. It omits one that
// has passed fault current and stayed closed, since its protection may have failed.
func findNearestProtection(path []*border) int {
	return slices.IndexFunc(path, func(b *border) bool {
		return b.device.IsProtective() && (b.mayHaveCausedLoss() || !b.isLastEntry())
	})
}

// mayBeClosedUnreported reports a switch that counts as open only because it has reported no close by hand.
func (b border) mayBeClosedUnreported() bool { return b.device.Remote && !b.isReported && !b.conducts }

// mayHaveUnmarkedSupply reports that a sensor observed l, that no recorded position explains the supply before it, and that a switch
// of node with no controller counts as open. A crew may have closed that switch, and fault current may have entered through it.
func (e *Estimate) mayHaveUnmarkedSupply(l *loss, node []*loss) bool {
	return l.origin != nil && containsBorder(node, func(b border) bool { return !b.device.Remote && !b.conducts }) &&
		!e.hasNoSag(l.origin) && len(e.listPossibleSupplies(l)) == 0
}

// mayHaveCausedLoss reports whether the protective switch of b may have tripped at the instant of its loss.
func (b *border) mayHaveCausedLoss() bool { return b.hasTripped || b.isUnmatched || !b.isFinal }

// staysOpenAfterTrip reports a switch that counts as closed, and that nothing would have closed again if it had tripped.
func (s *switchState) staysOpenAfterTrip() bool {
	return s.IsSilent && s.isKnownClosed() && s.Command == nil && s.Sighting == nil
}

// listPossibleSupplies returns the supply paths of l that the records do not rule out.
func (e *Estimate) listPossibleSupplies(l *loss) [][]*border {
	var shortened [][]*border
	paths := slices.DeleteFunc(e.listSupplyPaths(l), func(path []*border) bool {
		if !e.isImpossibleSupply(path) {
			return false
		}
		if prefix := path[:slices.IndexFunc(path, (*border).mayHaveCutUnreported)+1]; len(prefix) > 0 && !e.isImpossibleSupply(prefix) {
			shortened = append(shortened, prefix)
		}
		return true
	})
	if len(paths) == 0 {
		return nil // The callers then assume any supply.
	}
	return append(paths, shortened...)
}

// mayHaveCutUnreported reports that the switch of b may have opened at its loss, so that the inherited loss beyond it never happened.
func (b *border) mayHaveCutUnreported() bool {
	return b.isUnmatched && b.canInterrupt() && b.far != nil && b.far.phase == 0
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
	return slices.ContainsFunc(l.borders, border.hasLossWithoutSag) && !e.mayHaveLoop(l)
}

func (b border) hasLossWithoutSag() bool {
	return b.isReported && b.farPhase != 0 && !b.hasSag && !b.hasOpened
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
			return e.mayMatchBeyond(b, func(other border) bool { return other.hasTrippedRecently }) && (own.isPartial || !e.hasSingleTrip(l))
		}
		return b.isLastEntry() && !e.doExitsNeedEveryEntry(b, boundary) &&
			!slices.ContainsFunc(boundary, func(exit *border) bool { return exit != b && e.hasSurplusExit(exit, boundary) })
	})
}

// hasSingleTrip reports that one reported trip cut the only supply of the segments of l, and that no other switch around them can have tripped.
func (e *Estimate) hasSingleTrip(l *loss) bool {
	lost, ends := e.collectTrip(l)
	return len(ends) == 1 && ends[0].hasCutSupply && ends[0].hasTripped && ends[0].isFinal && !e.containsAnchor(lost) &&
		!containsBorder(lost, func(b border) bool { return b.index != ends[0].index && (b.hasTrippedRecently || b.mayHaveTripped()) })
}

// doExitsNeedEveryEntry reports that entry is a breaker, and that the recent exits leave no trip through it that had none.
// Only a trip on the supply side has several exits. Through a breaker, that is its own, which is the last.
func (e *Estimate) doExitsNeedEveryEntry(entry *border, boundary []*border) bool {
	neededCount, maxExitAge := 0, e.getOverlapTime()
	for _, exit := range boundary {
		if exit != entry {
			neededCount += max(0, exit.countRecentPassages(false, maxExitAge)-e.countEntries(boundary, maxExitAge, exit, entry))
		}
	}
	return e.isSource(entry.getFarSegment()) && neededCount >= max(1, e.countEntries([]*border{entry}, maxExitAge))
}

// hasSurplusExit reports that the recent exits through one border need all the entries through the others.
// An earlier trip of which only the entry lies within the first window lies wholly within the second.
func (e *Estimate) hasSurplusExit(exit *border, boundary []*border) bool {
	return e.hasSurplusExitWithin(exit, boundary, e.getOverlapTime()) ||
		e.hasFinalExit(exit) && e.hasSurplusExitWithin(exit, boundary, e.getOverlapTime()+4*e.settings.SenseTime)
}

// hasSurplusExitWithin counts the exits up to maxExitAge.
func (e *Estimate) hasSurplusExitWithin(exit *border, boundary []*border, maxExitAge time.Duration) bool {
	return exit.countRecentPassages(false, maxExitAge) >= max(1, e.countEntries(boundary, maxExitAge, exit))
}

// countEntries counts the entries through the borders other than excluded. It counts for longer than
// maxExitAge, by as much as two switches can differ on an age, so that it has the entry of each such exit.
func (e *Estimate) countEntries(borders []*border, maxExitAge time.Duration, excluded ...*border) (count int) {
	for _, b := range borders {
		if !slices.Contains(excluded, b) {
			count += b.countRecentPassages(true, maxExitAge+2*e.settings.SenseTime)
		}
	}
	return count
}

// countRecentPassages counts the entries, or else the exits, at b up to maxAge.
func (b *border) countRecentPassages(isEntry bool, maxAge time.Duration) int {
	isMatch := func(p passage) bool { return p.isEntry == isEntry && p.age <= maxAge }
	return countMatches(b.passages, isMatch) + countMatches(b.reversed, isMatch)
}

// areEntriesExplained reports that each recent entry into node belongs to the reported trip of a switch further out, whose exit was not flagged.
func (e *Estimate) areEntriesExplained(l *loss, node []*loss, boundary []*border) bool {
	entry := boundary[max(0, slices.IndexFunc(boundary, (*border).isLastEntry))]
	entryCount := countMatches(entry.passages, func(p passage) bool { return p.age <= 2*e.getOverlapTime() })
	// These switches have reported that they stayed closed, so the losses behind them are simultaneous with l.
	beyond, _ := e.collectZone(node[0], func(b *border) bool { return b != entry && (isJoint(b) || b.farPhase != 0 && !b.hasOpened) })
	tripCount := 0
	for _, member := range beyond {
		tripCount += countMatches(member.borders, func(b border) bool {
			return b.hasJustTripped && !b.hasCutSupply && b.index != entry.index && !e.mayHaveLoopBehind(b)
		})
	}
	return entryCount > 0 && tripCount >= entryCount && !e.mayHaveLoop(l)
}

// mayHaveLoopBehind reports whether the other side of b may have had a second supply, from which the current of its trip may have come.
func (e *Estimate) mayHaveLoopBehind(b border) bool {
	return !e.isSource(b.getFarSegment()) && slices.ContainsFunc(e.getMatchedSegment(b.getFarSegment()).losses, func(far *loss) bool {
		return far.findBorder(b.index).hasJustTripped && e.mayHaveLoop(far)
	})
}

// hasCertainExit reports an exit that no trip further out can have caused.
func (e *Estimate) hasCertainExit(boundary []*border) bool {
	return slices.ContainsFunc(boundary, func(b *border) bool {
		return e.hasFinalExit(b) && !e.mayMatchBeyond(b, func(other border) bool {
			// The current may have ended at the fuse of an ordinary lateral on the far side.
			return other.mayHaveTripped() ||
				other.switchState != b.switchState && e.hasLaterals(other.device.Segments[other.side]) ||
				e.hasLaterals(b.getFarSegment())
		})
	})
}

// mayMatchBeyond reports that isMatch holds for start or for a border behind it, or that the loss was not followed to every end there.
func (e *Estimate) mayMatchBeyond(start *border, isMatch func(border) bool) bool {
	if isMatch(*start) || e.getFarLoss(start) == nil {
		return true
	}
	beyond, ends := e.collectZone(start.far, func(b *border) bool { return b.index != start.index })
	// The events of a switch further out may have been compacted.
	return containsBorder(beyond, isMatch) || slices.ContainsFunc(ends, func(b *border) bool {
		// An open switch leads to no trip within the windows of hasSurplusExit if its last passage is older.
		return b.index != start.index && (b.conducts || b.hasOpenedLoop || b.passages[0].age <= e.getRecentTripTime())
	})
}

// hasTooFewPassages reports a witness on path that counted one trip, where a fault that tripped path[nearest] at l needs a second: the
// earlier one of an exit, or the witness's own. Only a fuse is cleared by the latter, since a controller may yet report the trip.
func (e *Estimate) hasTooFewPassages(l *loss, path []*border, nearest int, hasExit bool) bool {
	isBehindFuse := nearest >= 0 && !path[nearest].device.Remote && (path[nearest].Sighting == nil || !path[nearest].Sighting.HasTripped)
	// A flag beyond the fuse shows that it may have failed to blow.
	isBehindFuse = isBehindFuse && !slices.ContainsFunc(path[:nearest], (*border).isLastEntry)
	return slices.ContainsFunc(path, func(witness *border) bool {
		return (hasExit || isBehindFuse && witness.hasTripped) && len(witness.passages) > 0 &&
			!slices.ContainsFunc(witness.passages[1:], func(p passage) bool {
				return e.mayOverlap(l, witness, p) && (hasExit || !e.precedesRepair(l, witness, p))
			})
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
