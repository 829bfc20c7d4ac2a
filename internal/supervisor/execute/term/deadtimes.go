package term

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/telemetry"
	"fenmark.example/fenmark/internal/switchio"
)

// CountFailedShots returns a lower bound on the recloses of the present sequence of sw that have tripped again or
// failed their test, and the cabinet time at which its dead time began. The count is -1 if the record shows no trip.
func (t *Term) CountFailedShots(sw grid.SwitchIndex) (shotCount int, deadSince time.Duration) {
	return countFailedShots(t.Draft.Observation(sw).Events, t.Model.Switches[sw].GetResetTime())
}

func countFailedShots(events []switchio.Event, resetTime time.Duration) (shotCount int, deadSince time.Duration) {
	shotCount = -1
	var trippedAt time.Duration
	for index := len(events) - 1; index > 0 && events[index].Sequence == events[index-1].Sequence+1; index-- {
		switch event, previous := &events[index], &events[index-1]; {
		case event.Epoch != 0:
			return shotCount, deadSince
		case event.TestFailed || previous.Closed && !event.Closed && event.Cause == switchio.CauseProtection:
			if shotCount++; shotCount == 0 {
				deadSince = event.Time
			}
			trippedAt = event.Time
		case event.Closed != previous.Closed:
			// Any other move, or a reclose that may have lasted for resetTime, ended an earlier sequence.
			if event.Cause != switchio.CauseReclose || shotCount < 0 ||
				telemetry.Lengthen(trippedAt-event.Time) > resetTime-sequenceMargin {
				return shotCount, deadSince
			}
		}
	}
	return shotCount, deadSince
}

// FindShortestDeadTime returns the cabinet time at which the present dead time of sw began, and a lower bound on its
// length. isKnown is false if the record shows no trip, or no shot that is left.
func (t *Term) FindShortestDeadTime(sw grid.SwitchIndex) (deadSince, length time.Duration, isKnown bool) {
	deadTimes := t.Model.Switches[sw].ListDeadTimes()
	shotCount, deadSince := t.CountFailedShots(sw)
	if shotCount < 0 || shotCount >= len(deadTimes) {
		return 0, 0, false
	}
	// The record may lack earlier shots, so the present dead time can be any of the remaining ones.
	return deadSince, telemetry.Shorten(slices.Min(deadTimes[shotCount:])) - t.Settings.SenseTime - sequenceMargin, true
}

// boundNextShot returns a local time before which sw, which is open in a sequence, starts no close, or state.Never.
func (t *Term) boundNextShot(sw grid.SwitchIndex) time.Duration {
	record, link := t.Draft.Switch(sw), t.Links.Link(sw)
	deadSince, length, isKnown := t.FindShortestDeadTime(sw)
	if !isKnown || record.Pending != nil || record.Unverified || !t.IsLogged(sw) || !t.IsStatusDated(sw) {
		return state.Never
	}
	return link.SampledAfter - telemetry.Lengthen(link.Status.Time-deadSince) + length
}

// BoundNextSupply returns a local time before which no reclose brings voltage to the dead segment. It returns
// state.Never unless switches in a dead time interrupt each of its paths to a source.
func (t *Term) BoundNextSupply(segment grid.SegmentIndex) time.Duration {
	bound := NoDeadline
	section := t.Walker.WalkClosed(func(sw grid.SwitchIndex) bool {
		return t.Draft.MayBeClosed(sw) && !t.Draft.MayReclose(sw) || t.IsDeadManualSwitch(sw)
	}, segment)
	for _, member := range section.Segments {
		for _, sw := range t.Model.Segments[member].Switches {
			if t.Draft.MayReclose(sw) {
				bound = min(bound, t.boundNextShot(sw))
			}
		}
	}
	if section.IsSupplied() || bound == NoDeadline {
		return state.Never
	}
	return bound
}

// IsDeadManualSwitch reports a switch with no controller, outside the ordinary laterals, whose two sides are dead.
// No reading would show a close of it.
func (t *Term) IsDeadManualSwitch(sw grid.SwitchIndex) bool {
	device := &t.Model.Switches[sw]
	return !device.Remote && !t.Draft.Laterals.ContainsSwitch(device) && t.IsDeadSwitch(sw)
}

// FindUnusedShot reports that the record of sw, which is open, proves that a shot was left after its last trip or
// failed test. deadTimeStart is the index of that event, or 0 if the record lacks it.
func (t *Term) FindUnusedShot(sw grid.SwitchIndex) (deadTimeStart int, hasShot bool) {
	events, device := t.Draft.Observation(sw).Events, &t.Model.Switches[sw]
	// tripCount is an upper bound, unlike the result of countFailedShots.
	tripCount, trippedAt := 0, time.Duration(0)
	for index, event := range slices.Backward(events) {
		isFirst := index == 0 || event.Sequence != events[index-1].Sequence+1
		wasClosed := !isFirst && events[index-1].Closed
		switch {
		case event.Closed && !wasClosed:
			hasReset := telemetry.Shorten(trippedAt-event.Time) > device.GetResetTime()+sequenceMargin
			// The first reading of a cabinet and the current of a later fault date no close, and so explain no lockout.
			hasReset = hasReset ||
				index == 0 && (event.Sequence == 0 || event.Passage != switchio.NoPassage || event.HasSag)
			// A trip soon after a close by a command or by hand locks out at once.
			if hasReset || event.Cause == switchio.CauseNone || tripCount > 1 && event.Cause != switchio.CauseReclose {
				return deadTimeStart, tripCount > 0 && tripCount <= len(device.ListDeadTimes())
			}
			if isFirst || event.Cause != switchio.CauseReclose {
				return deadTimeStart, false
			}
		case isFirst:
			return deadTimeStart, false
		case event.TestFailed || wasClosed && !event.Closed:
			if tripCount++; tripCount == 1 {
				deadTimeStart = index
			}
			trippedAt = event.Time
		}
	}
	return deadTimeStart, false
}
