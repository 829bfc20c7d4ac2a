package controller

import (
	"time"

	"fenmark.example/fenmark/internal/switchio"
)

// indication is the evidence of one switch, or of several, about a segment's loss of voltage.
type indication struct {
	// isIn means that fault current entered the segment at that loss.
	isIn bool
	// balance is the number of passages into the segment, less all others, within switchio.PassageWindow. Over the
	// whole boundary, the current of another trip adds 0, even if only some switches sensed it with the loss.
	balance int
	// undirectedCount is the highest count of passages among the undirected indicators that flagged that loss.
	// All fault current enters a radial segment through one switch. If none is known to, that is this one.
	undirectedCount int
	// isPartial means that the evidence of some switch is missing.
	isPartial bool
}

func (n indication) add(other indication) indication {
	return indication{
		isIn: n.isIn || other.isIn, balance: n.balance + other.balance,
		undirectedCount: max(n.undirectedCount, other.undirectedCount), isPartial: n.isPartial || other.isPartial,
	}
}

// hasEntry reports that fault current entered the segment at that loss, or may have through an undirected indicator.
func (n indication) hasEntry() bool { return n.isIn || n.undirectedCount > 0 }

// countExcessEntries returns how much more often fault current entered the segment than it left.
func (n indication) countExcessEntries() int {
	if n.isIn {
		return n.balance
	}
	return n.balance + 2*n.undirectedCount // balance has counted those passages as exits.
}

func (n indication) isFaulted() bool {
	return !n.isPartial && n.hasEntry() && n.countExcessEntries() > 0
}

// mayBeFaulted reports that isFaulted holds, or may once the missing evidence has arrived.
func (n indication) mayBeFaulted() bool {
	return n.isFaulted() || n.isPartial && (!n.hasEntry() || n.countExcessEntries() > 0)
}

// sumPeerEvidence combines the evidence of the side's peers.
func (c *Controller) sumPeerEvidence(side int) (sum indication) {
	view := &c.isolation.sides[side]
	for i := range view.peers {
		if p := &view.peers[i]; c.hasEvidence(side, p) {
			sum = sum.add(p.evidence.indication)
		} else {
			sum.isPartial = true
		}
	}
	return sum
}

// sumEvidence combines this switch's evidence with that of the side's peers.
func (c *Controller) sumEvidence(side int) indication {
	return c.isolation.sides[side].own.add(c.sumPeerEvidence(side))
}

// isRelay reports that the switch has no indicator, and joined its two segments when side lost voltage. They are then
// judged as one: the switch reports the sum of each side's evidence to the other side, as its own.
func (c *Controller) isRelay(side int) bool {
	if !c.durable.grant.GetLacksIndicator() {
		return false
	}
	loss := c.sensor.groupLoss(side)
	return loss.WasClosed && !loss.HasTripped && (c.sensor.Event.Closed || loss.FarIndex >= 0)
}

// computeIndication returns this switch's evidence about the present outage of the segment on side.
func (c *Controller) computeIndication(side int) indication {
	if !c.isRelay(side) {
		return c.sensor.getIndication(side)
	}
	if far := &c.isolation.sides[1-side]; !c.sensor.isDead() || far.segment == 0 || far.isZoneChanged {
		return indication{isPartial: true}
	}
	return c.sumPeerEvidence(1 - side)
}

// getIndication returns what the switch has sensed of the present outage of the segment on side.
func (s *sensor) getIndication(side int) (result indication) {
	index := s.findLoss(side)
	if index < 0 {
		return result
	}
	loss := s.groupLoss(side)
	isFlagged := loss.Passage != switchio.NoPassage && loss.HasSag && loss.WasClosed
	hasCutSupply := loss.HasTripped && loss.FarIndex < 0
	isEntry := func(passage switchio.Direction) bool {
		if passage == switchio.Undirected {
			return hasCutSupply
		}
		return (passage == switchio.Forward) == (side == toSide)
	}
	if isFlagged {
		result.isIn = isEntry(loss.Passage)
	} else if hasCutSupply { // A trip is evidence even if the indicator missed.
		result = indication{isIn: true, balance: 1}
	}
	windowStart := s.events[index].Time - switchio.PassageWindow - s.senseTime
	for i := index; i > 0 && s.events[i].Time > windowStart && (i == index || !switchio.IsLoss(s.events, i, side)); i-- {
		switch event := &s.events[i]; {
		case event.Passage == switchio.NoPassage || !event.HasSag || !s.wasClosedAround(event.Time):
		case isEntry(event.Passage):
			result.balance++
		default:
			result.balance--
		}
	}
	if isFlagged && loss.Passage == switchio.Undirected && !result.isIn {
		result.undirectedCount = -result.balance
	}
	return result
}

// groupLoss returns what the switch sensed with the side's present loss of voltage, or the zero value.
func (s *sensor) groupLoss(side int) switchio.Loss {
	index := s.findLoss(side)
	if index < 0 {
		return switchio.Loss{}
	}
	return switchio.GroupLoss(s.events, index, side, s.senseTime)
}

// wasClosedAround reports whether the contacts read as closed at some time within the sensing delay of at.
func (s *sensor) wasClosedAround(at time.Duration) bool {
	window := switchio.GetGroupWindow(s.senseTime)
	for i, event := range s.events {
		if event.Closed && event.Time <= at+window && (i+1 == len(s.events) || s.events[i+1].Time >= at-window) {
			return true
		}
	}
	return false
}
