package term

import (
	"slices"
	"sort"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// forecastCache keeps the cost of a LoadView independent of the forecast's length.
type forecastCache struct {
	// first is the step in force, or nil with no forecast.
	first *statepb.ForecastStep
	// heldScale is Policy.confirmed_scale if that is above the scale in force, and otherwise 0.
	heldScale float64
	// scales holds heldScale, if any, and the distinct scales from first on, in ascending order.
	scales []float64
	// nearScale is the highest scale of the first nearCount steps.
	nearCount int
	nearScale float64
}

// RefreshForecast follows a new forecast, step or confirmed scale, and then has every feeder reviewed.
// Log time never runs ahead, so no step is dropped early.
func (t *Term) RefreshForecast() {
	defer t.refreshNearScale()
	logTime := t.Draft.LogTime(t.Now)
	steps, next := t.Draft.ListForecastSteps(logTime), forecastCache{}
	if len(steps) > 0 && FromMS(steps[0].FromMs) <= logTime {
		next.first = steps[0]
	}
	if confirmed := t.Draft.Policy().ConfirmedScale; confirmed > t.getStepScale(next.first) {
		next.heldScale, next.scales = confirmed, []float64{confirmed}
	}
	if next.first == t.forecast.first && next.heldScale == t.forecast.heldScale && t.forecast.scales != nil {
		return
	}
	if next.first == nil { // Formats 1 and 2 could log a forecast with no step in force.
		next.scales = append(next.scales, t.Settings.PeakScale)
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
func (t *Term) GetScaleInForce(since time.Duration) float64 { return t.getHighestScale(since, t.Now) }

// getHighestScale returns the highest forecast scale that may have applied between two local times.
// A step is logged as starting late, by ExpiryMargin and the drift since the forecast was set, and log time may lag too.
func (t *Term) getHighestScale(since, until time.Duration) float64 {
	steps := t.Draft.ListForecastSteps(t.Draft.LogTime(since))
	if len(steps) == 0 || FromMS(steps[0].FromMs) > t.Draft.LogTime(t.Now)+ExpiryMargin {
		return t.Settings.PeakScale
	}
	end := max(t.Draft.LogTime(until)+ExpiryMargin, FromMS(steps[0].FromMs))
	end += t.getStepDelay(end)
	scale := 0.0
	for ; len(steps) > 0 && FromMS(steps[0].FromMs) <= end; steps = steps[1:] {
		scale = max(scale, steps[0].Scale)
	}
	return scale
}

// getLowestStartedScale returns the lowest scale since the forecast was set, whose first step is the scale that it replaced.
func (t *Term) getLowestStartedScale() float64 {
	scale, logTime := t.GetPresentScale(), t.Draft.LogTime(t.Now)
	for steps := t.Draft.Policy().Forecast; len(steps) > 0 && FromMS(steps[0].FromMs) <= logTime; steps = steps[1:] {
		scale = min(scale, steps[0].Scale)
	}
	return scale
}

// getStepDelay bounds, besides ExpiryMargin, how much later than its true start a step near logTime comes into force.
func (t *Term) getStepDelay(logTime time.Duration) time.Duration {
	policy := t.Draft.Policy()
	age := logTime - FromMS(policy.Forecast[0].FromMs) + FromMS(policy.ForecastMissedMs)
	return minLogTimeJump + 2*fieldlink.GetMaxDrift(age)
}

// MayPrecedeRise reports that the forecast may have risen since the local time sampledAt.
func (t *Term) MayPrecedeRise(sampledAt time.Duration) bool {
	steps := t.Draft.ListForecastSteps(t.Draft.LogTime(sampledAt))
	return len(steps) > 0 && steps[0].Scale < t.GetScaleInForce(sampledAt)
}

// GetPresentScale implements limits.State.
func (t *Term) GetPresentScale() float64 { return t.getStepScale(t.forecast.first) }

// getStepScale returns the scale of a step in force, which is nil with no forecast.
func (t *Term) getStepScale(step *statepb.ForecastStep) float64 {
	if step == nil {
		return t.Settings.PeakScale
	}
	return step.Scale
}

// GetNearScale implements limits.State.
func (t *Term) GetNearScale() float64 { return max(t.forecast.nearScale, t.forecast.heldScale) }

// refreshNearScale updates the result of GetNearScale. Log time can lag after a period with no leader,
// so a step is near if it is so by either that or the wall clock.
func (t *Term) refreshNearScale() {
	policy, cache := t.Draft.Policy(), &t.forecast
	if cache.first == nil || policy.ForecastWallMs == 0 {
		cache.nearScale = cache.scales[len(cache.scales)-1]
		return
	}
	logTime := t.Draft.LogTime(t.Now)
	end := max(logTime, FromMS(policy.Forecast[0].FromMs)+time.Duration(t.Draft.WallMS()-policy.ForecastWallMs)*time.Millisecond)
	end += t.GetCloseDelay() + BlockedTimeout + t.Settings.ColdLoad.Hold + ExpiryMargin
	end += t.getStepDelay(end)
	steps := t.Draft.ListForecastSteps(logTime)
	if count := sort.Search(len(steps), func(i int) bool { return FromMS(steps[i].FromMs) > end }); count != cache.nearCount {
		cache.nearCount, cache.nearScale = count, 0
		for _, step := range steps[:count] {
			cache.nearScale = max(cache.nearScale, step.Scale)
		}
	}
}
