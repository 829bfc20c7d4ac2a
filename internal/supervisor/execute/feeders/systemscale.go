package feeders

import (
	"math"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// No meter measures a dead segment, or a feeder that is being switched, so a forecast that falls wrongly would free
// capacity there. A fall therefore counts only as far as the live feeders have measured it. Their median scale, up to
// the highest forecast that they have confirmed, is logged as Policy.confirmed_scale, and counts as a forecast scale.

const (
	// The median is taken at most once in each systemScaleInterval, over at most maxSampledFeederCount feeders.
	systemScaleInterval   = 500 * time.Millisecond
	maxSampledFeederCount = 256
	// A new leader lowers no confirmed scale for firstSweepTime, since the first feeders that it measures may be atypical.
	firstSweepTime = 5 * time.Second
	// systemScalePrecision is the smallest relative change that is logged.
	systemScalePrecision = 0.005
)

// systemScale is the progress of following the whole utility's load in this term.
type systemScale struct {
	// ceiling is the highest forecast scale that the median has confirmed since it was last within the forecast.
	ceiling   float64
	isDue     bool
	updatedAt time.Duration
}

// sampleSystemScale stores what meter shows of the scale of a feeder, whose forecast load curve has.
func (r *Reviewer) sampleSystemScale(curve currentCurve, meter grid.SwitchIndex) {
	if ceiling := max(r.system.ceiling, r.Draft.Policy().ConfirmedScale); ceiling > curve.view.forecastScale {
		// A curve resolves no scale far above its forecast.
		curve.view.forecastScale, curve.ampsByIndex = ceiling, map[int]map[grid.SwitchIndex]float64{}
	}
	m := &r.measurements[curve.live.feeder]
	m.scale, m.hasScale = curve.boundScale(meter)
	r.system.isDue = true
}

// findSystemScale returns the upper median of the scales of the feeders that have a current measurement.
func (r *Reviewer) findSystemScale() (scale float64, isKnown bool) {
	var scales []float64
	for index := 0; index < len(r.measurements); index += len(r.measurements)/maxSampledFeederCount + 1 {
		if m := &r.measurements[index]; m.hasScale {
			scales = append(scales, m.scale)
		}
	}
	if len(scales) == 0 {
		return 0, false
	}
	slices.Sort(scales)
	return scales[len(scales)/2], true
}

// logSystemScale keeps Policy.confirmed_scale up to date. With no measurable feeder, it stays as it is.
func (r *Reviewer) logSystemScale() {
	system, logged, forecast := &r.system, r.Draft.Policy().ConfirmedScale, r.GetPresentScale()
	if !system.isDue || r.Now < system.updatedAt+systemScaleInterval {
		return
	}
	median, isKnown := r.findSystemScale()
	system.updatedAt, system.isDue = r.Now, isKnown && median < logged && r.Now < r.Since+firstSweepTime
	if !isKnown || system.isDue {
		return
	}
	if median <= forecast*(1+systemScalePrecision) {
		system.ceiling = min(median, forecast)
	} else {
		system.ceiling = max(system.ceiling, logged, forecast)
	}
	scale := min(median, system.ceiling)
	if math.Abs(scale-logged) <= systemScalePrecision*logged && (scale > forecast || logged <= forecast) {
		return
	}
	r.Draft.UpdatePolicy(func(policy *statepb.Policy) { policy.ConfirmedScale = scale })
	if r.RefreshForecast(); scale < logged && logged > forecast {
		r.WakeAllAreas()
	}
}
