package request

import (
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/release"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// Operators are told what a request does from the rules that carry it out. These methods change nothing.

// ListHeldByAbort returns the segments that AbortPlan holds.
func (h *Handler) ListHeldByAbort(active *statepb.Plan) []grid.SegmentIndex {
	return h.listWaitingSegments(active)
}

// CheckManualClose returns why an operator's close of sw would not be admitted if sw had a controller, or nil.
func (h *Handler) CheckManualClose(sw grid.SwitchIndex) error {
	return h.releaser.CheckClose(sw, release.ByOperator)
}
