package term

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// forecastCache keeps the cost of a LoadView independent of the forecast's length.
type forecastCache struct {
	// first is the step in force, or nil with no forecast.
	first *statepb.ForecastStep
	// scales holds the distinct scales from first on, in ascending order.
	scales []float64
}

// RefreshForecast follows a new forecast, or the start of a step, and then has every feeder reviewed.
// Log time never runs ahead, so no step is dropped early.
func (t *Term) RefreshForecast() {
	logTime := t.Draft.LogTime(t.Now)
	steps, next := t.Draft.ListForecastSteps(logTime), forecastCache{}
	if len(steps) > 0 && FromMS(steps[0].FromMs) <= logTime {
		next.first = steps[0]
	}
	if next.first == t.forecast.first && t.forecast.scales != nil {
		return
	}
	if next.first == nil { // Formats 1 and 2 could log a forecast with no step in force.
		next.scales = []float64{t.Settings.PeakScale}
	}
	for _, step := range steps {
		next.scales = append(next.scales, step.Scale)
	}
	slices.Sort(next.scales)
	next.scales = slices.Compact(next.scales)
	// Any change of the policy copies the steps.
	if next.first.GetScale() != t.forecast.first.GetScale() || !slices.Equal(next.scales, t.forecast.scales) {
		t.AreAllFeedersDue = true
	}
	t.forecast = next
}

// GetScaleInForce returns the highest forecast scale that may have applied from the local time since until now.
// A step is logged as starting late, by ExpiryMargin and the drift since the forecast was set, and log time may lag too.
func (t *Term) GetScaleInForce(since time.Duration) float64 {
	steps, end := t.Draft.ListForecastSteps(t.Draft.LogTime(since)), t.Draft.LogTime(t.Now)+ExpiryMargin
	if len(steps) == 0 || FromMS(steps[0].FromMs) > end {
		return t.Settings.PeakScale
	}
	end += minLogTimeJump + 2*fieldlink.GetMaxDrift(end-FromMS(t.Draft.Policy().Forecast[0].FromMs))
	scale := 0.0
	for ; len(steps) > 0 && FromMS(steps[0].FromMs) <= end; steps = steps[1:] {
		scale = max(scale, steps[0].Scale)
	}
	return scale
}
