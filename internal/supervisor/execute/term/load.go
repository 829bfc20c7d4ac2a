package term

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/telemetry"
)

// LoadView gives each segment's load multiplier at the highest forecast load.
type LoadView struct {
	*Data
	term *Term
	// logTime decides which cold loads are past.
	logTime   time.Duration
	PeakScale float64
	// GetLossTime, if not nil, replaces SegmentTimes.LostAfter.
	GetLossTime func(grid.SegmentIndex) time.Duration
}

// NewLoadView returns the view that bounds the load from now on, with the cold loads that had not ended at the local time since.
func (t *Term) NewLoadView(since time.Duration) LoadView {
	return LoadView{(*Data)(t), t, t.Draft.LogTime(since), t.forecast.scales[len(t.forecast.scales)-1], nil}
}

// AdoptLoadView makes a view that a worker built read t.
func (t *Term) AdoptLoadView(v *LoadView) { v.Data, v.term = (*Data)(t), t }

// ForecastScales implements limits.State.
func (v LoadView) ForecastScales() []float64 { return v.forecast.scales }

// MayBeOpen implements limits.State.
func (v LoadView) MayBeOpen(sw grid.SwitchIndex) bool {
	return !v.Draft.IsClosed(sw) || v.Draft.Switch(sw).Pending != nil || v.mayOpenByGrant(sw)
}

// mayOpenByGrant reports a dead switch beside a suspect that a line test may energize. The controllers may place a
// fault there by evidence that the leader lacks, and open sw before that close ends.
func (v LoadView) mayOpenByGrant(sw grid.SwitchIndex) bool {
	device := &v.Model.Switches[sw]
	return device.Remote && v.term.IsDeadSwitch(sw) &&
		slices.ContainsFunc(device.Segments[:], func(side grid.SegmentIndex) bool {
			counted := estimate.Verdict(v.Draft.Segment(side).Restriction.GetCounted())
			return counted != estimate.Clear && counted.AllowsLineTest()
		})
}

// loadSample is a lower bound on a feeder's load scale, without cold load, at a local time.
type loadSample struct {
	scale     float64
	sampledAt time.Duration
}

// SetLoadSample stores a lower bound on the present load scale of feeder, without cold load.
func (t *Term) SetLoadSample(feeder grid.FeederIndex, scale float64) {
	t.loadSamples[feeder] = loadSample{scale, t.Now}
}

// loggedFractionTolerance is by how much the confirmed fraction may exceed that of the logged sample.
const loggedFractionTolerance = 0.01

// LogLoadSample logs the sample of feeder, unless the logged one confirms about the same fraction. No later leader can measure a feeder that has tripped.
func (t *Term) LogLoadSample(feeder grid.FeederIndex) {
	if replacement := t.buildSampleUpdate(t.loadSamples[feeder], t.Draft.Feeder(feeder).LastLoad); replacement != nil {
		t.Draft.UpdateFeeder(feeder, func(record *statepb.Feeder) { record.LastLoad = replacement })
	}
}

// buildSampleUpdate returns the record of sample, or nil if logged is still a lower bound within loggedFractionTolerance.
func (t *Term) buildSampleUpdate(sample loadSample, logged *statepb.LoadSample) *statepb.LoadSample {
	if rise := t.computeFraction(sample) - t.computeFraction(t.convertSample(logged)); logged != nil && rise >= 0 && rise <= loggedFractionTolerance {
		return nil
	}
	return &statepb.LoadSample{Scale: sample.scale, LogTimeMs: uint64(t.StampLogTime().Milliseconds())}
}

func (t *Term) convertSample(logged *statepb.LoadSample) loadSample {
	return loadSample{logged.GetScale(), t.ToLocalTime(logged.GetLogTimeMs())}
}

// GetConfirmedFraction returns a fraction of the forecast, from 0 to 1. It uses this term's last sample of feeder or, with none and an open breaker, the logged one.
func (t *Term) GetConfirmedFraction(feeder grid.FeederIndex) float64 {
	if t.loadSamples[feeder] == (loadSample{}) && !t.Draft.IsClosed(t.Model.Feeders[feeder].Breaker) {
		return t.computeFraction(t.convertSample(t.Draft.Feeder(feeder).LastLoad))
	}
	return t.computeFraction(t.loadSamples[feeder])
}

// computeFraction compares sample with the higher of the forecast at its time and the present one.
func (t *Term) computeFraction(sample loadSample) float64 {
	if sample.scale == 0 {
		return 0
	}
	return min(1, sample.scale/max(t.getHighestScale(sample.sampledAt, sample.sampledAt), t.GetScaleInForce(t.Now)))
}

// WarmScale is the multiplier without cold load.
func (v LoadView) WarmScale(segment grid.SegmentIndex) float64 {
	return max(v.PeakScale, v.Draft.Segment(segment).MeasuredScale)
}

// LoadScale includes cold load: for a dead segment, what a close released now could cause.
func (v LoadView) LoadScale(segment grid.SegmentIndex) float64 {
	if v.Draft.IsDead(segment) && (v.Draft.IsBehindBlownRecloser(segment) || v.term.isCutOffByRecloser(segment)) {
		return 0
	}
	return v.WarmScale(segment) * v.GetColdFactor(segment)
}

