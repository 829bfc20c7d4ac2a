package feeders

import (
	"iter"
	"maps"
	"math"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/release"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/limits"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/topology"
	"fenmark.example/fenmark/internal/util/workers"
)

const (
	// meterSettleTime separates a usable current sample from the last switching on its feeder.
	meterSettleTime = time.Second
	// pollTimeout is how long a measurement waits for the currents that it has requested.
	pollTimeout = 1500 * time.Millisecond
)

// measurement is the progress of measuring one feeder in this term.
type measurement struct {
	// isCurrent means that no current, position or forecast has changed since the last comparison with the model.
	isCurrent bool
	// exceedsModel is the result of that comparison.
	exceedsModel bool
	isPolling    bool
	polledAt     time.Duration
	// lacksMeter means that a silent meter was missing from that comparison.
	lacksMeter bool
	// coldLoadEnd is when the next cold load ends, which needs another comparison.
	coldLoadEnd time.Duration
	// Until switchingCheckedUntil, checkSwitchingFeeder needs a change or another sample to give a new result.
	switchingCheckedUntil time.Duration
	switchingMeterCount   int
	// scale, if hasScale, is the feeder's part in findSystemScale.
	scale    float64
	hasScale bool
	// demand, if hasDemand, is from the last isFarFromLimits.
	demand    limits.Demand
	hasDemand bool
	// fitted caches the result of estimateLoads.
	fitted map[grid.SegmentIndex]float64
}

// liveFeeder is what one breaker may supply. Parents[0] is the breaker.
type liveFeeder struct {
	topology.Component
	feeder grid.FeederIndex
	// settledAt is the local time from which current samples show this configuration.
	settledAt time.Duration
}

// NoteCurrent has the feeder that supplies sw reviewed if sw reports a new current, or if it is a breaker that has fallen silent.
func (r *Reviewer) NoteCurrent(sw grid.SwitchIndex) {
	amps, noted := r.Links.Link(sw).Status.CurrentA, float64(r.notedAmps[sw])
	if math.Abs(float64(amps)-noted) > meterTolerance/4*noted || r.Model.Switches[sw].Heads != grid.None && r.Contacts.IsSilent(sw) {
		r.notedAmps[sw], r.changedMeters = amps, append(r.changedMeters, sw)
	}
}

// NoteSilence follows the start or the end of the silence of sw.
func (r *Reviewer) NoteSilence(sw grid.SwitchIndex) {
	if !r.Contacts.IsSilent(sw) && r.Draft.IsClosed(sw) {
		r.returnedMeters = append(r.returnedMeters, sw)
	}
}

// invalidateFeeders calls invalidateFeeder for the feeders of the switches that have moved, or have a new current.
func (r *Reviewer) invalidateFeeders() {
	if len(r.MovedSwitches)+len(r.changedMeters)+len(r.returnedMeters) == 0 {
		return
	}
	finder := r.Walker.NewBreakerFinder(r.Draft.IsClosed)
	for _, sw := range slices.Concat(r.changedMeters, r.MovedSwitches) {
		for feeder := range r.iterateFeeders(finder, sw) {
			r.invalidateFeeder(feeder)
		}
	}
	for _, sw := range r.returnedMeters { // One with its earlier current would start no measurement.
		for feeder := range r.iterateFeeders(finder, sw) {
			if r.measurements[feeder].lacksMeter {
				r.invalidateFeeder(feeder)
			}
		}
	}
	r.changedMeters, r.returnedMeters = r.changedMeters[:0], r.returnedMeters[:0]
}

// iterateFeeders yields the feeder that sw heads, or else those that supply its sides.
func (r *Reviewer) iterateFeeders(finder *topology.BreakerFinder, sw grid.SwitchIndex) iter.Seq[grid.FeederIndex] {
	return func(yield func(grid.FeederIndex) bool) {
		if feeder := r.Model.Switches[sw].Heads; feeder != grid.None {
			yield(feeder)
			return
		}
		for _, side := range r.Model.Switches[sw].Segments {
			breaker := finder.FindBreaker(side)
			if breaker != grid.None && r.Model.Switches[breaker].Heads != grid.None && !yield(r.Model.Switches[breaker].Heads) {
				return
			}
		}
	}
}

// invalidateFeeder has feeder measured and checked again.
func (r *Reviewer) invalidateFeeder(feeder grid.FeederIndex) {
	m := &r.measurements[feeder]
	m.isCurrent, m.fitted, m.switchingCheckedUntil = false, nil, 0
	r.DueFeeders.Schedule(feeder, r.Now+meterSettleTime)
}

