package observe

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/switchio"
)

// sourceLossTolerance is by how much the reported starts of an outage and of the loss that caused it may differ.
const sourceLossTolerance = time.Second

// findCausingLoss returns the loss of a source with which the present outage of segment began, or nil.
func findCausingLoss(t *term.Term, e *estimate.Estimate, segment grid.SegmentIndex) *statepb.SourceLoss {
	together := e.ListTripSegments(segment)
	for _, breaker := range t.Walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		record := t.Draft.Switch(sw)
		mayHavePersonOpen := record.Held || !record.Closed && record.Inferred != nil && !record.Inferred.ByCommand
		return t.Model.Segments[far].Source != grid.None || !mayHavePersonOpen && slices.Contains(together, far)
	}, segment).Breakers {
		loss := t.Draft.GetSourceLoss(t.GetBreakerSource(breaker))
		head := t.Model.Switches[breaker].Segments[t.GetSourceSide(breaker).Opposite()]
		if loss != nil && !precedesLoss(t, e, segment, loss) && hasPassedLoss(t, e, breaker, together) &&
			slices.Contains(e.ListTripSegments(head), segment) {
			return loss
		}
	}
	return nil
}

// precedesLoss reports that segment was sensed, or logged, as dead before loss began.
func precedesLoss(t *term.Term, e *estimate.Estimate, segment grid.SegmentIndex, loss *statepb.SourceLoss) bool {
	earliest := t.ToLocalTime(loss.BeforeMs) - sourceLossTolerance
	return t.Now-e.EstimateDeadTime(segment) < earliest ||
		t.Draft.IsOutageUnexplained(segment) && t.ToLocalTime(t.Draft.Segment(segment).HeldMs) < earliest
}

// hasPassedLoss reports that breaker was closed when its source was lost, and that the outage of segments, which
// include its feeder's first, began then.
func hasPassedLoss(t *term.Term, e *estimate.Estimate, breaker grid.SwitchIndex, segments []grid.SegmentIndex) bool {
	events, side := t.Draft.Observation(breaker).Events, t.GetSourceSide(breaker).Opposite()
	head := t.Model.Switches[breaker].Segments[side]
	if index := findLastLoss(events, side); index > 0 && events[index].Sequence == events[index-1].Sequence+1 &&
		(!events[len(events)-1].Live[side] || !t.Contacts.IsSilent(breaker) && e.IsCurrent(breaker, head)) {
		loss := switchio.GroupLoss(events, index, int(side), t.Settings.SenseTime)
		return loss.WasClosed && !loss.HasOpened && loss.FarIndex >= 0
	}
	age := t.Now - t.ToLocalTime(t.Draft.GetSourceLoss(t.GetBreakerSource(breaker)).BeforeMs)
	return t.Draft.IsClosed(breaker) && slices.ContainsFunc(segments, func(segment grid.SegmentIndex) bool {
		deadTime := e.EstimateDeadTime(segment)
		return deadTime != 0 && (deadTime-age).Abs() <= sourceLossTolerance
	})
}
