package position

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/timeline"
	"fenmark.example/fenmark/internal/switchio"
)

// Set is the set of positions that a switch may have.
type Set uint8

// The sets.
const (
	Open Set = 1 << iota
	Closed
	Unknown = Open | Closed
)

func toSet(isClosed bool) Set {
	if isClosed {
		return Closed
	}
	return Open
}

// Get returns the positions that sw may have now. A move by hand counts once it has been reported.
func Get(l *timeline.Timeline, sw grid.SwitchIndex) Set {
	s := l.GetSwitch(sw)
	switch {
	case s.IsUnsettled || !s.IsKnownClosed() && s.IsCloseInDoubt():
		return Unknown
	case !s.IsKnownClosed():
		return Open
	case s.Command != nil && s.Command.CanOpen || s.MayHaveLostCommand || mayHaveOpenedAlone(l, s):
		return Unknown
	}
	return Closed
}

// GetAt returns the positions that s may have had at moment.
func GetAt(l *timeline.Timeline, s *timeline.Switch, moment timeline.Moment) Set {
	positions, isRecorded := findKnownAt(l, s, moment)
	if s.IsUnsettled && !l.IsBefore(moment, timeline.NewLogInstant(s.OrderedAt)) ||
		positions == Closed && !isRecorded && mayHaveOpenedAlone(l, s) {
		return Unknown
	}
	return positions
}

// MayBeClosedAt reports whether s may have been closed at moment.
func MayBeClosedAt(l *timeline.Timeline, s *timeline.Switch, moment timeline.Moment) bool {
	positions, _ := findKnownAt(l, s, moment)
	return positions != Open
}

// findKnownAt is GetAt without the opens by protection or a grant that the record lacks.
// isRecorded means that it lacks none.
func findKnownAt(l *timeline.Timeline, s *timeline.Switch, moment timeline.Moment) (positions Set, isRecorded bool) {
	switch {
	case s.Sighting != nil && l.IsBefore(timeline.NewLogInstant(s.Sighting.LogTime), moment):
		positions = toSet(s.Sighting.IsClosed)
	case l.IsCompleteBeyond(s, moment):
		return getRecordedAt(l, s, moment), true
	case s.Sighting != nil && !s.Sighting.HasStayedOpen:
		return Unknown, false
	case len(s.Events) == 0:
		positions = toSet(s.IsClosed)
	default:
		positions = getRecordedAt(l, s, moment)
	}
	if command := s.Command; command != nil && !l.IsBefore(moment, timeline.NewLogInstant(command.ReleasedAt)) {
		if command.CanClose {
			positions |= Closed
		}
		if command.CanOpen {
			positions |= Open
		}
	}
	return positions, false
}

// getRecordedAt returns the positions of the parts of the record of s in which moment may lie.
func getRecordedAt(l *timeline.Timeline, s *timeline.Switch, moment timeline.Moment) (positions Set) {
	for index, event := range slices.Backward(s.Events) {
		switch {
		case !s.IsMove(index) && !s.StartsRun(index):
		case l.IsBefore(l.DateEvent(s, index), moment):
			return positions | toSet(event.Closed)
		case s.StartsRun(index) && (index == 0 || !l.IsBefore(moment, l.DateEvent(s, index-1))):
			return Unknown
		case !l.IsBefore(moment, l.DateEvent(s, index)):
			positions |= toSet(event.Closed)
		}
	}
	return Unknown
}

// mayHaveOpenedAlone reports whether protection or a grant may have opened s since the end of its record.
func mayHaveOpenedAlone(l *timeline.Timeline, s *timeline.Switch) bool {
	switch {
	case s.IsMoving && s.Command == nil || s.MayHaveTripped && !s.Device.Remote:
		return true
	case !s.Device.Remote && !s.Device.IsProtective():
		return false
	case mayTripAfterCollapse(l, s):
		return true
	case l.Settings.Laterals.ContainsSwitch(s.Device):
		return true // Nothing senses it.
	case !s.Device.Remote && isBypassed(l, s):
		return true // No supply shows that it has not blown.
	case !s.Device.Remote && s.Device.Heads != grid.None:
		return mayBreakerHaveTripped(l, s)
	}
	return slices.ContainsFunc([]timeline.Terminal{{Switch: s, Side: grid.From}, {Switch: s, Side: grid.To}},
		func(t timeline.Terminal) bool {
			if !s.Device.Remote {
				return mayHaveBlown(l, t.GetNearSegment())
			}
			return !l.IsSource(t.GetNearSegment()) && (lacksOutage(l, t) || lacksZoneOutage(l, t) || mayIsolate(l, t))
		})
}

