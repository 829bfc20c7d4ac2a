package estimate

import (
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/linetest"
)

// The failed line tests are those of package linetest.
type (
	Test      = linetest.Test
	FailedSet = linetest.FailedSet
)

// testFacts implements linetest.Facts.
type testFacts struct{ e *Estimate }

func (f testFacts) ListTests(segment grid.SegmentIndex) []Test { return f.e.records.ListTests(segment) }

func (f testFacts) GetRepairTime(segment grid.SegmentIndex) time.Duration {
	return f.e.records.GetSegmentRecord(segment).RepairedAt
}

func (f testFacts) IsLocated(segment grid.SegmentIndex) bool {
	return f.e.GetVerdict(segment) >= InZone
}

// IsConfirmedLive requires a sensor in contact to confirm a derived supply, which may have stopped at a fuse.
func (f testFacts) IsConfirmedLive(segment grid.SegmentIndex) bool {
	return !f.e.IsDead(segment) && (f.e.IsMeasuredLive(segment) || !f.e.Timeline.GetSegment(segment).MayHaveSensor()) &&
		!f.e.mayAwaitClose(segment)
}

// IsLostTestRefuted is linetest.IsLostTestRefuted for a segment with a SegmentRecord.LostTestBefore.
func (e *Estimate) IsLostTestRefuted(segment grid.SegmentIndex) bool {
	lostBefore := e.records.GetSegmentRecord(segment).LostTestBefore
	return lostBefore != 0 && linetest.IsLostTestRefuted(e.Timeline, segment, lostBefore)
}
