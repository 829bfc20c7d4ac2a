package request

import (
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// Operators are told what a request does from the rules that carry it out. These methods change nothing.

// ListHeldByAbort returns the segments that AbortPlan holds.
func (h *Handler) ListHeldByAbort(active *statepb.Plan) []grid.SegmentIndex {
	return h.listWaitingSegments(active)
}

// CheckManualClose implements advice.Admission.
func (h *Handler) CheckManualClose(sw grid.SwitchIndex, assumedClosed []grid.SwitchIndex) error {
	return h.releaser.CheckManualClose(sw, assumedClosed)
}

// CheckCompletedClose implements advice.Admission.
func (h *Handler) CheckCompletedClose(sw grid.SwitchIndex) error {
	return h.releaser.CheckCompletedClose(sw)
}
