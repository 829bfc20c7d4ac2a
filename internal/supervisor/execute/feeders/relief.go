package feeders

import (
	"math"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/release"
	"fenmark.example/fenmark/internal/supervisor/limits"
	"fenmark.example/fenmark/internal/supervisor/plan"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// reliefRank orders the kinds of relief. A higher one is better.
type reliefRank int

const (
	noRelief reliefRank = iota
	partialDrop
	sufficientDrop
	sufficientTransfer
)

const (
	// minReliefGain is the least share of its limit by which a partial drop must improve some violation.
	minReliefGain = 0.001
	// After maxTransferCount reliefs in a row, a segment is no longer transferred.
	maxTransferCount = 2
)

// relieveFeeder takes picked-up load off a feeder that fails the limit check: by the transfer that interrupts the least
// weight, or else by dropping the least weight that suffices. It drops load only for the violations of the
// present load, which view has, so a wrong forecast leaves no measured customer dead. The feeder's own customers are never dropped.
func (r *Reviewer) relieveFeeder(live liveFeeder, view presentView, present []limits.Violation) {
	feeder := live.feeder
	if r.Draft.FeederMode(feeder) != state.Automatic || slices.ContainsFunc(r.listSharingFeeders(feeder), r.isBeingRelieved) {
		return
	}
	var best []plan.Step
	bestRank, bestWeight := noRelief, 0.0
	for _, opened := range live.Parents[1:] {
		interrupted := r.FindInterrupted(opened)
		if !r.canOpen(opened) || slices.ContainsFunc(interrupted, func(segment grid.SegmentIndex) bool { return r.Model.Segments[segment].Feeder == feeder }) {
			continue
		}
		weight := 0.0
		for _, segment := range interrupted {
			weight += r.Model.Segments[segment].Weight
		}
		view.Opened = opened
		steps, rank := []plan.Step{{Switch: opened, UnderLoad: true}}, rankDrop(present, r.Limits.ListViolations(view, feeder))
		if r.Limits.Check(view.WorstCase, feeder, view.PeakScale) == nil {
			if closed := r.findTransferTie(opened, interrupted); closed != grid.None && r.countRecentReliefs(interrupted) < maxTransferCount {
				steps, rank = append(steps, plan.Step{Switch: closed, Close: true}), sufficientTransfer
			} else if rank == partialDrop {
				rank = sufficientDrop // The normal state has what remains.
			}
		}
		if rank > bestRank || rank == bestRank && weight < bestWeight {
			best, bestRank, bestWeight = steps, rank, weight
		}
	}
	if best != nil {
		r.reliefPlans[feeder] = r.releaser.StartSequence(statepb.Purpose_PURPOSE_RELIEF, best, nil)
		r.dampRelief(feeder, view, r.FindInterrupted(best[0].Switch))
	}
}

// isBeingRelieved reports that the latest relief plan of feeder is making progress.
func (r *Reviewer) isBeingRelieved(feeder grid.FeederIndex) bool {
	active := r.Draft.ActivePlan(r.reliefPlans[feeder])
	return active != nil && !r.releaser.IsStalled(active)
}

func (r *Reviewer) canOpen(sw grid.SwitchIndex) bool {
	return r.Draft.IsClosed(sw) && r.releaser.IsOperable(sw) && !r.Draft.Switch(sw).Stuck && !r.Draft.IsReserved(sw) &&
		r.releaser.CheckOperable(sw, false, release.Automatic) == nil
}

// rankDrop compares the violations before and after load is dropped.
func rankDrop(before, after []limits.Violation) reliefRank {
	if len(before) > 0 && len(after) == 0 {
		return sufficientDrop
	}
	for _, earlier := range before {
		index := slices.IndexFunc(after, func(later limits.Violation) bool { return later.Kind == earlier.Kind && later.ID == earlier.ID })
		if index < 0 || earlier.Kind == limits.Divergence ||
			math.Abs(earlier.Value-earlier.Limit)-math.Abs(after[index].Value-earlier.Limit) > minReliefGain*earlier.Limit {
			return partialDrop
		}
	}
	return noRelief
}

// findTransferTie returns an open switch that can pick up what opened interrupts, or grid.None.
func (r *Reviewer) findTransferTie(opened grid.SwitchIndex, interrupted []grid.SegmentIndex) grid.SwitchIndex {
	for _, segment := range interrupted {
		for _, sw := range r.Model.Segments[segment].Switches {
			if !r.Draft.MayBeClosed(sw) && r.releaser.CanTransfer(opened, sw, release.Automatic) {
				return sw
			}
		}
	}
	return grid.None
}
