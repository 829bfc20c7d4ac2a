package feeders

import (
	"math"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/powerflow"
	"fenmark.example/fenmark/internal/supervisor/execute/release"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/plan"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

const (
	// meterTolerance is the share by which a breaker's current may differ from the model unnoticed.
	meterTolerance = 0.02
	// meterSettleTime separates a usable current sample from the last switching on its feeder.
	meterSettleTime = time.Second
)

// NoteCurrent has a feeder's load reviewed if sw is its breaker, and reports a new current.
func (r *Reviewer) NoteCurrent(sw grid.SwitchIndex) {
	if feeder := r.Model.Switches[sw].Heads; feeder != grid.None && r.Links.Link(sw).Status.CurrentA != r.reviewedAmps[feeder] {
		r.DueFeeders.Schedule(feeder, r.Now+meterSettleTime)
	}
}

// reviewLoad scales the feeder's segments so that the model is never below the
// measured current, and relieves the feeder if that breaks a limit. The factors
// stay with the segments, so a later outage is planned from pre-fault load.
func (r *Reviewer) reviewLoad(feeder grid.FeederIndex) {
	breaker := r.Model.Feeders[feeder].Breaker
	link := r.Links.Link(breaker)
	segments := r.findFeederSegments(feeder)
	if !r.isSteady(segments, link.SampledAfter-meterSettleTime) {
		if len(segments) > 0 && link.IsHeard() {
			r.DueFeeders.Schedule(feeder, r.Now+r.Contacts.GetHeartbeatTimeout(breaker))
		}
		return
	}
	isRaised := func(segment grid.SegmentIndex) bool { return r.Draft.Segment(segment).MeasuredFactor > 1 }
	if link.Status.CurrentA != r.reviewedAmps[feeder] {
		// A cold load or a forecast step may have ended since the sample.
		sampled := release.WorstCase{LoadView: r.NewLoadView(link.SampledAfter), Opened: grid.None}
		result, err := r.Solver.Solve(r.Model.Feeders[feeder].Source, sampled, powerflow.Options{})
		if err != nil {
			return
		}
		r.reviewedAmps[feeder] = link.Status.CurrentA
		// Currents are reported in whole amperes.
		ratio := (float64(link.Status.CurrentA) - 1) / max(result.SwitchAmps(breaker), 1)
		if ratio > 1+meterTolerance || ratio < 1-meterTolerance && slices.ContainsFunc(segments, isRaised) {
			r.scaleSegments(segments, ratio)
			r.FreedSources = append(r.FreedSources, r.Model.Feeders[feeder].Source)
		}
	}
	if !slices.ContainsFunc(segments, isRaised) {
		return
	}
	view := release.WorstCase{LoadView: r.NewLoadView(r.Now), Opened: grid.None}
	if violation := r.Limits.Check(view, feeder, view.PeakScale); violation != nil {
		r.Counters["overload_measured"]++
		r.Logger.Warn("measured load breaks a limit", "feeder", r.Model.Feeders[feeder].ID, "limit", violation.String())
		r.relieveFeeder(feeder, segments)
		r.DueFeeders.Schedule(feeder, r.Now+term.TransferInterval)
	}
}

func (r *Reviewer) scaleSegments(segments []grid.SegmentIndex, ratio float64) {
	for _, segment := range segments {
		r.Draft.UpdateSegment(segment, func(record *statepb.Segment) {
			if record.MeasuredFactor = max(1, record.MeasuredFactor) * ratio; record.MeasuredFactor <= 1 {
				record.MeasuredFactor = 0
			}
		})
	}
}

// findFeederSegments returns the segments that the feeder's breaker supplies now, or nil
// if a loop or a second supply keeps its current from measuring their load.
func (r *Reviewer) findFeederSegments(feeder grid.FeederIndex) []grid.SegmentIndex {
	breaker := r.Model.Feeders[feeder].Breaker
	if !r.Draft.IsClosed(breaker) {
		return nil
	}
	component := r.Walker.WalkClosed(r.Draft.IsClosed, r.Model.Switches[breaker].Segments[:]...)
	if component.HasLoop || len(component.Breakers) > 1 {
		return nil
	}
	return component.Segments
}

// isSteady reports that segments are live, and that none of their switches has moved since a time or is about to.
func (r *Reviewer) isSteady(segments []grid.SegmentIndex, since time.Duration) bool {
	return len(segments) > 0 && !slices.ContainsFunc(segments, func(segment grid.SegmentIndex) bool {
		return r.Draft.IsDead(segment) || r.Times[segment].ChangedBefore > since ||
			slices.ContainsFunc(r.Model.Segments[segment].Switches, func(sw grid.SwitchIndex) bool { return r.Draft.IsReserved(sw) || r.Draft.IsInDoubt(sw) })
	})
}

// relieveFeeder takes picked-up load off an overloaded backup: by the transfer that
// interrupts the least weight, or else by dropping the least weight that suffices.
// The feeder's own customers are never dropped.
func (r *Reviewer) relieveFeeder(feeder grid.FeederIndex, segments []grid.SegmentIndex) {
	if r.Draft.FeederMode(feeder) != state.Automatic {
		return
	}
	var best []plan.Step
	bestRank, bestWeight := 0, math.Inf(1)
	for _, opened := range r.Walker.WalkClosed(r.Draft.IsClosed, segments[0]).Parents[1:] {
		interrupted := r.FindInterrupted(opened)
		if !r.releaser.IsOperable(opened) || r.releaser.CheckSwitchModes(opened, false, release.Automatic) != nil || slices.ContainsFunc(interrupted, func(segment grid.SegmentIndex) bool {
			return r.Model.Segments[segment].Feeder == feeder
		}) {
			continue
		}
		weight := 0.0
		for _, segment := range interrupted {
			weight += r.Model.Segments[segment].Weight
		}
		// Rank 1 drops load and is not enough, 2 drops enough, and 3 transfers enough.
		steps, rank := []plan.Step{{Switch: opened, UnderLoad: true}}, 1
		view := release.WorstCase{LoadView: r.NewLoadView(r.Now), Opened: opened}
		if r.Limits.Check(view, feeder, view.PeakScale) == nil {
			rank = 2
			if closed := r.findTransferTie(opened, interrupted); closed != grid.None {
				steps, rank = append(steps, plan.Step{Switch: closed, Close: true}), 3
			}
		}
		if rank > bestRank || rank == bestRank && weight < bestWeight {
			best, bestRank, bestWeight = steps, rank, weight
		}
	}
	if best != nil {
		r.releaser.StartSequence(statepb.Purpose_PURPOSE_RELIEF, best, nil)
	}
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
