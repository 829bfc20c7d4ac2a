package estimate

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/supervisor/eventorder"
	"fenmark.example/fenmark/internal/switchio"
)

// Position is the set of positions that a switch may have.
type Position uint8

// The positions.
const (
	Open Position = 1 << iota
	Closed
	Unknown = Open | Closed
)

func toPosition(isClosed bool) Position {
	if isClosed {
		return Closed
	}
	return Open
}

// isLastClosed returns the position at the end of the switch's own record.
func (s *switchState) isLastClosed() bool {
	if len(s.Events) == 0 {
		return s.IsClosed
	}
	return s.Events[len(s.Events)-1].Closed
}

// isKnownClosed returns the latest position that the switch or a sighting has shown.
func (s *switchState) isKnownClosed() bool {
	if s.Sighting != nil {
		return s.Sighting.IsClosed
	}
	return s.isLastClosed()
}

func (t terminal) mayBeClosed() bool {
	return t.isKnownClosed() || t.Command != nil && t.Command.CanClose
}

// canInterrupt reports whether the switch can open while it is live, other than by hand.
func (s *switchState) canInterrupt() bool {
	return s.device.IsProtective() || s.Command != nil && s.Command.CanInterrupt
}

// hasJustMoved reports a move so near the end of the record that its effects on the voltages may be missing from it.
func (s *switchState) hasJustMoved(senseTime time.Duration) bool {
	for index := len(s.Events) - 1; index > 0 && s.CompleteUntil-s.Events[index].Time <= senseTime; index-- {
		if s.Events[index].Closed != s.Events[index-1].Closed {
			return true
		}
	}
	return false
}

// mayHaveOpened reports that a command, protection or a grant may have opened a closed switch since the end of its record.
func (e *Estimate) mayHaveOpened(s *switchState) bool {
	return s.Command != nil && s.Command.CanOpen || s.MayHaveLostCommand || e.mayHaveOpenedAlone(s)
}

func (e *Estimate) mayHaveOpenedAlone(s *switchState) bool {
	if s.IsMoving && s.Command == nil || s.MayHaveTripped && !s.device.Remote {
		return true
	}
	if e.settings.Laterals.ContainsSwitch(s.device) {
		return s.device.IsProtective() // Nothing senses it.
	}
	for _, segment := range s.device.Segments {
		if e.isSource(segment) || s.device.Across(segment) == segment {
			continue
		}
		for _, l := range e.getMatchedSegment(segment).losses {
			b := l.findBorder(s.index)
			isOver := l.phase != 0 && b.getLastPhase() > l.phase && b.isFinal == b.isReported
			if isOver || s.Sighting != nil && e.isBefore(e.getLossStamp(l), getLogStamp(s.Sighting.LogTime)) && l.isProved {
				continue
			}
			if s.device.IsProtective() && (!b.isReported || b.isUnmatched) && e.mayHaveCarriedFaultCurrent(l) || s.device.Remote && e.mayIsolate(l, b) {
				return true
			}
		}
	}
	return false
}

// mayHaveCarriedFaultCurrent is false if l belongs to a single trip, and no indicator around its segment has sensed a passage.
func (e *Estimate) mayHaveCarriedFaultCurrent(l *loss) bool {
	_, boundary := e.collectZone(l, func(b *border) bool { return !b.device.Remote })
	return slices.ContainsFunc(boundary, func(b *border) bool {
		return !b.isFinal || !b.isIndicated() || b.hasTripped || len(b.passages) > 0
	}) || e.mayHaveTwoTrips(l) || e.hasEarlierPassage(l)
}

// hasEarlierPassage reports that a switch of the trip of l has counted an earlier one, which an indicator further out may have missed.
func (e *Estimate) hasEarlierPassage(l *loss) bool {
	lost, _ := e.collectTrip(l)
	return containsBorder(lost, func(b border) bool { return len(b.passages) > 1 })
}

