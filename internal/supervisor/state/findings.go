package state

import (
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// Findings holds what the events of some switches show, in the form in which it outlasts them.
type Findings struct {
	Segments []SegmentFinding
	Tests    []*statepb.FailedTest
	// PendingPassages lists, for a change of the model, the switches whose events may yet show a lateral incident.
	PendingPassages []grid.SwitchIndex
}

// SegmentFinding is the new value of a segment's finding, which is nil if it needs none.
type SegmentFinding struct {
	Segment grid.SegmentIndex
	Finding *statepb.Finding
	// AwaitsReports means that reports which are expected within seconds may change the verdict.
	AwaitsReports bool
}
