package execute

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/telemetry"
)

// loadView gives each segment's load multiplier at the highest forecast load.
type loadView struct {
	*Leader
	// logTime decides which forecast steps and cold loads are past.
	logTime   time.Duration
	peakScale float64
}

func (l *Leader) newLoadView() loadView { return l.newLoadViewAt(l.now) }

// newLoadViewAt returns the view that bounds the load from a local time on.
func (l *Leader) newLoadViewAt(since time.Duration) loadView {
	view := loadView{l, l.draft.LogTime(since), l.Settings.PeakScale}
	if scales := view.ForecastScales(); len(scales) > 0 {
		view.peakScale = slices.Max(scales)
	}
	return view
}

// ForecastScales returns the scales of the forecast steps that are not yet past.
// Log time never runs ahead, so no step is dropped early.
func (v loadView) ForecastScales() []float64 {
	forecast := v.draft.Policy().Forecast
	var scales []float64
	for i, step := range forecast {
		if i == len(forecast)-1 || v.logTime < telemetry.FromMilliseconds(forecast[i+1].FromMs) {
			scales = append(scales, step.Scale)
		}
	}
	return scales
}

// WarmScale is the multiplier without cold load.
func (v loadView) WarmScale(segment grid.SegmentIndex) float64 {
	return v.peakScale * max(1, v.draft.Segment(segment).MeasuredFactor)
}

// LoadScale includes cold load: for a dead segment, what a close released now could cause.
func (v loadView) LoadScale(segment grid.SegmentIndex) float64 {
	factor := v.getHeldColdFactor(segment, v.logTime)
	if v.draft.IsDead(segment) {
		factor = max(factor, v.getPickupFactor(segment))
	}
	return v.WarmScale(segment) * factor
}

// InterruptedScale is LoadScale for a live segment after a transfer.
func (v loadView) InterruptedScale(segment grid.SegmentIndex) float64 {
	return v.WarmScale(segment) * max(v.getHeldColdFactor(segment, v.logTime), v.getColdFactor(v.getCloseDelay()+blockedTimeout))
}

// getCloseDelay is the longest time from the release of any close until it is sensed.
func (l *Leader) getCloseDelay() time.Duration {
	return fieldlink.CommandLifetime + l.maxCloseTime + l.Settings.SenseTime + expiryMargin
}
