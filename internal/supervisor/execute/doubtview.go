package execute

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/plan"
)

// doubtView counts, as admission does, the dead load that a silent switch may join to a live
// segment. A planView takes that switch as open, so that the load can be restored another way.
type doubtView struct{ *planView }

// selectPlannerView returns view, or its doubtView if admission has just refused a close into
// the area. The planner would otherwise repeat that close, and never try a smaller pickup.
func (l *Leader) selectPlannerView(view *planView) plan.View {
	for _, segment := range view.area {
		if slices.ContainsFunc(l.model.Segments[segment].Switches, l.wasRefused) {
			return doubtView{view}
		}
	}
	return view
}

// wasRefused reports that admission has just refused a close of sw.
func (l *Leader) wasRefused(sw grid.SwitchIndex) bool {
	return l.contacts[sw].refusal != nil && l.now-l.contacts[sw].refusedAt < transferInterval
}

func (v doubtView) IsClosed(sw grid.SwitchIndex) bool {
	return v.planView.IsClosed(sw) || v.isUnexplained(sw) && v.isSilent(sw)
}

// CanClose refuses a switch whose supply would come through a silent switch that may be open.
func (v doubtView) CanClose(sw grid.SwitchIndex) bool {
	deadSides := slices.DeleteFunc(slices.Clone(v.model.Switches[sw].Segments[:]), func(side grid.SegmentIndex) bool { return !v.draft.IsDead(side) })
	hasSilentSupply := false
	v.walker.Walk(func(boundary grid.SwitchIndex, far grid.SegmentIndex) bool {
		hasSilentSupply = hasSilentSupply || v.isUnexplained(boundary) && v.isSilent(boundary)
		return v.draft.IsDead(far) && v.planView.IsClosed(boundary)
	}, deadSides...)
	return !hasSilentSupply && v.planView.CanClose(sw)
}
