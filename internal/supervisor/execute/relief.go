package execute

import (
	"math"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/powerflow"
	"fenmark.example/fenmark/internal/supervisor/plan"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/telemetry"
)

const (
	// meterTolerance is the share by which a breaker's current may differ from the model unnoticed.
	meterTolerance = 0.02
	// meterSettleTime separates a usable current sample from the last switching on its feeder.
	meterSettleTime = time.Second
)

// noteCurrent has a feeder's load reviewed when its breaker reports a new current.
func (l *Leader) noteCurrent(feeder grid.FeederIndex, link *telemetry.Link) {
	if link.Status.CurrentA != l.reviewedAmps[feeder] {
		l.feederTimers.schedule(feeder, l.now+meterSettleTime)
	}
}

// reviewLoad scales the feeder's segments so that the model is never below the
// measured current, and relieves the feeder if that breaks a limit. The factors
// stay with the segments, so a later outage is planned from pre-fault load.
func (l *Leader) reviewLoad(feeder grid.FeederIndex) {
	breaker := l.model.Feeders[feeder].Breaker
	link := l.Links.Link(breaker)
	segments := l.findFeederSegments(feeder)
	if !l.isSteady(segments, link.SampledAfter-meterSettleTime) {
		return
	}
	isRaised := func(segment grid.SegmentIndex) bool { return l.draft.Segment(segment).MeasuredFactor > 1 }
	if link.Status.CurrentA != l.reviewedAmps[feeder] {
		// A cold load or a forecast step may have ended since the sample.
		sampled := admissionView{loadView: l.newLoadViewAt(link.SampledAfter), opened: grid.None}
		result, err := l.solver.Solve(l.model.Feeders[feeder].Source, sampled, powerflow.Options{})
		if err != nil {
			return
		}
		l.reviewedAmps[feeder] = link.Status.CurrentA
		// Currents are reported in whole amperes.
		ratio := (float64(link.Status.CurrentA) - 1) / max(result.SwitchAmps(breaker), 1)
		if ratio > 1+meterTolerance || ratio < 1-meterTolerance && slices.ContainsFunc(segments, isRaised) {
			l.scaleSegments(segments, ratio)
			l.wakeCompetitors(l.model.Feeders[feeder].Source)
		}
	}
	if !slices.ContainsFunc(segments, isRaised) {
		return
	}
	view := admissionView{loadView: l.newLoadView(), opened: grid.None}
	if violation := l.limits.Check(view, feeder, view.peakScale); violation != nil {
		l.Counters["overload_measured"]++
		l.Logger.Warn("measured load breaks a limit", "feeder", l.model.Feeders[feeder].ID, "limit", violation.String())
		l.relieveFeeder(feeder, segments)
		l.feederTimers.schedule(feeder, l.now+transferInterval)
	}
}

func (l *Leader) scaleSegments(segments []grid.SegmentIndex, ratio float64) {
	for _, segment := range segments {
		l.draft.UpdateSegment(segment, func(record *statepb.Segment) {
			if record.MeasuredFactor = max(1, record.MeasuredFactor) * ratio; record.MeasuredFactor <= 1 {
				record.MeasuredFactor = 0
			}
		})
	}
}

// findFeederSegments returns the segments that the feeder's breaker supplies now, or nil
// if a loop or a second supply keeps its current from measuring their load.
func (l *Leader) findFeederSegments(feeder grid.FeederIndex) []grid.SegmentIndex {
	breaker := l.model.Feeders[feeder].Breaker
	if !l.draft.IsClosed(breaker) {
		return nil
	}
	component := l.walker.WalkClosed(l.draft.IsClosed, l.model.Switches[breaker].Segments[:]...)
	if component.HasLoop || len(component.Breakers) > 1 {
		return nil
	}
	return component.Segments
}

