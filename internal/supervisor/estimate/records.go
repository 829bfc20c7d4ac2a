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
	// Now is the present log time.
	Now time.Duration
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
	// IsLostSource means that it is the bus of a source that supplies nothing.
	IsLostSource bool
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
