package restore

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/plan"
	"fenmark.example/fenmark/internal/supervisor/reservation"
)

// orderView gives the feeders around an area the load that open switching orders reserve on them. Where several may
// carry a load, only the first gets it here, and admission checks the others.
type orderView struct {
	plan.View
	positions reservation.Positions
}

func (v orderView) IsClosed(sw grid.SwitchIndex) bool {
	if isClosed, isMoved := v.positions[sw]; isMoved {
		return isClosed
	}
	return v.View.IsClosed(sw)
}

// reserveOrderedLoad returns view with the reservations of the open orders and the unproved open marks. The area
// itself keeps its positions.
func (v *planView) reserveOrderedLoad(view plan.View) plan.View {
	hasOrders, hasMarks := v.Draft.CountOrders() > 0 && !v.ignoresOrders, v.Draft.HasUnprovedOpens() && !v.ignoresMarks
	if !hasOrders && !hasMarks {
		return view
	}
	breakers := v.listBackupBreakers(view)
	if len(breakers) == 0 {
		return view
	}
	isOrdered := func(sw grid.SwitchIndex) bool {
		return (hasOrders && v.Draft.IsOrdered(sw) || hasMarks && v.Draft.IsOpenUnproved(sw)) &&
			!slices.ContainsFunc(v.Model.Switches[sw].Segments[:], v.contains)
	}
	network := reservation.Network{Model: v.Model, Walker: v.Walker, IsClosed: view.IsClosed, IsOrdered: isOrdered}
	for positions := range network.IterateStates(breakers) {
		return orderView{view, positions}
	}
	return view
}

// listBackupBreakers returns the breakers that may supply the area, and then the others of their sources. That of a
// close which admission has just refused comes first.
func (v *planView) listBackupBreakers(view plan.View) []grid.SwitchIndex {
	var breakers []grid.SwitchIndex
	for _, segment := range v.area {
		for _, sw := range v.Model.Segments[segment].Switches {
			far := v.Model.Switches[sw].Across(segment)
			if v.Draft.IsDead(far) || v.Model.Segments[far].Source == grid.None && !view.CanClose(sw) {
				continue
			}
			path := append([]grid.SwitchIndex{sw}, v.Walker.FindSupplyPath(view.IsClosed, far)...)
			index := len(breakers)
			if v.releaser.GetRefusal(sw) != nil {
				index = 0
			}
			if breaker := path[len(path)-1]; v.Model.Switches[breaker].Heads != grid.None {
				breakers = slices.Insert(breakers, index, breaker)
			}
		}
	}
	for _, breaker := range breakers {
		for _, sibling := range v.Model.Sources[v.Model.Feeders[v.Model.Switches[breaker].Heads].Source].Feeders {
			breakers = append(breakers, v.Model.Feeders[sibling].Breaker)
		}
	}
	return breakers
}

// blameReservations changes those of reasons whose limit binds only because of the load that open orders reserve.
func (v *planView) blameReservations(reasons map[grid.SegmentIndex]plan.Reason) {
	if v.Draft.CountOrders() == 0 || len(reasons) == 0 {
		return
	}
	v.ignoresOrders = true
	unrestored := v.planPickups(plan.Options{Explain: true}).Unrestored
	v.ignoresOrders = false
	for segment, reason := range reasons {
		isSame := func(other plan.Reason) bool { return other.Segment == segment }
		if (reason.Cause == plan.CauseLimit || reason.Cause == plan.CauseAllowance) &&
			!slices.ContainsFunc(unrestored, isSame) {
			reason.Cause = causeOrder
			reason.Detail = "with the load that is reserved for an open switching order, " + reason.Detail
			reasons[segment] = reason
		}
	}
}