// findLiveFeeder returns the segments that feeder may supply now. It has none if its breaker is open.
func (r *Reviewer) findLiveFeeder(feeder grid.FeederIndex) liveFeeder {
	return r.walkFeeder(feeder, func(sw grid.SwitchIndex) bool {
		return r.Draft.MayBeClosed(sw) && !isStuckOpen(r.Data, sw)
	})
}

// walkFeeder is findLiveFeeder with the positions of conducts.
func (r *Reviewer) walkFeeder(feeder grid.FeederIndex, conducts func(grid.SwitchIndex) bool) liveFeeder {
	live, breaker := liveFeeder{feeder: feeder, settledAt: r.Since}, r.Model.Feeders[feeder].Breaker
	if !r.Draft.IsClosed(breaker) {
		return live
	}
	live.Component = r.Walker.WalkRadial(topology.MaxMeshedCount,
		func(sw grid.SwitchIndex, _ grid.SegmentIndex) bool { return conducts(sw) }, r.Model.Switches[breaker].Segments[:]...)
	if len(live.Segments) == 0 { // It joins the buses of two sources.
		return liveFeeder{feeder: feeder, settledAt: r.Since}
	}
	live.Parents[0] = breaker
	for _, segment := range live.Segments {
		live.settledAt = max(live.settledAt, r.getChangeTime(segment)+meterSettleTime)
	}
	return live
}

// getChangeTime returns the local time of the last switching at segment. A defective switch
// may be commanded without end, and each result counts as a change, so only moves count beside one.
func (r *Reviewer) getChangeTime(segment grid.SegmentIndex) time.Duration {
	changedAt, movedAt := r.Times[segment].ChangedBefore, time.Duration(0)
	for _, sw := range r.Model.Segments[segment].Switches {
		if movedAt = max(movedAt, r.moveTimes[sw]); r.Draft.HasDefect(sw, !r.Draft.IsClosed(sw)) {
			changedAt = 0
		} else if r.IsUnderWay(sw) {
			return r.Now
		}
	}
	return max(changedAt, movedAt)
}

// isRadial reports that no loop or second supply keeps the currents from measuring the segments' load.
func (f *liveFeeder) isRadial() bool { return !f.HasLoop && len(f.Breakers) == 1 }

// isSteady reports that switching on the feeder has ended, and that its breaker has reported since, unless it cannot.
func (r *Reviewer) isSteady(live liveFeeder) bool {
	breaker := live.Parents[0]
	return r.Now >= live.settledAt && (r.Contacts.IsSilent(breaker) || r.hasSample(breaker, live.settledAt))
}

func (r *Reviewer) hasSample(sw grid.SwitchIndex, since time.Duration) bool {
	return !r.Contacts.IsSilent(sw) && r.Draft.IsClosed(sw) && r.IsLogged(sw) && r.Links.Link(sw).SampledAfter >= since
}

// awaitsSample reports that a controller of live is in contact, and has not sampled its current since a local time.
func (r *Reviewer) awaitsSample(live liveFeeder, since time.Duration) (isAwaited bool) {
	m := &r.measurements[live.feeder]
	m.lacksMeter = false
	for _, sw := range live.Parents {
		if r.Model.Switches[sw].Remote && r.Contacts.IsSilent(sw) && r.Draft.IsClosed(sw) {
			m.lacksMeter = true
		} else if r.Model.Switches[sw].Remote && !r.hasSample(sw, since) {
			isAwaited = true
		}
	}
	return isAwaited
}

// listMeters returns the switches of live that have sampled their current since a local time, and the breaker if
// it has since the last switching. The view has the highest load that was expected at any of those samples.
func (r *Reviewer) listMeters(live liveFeeder, since time.Duration) (meters []grid.SwitchIndex, view presentView) {
	oldest := r.Now
	for i, sw := range live.Parents {
		if r.hasSample(sw, live.settledAt) && (i == 0 || r.hasSample(sw, since)) {
			meters, oldest = append(meters, sw), min(oldest, r.Links.Link(sw).SampledAfter)
		}
	}
	return meters, r.newPresentView(oldest)
}

func (r *Reviewer) newPresentView(since time.Duration) presentView {
	return presentView{
		WorstCase:     release.WorstCase{LoadView: r.NewLoadView(since), Opened: grid.None},
		forecastScale: r.GetScaleInForce(since), fitted: map[grid.SegmentIndex]float64{}, term: r.termServices,
	}
}