// GetColdFactor returns the part of LoadScale that is cold load.
func (v LoadView) GetColdFactor(segment grid.SegmentIndex) float64 {
	factor := v.getHeldColdFactor(segment)
	if v.Draft.IsDead(segment) {
		factor = max(factor, v.Settings.ColdLoad.GetFactor(v.GetDeadTime(segment)+v.closeDelay))
	}
	return factor
}

// InterruptedScale is LoadScale for a live segment after a transfer.
func (v LoadView) InterruptedScale(segment grid.SegmentIndex) float64 {
	return v.WarmScale(segment) * max(v.getHeldColdFactor(segment),
		v.Settings.ColdLoad.GetFactor(v.closeDelay+BlockedTimeout))
}

// getHeldColdFactor returns the factor that earlier outages still cause.
func (v LoadView) getHeldColdFactor(segment grid.SegmentIndex) float64 {
	return GetHeldColdFactor(v.Draft.Segment(segment), v.logTime)
}

// GetHeldColdFactor returns the highest cold load of record that has not ended at logTime, or 1.
func GetHeldColdFactor(record *statepb.Segment, logTime time.Duration) float64 {
	factor := 1.0
	for _, cold := range record.ColdLoads {
		if logTime < FromMS(cold.UntilMs) {
			factor = max(factor, cold.Factor)
		}
	}
	return factor
}

// FindColdLoadEnd returns the local time at which the next cold load of segments ends, or NoDeadline.
func (t *Term) FindColdLoadEnd(segments []grid.SegmentIndex) time.Duration {
	end := NoDeadline
	for _, segment := range segments {
		for _, cold := range t.Draft.Segment(segment).ColdLoads {
			if at := t.ToLocalTime(cold.UntilMs); at > t.Now {
				end = min(end, at)
			}
		}
	}
	return end
}

// GetDeadTime returns an upper bound on how long a dead segment has been so.
func (t *Term) GetDeadTime(segment grid.SegmentIndex) time.Duration {
	return telemetry.Lengthen(t.Now - t.ResolveLossTime(segment, t.Times[segment].LostAfter))
}

// ResolveLossTime returns lostAfter, a value of SegmentTimes.LostAfter, or the logged bound if that is state.Never.
func (t *Term) ResolveLossTime(segment grid.SegmentIndex, lostAfter time.Duration) time.Duration {
	if lostAfter == state.Never {
		return t.getLoggedLossTime(segment)
	}
	return lostAfter
}

// GetDeadTime is Term.GetDeadTime by the view's loss times.
func (v LoadView) GetDeadTime(segment grid.SegmentIndex) time.Duration {
	if v.GetLossTime == nil {
		return v.term.GetDeadTime(segment)
	}
	return telemetry.Lengthen(v.Now - v.GetLossTime(segment))
}

// BoundLossTime returns the value of SegmentTimes.LostAfter that an estimate proves.
func (t *Term) BoundLossTime(e *estimate.Estimate, segment grid.SegmentIndex) time.Duration {
	deadTime, isBounded := e.GetDeadTime(segment)
	if !isBounded && e.IsMeasured(segment) {
		deadTime, isBounded = t.GetRetainedDeadTime(segment)
	}
	if !isBounded {
		return state.Never
	}
	// No switch remembers the outage of a segment that a crew has joined to a later one.
	if record := t.Draft.Segment(segment); record.Dead && !e.IsMeasured(segment) {
		deadTime = max(deadTime, t.Draft.GetOutageAge(record))
	}
	return t.Now - deadTime
}

// SetLossTime stores a result of BoundLossTime from the present step.
func (t *Term) SetLossTime(segment grid.SegmentIndex, lostAfter time.Duration) {
	if times := &t.Times[segment]; times.LostAfter != lostAfter || times.boundedAt != t.Now {
		times.LostAfter, times.boundedAt = lostAfter, t.Now
		t.Draft.NoteSegmentWrite(segment)
	}
}

// GetRetainedDeadTime bounds, on the local clock, the logged outage of segment by the last value of SegmentTimes.LostAfter, for when
// replaced cabinets no longer date it. If there is none, or the local clock may have stopped since, it uses the logged readings.
func (t *Term) GetRetainedDeadTime(segment grid.SegmentIndex) (time.Duration, bool) {
	record, lostAfter, boundedAt := t.Draft.Segment(segment), t.Times[segment].LostAfter, t.Times[segment].boundedAt
	if !record.Dead || lostAfter == state.Never || boundedAt <= t.steadySince || !t.Links.Clocks.IsChecked(boundedAt) {
		lostAfter = t.getLoggedLossTime(segment)
	}
	if lostAfter == state.Never {
		return 0, false
	}
	return max(t.Now-lostAfter, t.Draft.GetOutageAge(record)), true
}

// GetMeasuredScale implements limits.State.
func (v LoadView) GetMeasuredScale(segment grid.SegmentIndex) float64 {
	return v.term.GetMeasuredScale(segment)
}

// GetNearScale implements limits.State.
func (v LoadView) GetNearScale() float64 { return v.term.GetNearScale() }

// GetPresentScale implements limits.State.
func (v LoadView) GetPresentScale() float64 { return v.term.GetPresentScale() }

// GetSegmentFraction implements limits.State.
func (v LoadView) GetSegmentFraction(segment grid.SegmentIndex) float64 {
	return v.term.GetSegmentFraction(segment)
}
