package feeders

import (
	"fmt"
	"math"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/limits"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// reviewLoad measures a feeder, logs the limit that its present or forecast load breaks, and relieves it.
func (r *Reviewer) reviewLoad(feeder grid.FeederIndex) {
	r.Counters["feeder_reviewed"]++
	switch live := r.findLiveFeeder(feeder); {
	case len(live.Segments) == 0 && r.hasUnreportedReclose(feeder):
		r.measurements[feeder].hasScale, r.measurements[feeder].hasDemand, r.system.isDue = false, false, true
		view := r.newPresentView(r.Now)
		r.logOverload(feeder, r.Limits.Check(view.WorstCase, feeder, view.PeakScale), true)
		r.DueFeeders.Schedule(feeder, r.Now+term.TransferInterval)
	case len(live.Segments) == 0 || r.Draft.IsSourceLost(r.Model.Feeders[feeder].Source) && r.isDead(live):
		r.measurements[feeder].hasScale, r.measurements[feeder].hasDemand, r.system.isDue = false, false, true
		r.logOverload(feeder, nil, false)
	case !live.isRadial():
		r.measurements[feeder].hasScale, r.measurements[feeder].hasDemand, r.system.isDue = false, false, true
		r.checkBreakerCurrent(live)
		r.DueFeeders.Schedule(feeder, r.Now+term.TransferInterval)
	case !r.isSteady(live):
		r.followSwitchingFeeder(live)
	case r.measureLoad(live):
		r.checkLimits(live)
	}
}

// hasUnreportedReclose reports that the breaker of feeder fell silent in a dead time, and that its first segment is
// live with no other recorded supply. The breaker stays in doubt, so only the forecast can be checked.
func (r *Reviewer) hasUnreportedReclose(feeder grid.FeederIndex) bool {
	breaker := r.Model.Feeders[feeder].Breaker
	head := r.Model.Switches[breaker].Across(r.Model.Sources[r.Model.Feeders[feeder].Source].Segment)
	return r.Draft.MayReclose(breaker) && r.Contacts.IsSilent(breaker) && !r.Draft.IsDead(head) &&
		r.Model.Segments[head].Source == grid.None && r.Walker.FindSupplyPath(r.Draft.IsClosed, head) == nil
}

// isDead reports that no segment of live has supply. Its return changes the currents, which starts a review.
func (r *Reviewer) isDead(live liveFeeder) bool {
	return !slices.ContainsFunc(live.Segments, func(segment grid.SegmentIndex) bool { return !r.Draft.IsDead(segment) })
}

// checkBreakerCurrent compares the breaker's current with the feeder's rating, which needs no load flow and so no radial feeder.
// It keeps a measured overload of another element.
func (r *Reviewer) checkBreakerCurrent(live liveFeeder) {
	feeder := &r.Model.Feeders[live.feeder]
	if !r.hasSample(feeder.Breaker, live.settledAt) {
		return
	}
	violation, previous := r.findBreakerOverload(live.feeder, live.settledAt), r.Draft.Feeder(live.feeder).Overload
	switch wasMeasured := previous != nil && !previous.ForecastOnly; {
	case wasMeasured && previous.Element != formatElement(&limits.Violation{Kind: limits.FeederRating, ID: feeder.ID}):
	case violation != nil || wasMeasured:
		r.logOverload(live.feeder, violation, false)
	}
}

// findBreakerOverload returns the feeder's rating if its breaker has measured more since a local time, or nil.
func (r *Reviewer) findBreakerOverload(index grid.FeederIndex, since time.Duration) *limits.Violation {
	feeder := &r.Model.Feeders[index]
	source := &r.Model.Sources[feeder.Source]
	kva := math.Sqrt(3) * source.KV * source.VoltagePU * float64(r.Links.Link(feeder.Breaker).Status.CurrentA)
	if !r.hasSample(feeder.Breaker, since) || kva <= feeder.RatingKVA {
		return nil
	}
	return &limits.Violation{Kind: limits.FeederRating, ID: feeder.ID, Value: kva, Limit: feeder.RatingKVA}
}

func formatElement(violation *limits.Violation) string {
	return fmt.Sprint(violation.Kind, "/", violation.ID)
}

func (r *Reviewer) checkLimits(live liveFeeder) {
	feeder, view := live.feeder, r.newPresentView(r.Now)
	if r.isFarFromLimits(view, view.WorstCase, feeder) && !r.measurements[feeder].exceedsModel {
		return
	}
	predicted := r.Limits.Check(view.WorstCase, feeder, view.PeakScale)
	if predicted == nil && !r.measurements[feeder].exceedsModel && len(r.Limits.ListViolations(view, feeder)) == 0 {
		r.logOverload(feeder, nil, false)
		return
	}
	r.DueFeeders.Schedule(feeder, r.Now+term.TransferInterval)
	for _, other := range r.listSharingFeeders(feeder) {
		sharing := r.findLiveFeeder(other)
		r.estimateLoads(sharing, view.fitted)
		// Through ties in doubt, that feeder would add the load of other sources, and so would the prediction.
		view.isReadBack = view.isReadBack || len(sharing.Segments) > 0 && !sharing.isRadial()
	}
	present := r.Limits.ListViolations(view, feeder)
	if len(present) > 0 {
		r.logOverload(feeder, &present[0], r.Contacts.IsSilent(live.Parents[0]))
	} else if shared, isMeasured := r.listSharedViolations(view, feeder); len(shared) > 0 {
		r.logOverload(feeder, &shared[0], !isMeasured || r.Contacts.IsSilent(live.Parents[0]))
	} else if !view.isReadBack {
		r.logOverload(feeder, predicted, true)
	} else if !r.Draft.Feeder(feeder).Overload.GetForecastOnly() {
		r.logOverload(feeder, nil, false)
	}
	// Restoration would undo the relief of a state that admission accepts.
	if predicted != nil {
		r.relieveFeeder(live, view, present)
	}
}

// listSharingFeeders returns the feeders, feeder included, whose load counts toward one of its limits.
func (r *Reviewer) listSharingFeeders(feeder grid.FeederIndex) []grid.FeederIndex {
	if source := r.Model.Feeders[feeder].Source; r.Limits.HasSharedLimits(source) {
		return r.Model.Sources[source].Feeders
	}
	return []grid.FeederIndex{feeder}
}

// logOverload records violation, which may be nil, as the overload of feeder. If that
// begins or ends one, the feeders that may share the limit are checked too.
func (r *Reviewer) logOverload(feeder grid.FeederIndex, violation *limits.Violation, isForecastOnly bool) {
	var overload *statepb.Overload
	if violation != nil {
		overload = &statepb.Overload{Element: formatElement(violation), Text: violation.String(), ForecastOnly: isForecastOnly, SinceWallMs: r.Draft.WallMS()}
		if !isForecastOnly {
			overload.Text = violation.FormatPresent()
		}
	}
	previous := r.Draft.Feeder(feeder).Overload
	if previous.GetElement() == overload.GetElement() && previous.GetForecastOnly() == overload.GetForecastOnly() {
		if previous.GetText() == overload.GetText() {
			return
		}
		overload.SinceWallMs = previous.SinceWallMs
	} else {
		for _, other := range r.listSharingFeeders(feeder) {
			r.DueFeeders.Schedule(other, r.Now+term.StepInterval)
		}
		if overload != nil && !isForecastOnly {
			r.Counters["overload_measured"]++
			r.Logger.Warn("measured load breaks a limit", "feeder", r.Model.Feeders[feeder].ID, "limit", overload.Text)
		}
	}
	r.Draft.UpdateFeeder(feeder, func(record *statepb.Feeder) { record.Overload = overload })
}
