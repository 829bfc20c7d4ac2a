// Package outage tells which segments have no supply, as far as the newest observations show, and for how long.
// It guides planning and the operators, and ends no restriction.
package outage

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/timeline"
	"fenmark.example/fenmark/internal/util/indexmap"
)

// Facts supplies what is logged about a segment, apart from its switches' events.
type Facts interface {
	// IsLocated reports a restriction that places a fault in the segment, and IsSuspected one that at least points to it.
	IsLocated(grid.SegmentIndex) bool
	IsSuspected(grid.SegmentIndex) bool
	// MayBeSuspected also holds while the reports that would decide are awaited.
	MayBeSuspected(grid.SegmentIndex) bool
	// HasOpenTest reports a failed line test of the segment that neither a repair nor a recorded supply has followed.
	HasOpenTest(grid.SegmentIndex) bool
	// IsSourceLost takes the segment of a source.
	IsSourceLost(grid.SegmentIndex) bool
}

// View derives the supply of each segment of one Timeline, a section at a time.
type View struct {
	timeline *timeline.Timeline
	facts    Facts
	members  indexmap.Map[grid.SegmentIndex, *member]
}

// NewView returns the View of l. It is void once l is.
func NewView(l *timeline.Timeline, facts Facts) *View { return &View{timeline: l, facts: facts} }

// member is a segment of a section: those that switches may have joined at a time that their records do not cover.
type member struct {
	*timeline.Segment
	section []*member
	// missed holds the losses nearby that may have reached the segment after the end of its records.
	missed []*loss
	// isDecided means that isLive is set.
	isDecided, isLive bool
}

// isMeasuredLive reports that the segment's records end live, and that nothing suggests a later loss.
func (m *member) isMeasuredLive() bool { return timeline.IsLivePhase(m.Phase) && len(m.missed) == 0 }

func (v *View) walkSection(segment grid.SegmentIndex) []*timeline.Segment {
	section, _ := v.timeline.Walk(segment, func(t timeline.Terminal) bool { return v.timeline.MayHaveJoined(t.Switch) })
	return section
}

// ListSection returns the segments whose observations bear on whether segment is dead.
func (v *View) ListSection(segment grid.SegmentIndex) []grid.SegmentIndex {
	return timeline.ListIndexes(v.walkSection(segment))
}

// getMember returns the member of a segment, which must not be a source's, with its missed losses.
func (v *View) getMember(segment grid.SegmentIndex) *member {
	if m := v.members.Get(segment); m != nil {
		return m
	}
	segments := v.walkSection(segment)
	members, section := make([]member, len(segments)), make([]*member, len(segments))
	for index, s := range segments {
		members[index] = member{Segment: s, section: section}
		section[index] = &members[index]
		v.members.Set(s.Index, section[index])
	}
	v.findMissedLosses(section)
	return section[0]
}

// IsDead reports that segment has no supply.
func (v *View) IsDead(segment grid.SegmentIndex) bool {
	l := v.timeline
	switch {
	case l.IsSource(segment):
		return false
	case l.Settings.Laterals.Contains(segment):
		return v.IsDead(l.Settings.Laterals.GetAnchor(segment)) ||
			l.HasDisturbedSwitchAbove(segment, func(s *timeline.Switch) bool { return !passesSupply(s) })
	}
	m := v.getMember(segment)
	if !m.isDecided {
		v.spreadSupply(m.section)
	}
	return !m.isLive
}

// IsSettled reports that segment has had supply for longer than a trip takes.
func (v *View) IsSettled(segment grid.SegmentIndex) bool {
	if v.timeline.IsSource(segment) || v.IsDead(segment) {
		return v.timeline.IsSource(segment)
	}
	m := v.getMember(segment)
	return v.timeline.IsSettled(m.Segment) && !slices.ContainsFunc(m.missed, func(missed *loss) bool {
		return !missed.isSettled && !v.sharesLastingSupply(m.Segment, missed.moment)
	})
}

// IsMeasured reports that some switch of segment has a record.
func (v *View) IsMeasured(segment grid.SegmentIndex) bool {
	return !v.timeline.Settings.Laterals.Contains(segment) &&
		v.timeline.GetSegment(segment).Phase != timeline.Unmeasured
}

