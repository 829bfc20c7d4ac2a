package estimate

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// A fault sags the voltage of its whole source, so a sag alone does not tell a trip from a person's open of a switch with
// no controller. A trip needs fault current on the supply path, or the proof that no other fault explains the sag.

// supplyChain lists the switches between a loss and its source, nearest first. Each terminal is on the load side.
type supplyChain []terminal

// currentEvidence is what the indicators of a supplyChain show about fault current toward its loss.
type currentEvidence uint8

const (
	// The zero value: a working indicator has recorded that time, and none flagged current.
	_ currentEvidence = iota
	// currentDiverted: a branch of the chain explains each flagged current.
	currentDiverted
	// currentUnknown: every indicator is silent, is marked bad, or has dropped its events.
	currentUnknown
	// currentAwaited: an indicator in contact has yet to report.
	currentAwaited
	currentPresent
)

// listUncontrolledChains returns the supplies of l that a switch with no controller may have cut, unless a switch of zone has reported a cut or fault current.
func (e *Estimate) listUncontrolledChains(l *loss, zone *lossZone) (chains []supplyChain) {
	if !containsBorder(zone.members, func(b border) bool { return !b.device.Remote && b.conducts }) || containsBorder(zone.members, func(b border) bool {
		return b.hasTripped || b.hasCutSupply || len(b.passages) > 0 && b.passages[0].age <= e.getOverlapTime()
	}) {
		return nil
	}
	for _, path := range e.listSupplyPaths(l) {
		start := len(path) - 1
		for start > 0 && path[start-1].far.phase == 0 {
			start--
		}
		if !slices.ContainsFunc(path[start:], func(b *border) bool { return !b.device.Remote }) {
			continue
		}
		var chain supplyChain
		for _, b := range path[start:] {
			chain = append(chain, b.terminal)
		}
		chains = append(chains, append(chain, e.findSourcePath(chain[len(chain)-1], l)...))
	}
	return chains
}

// findSourcePath returns the switches that supplied the far side of end at l, or nil. It prefers those that are still closed.
func (e *Estimate) findSourcePath(end terminal, l *loss) (path supplyChain) {
	for _, includesOpen := range []bool{false, true} {
		parents, last := map[grid.SegmentIndex]terminal{}, end.getFarSegment()
		_, isSupplied := e.findIsland(last, func(t terminal) bool {
			conducts := t.index != end.index && (includesOpen || t.mayBeClosed()) && e.getPositionAt(t.switchState, e.getLossStamp(l), true) != Open
			if conducts {
				parents[t.getFarSegment()], last = t, t.getFarSegment()
			}
			return conducts
		})
		if !isSupplied {
			continue
		}
		for t, hasParent := parents[last]; hasParent; t, hasParent = parents[t.device.Segments[t.side]] {
			path = append(path, t)
		}
		slices.Reverse(path)
		return path
	}
	return nil
}

func (chain supplyChain) containsSwitch(sw grid.SwitchIndex) bool {
	return slices.ContainsFunc(chain, func(t terminal) bool { return t.index == sw })
}

// judgeCurrent returns the highest evidence of chains.
func (e *Estimate) judgeCurrent(l *loss, chains []supplyChain) (highest currentEvidence) {
	for _, chain := range chains {
		isRecorded := false
		for index, t := range chain {
			switch {
			case !t.device.Remote || t.HasBadIndicator:
			case e.hasFaultCurrentAt(t, l, 0):
				isRecorded, highest = true, max(highest, e.traceCurrent(l, chain, index))
			case !t.IsSilent && !e.isCompleteBeyond(t.switchState, e.getLossStamp(l)):
				highest = max(highest, currentAwaited)
			case e.isRecordedAround(t.switchState, e.getLossStamp(l)):
				isRecorded = true
			}
		}
		if !isRecorded {
			highest = max(highest, currentUnknown)
		}
	}
	return highest
}

