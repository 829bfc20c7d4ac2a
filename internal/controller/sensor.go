package controller

import (
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/fieldlink/fieldpb"
	"fenmark.example/fenmark/internal/switchio"
)

// The indexes of switchio.Reading.Terminals.
const (
	fromSide = 0
	toSide   = 1
)

// livePassageWindow is how long statuses report a passage that caused no loss of voltage. It outlasts a failover.
const livePassageWindow = time.Minute

// briefSupply is the longest that protection takes to clear a fault.
const briefSupply = 500 * time.Millisecond

// recentSupply is the longest supply between two outages that a status reports. A leader may have missed a shorter one.
const recentSupply = time.Minute

// sensor is the latest reading and its interpretation.
type sensor struct {
	switchio.Reading
	isAttached bool
	// senseTime is Config.SenseTime.
	senseTime time.Duration
	losses    [2]loss
	// shown is what each side's latest outage indicated. earlier is what the first
	// of a series of outages did, when only brief supply separates them.
	shown, earlier [2]indication
	// suppliedFor is how long each side had supply before its latest outage, or 0 if that was not observed.
	suppliedFor [2]time.Duration
}

// indication is one side's evidence about one outage.
type indication struct{ isValid, isIn, isOut bool }

func (s *sensor) update(reading switchio.Reading) {
	previousTerminals := s.Terminals
	s.Reading = reading
	for side, terminal := range reading.Terminals {
		previous := previousTerminals[side]
		isNewLoss := !s.isAttached || terminal.LossNumber != previous.LossNumber
		if s.groupLoss(side, isNewLoss); !isNewLoss {
			continue
		}
		if s.suppliedFor[side] = 0; previous.Live && previous.LossNumber != 0 {
			s.suppliedFor[side] = terminal.LossTime - previous.LossTime - previous.OutageDuration
		}
		if !previous.Live || previous.LossNumber == 0 || s.suppliedFor[side] > briefSupply {
			s.earlier[side] = indication{}
		} else if !s.earlier[side].isValid {
			s.earlier[side] = s.shown[side]
		}
	}
	s.isAttached = true
	for side, terminal := range reading.Terminals {
		if !terminal.Live {
			isIn, isOut := s.getPassage(side)
			s.shown[side] = indication{true, isIn, isOut}
		}
	}
}

// getPassage reports whether fault current entered or left the segment on that
// side through this switch, at the side's present loss of voltage.
func (s *sensor) getPassage(side int) (isIn, isOut bool) {
	terminal, group := s.Terminals[side], s.losses[side]
	if terminal.Live || terminal.LossNumber == 0 || !group.wasConducting {
		return false, false
	}
	if s.Cause == switchio.CauseProtection && s.hasMovedWithLoss(side) {
		return true, false // a trip is evidence even if the indicator missed
	}
	if group.passage == switchio.NoPassage {
		return false, false
	}
	isIn = isToward(group.passage, side)
	return isIn, !isIn
}

func (s *sensor) hasPassage() bool {
	fromIn, fromOut := s.getPassage(fromSide)
	toIn, toOut := s.getPassage(toSide)
	return fromIn || fromOut || toIn || toOut
}

// hasPriorPassage reports a passage shortly before the present loss of voltage on that side.
func (s *sensor) hasPriorPassage(side int) bool {
	terminal := s.Terminals[side]
	return !terminal.Live && s.PassageNumber != 0 && s.PassageNumber < terminal.LossNumber &&
		!s.hasPassageWithLoss(side) && terminal.LossTime-s.PassageTime <= fieldlink.PriorPassageWindow
}

func (s *sensor) isDead() bool { return !s.Terminals[fromSide].Live && !s.Terminals[toSide].Live }

