package evidence

import "slices"

// survey follows the outage of one loss through every zone that shared it.
type survey struct {
	hasWrongFlag bool
	// An open switch carries no current, so its false flag counts only where two exits of one zone need explaining too.
	hasFlagWhileOpen, hasSplit bool
	// mayHaveTwoTrips means that a wrong flag may belong to another trip than the one that located a fault.
	mayHaveTwoTrips bool
	tripCount       int
}

// isContradicted reports that some indicator was wrong at the loss's trip, which has then located no fault.
func (r *reference) isContradicted(terminals []Terminal) bool {
	var s survey
	s.visitZone(r, terminals, 0, true, false)
	return (s.hasWrongFlag || s.hasFlagWhileOpen && s.hasSplit) && !s.mayHaveTwoTrips && s.tripCount <= 1 && !r.isExhausted()
}

// visitZone looks for a flag with no sag, and for an exit from a zone with no entry. The other parameters
// describe the switch through which the survey has come.
func (s *survey) visitZone(r *reference, terminals []Terminal, supplierCount int, mayHaveEntry, hasExit bool) {
	if supplierCount+r.sumFlows(terminals, wholeZone).supplierCount > 1 {
		terminals, _ = r.narrowSuppliers(terminals)
	}
	for index := range terminals {
		t := &terminals[index]
		own := r.readTerminal(t, wholeZone)
		supplierCount += own.supplierCount
		// A supplier that kept its supply, or that lies behind a fuse, has sensed another trip or none.
		mayHaveEntry = mayHaveEntry || own.mayBeEntry || len(own.entryAges) > 0 ||
			own.supplierCount > 0 && (own.loss == nil || len(own.fuses) > 0)
		s.hasSplit = s.hasSplit || hasExit && own.hasExit
		hasExit = hasExit || own.hasExit && t.Section == r.section
		if own.loss == nil {
			continue
		}
		if own.loss.HasFalseFlag && t.Section == r.section {
			s.hasWrongFlag, s.hasFlagWhileOpen = s.hasWrongFlag || !own.wasOpen(), s.hasFlagWhileOpen || own.wasOpen()
		}
		s.mayHaveTwoTrips = s.mayHaveTwoTrips || len(own.loss.ListRecentFlags(r.settings)) > 1
		if own.loss.HasTripped || len(own.tripAges) > 0 {
			s.tripCount++
		} else if far := r.crossSwitch(t, &own); far != nil && own.loss.WasClosed {
			s.visitZone(
				far,
				t.ListBeyond(),
				1-own.supplierCount,
				len(own.exitAges) > 0 || !t.HasIndicator,
				own.hasEntry,
			)
		}
	}
	s.mayHaveTwoTrips = s.mayHaveTwoTrips || supplierCount > 1
	s.hasWrongFlag = s.hasWrongFlag || hasExit && !mayHaveEntry
}

// isOutlastedBy reports that other has since had a supply for longer than protection usually takes. One that ended with
// current into the zone, whose terminals are given, may have been a slow trip for the same fault.
func (r *reference) isOutlastedBy(other history, terminals []Terminal) bool {
	if other.settings.MaxTripTime = r.settings.UsualTripTime; r.settings.UsualTripTime == 0 {
		return false
	}
	index := other.findLastingSupply()
	if index > 0 && index < len(other.Losses) {
		end := newReference(other.getHistory(r.settings), index)
		if end.sumFlows(terminals, ownSection).hasEntry {
			return false
		}
	}
	return other.Terminal == r.Terminal && r.index < index || r.isCoveredBy(other)
}

// isBypassedLater reports a later trip, sensed by other, that would have drawn current through a fault in the zone,
// and drew none. The zone before the supplier must confirm that, since the supplier's indicator can miss.
func (r *reference) isBypassedLater(other history, terminals []Terminal) bool {
	index, isAligned := r.findMatchingLoss(r.index, other)
	if !isAligned || other.Segment != r.Segment {
		return false
	}
	for index = max(index, 0) + 1; index < len(other.Losses); index++ {
		later := newReference(other, index)
		if sum := later.sumFlows(terminals, ownSection); sum.supplierCount == 1 &&
			slices.ContainsFunc(terminals, func(t Terminal) bool { return later.isBypassedBefore(&t) }) {
			return true
		}
	}
	return false
}

// isBypassedBefore reports that t supplied with no entry at a sag, and that the zone before it has no entry left over.
func (r *reference) isBypassedBefore(t *Terminal) bool {
	own := r.readTerminal(t, ownSection)
	if own.supplierCount == 0 || own.mayBeEntry || own.loss == nil || !own.loss.HasSag || own.loss.HasMoved {
		return false
	}
	far := r.crossSwitch(t, &own)
	if far == nil {
		return false
	}
	before := far.sumFlows(t.ListBeyond(), ownSection)
	return before.supplierCount == 1 && before.isBalanced(r.settings.getWindow())
}
