package plan

import (
	"time"

	"fenmark.example/fenmark/internal/grid"
)

// Conditions describes how long steps take, and where faults may be hidden. Each function may be nil.
type Conditions struct {
	// OpenTime and CloseTime apply to a switch that has no time of its own in the model.
	OpenTime, CloseTime time.Duration
	// RoundTrip runs from the end of a move to the start of a step that waits for its read-back.
	RoundTrip time.Duration
	// SupplyDelay runs from the end of a close to the start of a close that it supplies. It is
	// the sensing time if closes wait at their switches, and otherwise RoundTrip.
	SupplyDelay time.Duration
	// FailedTests lists the failed line tests that no repair or located fault explains.
	FailedTests []FailedTest
	// EliminatesSuspects spends closes in series on switches that can test, and never energizes the last segment of a
	// Possible set without a test. Where only breakers and reclosers can test, that energizes a fifth fewer faults in a storm.
	// It is off by default because it adds about 0.3 s to p99 there. Set it where fault current matters more.
	// It has no effect where every switch can test. See journal/expected-time.md.
	EliminatesSuspects bool

	// GetRemainingTime returns the expected time until the read-back of a move
	// that the View counts as done, or 0 if there is no such move.
	GetRemainingTime func(grid.SwitchIndex) time.Duration
	// GetFaultProbability returns the probability of a hidden fault in a dead segment, FailedTests aside.
	GetFaultProbability func(grid.SegmentIndex) float64
	// NeedsLineTest reports a dead segment that only a close with a line test may energize.
	NeedsLineTest func(grid.SegmentIndex) bool
	// HasOneSupplyLeft reports a dead segment that one more trip on its supply would lock out.
	// A close with no line test energizes it alone, if the switches allow that.
	HasOneSupplyLeft func(grid.SegmentIndex) bool
	// HasLineTest overrides the line test that the model gives a switch.
	HasLineTest func(grid.SwitchIndex) bool
	// CanCloseDead permits a dead close of the switch. The planner never selects
	// one that would join a segment for which NeedsLineTest holds.
	CanCloseDead func(grid.SwitchIndex) bool
	// IsDeadClosed reports a switch that was closed dead, and has not been energized since.
	IsDeadClosed func(grid.SwitchIndex) bool
}

// FailedTest is the set of segments that a failed line test reached. Some of them may be live again.
type FailedTest struct {
	// Certain lists those that it provably reached. No close energizes all of them.
	Certain []grid.SegmentIndex
	// Possible lists all that may hold the fault, or is empty if the fault may have gone.
	// No close without a line test energizes all of those that are still dead.
	Possible []grid.SegmentIndex
}

// callOptional returns the zero value if function is nil.
func callOptional[Argument, Value any](function func(Argument) Value, argument Argument) (value Value) {
	if function != nil {
		value = function(argument)
	}
	return value
}