// mayBreakerHaveTripped reports that no lasting supply of its zone shows the breaker s, which has no controller, to be
// closed. No indicator precedes it, so the absence of flags excludes no trip.
func mayBreakerHaveTripped(l *timeline.Timeline, s *timeline.Switch) bool {
	var controllers []timeline.Terminal
	for _, side := range s.Device.Segments {
		if !l.IsSource(side) {
			controllers = listControllers(l, side, isManualJoint)
		}
	}
	return !slices.ContainsFunc(controllers, func(c timeline.Terminal) bool { return !c.IsSilent }) ||
		slices.ContainsFunc(controllers, func(c timeline.Terminal) bool {
			return !l.IsSettled(l.GetSegment(c.GetNearSegment()))
		})
}

// mayTripAfterCollapse reports real protection whose record ends within a trip time of a loss of voltage. A bolted
// fault causes that loss before the trip.
func mayTripAfterCollapse(l *timeline.Timeline, s *timeline.Switch) bool {
	if !s.Device.LatchedFlags || !s.Device.IsProtective() {
		return false
	}
	for index, event := range slices.Backward(s.Events) {
		if index == 0 || s.CompleteUntil-event.Time > l.Settings.MaxTripTime+l.Window {
			break
		} else if event.LossCounts != s.Events[index-1].LossCounts {
			return true
		}
	}
	return false
}

// isBypassed reports that each side of s is joined to a source by other switches.
func isBypassed(l *timeline.Timeline, s *timeline.Switch) bool {
	isSupplied := func(side grid.Side) bool {
		_, hasSource := l.Walk(s.Device.Segments[side], func(t timeline.Terminal) bool {
			return t.Switch != s && t.IsKnownClosed()
		})
		return hasSource
	}
	return isSupplied(grid.To) && isSupplied(grid.From)
}

// isManualJoint reports a switch with no controller that may be closed.
func isManualJoint(t timeline.Terminal) bool { return !t.Device.Remote && t.MayBeClosed() }

// mayHaveMovedByHand reports a switch with no controller that has a mark or a switching order.
func mayHaveMovedByHand(t timeline.Terminal) bool {
	return !t.Device.Remote && (t.Sighting != nil || t.IsUnsettled)
}

// listControllers returns the terminals with a controller around the segments that joins connects to segment.
func listControllers(
	l *timeline.Timeline, segment grid.SegmentIndex, joins func(timeline.Terminal) bool,
) (controllers []timeline.Terminal) {
	zone, _ := l.Walk(segment, joins)
	for _, member := range zone {
		for _, t := range member.Terminals {
			if t.Device.Remote {
				controllers = append(controllers, t)
			}
		}
	}
	return controllers
}

// lacksOutage reports whether the segment of t may have had an outage whose end the record of t lacks, and whose
// start it lacks too unless the supply has returned.
func lacksOutage(l *timeline.Timeline, t timeline.Terminal) bool {
	s := l.GetSegment(t.GetNearSegment())
	if t.Sighting != nil && timeline.IsLivePhase(s.Phase) && !t.IsSilent {
		return false
	}
	if t.GetLastPhase() < s.Phase || !s.MayHaveSensor() {
		return true
	}
	loss, isRecorded := l.ReadLoss(t, s.Phase)
	return timeline.IsDeadPhase(s.Phase) && isRecorded && !loss.IsFinal
}

// lacksZoneOutage reports a side that is live on record, while a controller beyond manual switches has sensed an outage
// that this record may lack.
func lacksZoneOutage(l *timeline.Timeline, t timeline.Terminal) bool {
	if timeline.IsDeadPhase(t.GetLastPhase()) ||
		!slices.ContainsFunc(l.GetSegment(t.GetNearSegment()).Terminals, isManualJoint) {
		return false
	}
	return slices.ContainsFunc(listControllers(l, t.GetNearSegment(), isManualJoint), func(c timeline.Terminal) bool {
		s := l.GetSegment(c.GetNearSegment())
		return timeline.IsDeadPhase(s.Phase) && !l.IsCompleteBeyond(t.Switch, l.DatePhase(s, s.Phase))
	})
}