// discardMeasuredFactors follows a close by hand. The currents of the feeders that
// sw joins may have been measured with it closed, and credited to the wrong segments.
func (l *Leader) discardMeasuredFactors(sw grid.SwitchIndex) {
	for _, side := range l.model.Switches[sw].Segments {
		feeder := l.model.Segments[side].Feeder
		if feeder == grid.None {
			continue
		}
		joined := l.walker.WalkClosed(l.draft.IsClosed, side)
		for _, segment := range slices.Concat(l.model.Feeders[feeder].Segments, joined.Segments) {
			if l.draft.Segment(segment).MeasuredFactor > 0 {
				l.draft.UpdateSegment(segment, func(record *statepb.Segment) { record.MeasuredFactor = 0 })
			}
		}
		l.reviewedAmps[feeder] = 0
		for _, breaker := range joined.Breakers {
			l.reviewedAmps[l.model.Switches[breaker].Heads] = 0
		}
	}
}

// isSteady reports that segments are live, and that none of their switches has moved since a time or is about to.
func (l *Leader) isSteady(segments []grid.SegmentIndex, since time.Duration) bool {
	return len(segments) > 0 && !slices.ContainsFunc(segments, func(segment grid.SegmentIndex) bool {
		return l.draft.IsDead(segment) || l.draft.SegmentTimes(segment).EnergizedBefore > since ||
			slices.ContainsFunc(l.model.Segments[segment].Switches, func(sw grid.SwitchIndex) bool {
				return l.draft.IsReserved(sw) || l.draft.IsInDoubt(sw) || l.draft.SwitchTimes(sw).OpenedBefore > since
			})
	})
}

// relieveFeeder takes picked-up load off an overloaded backup: by the transfer that
// interrupts the least weight, or else by dropping the least weight that suffices.
// The feeder's own customers are never dropped.
func (l *Leader) relieveFeeder(feeder grid.FeederIndex, segments []grid.SegmentIndex) {
	if l.draft.FeederMode(feeder) != state.Automatic {
		return
	}
	var best []plan.Step
	bestRank, bestWeight := 0, math.Inf(1)
	for _, opened := range l.walker.WalkClosed(l.draft.IsClosed, segments[0]).Parents[1:] {
		interrupted := l.findInterrupted(opened)
		if !l.isOperable(opened) || l.checkSwitchModes(opened, false, statepb.Purpose_PURPOSE_RELIEF) != nil || slices.ContainsFunc(interrupted, func(segment grid.SegmentIndex) bool {
			return l.model.Segments[segment].Feeder == feeder
		}) {
			continue
		}
		weight := 0.0
		for _, segment := range interrupted {
			weight += l.model.Segments[segment].Weight
		}
		// Rank 1 drops load and is not enough, 2 drops enough, and 3 transfers enough.
		steps, rank := []plan.Step{{Switch: opened, UnderLoad: true}}, 1
		view := admissionView{loadView: l.newLoadView(), opened: opened}
		if l.limits.Check(view, feeder, view.peakScale) == nil {
			rank = 2
			if closed := l.findTransferTie(opened, interrupted); closed != grid.None {
				steps, rank = append(steps, plan.Step{Switch: closed, Close: true}), 3
			}
		}
		if rank > bestRank || rank == bestRank && weight < bestWeight {
			best, bestRank, bestWeight = steps, rank, weight
		}
	}
	if best != nil {
		l.startSequence(statepb.Purpose_PURPOSE_RELIEF, best, nil)
	}
}

// findTransferTie returns an open switch that can pick up what opened interrupts, or grid.None.
func (l *Leader) findTransferTie(opened grid.SwitchIndex, interrupted []grid.SegmentIndex) grid.SwitchIndex {
	for _, segment := range interrupted {
		for _, sw := range l.model.Segments[segment].Switches {
			if !l.draft.MayBeClosed(sw) && l.canTransfer(opened, sw, statepb.Purpose_PURPOSE_RELIEF) {
				return sw
			}
		}
	}
	return grid.None
}