// measureLoad keeps the model of a steady feeder from being below its measured currents, and reports whether it is up to date.
// The scales stay with the segments, so a later outage is planned from pre-fault load. Heartbeats
// are seconds apart, so only the answers to one poll divide the load among the segments.
func (r *Reviewer) measureLoad(live liveFeeder) bool {
	m := &r.measurements[live.feeder]
	if r.Now >= m.coldLoadEnd {
		m.isCurrent, m.fitted = false, nil
	}
	if m.coldLoadEnd = r.FindColdLoadEnd(live.Segments); m.coldLoadEnd != term.NoDeadline {
		r.DueFeeders.Schedule(live.feeder, m.coldLoadEnd+meterSettleTime)
	}
	if !m.isPolling && !m.isCurrent {
		meters, view := r.listMeters(live, live.settledAt)
		m.exceedsModel = view.isExceeded(live.feeder, meters)
		m.isCurrent = !r.scheduleModelChange(live, view)
		r.confirmForecast(live, meters, view)
		if m.exceedsModel || slices.ContainsFunc(live.Segments, func(segment grid.SegmentIndex) bool { return r.Draft.Segment(segment).MeasuredScale > 0 }) {
			m.isPolling, m.polledAt = true, r.Now
		}
	}
	if !m.isPolling {
		return true
	}
	m.isPolling = false
	for _, sw := range live.Parents {
		if r.Now < m.polledAt+pollTimeout && !r.Contacts.IsSilent(sw) && !r.hasSample(sw, m.polledAt) {
			r.Contacts.RequestStatus(sw, 0, false)
			m.isPolling = true
		}
	}
	if m.isPolling {
		r.DueFeeders.Schedule(live.feeder, r.Now+term.StepInterval)
		return false
	}
	r.logMeasuredScales(live, m.polledAt, true)
	if m.isCurrent = !r.awaitsSample(live, m.polledAt) && m.isCurrent; !m.isCurrent {
		r.DueFeeders.Schedule(live.feeder, r.Now+term.TransferInterval)
	}
	return true
}

// MeasureBackups precedes planning. After a change of the forecast, it compares the feeders beside dead segments
// with their breakers' last currents, so that a forecast below the measured load frees no capacity there.
func (r *Reviewer) MeasureBackups() {
	if !r.AreAllFeedersDue || r.Now < r.Since+meterSettleTime { // No feeder is steady before then.
		return
	}
	var backups []grid.FeederIndex
	finder := r.Walker.NewBreakerFinder(r.Draft.IsClosed)
	for _, segment := range r.Draft.DeadSegments() {
		for _, sw := range r.Model.Segments[segment].Switches {
			if across := r.Model.Switches[sw].Across(segment); !r.Draft.IsDead(across) {
				if breaker := finder.FindBreaker(across); breaker != grid.None && r.Model.Switches[breaker].Heads != grid.None {
					backups = append(backups, r.listSharingFeeders(r.Model.Switches[breaker].Heads)...)
				}
			}
		}
	}
	slices.Sort(backups)
	backups = slices.Compact(backups)
	exceeded := make([]*liveFeeder, len(backups))
	r.RunOnWorkers(len(backups), func(own *term.Term, task int) {
		reader := *r
		reader.termView = newTermView(own)
		if live := reader.findLiveFeeder(backups[task]); live.isRadial() && reader.isSteady(live) {
			if meters, view := reader.listMeters(live, r.Now); view.isExceeded(live.feeder, meters) {
				exceeded[task] = &live
			}
		}
	})
	for _, live := range exceeded {
		if live != nil {
			r.logMeasuredScales(*live, r.Now, false)
		}
	}
}

// scheduleModelChange reports whether the currents need another comparison even if they stay as they are, and schedules it.
// That is so if a meter in contact has no sample of this configuration, or if the load that view expects has changed.
func (r *Reviewer) scheduleModelChange(live liveFeeder, view presentView) bool {
	present := r.NewLoadView(r.Now)
	isChanging := func(segment grid.SegmentIndex) bool {
		return view.GetColdFactor(segment) != present.GetColdFactor(segment)
	}
	if !r.awaitsSample(live, live.settledAt) && view.forecastScale == r.GetScaleInForce(r.Now) &&
		!slices.ContainsFunc(live.Segments, isChanging) {
		return false
	}
	r.DueFeeders.Schedule(live.feeder, r.Now+term.TransferInterval)
	return true
}

