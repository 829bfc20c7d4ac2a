package feeders

import (
	"fenmark.example/fenmark/internal/grid"
)

// minConfirmingAmps is the lowest current that measures a feeder's scale. Currents are reported in whole amperes.
const minConfirmingAmps = 10

// confirmForecast stores the common scale of the segments of live that explains the current in the first of meters.
// Logged cold load is an upper bound, so the scale is a lower bound.
func (r *Reviewer) confirmForecast(live liveFeeder, meters []grid.SwitchIndex, view presentView) {
	if len(meters) == 0 {
		return
	}
	view.fitted = make(map[grid.SegmentIndex]float64, len(live.Segments))
	for _, segment := range live.Segments {
		view.fitted[segment] = max(view.forecastScale, minFittedScale) * view.GetColdFactor(segment)
	}
	meter, head, scale := meters[0], live.Segments[0], view.forecastScale
	reportedAmps, modelAmps := float64(r.Links.Link(meter).Status.CurrentA), getAmps(view.solveFeeder(live.feeder), meter)
	switch agrees := view.getTargetAmps(meter, modelAmps) == modelAmps; {
	case reportedAmps < minConfirmingAmps && agrees:
		return
	case !agrees:
		view.fitSegments(live.feeder, meter, live.Segments)
		// The fit ends up to 1 A above the report, and the true current may be 1 A below it.
		scale = view.fitted[head] / view.GetColdFactor(head) * max(0, reportedAmps-1) / view.getTargetAmps(meter, modelAmps)
		if amps := getAmps(view.solveFeeder(live.feeder), meter); view.getTargetAmps(meter, amps) != amps {
			scale = 0
		}
	}
	previous := r.GetConfirmedFraction(live.feeder)
	r.SetLoadSample(live.feeder, scale)
	if source := r.Model.Feeders[live.feeder].Source; r.Limits.HasException(source, view.PeakScale) || r.Draft.Feeder(live.feeder).LastLoad != nil {
		if r.LogLoadSample(live.feeder); r.GetConfirmedFraction(live.feeder) > previous {
			r.FreedSources = append(r.FreedSources, source)
		}
	}
}