// mayHaveBlown reports whether a fuse of the zone of segment may have blown with an outage that no lasting supply has
// followed. It has not if a single trip began that outage, and the zone's indicators flagged none of its current.
func mayHaveBlown(l *timeline.Timeline, segment grid.SegmentIndex) bool {
	controllers := listControllers(l, segment, isManualJoint)
	index := slices.IndexFunc(controllers, func(c timeline.Terminal) bool {
		return !l.IsSettled(l.GetSegment(c.GetNearSegment()))
	})
	if index < 0 {
		return false
	}
	sensed := l.GetSegment(controllers[index].GetNearSegment())
	lostAt := l.DatePhase(sensed, sensed.Phase)
	return slices.ContainsFunc(controllers, func(c timeline.Terminal) bool {
		s := l.GetSegment(c.GetNearSegment())
		loss, _ := l.ReadLoss(c, s.Phase)
		startsInOutage := timeline.IsDeadPhase(s.Phase) && len(c.Events) > 0 && c.GetPhase(0) >= s.Phase
		return startsInOutage || s.Phase > max(l.FindLastingSupply(s), s.FirstPhase)+1 ||
			l.AreApart(l.DatePhase(s, s.Phase), lostAt, 0) ||
			(c.MayBeClosed() || c.WasEverClosed()) &&
				(!loss.IsFinal || !l.HadUsableIndicator(c.Switch, lostAt) || loss.HasTripped ||
					loss.EntryCount+loss.ExitCount > 0)
	}) || mayHaveTwoFaults(l, segment, lostAt)
}

// mayHaveTwoFaults reports that a switch which may have been joined to segment has sensed the currents of two faults
// shortly before lostAt, or has tripped with no flag, so that the indicators cannot count them, or may yet report that.
func mayHaveTwoFaults(l *timeline.Timeline, segment grid.SegmentIndex, lostAt timeline.Moment) bool {
	joined, _ := l.Walk(segment, func(t timeline.Terminal) bool { return t.MayBeClosed() || t.WasEverClosed() })
	return slices.ContainsFunc(joined, func(s *timeline.Segment) bool {
		return slices.ContainsFunc(s.Terminals, func(t timeline.Terminal) bool {
			loss, isRecorded := l.ReadLoss(t, s.Phase)
			isAwaited := !isRecorded && timeline.IsDeadPhase(s.Phase) && t.Device.Remote && t.Device.IsProtective() &&
				!t.IsSilent && t.GetLastPhase() < s.Phase
			return isAwaited || loss.HasTripped && loss.EntryCount+loss.ExitCount == 0 ||
				l.CountFaultCurrents(t.Switch, lostAt, switchio.PassageWindow) > 1
		})
	})
}

// mayIsolate reports whether the controllers around the zone of t may have placed a fault in it, so that the switch of
// t opens under its grant. They do not if all have reported the outage, and an exit balances each entry.
func mayIsolate(l *timeline.Timeline, t timeline.Terminal) bool {
	if !timeline.IsDeadPhase(t.GetLastPhase()) || hasCommandEndedGrant(l, t) {
		return false
	}
	// After a move by hand, the grants may still name the controllers of another zone, which lacks an exit.
	balance, maxExitCount := 0, 1
	controllers := listControllers(l, t.GetNearSegment(), func(other timeline.Terminal) bool {
		if mayHaveMovedByHand(other) {
			maxExitCount = 0
		}
		return isManualJoint(other) || mayHaveMovedByHand(other) && mayPrecedeMark(l, t.Switch, other.Switch)
	})
	for _, c := range controllers {
		phase := l.GetSegment(c.GetNearSegment()).Phase
		loss, isRecorded := l.ReadLoss(c, phase)
		switch {
		case !isRecorded && !c.MayBeClosed() && !c.WasEverClosed() && len(c.Events) > 0 && c.GetPhase(0) < phase:
		case !isRecorded || loss.FollowsBriefSupply || !loss.IsFinal && c.Device.IsProtective():
			return true
		case c.MayBeClosed() && lacksLaterLoss(l, c, t):
			return true
		case c.Device.Indicator == grid.IndicatorNone && hasLaterFarLoss(l, c):
			return true // The grant's zone continues beyond it.
		case c.Device.Indicator != grid.IndicatorDirectional && loss.HasSag:
			return true // The controllers derive its direction from the others'.
		case loss.HasTripped && loss.EntryCount == 0:
			balance++ // A trip stands in for an entry that the indicator did not flag.
		default:
			balance += loss.EntryCount - min(maxExitCount, loss.ExitCount)
		}
	}
	return balance > 0
}

