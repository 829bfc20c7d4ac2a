package estimate

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/lateral"
	"fenmark.example/fenmark/internal/supervisor/linetest"
	"fenmark.example/fenmark/internal/supervisor/outage"
	"fenmark.example/fenmark/internal/supervisor/timeline"
)

// The types of the packages whose answers an Estimate includes.
type (
	Test           = linetest.Test
	FailedSet      = linetest.FailedSet
	Outage         = outage.Outage
	Candidate      = lateral.Candidate
	LateralPassage = lateral.Passage
	Examination    = lateral.Examination
)

// facts implements linetest.Facts and outage.Facts.
type facts struct{ e *Estimate }

func (f facts) ListTests(segment grid.SegmentIndex) []Test { return f.e.records.ListTests(segment) }

func (f facts) GetRepairTime(segment grid.SegmentIndex) time.Duration {
	return f.e.records.GetSegmentRecord(segment).RepairedAt
}

func (f facts) IsConfirmedLive(segment grid.SegmentIndex) bool { return f.e.IsConfirmedLive(segment) }

func (f facts) IsLocated(segment grid.SegmentIndex) bool { return f.e.HasLocatedFinding(segment) }

func (f facts) IsSuspected(segment grid.SegmentIndex) bool {
	return f.e.getLoggedVerdict(segment) >= Doubtful
}

func (f facts) MayBeSuspected(segment grid.SegmentIndex) bool {
	return f.e.GetCarriedVerdict(segment) >= Doubtful && (f.e.settings.UsesCounts || f.e.IsMeasured(segment) ||
		f.IsSuspected(segment) || f.e.hasUnsensedFault(f.e.getMatchedSegment(segment)))
}

func (f facts) IsSourceLost(segment grid.SegmentIndex) bool {
	return f.e.records.GetSegmentRecord(segment).IsLostSource
}

func (f facts) HasOpenTest(segment grid.SegmentIndex) bool {
	l, s := f.e.Timeline, f.e.Timeline.GetSegment(segment)
	return slices.ContainsFunc(f.ListTests(segment), func(test Test) bool {
		repairedAt := f.GetRepairTime(segment)
		return !slices.Contains(test.Passed, segment) &&
			(repairedAt == 0 || !l.IsBefore(linetest.DateTest(l, test), timeline.NewLogInstant(repairedAt))) &&
			(!timeline.IsLivePhase(s.Phase) || !l.IsKnownBeyond(s, timeline.NewLogInstant(test.ReleasedAt)))
	})
}

type testFacts struct{ facts }

func (f testFacts) IsLocated(segment grid.SegmentIndex) bool {
	return f.e.GetVerdict(segment) >= InZone
}

// getLoggedVerdict returns the verdict that outlasts the events of segment.
func (e *Estimate) getLoggedVerdict(segment grid.SegmentIndex) Verdict {
	if e.settings.UsesCounts {
		if verdict := e.GetCarriedVerdict(segment); verdict != Pending {
			return verdict
		}
	}
	if e.records.GetSegmentRecord(segment).Carried == nil {
		return Clear
	}
	if f := e.findStandingFinding(e.getMatchedSegment(segment)); f != nil {
		return f.Verdict
	}
	return Clear
}

// HasLocatedFinding reports that the log places a fault in segment.
func (e *Estimate) HasLocatedFinding(segment grid.SegmentIndex) bool {
	return e.getLoggedVerdict(segment) >= InZone
}

// IsLostTestRefuted is linetest.IsLostTestRefuted for a segment with a SegmentRecord.LostTestBefore.
func (e *Estimate) IsLostTestRefuted(segment grid.SegmentIndex) bool {
	lostBefore := e.records.GetSegmentRecord(segment).LostTestBefore
	return lostBefore != 0 && linetest.IsLostTestRefuted(e.Timeline, segment, lostBefore)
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
	return e.IsOutageReported(segment) && e.GetCarriedVerdict(segment) == Clear
}

// MayHaveFedUnseenFault reports that segment has supply, and that fault current may have passed it before logTime, and
// not have been examined.
func (e *Estimate) MayHaveFedUnseenFault(segment grid.SegmentIndex, logTime time.Duration) bool {
	return !e.IsDead(segment) && e.MayHaveUnseenPassage(segment, logTime)
}
