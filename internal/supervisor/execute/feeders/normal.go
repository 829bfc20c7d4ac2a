package feeders

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/release"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/plan"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// returnFeeder starts the next break-before-make exchange of a requested return, working outward from the source.
func (r *Reviewer) returnFeeder(feeder grid.FeederIndex) {
	if !r.Draft.Feeder(feeder).ReturnRequested {
		return
	}
	switches := r.Model.Feeders[feeder].Switches
	isAbnormalOpen := func(sw grid.SwitchIndex) bool { return !r.Model.Switches[sw].NormallyOpen && r.Draft.IsReturning(sw) }
	if !slices.ContainsFunc(switches, isAbnormalOpen) {
		// Otherwise it stays listed, until another request covers them.
		if len(r.Draft.ListUncoveredOpens(feeder)) == 0 {
			r.releaser.CompleteReturn(feeder)
		}
		return
	}
	r.dueReturns.Schedule(feeder, r.Now+term.TransferInterval)
	if slices.ContainsFunc(switches, r.Draft.IsReserved) || r.Draft.FeederMode(feeder) > state.Advisory || r.Draft.Policy().ClosingStopped {
		return
	}
	isNormallyFed := func(sw grid.SwitchIndex) bool { return !r.Model.Switches[sw].NormallyOpen && r.Draft.IsClosed(sw) }
	for _, closed := range switches {
		segments := r.Model.Switches[closed].Segments
		if !isAbnormalOpen(closed) || r.Draft.IsDead(segments[grid.From]) || r.Draft.IsDead(segments[grid.To]) {
			continue
		}
		for side, near := range segments {
			if r.Model.Segments[near].Source == grid.None && !r.Walker.WalkClosed(isNormallyFed, near).IsSupplied() {
				continue
			}
			if r.startReturn(closed, segments[grid.Side(side).Opposite()]) {
				return
			}
		}
	}
}

// startReturn moves segment from the tie that supplies it back onto the switch closed.
func (r *Reviewer) startReturn(closed grid.SwitchIndex, segment grid.SegmentIndex) bool {
	path := r.Walker.FindSupplyPath(r.Draft.IsClosed, segment)
	index := slices.IndexFunc(path, func(sw grid.SwitchIndex) bool { return r.Model.Switches[sw].NormallyOpen })
	if index >= 0 && !r.Model.Switches[path[index]].Remote { // No request covers it, so the return waits for a crew.
		return false
	}
	if index >= 0 && !r.Draft.IsReturning(path[index]) { // The tie closed after the request.
		r.releaser.SetReturning(closed, false)
		r.DueFeeders.Schedule(r.Model.Switches[closed].Feeder, r.Now)
		return false
	}
	if index < 0 || !r.releaser.CanTransfer(path[index], closed, release.ReturnRequested) {
		return false
	}
	tie := path[index]
	r.releaser.StartSequence(statepb.Purpose_PURPOSE_RETURN_TO_NORMAL, []plan.Step{{Switch: tie, UnderLoad: true}, {Switch: closed, Close: true}}, nil)
	return true
}