// mayIsolate reports whether the boundary controllers may have placed a fault in the segment of l, so that the switch
// of b opens under its grant. They do if one sensed an entry at the loss, and their balances add up to more than 0.
func (e *Estimate) mayIsolate(l *loss, b *border) bool {
	if e.hasCommandEndedGrant(b, l.phase) {
		return false
	}
	hasEntry, hasUnreported, maxBalance := false, false, 0
	for i := range l.borders {
		switch other := &l.borders[i]; {
		case other.isReported && e.mayMixOutages(other, l.phase):
			return true
		case other.isReported:
			isEntry, balance := e.boundIndication(other, l.phase)
			hasEntry, maxBalance = hasEntry || isEntry, maxBalance+balance
		case other.conducts && other.device.IsProtective() && (other.far == nil || e.mayHaveTwoTrips(l)):
			return true // Its controller counts a trip as an entry.
		default:
			hasEntry, hasUnreported = hasEntry || other.conducts && other.device.IsProtective(), hasUnreported || other.conducts || other.device.Remote
		}
	}
	if hasEntry && maxBalance > 0 || !hasUnreported {
		return hasEntry && maxBalance > 0
	}
	paths := e.listPossibleSupplies(l)
	return len(paths) == 0 || e.mayHaveLoop(l) || slices.ContainsFunc(paths, func(path []*border) bool {
		return !path[0].isReported // With a false flag, its entries outweigh any exit.
	})
}

// mayMixOutages reports whether the supply before a dead phase, which b has reported, may have been shorter than the sensors' delay.
// The controllers can then add a trip or a passage of the previous outage to those of this one.
func (e *Estimate) mayMixOutages(b *border, phase int) bool {
	returnIndex := b.findPhaseStart(phase - 1)
	return returnIndex >= 0 && b.Events[b.findPhaseStart(phase)].Time-b.Events[returnIndex].Time <= 2*e.settings.SenseTime
}

// hasCommandEndedGrant reports a commanded move of the switch of b in the outage of phase, with no close by hand after it.
func (e *Estimate) hasCommandEndedGrant(b *border, phase int) bool {
	lossIndex := b.findPhaseStart(phase)
	for index := len(b.Events) - 1; index >= lossIndex && lossIndex >= 0; index-- {
		switch event := &b.Events[index]; {
		case event.Closed && event.Cause == switchio.CauseManual:
			return false
		case isCommandedEvent(*event): // A move that was sensed together with the loss may have preceded it.
			return event.Time-b.Events[lossIndex].Time > e.settings.SenseTime
		}
	}
	return false
}

// boundIndication returns upper bounds on what the controller of b, at any time, has told its peers about the outage of a phase.
func (e *Estimate) boundIndication(b *border, phase int) (isEntry bool, balance int) {
	lossIndex := b.findPhaseStart(phase)
	first, _, _ := b.findRun(lossIndex)
	for index := lossIndex; index > first && (index == lossIndex || !switchio.IsLoss(b.Events, index, int(b.side))); index-- {
		switch event, age := &b.Events[index], b.Events[lossIndex].Time-b.Events[index].Time; {
		case event.Passage == switchio.NoPassage || !event.HasSag || age > switchio.PassageWindow+2*e.settings.SenseTime:
		case b.isEntry(event) && (b.conducts || !b.isFinal || b.wasClosedWithin(index, e.settings.SenseTime)):
			isEntry, balance = isEntry || age <= e.settings.SenseTime, balance+1
		case !b.isEntry(event) && event.Closed && age < switchio.PassageWindow:
			balance--
		}
	}
	// A trip stands in for an entry that the indicator did not flag, and the switch may sense it after the loss.
	if !isEntry && (b.hasTripped || b.isUnmatched && b.device.IsProtective()) {
		return true, balance + 1
	}
	return isEntry, balance
}

