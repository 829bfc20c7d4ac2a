package restore

import (
	"math"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/release"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/plan"
)

// Every dead area competes for the allowance of the whole utility. The closes that plans have yet
// to release reserve their load.

// utilityReservations holds the load of the waiting closes of each plan, and its total.
type utilityReservations struct {
	kwByPlan map[uint64]float64
	totalKW  float64
}

// refreshReservations precedes planning. Admission computes the utility's load anew, so planning accepts an older one.
func (r *Restorer) refreshReservations() {
	if r.reservations = (utilityReservations{}); !r.Draft.HasUtilityAllowance() {
		return
	}
	maxAge := reviewInterval
	if r.isUtilityLoadOutdated {
		maxAge, r.isUtilityLoadOutdated = 0, false
	}
	r.RefreshUtilityLoad(maxAge)
	r.reservations.kwByPlan = map[uint64]float64{}
	view := r.NewLoadView(r.Now)
	for _, active := range r.Draft.ActivePlans() {
		if !hasWaitingClose(active) {
			continue
		}
		var steps []plan.Step
		for _, step := range active.Steps {
			if !step.Close || release.IsWaiting(step) {
				steps = append(steps, plan.Step{Switch: grid.SwitchIndex(step.Switch), Close: step.Close})
			}
		}
		r.reservations.kwByPlan[active.Id] = sumPickupKW(r.termServices, view, steps)
		r.reservations.totalKW += r.reservations.kwByPlan[active.Id]
	}
}

// sumPickupKW returns the load that the closes among steps add to term.UtilityLoad.
func sumPickupKW(services termServices, v term.LoadView, steps []plan.Step) float64 {
	return v.SumAddedKW(listPickups(services, v, steps))
}

// listPickups returns the dead segments that the closes among steps energize, and no released close does.
func listPickups(services termServices, v term.LoadView, steps []plan.Step) []grid.SegmentIndex {
	isClosed := func(sw grid.SwitchIndex) bool {
		return v.Draft.MayBeClosed(sw) && !slices.Contains(steps, plan.Step{Switch: sw})
	}
	var starts []grid.SegmentIndex
	for _, step := range steps {
		for _, side := range v.Model.Switches[step.Switch].Segments {
			if step.Close && v.Draft.IsDead(side) && v.Walker.FindSupplyPath(isClosed, side) == nil {
				starts = append(starts, side)
			}
		}
	}
	return services.ListJoinedDead(isClosed, starts)
}

// sumOwnReservedKW returns what the area's own plans reserve, whose waiting steps are decided anew.
func (v *planView) sumOwnReservedKW() (kw float64) {
	for _, id := range v.ownPlans {
		kw += v.reservations.kwByPlan[id]
	}
	return kw
}

// buildAllowances returns the allowances for pickups that follow the steps decided so far, or nil.
func (v *planView) buildAllowances() *plan.Allowances {
	if len(v.Draft.Policy().Allowances) == 0 {
		return nil
	}
	allowances := &plan.Allowances{GetKW: v.Draft.GetAllowanceKW}
	if v.Draft.HasUtilityAllowance() {
		allowances.IsReserved = v.UtilityLoad.IsReserved
		allowances.UtilityKW = v.UtilityLoad.KW + v.reservations.totalKW - v.sumOwnReservedKW() +
			sumPickupKW(v.termServices, v.LoadView, v.steps)
	}
	return allowances
}

// reserveUtilityLoad reports whether the closes of d still fit after those of the round's earlier decisions.
func (r *Restorer) reserveUtilityLoad(d *decision) bool {
	if !r.Draft.HasUtilityAllowance() {
		return true
	}
	addedKW := sumPickupKW(d.termServices, d.LoadView, d.steps[:d.approvalFrom]) - d.sumOwnReservedKW()
	if addedKW > 0 && r.reservations.totalKW > d.reservations.totalKW &&
		r.UtilityLoad.KW+r.reservations.totalKW+addedKW > r.Draft.GetAllowanceKW(grid.None) {
		return false
	}
	r.reservations.totalKW += max(0, addedKW)
	return true
}

// utilityWatcher is an area that is reviewed once the load that counts toward the utility's allowance has fallen below
// maxKW. That load may fall anywhere.
type utilityWatcher struct {
	review
	maxKW float64
}

const utilityWatchInterval = reviewInterval << maxSuppliedReviewLevel

// watchUtilityLoad has next done once the utility's load is lower than d has read it, and leaves room for some segment.
func (r *Restorer) watchUtilityLoad(d *decision, next review) {
	minKW := math.Inf(1)
	for _, segment := range d.area {
		if anchor := r.Draft.Laterals.GetAnchor(segment); anchor == segment || !d.contains(anchor) {
			minKW = min(minKW, d.GetKW(segment))
		}
	}
	if len(r.utilityWatchers) == 0 {
		r.utilityCheckAt = r.Now + utilityWatchInterval
	}
	loadKW := r.UtilityLoad.KW + d.reservations.totalKW
	r.utilityWatchers = append(r.utilityWatchers,
		utilityWatcher{next, min(loadKW*(1-1e-9), r.Draft.GetAllowanceKW(grid.None)-minKW)})
}

// checkUtilityWatchers schedules the reviews of the areas for which the utility's load has fallen far enough.
func (r *Restorer) checkUtilityWatchers() {
	if r.Now < r.getUtilityCheckDeadline() {
		return
	}
	r.refreshReservations()
	r.utilityCheckAt = r.Now + utilityWatchInterval
	r.utilityWatchers = slices.DeleteFunc(r.utilityWatchers, func(watcher utilityWatcher) bool {
		if !r.trimReview(&watcher.review) || !r.Draft.HasUtilityAllowance() {
			return true
		}
		hasRoom := r.UtilityLoad.KW+r.reservations.totalKW <= watcher.maxKW
		if hasRoom {
			watcher.dueAt = r.Now + reviewInterval
			r.reviews[0] = append(r.reviews[0], watcher.review)
		}
		return hasRoom
	})
}

func (r *Restorer) getUtilityCheckDeadline() time.Duration {
	if len(r.utilityWatchers) == 0 {
		return term.NoDeadline
	}
	return r.utilityCheckAt
}
