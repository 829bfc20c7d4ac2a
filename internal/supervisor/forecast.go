package supervisor

import (
	"math"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/supervisor/advice"
	"fenmark.example/fenmark/internal/supervisor/execute"
)

func (w writer) setForecast(r *fenmarkv1.SetForecastRequest) (action, *fenmarkv1.Refusal) {
	for i, step := range r.GetProfile() {
		if !(step.GetScale() >= 0) || math.IsInf(step.GetScale(), 0) || !(math.Abs(step.GetAtS()) <= maxForecastS) ||
			i > 0 && step.GetAtS() < r.GetProfile()[i-1].GetAtS() {
			return nil, refuseInvalid(
				"profile[%d] has at_s %v and scale %v; expected ascending at_s and a finite scale of at least 0",
				i,
				step.GetAtS(),
				step.GetScale(),
			)
		}
	}
	return withoutID(func() { w.leader.SetForecast(convertForecastSteps(r), r.GetDiscardMeasuredLoad()) }), nil
}

func convertForecastSteps(r *fenmarkv1.SetForecastRequest) (steps []execute.ForecastStep) {
	for _, step := range r.GetProfile() {
		steps = append(
			steps,
			execute.ForecastStep{After: time.Duration(step.GetAtS() * float64(time.Second)), Scale: step.GetScale()},
		)
	}
	return steps
}

func (w writer) predictForecast(r *fenmarkv1.SetForecastRequest) advice.Effects {
	preview := w.leader.PreviewForecast(convertForecastSteps(r), r.GetDiscardMeasuredLoad())
	return w.advisor.PredictForecast(r, preview, w.leader.ListLimitedSegments())
}
