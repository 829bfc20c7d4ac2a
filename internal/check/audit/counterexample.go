package audit

import (
	"time"

	"fenmark.example/fenmark/internal/runfile/trace"
)

// The values of Counterexample.Kind. In the first five, a trip has shown the added fault.
const (
	// SilentBoundary: a switch that cannot report would tell whether the segment holds a fault.
	SilentBoundary = "silent_boundary"
	// SilentRecloser: the fault tripped a recloser that cannot report, together with the real trip.
	SilentRecloser = "silent_recloser"
	// PartlyRepairedZone: the fault that was repaired, or has gone, was not the one that the indicators showed.
	PartlyRepairedZone = "partly_repaired_zone"
	// WrongIndicator: the indicators that point at the segment are right.
	WrongIndicator = "wrong_indicator"
	// MergedFlag: a latched flag beside the segment was still set from a trip further out.
	MergedFlag = "merged_flag"
	// UnreportedLineTest: a switch that cannot report has failed a line test of the segment.
	UnreportedLineTest = "unreported_line_test"
	// ReplacedCabinet: a switch has failed a line test of the segment, and its cabinet was replaced before it reported that.
	ReplacedCabinet = "replaced_cabinet"
	// UndividedFailedTest: a real line test failed on the added fault, and reached no more than any close would.
	UndividedFailedTest = "undivided_failed_test"
	// EnergizationLimit: commands have energized the added fault three times.
	EnergizationLimit = "energization_limit"
	// UnknownOrder: a repair or a move lies on the other side of a trip or a test that was nearly simultaneous.
	UnknownOrder = "unknown_order"
	// LostTag: restarted replicas and controllers have lost a confirmed tag, which only a silent controller still knows of.
	LostTag = "lost_tag"
	// UnprovedPosition: a switch with no controller that is marked open, or under an open order, is in its other position.
	UnprovedPosition = "unproved_position"
	// SilentSource: a source that no switch can report on was never lost, and a crew opened its breakers instead.
	SilentSource = "silent_source"
)

// AwaitsOperator reports a kind of history that a person's release or attestation ends.
func AwaitsOperator(kind string) bool { return kind == UnprovedPosition || kind == SilentSource }

// The values of SwitchFact.Fact.
const (
	FactTrip             = "trip"
	FactOpen             = "open"
	FactLineTestFailed   = "line_test_failed"
	FactMoveTime         = "move_time" // of the real move that is nearest
	FactOperable         = "operable"  // for long enough that the fault is located
	FactIndicatorCorrect = "indicator_correct"
	FactIndicatorMiss    = "indicator_miss"
	FactIndicatorFalse   = "indicator_false"
)

// TripWindow is how long before and after a trip a counterexample changes an indicator, or removes a real fault.
const TripWindow = time.Millisecond

// UndecidableSegment is an outage that promise 1 has kept from being restored, for all or part of its time.
type UndecidableSegment struct {
	Segment      string  `json:"segment"`
	KW           float64 `json:"kw"`
	LossT        float64 `json:"loss_t"`
	UndecidableS float64 `json:"undecidable_s"`
	Kind         string  `json:"kind"`
	// Counterexamples indexes Summary.Counterexamples. Together they forbid every
	// path, at the last time at which the segment was found undecidable.
	Counterexamples []int `json:"counterexamples"`
}

// Counterexample is another history, given by its differences from the trace up to
// time T. The operable switches sense the same in both, and in it Steps break Promise.
type Counterexample struct {
	Kind string  `json:"kind"`
	T    float64 `json:"t"`
	// Exactly one of Positions, OpenedSource, AddedFault and AddedTag is set. Each begins, or is confirmed, at its time, and stays.
	Positions []SwitchPositionFrom `json:"positions,omitempty"`
	// With OpenedSource, a crew opens the source's closed breakers at its loss, and closes them at its return.
	OpenedSource SourceTime `json:"opened_source,omitzero"`
	AddedFault   BusTime    `json:"added_fault,omitzero"`
	AddedTag     BusTime    `json:"added_tag,omitzero"`
	// AbsentFaults are real faults that are absent within TripWindow of their time.
	AbsentFaults []BusTime `json:"absent_faults,omitempty"`
	// EarlierRepairs names the segments whose last repair, and its report, precede AddedFault.
	EarlierRepairs []string               `json:"earlier_repairs,omitempty"`
	SwitchFacts    []SwitchFact           `json:"switch_facts,omitempty"`
	Steps          []trace.SwitchPosition `json:"steps"`
	// Promise is 1 or, only with Positions or OpenedSource, 3 or 8.
	Promise   int    `json:"promise"`
	Violation string `json:"violation"`
}

// SwitchPositionFrom is the position that a switch keeps from time T on.
type SwitchPositionFrom struct {
	Switch   string         `json:"switch"`
	Position trace.Position `json:"position"`
	T        float64        `json:"t"`
}

// SourceTime names a source and a time in seconds.
type SourceTime struct {
	Source string  `json:"source"`
	T      float64 `json:"t"`
}

// BusTime names a bus and a time in seconds.
type BusTime struct {
	Bus string  `json:"bus"`
	T   float64 `json:"t"`
}

// SwitchFact is what a switch did at time T in a counterexample, or how its indicator behaved within TripWindow of T.
type SwitchFact struct {
	Switch string  `json:"switch"`
	T      float64 `json:"t"`
	Fact   string  `json:"fact"`
}
