// Package linetest tells which segments a failed line test reached, and what that forbids.
//
// A failed test is a logged restriction on each segment that it may have reached. Only that segment's own proof ends
// it: a repair report, a lasting supply or a passed test.
package linetest

import (
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/timeline"
	"fenmark.example/fenmark/internal/util/indexmap"
)

// Test is a close that failed its line test, or whose controller has not said whether it did.
type Test struct {
	ID uint64
	// Switch is grid.None once a change of the model has removed it.
	Switch grid.SwitchIndex
	// Segments are those that the close was admitted to energize, the adjacent one first.
	Segments []grid.SegmentIndex
	// Certain lists segments that it is known to have reached, where the observations that showed this are gone.
	Certain []grid.SegmentIndex
	// Passed lists segments that cannot have failed it, since they had supply afterwards with no repair before that.
	Passed       []grid.SegmentIndex
	IsUnanswered bool
	// LaterEpochs are those of opens that were released after it.
	LaterEpochs []uint64
	// It happened between the log times ReleasedAt and SettledAt, and was sensed at CabinetTime, unless that is 0.
	ReleasedAt, SettledAt, CabinetTime time.Duration
}

// Facts supplies what is known about a segment, apart from its switches' events.
type Facts interface {
	// ListTests returns the failed and the unanswered tests that may have reached the segment.
	ListTests(grid.SegmentIndex) []Test
	// GetRepairTime returns the log time at which it was last reported free of faults, or 0.
	GetRepairTime(grid.SegmentIndex) time.Duration
	// IsLocated reports that the indications place a fault in it.
	IsLocated(grid.SegmentIndex) bool
	// IsConfirmedLive reports a present supply that no switch in contact has yet to confirm.
	IsConfirmedLive(grid.SegmentIndex) bool
}

// Sets derives the failed sets of one Timeline, each once.
type Sets struct {
	timeline  *timeline.Timeline
	facts     Facts
	byID      map[uint64]*FailedSet
	bySegment indexmap.Map[grid.SegmentIndex, []*FailedSet]
}

// NewSets returns the Sets of l. It is void once l is.
func NewSets(l *timeline.Timeline, facts Facts) *Sets { return &Sets{timeline: l, facts: facts} }

// ListFailedSets returns the sets of the tests that may have reached segment, in the order of Facts.ListTests.
// The result is shared.
func (x *Sets) ListFailedSets(segment grid.SegmentIndex) []*FailedSet {
	sets := x.bySegment.Get(segment)
	if sets == nil {
		tests := x.facts.ListTests(segment)
		if len(tests) == 0 {
			return nil
		}
		sets = make([]*FailedSet, len(tests))
		for index := range tests {
			sets[index] = x.getFailedSet(tests[index])
		}
		x.bySegment.Set(segment, sets)
	}
	return sets
}

// DateTest returns the moment of test.
func DateTest(l *timeline.Timeline, test Test) timeline.Moment {
	moment := timeline.NewLogMoment(test.ReleasedAt, test.SettledAt)
	if test.CabinetTime != 0 && test.Switch != grid.None {
		return moment.Intersect(l.DateChange(l.GetSwitch(test.Switch), test.CabinetTime))
	}
	return moment
}
