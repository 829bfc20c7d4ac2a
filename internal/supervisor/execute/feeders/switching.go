package feeders

import (
	"maps"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/limits"
)

// While a feeder is being switched, its currents cannot divide the load among the segments, so nothing is measured
// or relieved. Its limits are still checked, on the positions that have been read back.

// followSwitchingFeeder has a feeder reviewed until it is steady, and checks it when there is something new.
func (r *Reviewer) followSwitchingFeeder(live liveFeeder) {
	m, meterCount := &r.measurements[live.feeder], 0
	for _, sw := range live.Parents {
		if r.hasSample(sw, live.settledAt-meterSettleTime) {
			meterCount++
		}
	}
	checkedUntil := m.switchingCheckedUntil
	if r.Now >= checkedUntil || meterCount != m.switchingMeterCount {
		r.checkSwitchingFeeder(live)
		checkedUntil = r.Now + term.TransferInterval
	}
	r.invalidateFeeder(live.feeder)
	m.switchingCheckedUntil, m.switchingMeterCount = checkedUntil, meterCount
}

// checkSwitchingFeeder logs a limit that a feeder which is not steady breaks now. Only a steady feeder ends an
// overload.
func (r *Reviewer) checkSwitchingFeeder(live liveFeeder) {
	if logged := r.Draft.Feeder(live.feeder).Overload; logged != nil && !logged.ForecastOnly {
		return
	}
	view := r.newPresentView(r.Now)
	view.isReadBack = true
	readBack, meters := r.readSwitchingFeeder(view, live.feeder)
	isMeasured := slices.Contains(meters, live.Parents[0])
	var violations []limits.Violation
	if view.isExceeded(live.feeder, meters) || !r.isFarFromLimits(view, view, live.feeder) {
		if view.fitCappedLoads(readBack, meters); !r.isFarFromLimits(view, view, live.feeder) {
			violations = r.Limits.ListViolations(view, live.feeder)
		}
	}
	if sharing := r.listSharingFeeders(live.feeder); len(violations) > 0 && len(sharing) > 1 {
		// So far the other feeders have counted at the forecast.
		for _, other := range sharing {
			r.estimateLoads(r.findLiveFeeder(other), view.fitted)
		}
		violations, isMeasured = r.listSharedViolations(view, live.feeder)
	}
	if len(violations) > 0 {
		r.logOverload(live.feeder, &violations[0], !isMeasured)
	} else if violation := r.findBreakerOverload(live.feeder, r.Since); violation != nil {
		r.logOverload(live.feeder, violation, false)
	} else if !isMeasured && r.hasExcessLoad(live.feeder) && !r.Contacts.IsSilent(live.Parents[0]) {
		r.Contacts.RequestStatus(live.Parents[0], 0, false)
	}
}

// hasExcessLoad reports load above the forecast on feeder. What it picks up may then be above the forecast too,
// which justifies a poll. Any other feeder waits for its heartbeat, since a storm's commands need the collector.
func (r *Reviewer) hasExcessLoad(feeder grid.FeederIndex) bool {
	return slices.ContainsFunc(r.findLiveFeeder(feeder).Segments, func(segment grid.SegmentIndex) bool {
		return r.Draft.Segment(segment).MeasuredScale > 0
	})
}

// readSwitchingFeeder returns what feeder supplies by the positions read back, unless that is not radial, and its
// meters that have sampled their current since the last move. It sets view.fitted for the dead segments.
func (r *Reviewer) readSwitchingFeeder(view presentView, feeder grid.FeederIndex) (liveFeeder, []grid.SwitchIndex) {
	live, movedAt := r.walkFeeder(feeder, r.Draft.IsClosed), time.Duration(0)
	if !live.isRadial() {
		return liveFeeder{}, nil
	}
	for _, segment := range live.Segments {
		for _, sw := range r.Model.Segments[segment].Switches {
			movedAt = max(movedAt, r.moveTimes[sw])
		}
		if r.Draft.IsDead(segment) {
			view.fitted[segment] = 0
		}
	}
	return live, slices.DeleteFunc(
		slices.Clone(live.Parents),
		func(sw grid.SwitchIndex) bool { return !r.hasSample(sw, movedAt) },
	)
}

// fitCappedLoads is fitLoads with no current above that of a meter.
func (v presentView) fitCappedLoads(live liveFeeder, meters []grid.SwitchIndex) {
	v.isCappedByMeters = true
	v.fitLoads(live.feeder, live.Component, meters)
}

// listSharedViolations returns the limits of feeder that the load of view breaks, together with that of
// the sharing feeders that are being switched. isMeasured is false if one of those has only its expected load.
func (r *Reviewer) listSharedViolations(
	view presentView,
	feeder grid.FeederIndex,
) (violations []limits.Violation, isMeasured bool) {
	view.isReadBack, view.fitted, isMeasured = true, maps.Clone(view.fitted), true
	for _, other := range r.listSharingFeeders(feeder) {
		if live := r.findLiveFeeder(other); len(live.Segments) > 0 && !r.isSteady(live) {
			for _, segment := range live.Segments {
				delete(view.fitted, segment)
			}
			readBack, meters := r.readSwitchingFeeder(view, other)
			view.fitCappedLoads(readBack, meters)
			isMeasured = isMeasured && slices.Contains(meters, live.Parents[0])
		}
	}
	return r.Limits.ListViolations(view, feeder), isMeasured
}
