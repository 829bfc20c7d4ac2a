package release

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// HasOrders implements admit.Orders.
func (v WorstCase) HasOrders() bool { return v.Draft.CountOrders() > 0 }

// IsOrdered implements admit.Orders.
func (v WorstCase) IsOrdered(sw grid.SwitchIndex) bool {
	return sw != v.Opened && v.Draft.IsOrdered(sw)
}

// IsOrdered takes the assumed moves as done.
func (v manualView) IsOrdered(sw grid.SwitchIndex) bool {
	return v.admissionView.IsOrdered(sw) && !slices.Contains(v.assumedClosed, sw) && !slices.Contains(v.assumedOpen, sw)
}

// mayBeOperatedUnderOrder reports a switch with a step in an open order, unless its own controller has reported it
// closed and no step opens it.
func (r *Releaser) mayBeOperatedUnderOrder(sw grid.SwitchIndex) bool {
	order, record := r.Draft.FindSwitchOrder(sw), r.Draft.Switch(sw)
	return order != nil && (!r.Model.Switches[sw].Remote || !record.Closed || record.Inferred != nil ||
		slices.ContainsFunc(order.Steps, func(step *statepb.OrderStep) bool {
			return step.Switch == int32(sw) && !step.Close
		}))
}

// CheckOrderSteps returns, for each of steps, why it would not be admitted after the earlier ones, or nil.
func (r *Releaser) CheckOrderSteps(steps []*statepb.OrderStep) []error {
	refusals := make([]error, len(steps))
	var closed, opened []grid.SwitchIndex
	isClosed := func(sw grid.SwitchIndex) bool {
		return r.Draft.MayBeClosed(sw) && !slices.Contains(opened, sw) || slices.Contains(closed, sw)
	}
	for index, step := range steps {
		sw := grid.SwitchIndex(step.Switch)
		isSame := func(other grid.SwitchIndex) bool { return other == sw }
		if !step.Close {
			closed, opened = slices.DeleteFunc(closed, isSame), append(opened, sw)
			continue
		}
		hasSupply := slices.ContainsFunc(r.Model.Switches[sw].Segments[:], func(side grid.SegmentIndex) bool {
			return r.Model.Segments[side].Source != grid.None || r.Walker.FindSupplyPath(isClosed, side) != nil
		})
		if hasSupply && !isClosed(sw) {
			refusals[index] = r.checkManualView(sw, closed, opened, r.FindInterruptedWith(sw, isClosed))
		}
		closed, opened = append(closed, sw), slices.DeleteFunc(opened, isSame)
	}
	return refusals
}
