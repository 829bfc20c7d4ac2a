package plant

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/switchio"
)

// quantity is something that a switch senses with its own delay.
type quantity uint8

// The quantities. Changes that are due at the same time are sensed in this order.
const (
	quantityIndicators quantity = iota // passage and sag
	quantityFromVoltage
	quantityToVoltage
	quantityContacts // with the outcome of a travel, and the state of reclosing
	quantityCurrent
	quantityCount
)

// voltageQuantities is indexed by grid.Side.
var voltageQuantities = [2]quantity{quantityFromVoltage, quantityToVoltage}

// quantitySet is indexed by quantity.
type quantitySet [quantityCount]bool

// change is the part of a Sense that goes into one reading.
type change struct {
	hosted     *hostedSwitch
	sense      *Sense
	quantities quantitySet
}

// HandleSense takes an update from the switch's feeder, and schedules a reading
// for each quantity that it changes. With a SenseTime of 0 they share one reading.
func (s *Switches) HandleSense(now time.Duration, sense Sense) {
	h := s.hosted[sense.Switch]
	if sense.State != nil {
		s.followBattery(now, h, sense.State.Battery)
	}
	flow := h.getFlaggedFlow()
	applyFaultFlow(&sense)
	changed := h.applySense(&sense)
	if h.getFlaggedFlow() != flow {
		s.emitReading(h)
	}
	if s.settings.SenseTime == 0 {
		s.changes.Push(now, change{h, &sense, changed})
		return
	}
	s.drawSenseTimes(now, h, &sense, changed)
	for q, isChanged := range changed {
		if isChanged {
			part := change{hosted: h, sense: &sense}
			part.quantities[q] = true
			s.changes.Push(h.sensedAt[q], part)
		}
	}
}

// applySense updates the switch's actual state, and returns the quantities that changed.
// It applies the indicator's kind and defects to sense, and drops the outcome of a travel that has ended.
func (h *hostedSwitch) applySense(sense *Sense) (changed quantitySet) {
	if sense.Outcome != switchio.OutcomeNone && h.isTravelling(sense.TravelNumber) {
		h.isDecided = true
	} else {
		sense.Outcome = switchio.OutcomeNone
	}
	if h.holds[ConditionIndicatorMiss] > 0 {
		sense.Passage = switchio.NoPassage
	}
	if sense.State != nil {
		for side, live := range sense.State.Live {
			changed[voltageQuantities[side]] = live != h.actual.Live[side]
			if h.actual.Live[side] && !live && sense.Passage == switchio.NoPassage && h.holds[ConditionIndicatorFalse] > 0 {
				sense.Passage = h.getFalsePassage(grid.Side(side))
			}
		}
		reclosing, previous := &sense.State.Reclosing, &h.actual.Reclosing
		changed[quantityContacts] = reclosing.State != previous.State || sense.IsBlockWritten || sense.HasFailedRecloseTest
		changed[quantityCurrent], h.actual = sense.State.CurrentA != h.actual.CurrentA, *sense.State
	}
	sense.Passage = h.convertPassage(sense.Passage)
	changed[quantityIndicators] = sense.Sag || sense.Passage != switchio.NoPassage
	if sense.Moved != switchio.CauseNone || sense.Outcome != switchio.OutcomeNone {
		changed[quantityContacts] = true
	}
	return changed
}

// convertPassage returns what the switch's kind of indicator shows of a current in that direction.
func (h *hostedSwitch) convertPassage(direction switchio.Direction) switchio.Direction {
	switch {
	case h.Indicator == grid.IndicatorNone:
		return switchio.NoPassage
	case h.Indicator == grid.IndicatorUndirected && direction != switchio.NoPassage:
		return switchio.Undirected
	}
	return direction
}

// getFlaggedFlow returns the value of SwitchReading.FaultFlow.
func (h *hostedSwitch) getFlaggedFlow() switchio.Direction {
	if h.holds[ConditionIndicatorMiss] > 0 {
		return switchio.NoPassage
	}
	return h.convertPassage(h.actual.FaultFlow)
}

// getFalsePassage returns what a defective indicator flags when a side loses
// voltage: the direction of the load current, or with none, away from that side.
func (h *hostedSwitch) getFalsePassage(lost grid.Side) switchio.Direction {
	switch {
	case h.actual.Flow != switchio.NoPassage:
		return h.actual.Flow
	case lost == grid.From:
		return switchio.Forward
	}
	return switchio.Reverse
}

// drawSenseTimes sets h.sensedAt of each changed quantity, to at most SenseTime after now.
func (s *Switches) drawSenseTimes(now time.Duration, h *hostedSwitch, sense *Sense, changed quantitySet) {
	at, earlierIndicatorsAt := &h.sensedAt, h.sensedAt[quantityIndicators]
	for q, isChanged := range changed {
		if isChanged {
			at[q] = max(at[q], now+h.drawDelay(s.settings.SenseTime))
		}
	}
	// No loss of voltage is sensed before a passage or a sag that preceded it.
	for side, q := range voltageQuantities {
		if changed[q] && !sense.State.Live[side] {
			at[q] = max(at[q], earlierIndicatorsAt)
			at[quantityIndicators] = min(at[quantityIndicators], at[q])
		}
	}
	// An interlock's refusal and the current would reveal the other quantities, so they wait for those.
	if sense.Outcome == switchio.OutcomeLive || sense.Outcome == switchio.OutcomeDead {
		at[quantityContacts] = max(at[quantityContacts], at[quantityFromVoltage], at[quantityToVoltage])
	}
	if changed[quantityCurrent] {
		at[quantityCurrent] = slices.Max(at[:])
	}
}

// senseChanges makes the readings that are due. Each is stamped with its due
// time, so a host that runs late does not spread the parts of one change further.
func (s *Switches) senseChanges(now time.Duration) {
	for at := s.changes.NextDeadline(); at <= now; at = s.changes.NextDeadline() {
		c, _ := s.changes.PopDue(at)
		r, before := &c.hosted.Reading, c.hosted.Reading
		if s.updateReading(at, c); *r != before {
			r.Number++
		}
		if c.quantities[quantityCurrent] {
			r.CurrentA = c.sense.State.CurrentA
		}
		if *r != before {
			s.emitReading(c.hosted)
		}
		s.resumeWait(now, c.hosted)
	}
}

// updateReading applies a change, except for the current.
func (s *Switches) updateReading(now time.Duration, c change) {
	r := &c.hosted.Reading
	if c.quantities[quantityIndicators] && c.sense.Sag {
		r.SagCount, c.hosted.saggedAt = r.SagCount+1, now
	}
	if c.quantities[quantityContacts] && c.sense.Outcome != switchio.OutcomeNone {
		r.Outcome, r.Moving = c.sense.Outcome, false
	}
	if c.quantities[quantityContacts] {
		r.Reclose, r.RecloseBlocked = c.sense.State.Reclosing.State, c.sense.State.Reclosing.IsBlocked
		if c.sense.IsBlockWritten {
			r.BlockRequestID, r.BlockOutcome = c.sense.BlockRequestID, switchio.OutcomeDone
		}
	}
	s.recordEvent(now, c)
	c.hosted.senseBattery()
}