// logMeasuredScales logs the scale of each segment whose load, by the samples since a local time, is above the forecast.
// It lowers a logged scale only with canLower. Where a meter between two others is missing, it keeps at least what that one measured.
func (r *Reviewer) logMeasuredScales(live liveFeeder, since time.Duration, canLower bool) {
	meters, view := r.listMeters(live, since)
	// The fit starts from the forecast, so no earlier measurement can keep it from finding a solution.
	nearestMeters := map[grid.SegmentIndex]grid.SwitchIndex{}
	// A zone is the segments with the same nearest meter upstream. The zone at the head of the feeder may have none.
	missingByMeter := map[grid.SwitchIndex][]grid.SwitchIndex{}
	var missingAtHead []grid.SwitchIndex
	for i, segment := range live.Segments {
		sw := live.Parents[i]
		meter, isMetered := nearestMeters[r.Model.Switches[sw].Across(segment)]
		if slices.Contains(meters, sw) {
			meter, isMetered = sw, true
		}
		if isMetered {
			nearestMeters[segment], view.fitted[segment] = meter, view.forecastScale*view.GetColdFactor(segment)
			if sw != meter && r.Model.Switches[sw].Remote {
				missingByMeter[meter] = append(missingByMeter[meter], sw)
			}
		} else if i == 0 || r.Model.Switches[sw].Remote {
			missingAtHead = append(missingAtHead, sw)
		}
	}
	view.fitLoads(live.feeder, live.Component, meters)
	r.measurements[live.feeder].fitted = nil
	for _, segment := range live.Segments {
		scale, logged := view.fitted[segment]/view.GetColdFactor(segment), r.Draft.Segment(segment).MeasuredScale
		if scale <= max(view.forecastScale, minFittedScale)*(1+fitPrecision) {
			scale = 0
		}
		meter, isMetered := nearestMeters[segment]
		if canLower && isMetered {
			r.updateScaleFloors(segment, missingByMeter[meter], missingAtHead)
		} else if canLower {
			r.updateScaleFloors(segment, missingAtHead, missingAtHead)
		}
		if !isMetered || scale < logged && (!canLower || r.Draft.IsDead(segment)) {
			continue
		}
		if canLower {
			scale = max(scale, r.getScaleFloor(segment))
		}
		if scale < logged {
			r.noteLoweredScale(segment, logged)
		}
		r.logMeasuredScale(live.feeder, segment, scale)
	}
	if canLower {
		r.extrapolateScales(live, nearestMeters)
		r.removeReliefMargins(live.feeder)
	}
}

// logMeasuredScale logs scale for a segment whose load counts toward the limits of feeder, unless the change is within fitPrecision.
func (r *Reviewer) logMeasuredScale(feeder grid.FeederIndex, segment grid.SegmentIndex, scale float64) {
	logged := r.Draft.Segment(segment).MeasuredScale
	if math.Abs(scale-logged) <= fitPrecision*logged {
		return
	}
	r.Draft.UpdateSegment(segment, func(record *statepb.Segment) { record.MeasuredScale = scale })
	if scale < logged {
		r.FreedSources = append(r.FreedSources, r.Model.Feeders[feeder].Source)
	}
}

// estimateLoads adds to scales the best estimate of the present load of live. Where no current shows the load, that is the
// forecast without cold load, whose logged factor is only a bound. It is 0 while the feeder is being switched.
func (r *Reviewer) estimateLoads(live liveFeeder, scales map[grid.SegmentIndex]float64) {
	if !live.isRadial() || !r.isSteady(live) {
		for _, segment := range live.Segments {
			scales[segment] = 0
		}
		return
	}
	m := &r.measurements[live.feeder]
	if m.fitted == nil {
		meters, view := r.listMeters(live, live.settledAt)
		for _, segment := range live.Segments {
			if r.Draft.IsDead(segment) {
				view.fitted[segment] = 0
			} else if !slices.Contains(meters, live.Parents[0]) {
				view.fitted[segment] = view.LoadScale(segment) / view.GetColdFactor(segment)
			}
		}
		view.fitCappedLoads(live, meters)
		m.fitted = view.fitted
	}
	maps.Copy(scales, m.fitted)
}

// Resume makes the measured factors of formats 1 and 2 absolute, and has every feeder reviewed.
func (r *Reviewer) Resume() {
	r.AreAllFeedersDue = true
	peakScale := r.NewLoadView(r.Now).PeakScale
	hasFactor := func(segment grid.SegmentIndex) bool { return r.Draft.Segment(segment).MeasuredFactor > 0 }
	for _, segment := range workers.SelectIndexes(r.Workers, len(r.Model.Segments), hasFactor) {
		r.Draft.UpdateSegment(segment, func(record *statepb.Segment) {
			record.MeasuredScale, record.MeasuredFactor = peakScale*record.MeasuredFactor, 0
		})
	}
}
