// Package estimate answers what may be energized.
//
// It combines each segment's logged restriction with the failed line tests, the lateral incidents and the supply that
// the timeline shows. Package judge decides the restrictions.
package estimate

import (
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/lateral"
	"fenmark.example/fenmark/internal/supervisor/linetest"
	"fenmark.example/fenmark/internal/supervisor/outage"
	"fenmark.example/fenmark/internal/supervisor/timeline"
)

// Estimate holds the conclusions from one state of the Records. It reads only the records that a question needs, and
// remembers the answers, so it is void once a record changes. It is not safe for concurrent use.
type Estimate struct {
	*linetest.Sets
	*outage.View
	lateral.Examiner
	Timeline *timeline.Timeline
	records  Records
}

// New returns the Estimate for the records of the switches, which l holds, and those of the segments.
func New(l *timeline.Timeline, records Records) *Estimate {
	e := &Estimate{Timeline: l, records: records, Examiner: lateral.NewExaminer(l)}
	e.Sets, e.View = linetest.NewSets(l, facts{e}), outage.NewView(l, facts{e})
	return e
}

// IsLostTestRefuted is linetest.IsLostTestRefuted for a segment with a SegmentRecord.LostTestBefore.
func (e *Estimate) IsLostTestRefuted(segment grid.SegmentIndex) bool {
	record := e.records.GetSegmentRecord(segment)
	return record.LostTestBefore != 0 &&
		linetest.IsLostTestRefuted(e.Timeline, segment, record.LostTestAfter, record.LostTestBefore)
}

// IsCurrent is that of the Timeline.
func (e *Estimate) IsCurrent(sw grid.SwitchIndex, segment grid.SegmentIndex) bool {
	return e.Timeline.IsCurrent(sw, segment)
}

// IsMisaligned is that of the Timeline.
func (e *Estimate) IsMisaligned(sw grid.SwitchIndex) bool { return e.Timeline.IsMisaligned(sw) }

// HasHadBriefSupply is that of outage.View since the last repair report for segment.
func (e *Estimate) HasHadBriefSupply(segment grid.SegmentIndex) bool {
	return e.HasHadBriefSupplySince(segment, e.records.GetSegmentRecord(segment).RepairedAt)
}

// IsClearedByOwnReports reports that the controllers of a dead segment have reported its outage in full, and that they
// show no fault in it.
func (e *Estimate) IsClearedByOwnReports(segment grid.SegmentIndex) bool {
	return e.IsOutageReported(segment) && e.GetLoggedVerdict(segment) == Clear
}

// MayHaveFedUnseenFault reports that segment has supply, and that fault current may have passed it before logTime, and
// not have been examined.
func (e *Estimate) MayHaveFedUnseenFault(segment grid.SegmentIndex, logTime time.Duration) bool {
	return !e.IsDead(segment) && e.MayHaveUnseenPassage(segment, logTime)
}

// IsUnprovedBehindMark reports that no switch measures segment now, that it has a restriction or a lost line test, and
// that only a closed mark supplies it.
func (e *Estimate) IsUnprovedBehindMark(segment grid.SegmentIndex) bool {
	record := e.records.GetSegmentRecord(segment)
	return (record.hasLostTest() || e.GetLoggedVerdict(segment) != Clear) && !e.IsSensed(segment) &&
		e.HasOnlyMarkedSupplies(segment)
}

// MayShareFault reports whether a dead segment may hold the fault of a trip of other, if an unreported close had joined
// the two.
func (e *Estimate) MayShareFault(segment, other grid.SegmentIndex) bool {
	l, repairedAt := e.Timeline, e.records.GetSegmentRecord(segment).RepairedAt
	tripped, hasOutage := l.GetSegment(other), false
	for phase := range tripped.IterateOutages {
		lostAt := l.DatePhase(tripped, phase)
		if hasOutage = true; phase > l.FindLastingSupply(tripped) && !e.wasDeadThrough(segment, lostAt) &&
			!e.hasOutlasted(segment, lostAt) &&
			(repairedAt == 0 || !l.IsBefore(lostAt, timeline.NewLogInstant(repairedAt))) {
			return true
		}
	}
	return !hasOutage
}

// hasOutlasted reports that a lasting supply of segment continued after a trip that ended at moment, for longer than
// its own protection would have taken.
func (e *Estimate) hasOutlasted(segment grid.SegmentIndex, moment timeline.Moment) bool {
	l, s := e.Timeline, e.Timeline.GetSegment(segment)
	lasting := l.FindLastingSupply(s)
	return lasting != timeline.Unmeasured &&
		l.IsBeforeBy(moment, l.DatePhase(s, lasting+1), l.Settings.MaxTripTime+2*l.Window)
}

// wasDeadThrough reports that segment had no supply during a trip that ended at moment.
func (e *Estimate) wasDeadThrough(segment grid.SegmentIndex, moment timeline.Moment) bool {
	l, s := e.Timeline, e.Timeline.GetSegment(segment)
	for phase := range s.IterateOutages {
		if l.IsBeforeBy(l.DatePhase(s, phase), moment, 4*l.Window) &&
			l.IsBefore(moment, l.DatePhase(s, phase+1)) {
			return true
		}
	}
	return false
}
