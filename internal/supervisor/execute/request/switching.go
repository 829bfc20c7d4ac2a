package request

import (
	"errors"
	"fmt"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/release"
	"fenmark.example/fenmark/internal/supervisor/plan"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// CheckOperation returns why an operator may not move sw now, or nil.
func (h *Handler) CheckOperation(sw grid.SwitchIndex, closing bool) error {
	return h.checkManualMove(sw, closing, release.ByOperator)
}

func (h *Handler) checkManualMove(sw grid.SwitchIndex, closing bool, authority release.Authority) error {
	if err := h.releaser.CheckOperable(sw, closing, authority); err != nil {
		return err
	}
	if active, _ := h.Draft.FindStep(sw); active != nil {
		return fmt.Errorf("plan %d moves this switch; abort or reject it first", active.Id)
	}
	if h.Draft.IsClosed(sw) == closing && !h.Draft.MayReclose(sw) {
		return errors.New("the switch is already in that position")
	}
	if !closing {
		return h.releaser.CheckOpen(sw)
	}
	return h.releaser.CheckClose(sw, authority)
}

// OperateSwitch starts a plan that moves one switch, which CheckOperation must allow.
// A switch that an operator opens, and what that de-energizes, is held. The plan lists those segments, since a trip may de-energize them first.
func (h *Handler) OperateSwitch(sw grid.SwitchIndex, closing bool) uint64 {
	var dropped []grid.SegmentIndex
	if !closing {
		dropped = h.FindInterrupted(sw)
		for _, segment := range dropped {
			if h.FindAwaitedLockout(segment) != grid.None { // Only this open keeps a reclose from supplying it.
				h.observer.HoldSegment(segment)
			}
		}
		dropped = slices.DeleteFunc(dropped, h.Draft.IsDead)
	}
	return h.releaser.StartSequence(statepb.Purpose_PURPOSE_OPERATOR, []plan.Step{{Switch: sw, Close: closing, UnderLoad: !closing}}, dropped)
}

// FindProbeSwitch returns a switch that can line-test the suspect segment from a live side.
// It returns one that is stuck, or whose controller's disk has failed, only if no other can.
func (h *Handler) FindProbeSwitch(segment grid.SegmentIndex) (grid.SwitchIndex, error) {
	switch record := h.Draft.Segment(segment); {
	case !h.Draft.HoldsKnownFault(segment) && record.Condition != statepb.Condition_CONDITION_DOUBTFUL:
		return grid.None, errors.New("the segment is not marked as faulted")
	case record.Probed:
		return grid.None, errors.New("the segment has already been tested in this outage")
	case slices.ContainsFunc(h.Model.Segments[segment].Switches, h.Draft.MayBeClosed):
		return grid.None, errors.New("the segment is not isolated")
	}
	var refusals []error
	var defectiveSwitches []grid.SwitchIndex
	for _, sw := range h.Model.Segments[segment].Switches {
		err := h.checkManualMove(sw, true, release.Probe)
		if !h.Links.HasLineTest(sw) {
			err = errors.New("the switch has no line test")
		}
		switch {
		case err != nil:
			refusals = append(refusals, fmt.Errorf("%s: %w", h.Model.Switches[sw].ID, err))
		case h.Draft.HasDefect(sw, true):
			defectiveSwitches = append(defectiveSwitches, sw)
		default:
			return sw, nil
		}
	}
	if len(defectiveSwitches) > 0 {
		return defectiveSwitches[0], nil
	}
	return grid.None, errors.Join(refusals...)
}

// Probe starts the deliberate line test through a switch from FindProbeSwitch.
func (h *Handler) Probe(sw grid.SwitchIndex) uint64 {
	return h.releaser.StartSequence(statepb.Purpose_PURPOSE_PROBE, []plan.Step{{Switch: sw, Close: true}}, nil)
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
