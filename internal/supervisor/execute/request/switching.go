package request

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/release"
	"fenmark.example/fenmark/internal/supervisor/plan"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// CheckOperation returns why an operator may not move sw now, or nil.
func (h *Handler) CheckOperation(sw grid.SwitchIndex, closing bool) error {
	return h.releaser.CheckSingleMove(sw, closing, release.ByOperator)
}

// OperateSwitch starts a plan that moves one switch, which CheckOperation must allow.
// A switch that an operator opens, and what that de-energizes, is held. The plan lists those segments, since a trip may de-energize them first,
// or a reclose or the return of a source may supply them until the switch is open.
func (h *Handler) OperateSwitch(sw grid.SwitchIndex, closing bool) uint64 {
	var dropped []grid.SegmentIndex
	if !closing {
		dropped = h.listDroppedSegments(sw)
		for _, segment := range dropped {
			if h.MayRegainSupply(segment) { // Only this open keeps it dead.
				h.observer.HoldSegment(segment)
			}
		}
		// If only an unreported trip of sw explains their outage, this open cannot be ordered after it.
		sides := h.Model.Switches[sw].Segments
		if !h.Model.Switches[sw].IsProtective() || h.Draft.IsDead(sides[grid.From]) == h.Draft.IsDead(sides[grid.To]) {
			dropped = slices.DeleteFunc(dropped, func(segment grid.SegmentIndex) bool {
				return h.Draft.IsDead(segment) && !h.MayRegainSupply(segment)
			})
		}
	}
	return h.releaser.StartSequence(statepb.Purpose_PURPOSE_OPERATOR, []plan.Step{{Switch: sw, Close: closing, UnderLoad: !closing}}, dropped)
}

// listDroppedSegments returns the segments that an open of sw cuts off. If sw is in a dead time, and a later trip has
// cut its supply too, those lie on the side that lost voltage first.
func (h *Handler) listDroppedSegments(sw grid.SwitchIndex) []grid.SegmentIndex {
	if h.Draft.MayReclose(sw) && h.IsDeadSwitch(sw) {
		for _, event := range slices.Backward(h.Draft.Observation(sw).Events) {
			if side := slices.Index(event.Live[:], false); side >= 0 && event.Live[1-side] {
				isJoined := func(other grid.SwitchIndex) bool { return other != sw && h.Draft.MayBeClosed(other) }
				return h.Walker.WalkClosed(isJoined, h.Model.Switches[sw].Segments[side]).Segments
			}
		}
	}
	if interrupted := h.FindInterrupted(sw); interrupted != nil {
		return interrupted
	}
	// A tie in doubt may be open, and then supplies nothing.
	return h.FindInterruptedWith(sw, func(other grid.SwitchIndex) bool {
		return h.Draft.IsClosed(other) || h.Draft.MayReclose(other)
	})
}

// FindProbeSwitch returns a switch that can line-test the suspect segment from a live side.
func (h *Handler) FindProbeSwitch(segment grid.SegmentIndex) (grid.SwitchIndex, error) {
	return h.releaser.FindProbeSwitch(segment, release.Probe)
}

// Probe starts the deliberate line test through a switch from FindProbeSwitch.
func (h *Handler) Probe(sw grid.SwitchIndex) uint64 {
	return h.releaser.StartSequence(statepb.Purpose_PURPOSE_PROBE, []plan.Step{{Switch: sw, Close: true}}, nil)
}

// SetProbing sets whether the faults of feeder, or with grid.None those of every feeder, are probed automatically.
func (h *Handler) SetProbing(feeder grid.FeederIndex, isAutomatic bool) {
	for index := range grid.FeederIndex(len(h.Model.Feeders)) {
		if (feeder == grid.None || feeder == index) && h.Draft.Feeder(index).ProbesAutomatically != isAutomatic {
			h.Draft.UpdateFeeder(index, func(record *statepb.Feeder) { record.ProbesAutomatically = isAutomatic })
		}
	}
}

// MarkIndicator sets whether the fault indicator of sw is ignored.
func (h *Handler) MarkIndicator(sw grid.SwitchIndex, isBad bool) {
	h.observer.MarkIndicator(sw, isBad)
	h.ReissueGrants(sw)
	h.WakeSwitch(sw)
}

// MarkPosition records where a crew has left a switch that has no controller.
func (h *Handler) MarkPosition(sw grid.SwitchIndex, isClosed bool) {
	h.recordMark(sw, isClosed)
	h.markOrderStep(sw, isClosed)
}

// MarkFixed clears the Stuck and DiskFailed flags of sw.
func (h *Handler) MarkFixed(sw grid.SwitchIndex) {
	h.Draft.UpdateSwitch(sw, func(record *statepb.Switch) { record.Stuck, record.DiskFailed = false, false })
	h.releaser.ClearStepFailure(sw)
	h.WakeSwitch(sw)
}
