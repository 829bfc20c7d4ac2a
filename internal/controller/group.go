package controller

import (
	"time"

	"fenmark.example/fenmark/internal/switchio"
)

// One event in the plant, such as a trip, reaches the controller in several readings, in any order and up
// to senseTime apart. This file alone decides which changes form a group, and when a group is complete.

// isSameEvent reports that changes sensed at times a and b can be effects of one event
// in different readings. With instant sensors, one reading holds them all.
func (s *sensor) isSameEvent(a, b time.Duration) bool {
	return s.senseTime > 0 && (a-b).Abs() <= s.senseTime
}

// isWithLoss reports that a change belongs to the side's latest loss of voltage. A reading number of 0 means no change.
func (s *sensor) isWithLoss(side int, number uint64, sensedAt time.Duration) bool {
	terminal := &s.Terminals[side]
	return number != 0 && terminal.LossNumber != 0 && (number == terminal.LossNumber || s.isSameEvent(sensedAt, terminal.LossTime))
}

// hasMovedWithLoss reports that the latest move belongs to the side's latest loss of voltage.
func (s *sensor) hasMovedWithLoss(side int) bool { return s.isWithLoss(side, s.MoveNumber, s.MoveTime) }

// hasPassageWithLoss reports that the latest passage belongs to the side's latest loss of voltage. A dead line
// senses no sag, so a sag between the two shows that a later trip, whose current did not pass here, caused the loss.
func (s *sensor) hasPassageWithLoss(side int) bool {
	hasSagBetween := s.PassageNumber < s.SagNumber && s.SagNumber <= s.Terminals[side].LossNumber
	return s.isWithLoss(side, s.PassageNumber, s.PassageTime) && !hasSagBetween
}

// hasLostBothSides reports that the latest losses of voltage of the two sides belong to one event.
func (s *sensor) hasLostBothSides() bool {
	return s.isWithLoss(fromSide, s.Terminals[toSide].LossNumber, s.Terminals[toSide].LossTime)
}

// getGroupDeadline returns the time until which a further reading may belong to the latest
// event, or 0 if its group is complete. Until then a missing effect is unknown, and not absent.
func (s *sensor) getGroupDeadline() time.Duration {
	changedAt := s.MoveTime
	for _, terminal := range s.Terminals {
		if terminal.Live {
			changedAt = max(changedAt, terminal.LossTime+terminal.OutageDuration)
		} else {
			changedAt = max(changedAt, terminal.LossTime)
		}
	}
	switch {
	case s.senseTime == 0 || changedAt == 0:
		return 0
	case !s.isGroupComplete(changedAt):
		return changedAt + s.senseTime + 1
	case s.Closed && s.hasPassage(): // This switch may have tripped too, just before the one that cut its supply.
		return s.PassageTime + s.senseTime + 1
	default:
		return 0
	}
}

// isGroupComplete reports that the contacts and the voltages, last changed at changedAt, explain each other.
func (s *sensor) isGroupComplete(changedAt time.Duration) bool {
	isFromLive, isToLive := s.Terminals[fromSide].Live, s.Terminals[toSide].Live
	hasJustMoved := s.MoveNumber != 0 && s.isSameEvent(s.MoveTime, changedAt)
	switch {
	case s.Closed && s.isDead() && hasJustMoved: // A brief supply may follow.
		return false
	case s.Closed:
		return isFromLive == isToLive
	case hasJustMoved:
		return s.hasMovedWithLoss(fromSide) || s.hasMovedWithLoss(toSide) || s.isDead() && s.Cause != switchio.CauseProtection
	default: // Voltage on both sides, or passage, may be the first sign of a close.
		return (!isFromLive || !isToLive) && (s.PassageNumber == 0 || !s.isSameEvent(s.PassageTime, changedAt))
	}
}

// loss is the group of one side's latest loss of voltage. Later changes replace its parts in the switch.
type loss struct {
	passage switchio.Direction
	// isWithoutSag means that the loss was observed, and came with no sag.
	isWithoutSag bool
	// wasConducting means that the contacts were closed. If not, passage is a false flag.
	wasConducting bool
}

// groupLoss brings the side's loss up to date with the reading. isNew means that this boot has not seen that loss before.
func (s *sensor) groupLoss(side int, isNew bool) {
	group := &s.losses[side]
	if isNew {
		// If a later move precedes this boot too, the switch may have tripped.
		*group = loss{
			isWithoutSag:  s.isAttached && !s.isWithLoss(side, s.SagNumber, s.SagTime),
			wasConducting: s.Closed || s.MoveNumber > s.Terminals[side].LossNumber,
		}
		if s.hasPassageWithLoss(side) {
			group.passage = s.Passage
		}
	}
	switch {
	case !s.hasMovedWithLoss(side):
	case s.Cause == switchio.CauseProtection: // A trip does not cut the side that the current came from.
		hasTripPassage := s.Passage != switchio.NoPassage && (s.PassageNumber == s.MoveNumber || s.isSameEvent(s.PassageTime, s.MoveTime))
		group.wasConducting = !hasTripPassage || isToward(s.Passage, side)
	default:
		group.wasConducting = s.Closed || s.hasLostBothSides()
	}
}

// isToward reports that current in direction enters the segment on side.
func isToward(direction switchio.Direction, side int) bool {
	return (direction == switchio.Forward) == (side == toSide)
}
