package supervisor

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/advice"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// dateConfirmations notes the tags that a committed entry or a snapshot confirms. One that replaces the state lists every tag.
func (s *Supervisor) dateConfirmations(now time.Duration, entry *statepb.Entry) {
	for _, tag := range entry.Tags {
		if tag.Confirmed && tag.Bus != grid.None {
			s.confirmedAt[s.Committed.Model.Buses[tag.Bus].Segment] = now
		}
	}
}

// hasMatchingReading reports that a controller has, in the last 5 s, sensed segment as dead or, if isDead is false, as live.
// The logged supply may be an inference that the last readings of unreachable controllers contradict.
func (s *Supervisor) hasMatchingReading(now time.Duration, advisor *advice.Advisor, segment grid.SegmentIndex, isDead bool) bool {
	if s.Committed.Model.Segments[segment].Source != grid.None { // A source is always live, and ListSensors excludes it.
		return advisor.IsObserved(segment, func(sw grid.SwitchIndex) bool { return s.isProved(now, sw) })
	}
	return slices.ContainsFunc(advisor.ListSensors(segment), func(sensor advice.Sensor) bool {
		return s.isProved(now, sensor.Switch) && s.Links.Link(sensor.Switch).Status.Live[sensor.Side] != isDead
	})
}

// isProvedDead reports whether a crew may be told that a tagged segment is dead: the log and every fresh reading agree on that, and
// one reading follows the last confirmation of a tag on it. If only that reading is missing, the leader polls for it.
func (s *Supervisor) isProvedDead(now time.Duration, advisor *advice.Advisor, segment grid.SegmentIndex) bool {
	if !s.Committed.IsDead(segment) || advisor.MayGainSupply(segment) || !advisor.HasConfirmedTag(segment) {
		return false
	}
	sensors := advisor.ListSensors(segment)
	for _, sensor := range sensors {
		if s.isProved(now, sensor.Switch) && s.Links.Link(sensor.Switch).Status.Live[sensor.Side] {
			return false
		}
	}
	hasProof := advisor.Supply.IsCoveredByReadings(segment, func(sw grid.SwitchIndex) bool {
		return s.isProved(now, sw) && s.Links.Link(sw).SampledAfter-s.settings.SenseTime >= s.confirmedAt[segment]
	})
	for _, sensor := range sensors {
		if !hasProof && s.Leader != nil && !s.isSilent(now, sensor.Switch) {
			s.Leader.Contacts.RequestStatus(sensor.Switch, s.settings.SenseTime, false)
		}
	}
	return hasProof
}