// IsMeasuredLive reports that the switches of segment show it live, and that nothing suggests a later loss.
func (v *View) IsMeasuredLive(segment grid.SegmentIndex) bool {
	return timeline.IsLivePhase(v.timeline.GetSegment(segment).Phase) && v.getMember(segment).isMeasuredLive()
}

// IsSensed reports that some switch of segment has a record, and that one is in contact.
func (v *View) IsSensed(segment grid.SegmentIndex) bool {
	return v.IsMeasured(segment) && v.timeline.GetSegment(segment).HasSensor()
}

// IsSensedLive is IsMeasuredLive for a segment with a switch in contact. A silent switch's record stays live in an
// outage.
func (v *View) IsSensedLive(segment grid.SegmentIndex) bool {
	return v.IsSensed(segment) && v.IsMeasuredLive(segment)
}

// IsConfirmedLive reports a present supply. One that is only derived may have stopped at a fuse, so a switch in contact
// must confirm it. A closed mark on a lateral may precede its close.
func (v *View) IsConfirmedLive(segment grid.SegmentIndex) bool {
	return !v.IsDead(segment) && (v.IsMeasuredLive(segment) || !v.timeline.GetSegment(segment).MayHaveSensor()) &&
		!v.timeline.HasDisturbedSwitchAbove(segment, func(s *timeline.Switch) bool {
			return s.Sighting != nil && s.Sighting.LastOpenAt != 0
		})
}

// HasReportedSupply reports that controllers in contact show segment live or, if it is unmeasured, one that unmoved
// manual switches join to it. No restriction may place a fault in it.
func (v *View) HasReportedSupply(segment grid.SegmentIndex) bool {
	isSensedLive := func(sensor *timeline.Segment) bool { return v.IsSensedLive(sensor.Index) }
	s := v.timeline.GetSegment(segment)
	return (isSensedLive(s) || slices.ContainsFunc(v.timeline.ListJoinedSensors(s), isSensedLive)) &&
		!v.facts.IsLocated(segment)
}

// HasLiveJoinedSensors reports that segment is unmeasured, and that unmoved manual switches join it to measured
// segments, all of whose records end live.
func (v *View) HasLiveJoinedSensors(segment grid.SegmentIndex) bool {
	return v.timeline.AreJoinedSensors(v.timeline.GetSegment(segment), func(sensor *timeline.Segment) bool {
		return timeline.IsLivePhase(sensor.Phase)
	})
}

// sharesLastingSupply reports that all the joined sensors of s have had a lasting supply after moment.
func (v *View) sharesLastingSupply(s *timeline.Segment, moment timeline.Moment) bool {
	l := v.timeline
	return v.timeline.AreJoinedSensors(s, func(sensor *timeline.Segment) bool {
		lasting := l.FindLastingSupply(sensor)
		return lasting != timeline.Unmeasured &&
			l.IsBeforeBy(moment, l.DatePhase(sensor, lasting+1), l.Settings.MaxTripTime+l.Window)
	})
}

// HasLastingSupplySince reports that the controllers of segment, or those that unmoved manual switches join to it, have
// shown a supply after logTime that has outlasted a trip.
func (v *View) HasLastingSupplySince(segment grid.SegmentIndex, logTime time.Duration) bool {
	l, s, moment := v.timeline, v.timeline.GetSegment(segment), timeline.NewLogInstant(logTime)
	lasting := l.FindLastingSupply(s)
	return lasting != timeline.Unmeasured && l.IsBefore(moment, l.DatePhase(s, lasting+1)) ||
		v.sharesLastingSupply(s, moment)
}

// IsOutageReported reports that every controller of segment has reported its present outage in full.
func (v *View) IsOutageReported(segment grid.SegmentIndex) bool {
	s := v.timeline.GetSegment(segment)
	return timeline.IsDeadPhase(s.Phase) && !slices.ContainsFunc(s.Terminals, func(t timeline.Terminal) bool {
		loss, _ := v.timeline.ReadLoss(t, s.Phase)
		return t.Device.Remote && !loss.IsFinal
	})
}
