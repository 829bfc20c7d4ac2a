package estimate

import (
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/timeline"
	"fenmark.example/fenmark/internal/zone"
)

// Records supplies the logged observations. All of its times are log times or, where
// stated, times on one switch's cabinet clock.
type Records interface {
	GetSwitchRecord(grid.SwitchIndex) SwitchRecord
	GetSegmentRecord(grid.SegmentIndex) SegmentRecord
	// ListTests returns the failed and the unanswered line tests that may have reached the segment.
	ListTests(grid.SegmentIndex) []Test
}

// Settings describes the equipment.
type Settings struct {
	// SenseTime is the longest that a switch takes to sense a change.
	SenseTime time.Duration
	// Protection clears a fault in MinTripTime to MaxTripTime. Once a supply has outlasted UsualTripTime, a line test may follow.
	MinTripTime, UsualTripTime, MaxTripTime time.Duration
	// Laterals indexes the model.
	Laterals zone.LateralIndex
	// UsesCounts means that each verdict is that of SegmentRecord.Restriction.
	UsesCounts bool
}

// SegmentRecord is what is known about one segment, apart from its switches' events.
type SegmentRecord struct {
	// RepairedAt is when it was last reported free of faults, or 0.
	RepairedAt time.Duration
	// LostTestBefore, unless 0, follows a line test that may have failed on the segment, and of which no record is left.
	LostTestBefore time.Duration
	// Candidates lists the switches that a fault in the segment may have tripped unseen since RepairedAt.
	Candidates []Candidate
	// Carried, unless nil, stands in for events that have been dropped.
	Carried     *CarriedFinding
	Restriction Restriction
}

// The records of the switches are those of package timeline.
type (
	Anchor       = timeline.Anchor
	Observation  = timeline.Observation
	SwitchRecord = timeline.SwitchRecord
	Sighting     = timeline.Sighting
	Command      = timeline.Command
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
