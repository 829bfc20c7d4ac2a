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

// ListReleasedByRepair returns the segments whose holds RecordRepair ends for report.
func (h *Handler) ListReleasedByRepair(report *RepairReport) []grid.SegmentIndex {
	return h.observer.ListReleasedByRepair(report.segments, report.RepairOutcome, report.arrivedMS)
}

// FindSwitchHeldByAbort returns the switch that AbortPlan holds, or grid.None: the one that a transfer, whose open has been released,
// was to close next. The restoration of the interrupted load would otherwise make the aborted close.
func (h *Handler) FindSwitchHeldByAbort(active *statepb.Plan) grid.SwitchIndex {
	if steps := active.Steps; len(steps) > 1 && steps[0].UnderLoad && !release.IsWaiting(steps[0]) && release.IsWaiting(steps[1]) {
		if sw := grid.SwitchIndex(steps[1].Switch); !h.Draft.IsClosed(sw) && !h.Draft.Switch(sw).Held {
			return sw
		}
	}
	return grid.None
}

// CheckManualClose implements advice.Admission.
func (h *Handler) CheckManualClose(sw grid.SwitchIndex, assumedClosed, assumedOpen []grid.SwitchIndex) error {
	return h.releaser.CheckManualClose(sw, assumedClosed, assumedOpen)
}

// CheckCompletedClose implements advice.Admission.
func (h *Handler) CheckCompletedClose(sw grid.SwitchIndex) error {
	return h.releaser.CheckCompletedClose(sw)
}