// hasLaterFarLoss reports that the far side of c, whose own side is dead, has lost voltage since. So may a segment of
// the far zone that an unmarked open has left with its supply, and c relays that loss too. A sag in that zone shows a
// trip that may be too close to the own loss to be ordered.
func hasLaterFarLoss(l *timeline.Timeline, c timeline.Terminal) bool {
	if l.IsSource(c.GetFarSegment()) || !timeline.IsDeadPhase(l.GetSegment(c.GetFarSegment()).Phase) {
		return false
	}
	near := l.GetSegment(c.GetNearSegment())
	zone, _ := l.Walk(c.GetFarSegment(), func(t timeline.Terminal) bool {
		return t.Switch != c.Switch && (isManualJoint(t) || mayRelay(l, t))
	})
	return slices.ContainsFunc(zone, func(far *timeline.Segment) bool {
		hasSag := func(t timeline.Terminal) bool {
			loss, _ := l.ReadLoss(t, far.Phase)
			return loss.HasSag
		}
		return timeline.IsLivePhase(far.Phase) || slices.ContainsFunc(far.Terminals, hasSag) ||
			timeline.IsDeadPhase(far.Phase) && l.IsBefore(l.DatePhase(near, near.Phase), l.DatePhase(far, far.Phase))
	})
}

// mayRelay reports a switch with no indicator that may be closed, or whose sides have lost voltage together.
func mayRelay(l *timeline.Timeline, t timeline.Terminal) bool {
	if t.Device.Indicator != grid.IndicatorNone || l.IsSource(t.GetFarSegment()) {
		return false
	}
	near, far := l.GetSegment(t.GetNearSegment()), l.GetSegment(t.GetFarSegment())
	return t.MayBeClosed() || t.WasEverClosed() && timeline.IsDeadPhase(far.Phase) &&
		!l.AreApart(l.DatePhase(near, near.Phase), l.DatePhase(far, far.Phase), l.Window)
}

// lacksLaterLoss reports that the record of c, on another segment than t, may end before the latest loss of t,
// or of its own far side.
func lacksLaterLoss(l *timeline.Timeline, c, t timeline.Terminal) bool {
	own, other := l.GetSegment(c.GetNearSegment()), l.GetSegment(t.GetNearSegment())
	if own == other {
		return false
	}
	if far := c.GetOpposite(); !l.IsSource(far.GetNearSegment()) &&
		far.GetLastPhase() < l.GetSegment(far.GetNearSegment()).Phase {
		return true // It may have passed another supply and its fault current, which an unmarked open kept from t.
	}
	lostAt := l.DatePhase(other, other.Phase)
	return l.IsBefore(l.DatePhase(own, own.Phase), lostAt) && !l.IsCompleteBeyond(c.Switch, lostAt)
}

// grantRenewalTime bounds the time from a mark until a controller in contact has finished an open under its earlier
// grant.
const grantRenewalTime = 5 * time.Second

// mayPrecedeMark reports that s may still act, unreported, on a grant from before the mark of marked.
func mayPrecedeMark(l *timeline.Timeline, s, marked *timeline.Switch) bool {
	return marked.Sighting != nil &&
		!l.IsCompleteBeyond(s, timeline.NewLogInstant(marked.Sighting.LogTime+grantRenewalTime))
}

// hasCommandEndedGrant reports a commanded move of the switch of t in its present outage, with no close by hand after
// it.
func hasCommandEndedGrant(l *timeline.Timeline, t timeline.Terminal) bool {
	lossIndex := t.FindPhaseStart(t.GetLastPhase())
	for index := len(t.Events) - 1; index >= lossIndex && lossIndex >= 0; index-- {
		switch event := &t.Events[index]; {
		case event.Closed && event.Cause == switchio.CauseManual:
			return false
		case event.Epoch != 0 && event.Closed:
			return event.Time-t.Events[lossIndex].Time > l.Window+switchio.LateSensingWindow
		case event.Epoch != 0: // A move that was sensed together with the loss may have preceded it.
			return event.Time-t.Events[lossIndex].Time > l.Window
		}
	}
	return false
}
