package term

import "time"

// BoundPresentScale returns the highest forecast scale that may apply now. Log time can lag after a period
// with no leader, so a step counts as started if it has by either that or the wall clock.
func (t *Term) BoundPresentScale() float64 {
	scale, policy := t.GetScaleInForce(t.Now), t.Draft.Policy()
	if len(policy.Forecast) == 0 || policy.ForecastWallMs == 0 {
		return scale
	}
	end := FromMS(policy.Forecast[0].FromMs) + time.Duration(t.Draft.WallMS()-policy.ForecastWallMs)*time.Millisecond + ExpiryMargin
	end += t.getStepDelay(end)
	for _, step := range t.Draft.ListForecastSteps(t.Draft.LogTime(t.Now)) {
		if FromMS(step.FromMs) <= end {
			scale = max(scale, step.Scale)
		}
	}
	return scale
}
