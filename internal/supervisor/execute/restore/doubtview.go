package restore

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/plan"
)

// doubtView counts, as admission does, the dead load that a silent switch may join to a live
// segment. A planView takes that switch as open, so that the load can be restored another way.
type doubtView struct{ *planView }

// selectPlannerView returns v, or its doubtView if admission has just refused a close into
// the area. The planner would otherwise repeat that close, and never try a smaller pickup.
func (v *planView) selectPlannerView() plan.View {
	for _, segment := range v.area {
		if slices.ContainsFunc(v.listOuterSwitches(segment), func(sw grid.SwitchIndex) bool {
			return v.releaser.GetRefusal(sw) != nil
		}) {
			return v.reserveOrderedLoad(v.joinRefusingMarks(doubtView{v}))
		}
	}
	return v.reserveOrderedLoad(v.joinRefusingMarks(v))
}

func (v doubtView) IsClosed(sw grid.SwitchIndex) bool {
	return v.planView.IsClosed(sw) || v.isUnexplained(sw) && v.Contacts.IsSilent(sw)
}

// CanClose refuses a switch whose supply would come through a silent switch that may be open.
func (v doubtView) CanClose(sw grid.SwitchIndex) bool {
	hasSilentSupply := false
	v.Walker.Walk(func(boundary grid.SwitchIndex, far grid.SegmentIndex) bool {
		hasSilentSupply = hasSilentSupply || v.isUnexplained(boundary) && v.Contacts.IsSilent(boundary)
		return v.Draft.IsDead(far) && v.planView.IsClosed(boundary)
	}, v.listDeadSides(sw)...)
	return !hasSilentSupply && v.planView.CanClose(sw)
}