// getPositionAt returns the positions that a switch may have had at a moment. With isOpenIrrelevant, the result
// may lack Open, which saves the examination of the indications.
func (e *Estimate) getPositionAt(s *switchState, moment eventorder.Stamp, isOpenIrrelevant bool) (position Position) {
	switch {
	case s.Sighting != nil && e.isBefore(getLogStamp(s.Sighting.LogTime), moment):
		position = toPosition(s.Sighting.IsClosed)
	case e.isCompleteBeyond(s, moment):
		return e.getRecordedPosition(s, moment, e.isBefore)
	case s.Sighting != nil && !s.Sighting.HasStayedOpen:
		return Unknown
	case len(s.Events) == 0:
		position = toPosition(s.IsClosed)
	default:
		position = e.getRecordedPosition(s, moment, e.isBefore)
	}
	if command := s.Command; command != nil && !e.isBefore(moment, getLogStamp(command.ReleasedAt)) {
		if command.CanClose {
			position |= Closed
		}
		if command.CanOpen {
			position |= Open
		}
	}
	if position == Closed && !isOpenIrrelevant && e.mayHaveOpenedAlone(s) {
		return Unknown
	}
	return position
}

// getRecordedPosition returns the positions of the parts of a switch's record in which a moment may lie.
func (e *Estimate) getRecordedPosition(s *switchState, moment eventorder.Stamp, isBefore func(a, b eventorder.Stamp) bool) (position Position) {
	for index, event := range slices.Backward(s.Events) {
		isMove := index > 0 && event.Closed != s.Events[index-1].Closed
		if !isMove && !s.startsRun(index) {
			continue
		}
		if isBefore(e.getLatestCause(s, event.Time), moment) {
			return position | toPosition(event.Closed)
		}
		if s.startsRun(index) && (index == 0 || !isBefore(moment, e.getEarliestCause(s, s.Events[index-1].Time))) {
			return Unknown
		}
		if !isBefore(moment, e.getEarliestCause(s, event.Time)) {
			position |= toPosition(event.Closed)
		}
	}
	return Unknown
}

// wasClosedByHand reports that the record of the switch holds a close by a person.
func (s *switchState) wasClosedByHand() bool {
	for index := 1; index < len(s.Events); index++ {
		if s.Events[index].Closed && !s.Events[index-1].Closed && !isCommandedEvent(s.Events[index]) {
			return true
		}
	}
	return s.Sighting != nil && s.Sighting.IsClosed
}

// mayHaveClosedLoop reports a close by hand. The switch cannot tell that it only energized one side, since
// another supply may have reached that side within the delay of its sensors.
func (e *Estimate) mayHaveClosedLoop(t terminal) bool {
	for index := range t.Events {
		if event := &t.Events[index]; event.Closed && event.Cause == switchio.CauseManual && (index == 0 || !t.Events[index-1].Closed) {
			return true
		}
	}
	return !t.device.Remote && t.isKnownClosed() && (t.device.NormallyOpen || t.Sighting != nil)
}

// mayPrecedeDroppedSighting reports whether a move of s whose sighting has been dropped may have followed moment.
func (e *Estimate) mayPrecedeDroppedSighting(s *switchState, moment eventorder.Stamp) bool {
	return s.SightingDroppedAt != 0 && !e.isBefore(getLogStamp(s.SightingDroppedAt), moment)
}

// mayHaveClosedSince reports whether the switch may have closed after a moment.
func (e *Estimate) mayHaveClosedSince(s *switchState, moment eventorder.Stamp) bool {
	if s.Command != nil && s.Command.CanClose && !e.isBefore(getLogStamp(s.Command.SettledAt), moment) ||
		s.Sighting != nil && s.Sighting.IsClosed && !e.isBefore(getLogStamp(s.Sighting.LogTime), moment) || e.mayPrecedeDroppedSighting(s, moment) {
		return true
	}
	for index, event := range slices.Backward(s.Events) {
		if s.startsRun(index) || event.Closed && !s.Events[index-1].Closed {
			return !e.isBefore(e.getLatestCause(s, event.Time), moment)
		}
	}
	return false
}
