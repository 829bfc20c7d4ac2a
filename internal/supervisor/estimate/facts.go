package estimate

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/linetest"
	"fenmark.example/fenmark/internal/supervisor/timeline"
)

// facts implements linetest.Facts and outage.Facts.
type facts struct{ e *Estimate }

func (f facts) ListTests(segment grid.SegmentIndex) []Test { return f.e.records.ListTests(segment) }

func (f facts) GetRepairTime(segment grid.SegmentIndex) time.Duration {
	return f.e.records.GetSegmentRecord(segment).RepairedAt
}

func (f facts) IsConfirmedLive(segment grid.SegmentIndex) bool { return f.e.IsConfirmedLive(segment) }

func (f facts) IsLocated(segment grid.SegmentIndex) bool {
	return f.e.GetLoggedVerdict(segment) >= InZone
}

// IsSuspected lets a doubt prolong an outage, and never start one. That outage would make the verdict Pending.
func (f facts) IsSuspected(segment grid.SegmentIndex) bool {
	verdict := f.e.GetLoggedVerdict(segment)
	return verdict >= InZone || verdict == Doubtful && f.e.records.GetSegmentRecord(segment).IsDead
}

func (f facts) MayBeSuspected(segment grid.SegmentIndex) bool {
	return f.e.GetLoggedVerdict(segment) >= Doubtful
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