// getFlags returns the status flags that the reading alone determines.
func (s *sensor) getFlags() uint32 {
	fromIn, fromOut := s.getPassage(fromSide)
	toIn, toOut := s.getPassage(toSide)
	hasPassageWithSag := (fromIn || fromOut) && !s.losses[fromSide].isWithoutSag || (toIn || toOut) && !s.losses[toSide].isWithoutSag
	return selectFlag(s.Closed, fieldpb.Flag_FLAG_CLOSED) |
		selectFlag(s.Terminals[fromSide].Live, fieldpb.Flag_FLAG_FROM_LIVE) |
		selectFlag(s.Terminals[toSide].Live, fieldpb.Flag_FLAG_TO_LIVE) |
		selectFlag(s.Moving, fieldpb.Flag_FLAG_MOVING) |
		selectFlag(s.Local, fieldpb.Flag_FLAG_LOCAL) |
		selectFlag(fromIn, fieldpb.Flag_FLAG_FROM_IN) |
		selectFlag(fromOut, fieldpb.Flag_FLAG_FROM_OUT) |
		selectFlag(toIn, fieldpb.Flag_FLAG_TO_IN) |
		selectFlag(toOut, fieldpb.Flag_FLAG_TO_OUT) |
		s.getEarlierFlags(fromSide, fieldpb.Flag_FLAG_EARLIER_FROM_IN, fieldpb.Flag_FLAG_EARLIER_FROM_OUT) |
		s.getEarlierFlags(toSide, fieldpb.Flag_FLAG_EARLIER_TO_IN, fieldpb.Flag_FLAG_EARLIER_TO_OUT) |
		selectFlag(s.hasPriorPassage(fromSide) || s.hasPriorPassage(toSide), fieldpb.Flag_FLAG_PRIOR_PASSAGE) |
		selectFlag(s.hasPassage() && !hasPassageWithSag, fieldpb.Flag_FLAG_PASSAGE_WITHOUT_SAG) |
		selectFlag(s.hasLostBothSides() && (!s.Terminals[fromSide].Live || !s.Terminals[toSide].Live), fieldpb.Flag_FLAG_LOST_BOTH_SIDES) |
		selectFlag(!s.LineTest, fieldpb.Flag_FLAG_NO_LINE_TEST) |
		selectFlag(s.Cause == switchio.CauseProtection, fieldpb.Flag_FLAG_TRIPPED) |
		selectFlag(s.Cause == switchio.CauseManual, fieldpb.Flag_FLAG_MANUAL)
}

func (s *sensor) getEarlierFlags(side int, inFlag, outFlag fieldpb.Flag) uint32 {
	if s.Terminals[side].Live {
		return 0
	}
	return selectFlag(s.earlier[side].isIn, inFlag) | selectFlag(s.earlier[side].isOut, outFlag)
}

// describeOutage adds to status each side's latest outage, and the times of what happened at a dead side.
func (s *sensor) describeOutage(now time.Duration, status *fieldpb.Status) {
	status.FromLoss, status.FromDeadMs = describeLoss(now, s.Terminals[fromSide])
	status.ToLoss, status.ToDeadMs = describeLoss(now, s.Terminals[toSide])
	for side, supplyMs := range [2]*uint32{&status.FromSupplyMs, &status.ToSupplyMs} {
		if s.Terminals[side].Live {
			continue
		}
		if s.earlier[side].isValid || s.suppliedFor[side] > briefSupply && s.suppliedFor[side] < recentSupply {
			*supplyMs = uint32(max(1, toMilliseconds(s.suppliedFor[side])))
		}
		if s.FailedTestEpoch != 0 && s.FailedTestTime >= s.Terminals[side].LossTime {
			status.FailedTestEpoch, status.FailedTestMs = s.FailedTestEpoch, toMilliseconds(now-s.FailedTestTime)
		}
		if s.MoveNumber != 0 {
			status.MovedMs = max(1, toMilliseconds(now-s.MoveTime))
		}
	}
}

// describeLivePassage adds to status a recent passage of fault current that protection further from the source cleared.
func (s *sensor) describeLivePassage(now time.Duration, status *fieldpb.Status) {
	age := now - s.PassageTime
	if s.isSameEvent(s.PassageTime, now) || age > livePassageWindow || s.PassageNumber <= max(s.MoveNumber, s.Terminals[fromSide].LossNumber, s.Terminals[toSide].LossNumber) {
		return
	}
	if ageMs := uint32(max(1, toMilliseconds(age))); s.Passage == switchio.Forward {
		status.ToPassageMs = ageMs
	} else {
		status.FromPassageMs = ageMs
	}
}

// describeLoss returns the reading number of a side's latest loss of voltage, and how long that outage has lasted.
func describeLoss(now time.Duration, terminal switchio.Terminal) (lossNumber, deadMs uint64) {
	if terminal.Live {
		return terminal.LossNumber, toMilliseconds(terminal.OutageDuration)
	}
	return terminal.LossNumber, toMilliseconds(now - terminal.LossTime)
}

func selectFlag(isSet bool, flag fieldpb.Flag) uint32 {
	if isSet {
		return uint32(flag)
	}
	return 0
}
