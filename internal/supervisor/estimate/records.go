package estimate

import (
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/lateral"
	"fenmark.example/fenmark/internal/supervisor/linetest"
	"fenmark.example/fenmark/internal/supervisor/outage"
	"fenmark.example/fenmark/internal/supervisor/timeline"
)

// Records supplies what the log holds about the segments. All of its times are log times.
type Records interface {
	GetSegmentRecord(grid.SegmentIndex) SegmentRecord
	// ListTests returns the failed and the unanswered line tests that may have reached the segment.
	ListTests(grid.SegmentIndex) []Test
}

// SegmentRecord is what is known about one segment, apart from its switches' events.
type SegmentRecord struct {
	// RepairedAt is when it was last reported free of faults, or 0.
	RepairedAt time.Duration
	// LostTestBefore, unless 0, follows a line test that may have failed on the segment, and of which no record is left.
	// LostTestAfter, unless 0, precedes that test.
	LostTestAfter, LostTestBefore time.Duration
	// Candidates lists the switches that a fault in the segment may have tripped unseen since RepairedAt.
	Candidates []Candidate
	// IsDead means that it is logged as dead.
	IsDead bool
	// IsLostSource means that it is the bus of a source that supplies nothing.
	IsLostSource bool
	// IsUnpatrolled means that it lies behind a fuse, and that the report for its trunk has found no fault.
	IsUnpatrolled bool
	Restriction   Restriction
}

func (r *SegmentRecord) hasLostTest() bool { return r.RepairedAt < r.LostTestBefore }

// Restriction is the logged verdict of a segment.
type Restriction struct {
	// Counted comes from the count rule, and Imposed from any other cause.
	Counted, Imposed Verdict
	// Trippers, unless empty, lists switches of which one has been open since before RaisedAt if Counted has a cause.
	Trippers []int32
	// OpenedAt and RaisedAt are when its first and its latest outage were logged.
	OpenedAt, RaisedAt time.Duration
	// Awaited lists the switches in contact whose next status may change Counted.
	Awaited []grid.SwitchIndex
	// SupplyCount is how many supplies with no line test may have energized a fault.
	SupplyCount int
}

// The types of the packages whose answers an Estimate includes.
type (
	Anchor         = timeline.Anchor
	Observation    = timeline.Observation
	SwitchRecord   = timeline.SwitchRecord
	Sighting       = timeline.Sighting
	Command        = timeline.Command
	Test           = linetest.Test
	FailedSet      = linetest.FailedSet
	Outage         = outage.Outage
	Candidate      = lateral.Candidate
	LateralPassage = lateral.Passage
	Examination    = lateral.Examination
)