// traceCurrent compares the fault currents that chain[index] flagged at l with those that branches on its load side explain.
func (e *Estimate) traceCurrent(l *loss, chain supplyChain, index int) currentEvidence {
	entry, lostAt, isAwaited := chain[index], e.getLossStamp(l), false
	mayHaveFault := func(segment grid.SegmentIndex) bool {
		return !e.isSource(segment) && slices.ContainsFunc(e.getMatchedSegment(segment).losses, func(other *loss) bool {
			return other.phase != 0 && !e.areApart(e.getLossStamp(other), lostAt) && slices.ContainsFunc(other.borders, func(b border) bool { return b.hasSag })
		})
	}
	unexplainedCount := e.countFaultCurrents(entry, l, 0)
	e.walk(entry.device.Segments[entry.side], func(t terminal) bool {
		switch {
		case index == 0:
		case chain.containsSwitch(t.index):
			return t.index != entry.index && t.index != chain[0].index
		case e.hasFaultCurrentAt(t, l, 0):
			unexplainedCount -= e.countFaultCurrents(t, l, 0)
		case !t.IsSilent && !t.HasBadIndicator:
			isAwaited = isAwaited || t.mayBeClosed() && !e.isCompleteBeyond(t.switchState, lostAt)
		case t.device.IsProtective() && e.mayJoin(t) && mayHaveFault(t.getFarSegment()):
			unexplainedCount--
		default:
			return t.mayBeClosed()
		}
		return false
	})
	switch {
	case unexplainedCount <= 0:
		return currentDiverted
	case isAwaited:
		return currentAwaited
	}
	return currentPresent
}

// judgeSag returns the origin of l, which came with a sag, and whose supplies are chains.
func (e *Estimate) judgeSag(l *loss, zone *lossZone, chains []supplyChain) Origin {
	evidence := e.judgeCurrent(l, chains)
	if evidence == currentPresent {
		return OriginTrip
	}
	hasOtherFault, mayHaveOtherFault := e.checkOtherFault(l, chains)
	switch isUnrelated := hasOtherFault || slices.ContainsFunc(zone.members, e.hasNoSag); {
	case isUnrelated && evidence <= currentDiverted && e.isCutByManualSwitch(l, zone):
		return OriginPerson
	case isUnrelated && evidence <= currentDiverted:
		return OriginPossiblePerson
	case isUnrelated || mayHaveOtherFault || evidence == currentAwaited:
		return OriginUnreported
	}
	return OriginTrip
}

// checkOtherFault reports whether a switch outside chains, on a feeder of their source, sensed fault current whose sag may
// have been sensed together with l, and whether the record of another breaker there leaves that possible.
func (e *Estimate) checkOtherFault(l *loss, chains []supplyChain) (hasFault, mayHaveFault bool) {
	isOther := func(t terminal) bool {
		return !slices.ContainsFunc(chains, func(chain supplyChain) bool { return chain.containsSwitch(t.index) })
	}
	// A sag is sensed up to SenseTime late, and then counts for SenseTime.
	hasCurrent := func(t terminal) bool { return isOther(t) && e.hasFaultCurrentAt(t, l, 2*e.settings.SenseTime) }
	for _, chain := range chains {
		end := &e.model.Segments[chain[len(chain)-1].getFarSegment()]
		source := end.Source
		if end.Feeder != grid.None {
			source = e.model.Feeders[end.Feeder].Source
		}
		for _, feeder := range e.model.Sources[source].Feeders {
			breaker := terminal{e.getSwitch(e.model.Feeders[feeder].Breaker), grid.From}
			if e.isSource(breaker.getFarSegment()) {
				breaker.side = grid.To
			}
			supplied, _ := e.walk(breaker.getFarSegment(), terminal.mayBeClosed)
			hasFault = hasFault || slices.ContainsFunc(supplied, func(s *segmentState) bool { return slices.ContainsFunc(s.terminals, hasCurrent) })
			mayHaveFault = mayHaveFault || isOther(breaker) && breaker.device.Remote && (breaker.mayBeClosed() || !breaker.IsSilent || breaker.Sighting != nil) &&
				!e.isRecordedAround(breaker.switchState, e.getLossStamp(l))
		}
	}
	return hasFault, mayHaveFault
}
