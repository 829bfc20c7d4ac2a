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
