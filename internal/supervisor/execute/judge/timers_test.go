package judge

import (
	"testing"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
)

func TestStepsBetweenTwoRefillsTakeABoundedNumberOfTimers(t *testing.T) {
	const stepCount = 20
	// A timer of a source's segment fires like any other, and causes no examination.
	model := &grid.Model{Segments: make([]grid.Segment, stepCount*maxTimersPerStep)}
	j := New(&term.Term{Model: model})
	for segment := range grid.SegmentIndex(len(model.Segments)) {
		j.timers.Schedule(segment, 0)
	}
	for refill := 1; refill <= 2; refill++ {
		j.RefillTimers()
		for range stepCount {
			j.Step()
		}
		if end := grid.SegmentIndex(refill * maxTimersPerRefill); j.timers.IsScheduled(end-1) || !j.timers.IsScheduled(end) {
			t.Errorf("after %d refills, the number of fired timers is not %d", refill, end)
		}
	}
}
