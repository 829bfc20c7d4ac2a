package feeders

import (
	"math"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
)

const (
	// roundingAmps is the largest error of a reported current, which is in whole amperes.
	roundingAmps = 0.5
	// minConfirmingAmps is the lowest current that confirms the forecast.
	minConfirmingAmps = 10
	// A currentCurve has the forecast at forecastIndex, and ends at maxCurveIndex.
	forecastIndex, maxCurveIndex = 8, 40
)

// currentCurve holds the load flows of one feeder at common scales of its segments, each solved on first use.
type currentCurve struct {
	view presentView
	live liveFeeder
	// ampsByIndex holds copies of the currents, since the solver reuses its result.
	ampsByIndex map[int]map[grid.SwitchIndex]float64
}

// getScale rises linearly from 0 to the forecast, and geometrically above it.
func (c currentCurve) getScale(index int) float64 {
	factor := float64(index) / forecastIndex
	if index > forecastIndex {
		factor = math.Pow(1+1.0/forecastIndex, float64(index-forecastIndex))
	}
	return factor * max(c.view.forecastScale, minFittedScale)
}

func (c currentCurve) computeAmps(meter grid.SwitchIndex, index int) float64 {
	if _, isSolved := c.ampsByIndex[index]; !isSolved {
		c.view.fitted = make(map[grid.SegmentIndex]float64, len(c.live.Segments))
		for _, segment := range c.live.Segments {
			c.view.fitted[segment] = c.getScale(index) * c.view.GetColdFactor(segment)
		}
		result := c.view.solveFeeder(c.live.feeder)
		c.ampsByIndex[index] = make(map[grid.SwitchIndex]float64, len(c.live.Parents))
		for _, sw := range c.live.Parents {
			c.ampsByIndex[index][sw] = getAmps(result, sw)
		}
	}
	return c.ampsByIndex[index][meter]
}

// boundScale returns the forecast if it explains the report of meter, and otherwise a lower bound on the common scale that does.
// Logged cold load is an upper bound, so it can only lower the result. isKnown is false if the current is too low to tell.
func (c currentCurve) boundScale(meter grid.SwitchIndex) (scale float64, isKnown bool) {
	reportedAmps := float64(c.view.Links.Link(meter).Status.CurrentA)
	if math.Abs(c.computeAmps(meter, forecastIndex)-reportedAmps) <= roundingAmps {
		return c.view.forecastScale, reportedAmps >= minConfirmingAmps
	}
	for index := range maxCurveIndex {
		lowAmps, highAmps := c.computeAmps(meter, index), c.computeAmps(meter, index+1)
		if reportedAmps+roundingAmps < min(lowAmps, highAmps) || reportedAmps-roundingAmps > max(lowAmps, highAmps) {
			continue
		}
		// The current is convex in the scale, so interpolation gives a lower bound only where it rises.
		scale = c.getScale(index)
		if lowAmps < reportedAmps-roundingAmps {
			scale += (c.getScale(index+1) - scale) * (reportedAmps - roundingAmps - lowAmps) / (highAmps - lowAmps)
		}
		return scale, true
	}
	return 0, true
}

// confirmBranches stores, for each live segment, the scale at its nearest meter upstream.
// Behind a meter with no usable sample, the scale from further upstream may only lower the stored one.
func (r *Reviewer) confirmBranches(curve currentCurve, meters []grid.SwitchIndex) {
	scales, hasRisen := map[grid.SegmentIndex]float64{}, false
	isUnmetered := map[grid.SegmentIndex]bool{}
	for i, segment := range curve.live.Segments {
		sw := curve.live.Parents[i]
		parent := r.Model.Switches[sw].Across(segment)
		scale, isKnown := scales[parent]
		isUnmetered[segment] = isUnmetered[parent]
		switch {
		case !r.Model.Switches[sw].Remote:
		case !slices.Contains(meters, sw):
			isUnmetered[segment] = true
		case r.MayPrecedeRise(r.Links.Link(sw).SampledAfter):
			// A current that does not rise with the forecast would start no measurement.
			r.measurements[curve.live.feeder].isCurrent = false
			r.DueFeeders.Schedule(curve.live.feeder, r.Now+term.TransferInterval)
			isUnmetered[segment] = true
		default:
			if ownScale, isOwnKnown := curve.boundScale(sw); isOwnKnown {
				scale, isKnown, isUnmetered[segment] = ownScale, true, false
			}
		}
		if isKnown && !r.Draft.IsDead(segment) {
			previous, isBelowForecast := r.GetSegmentFraction(segment), scale < curve.view.forecastScale
			if !isUnmetered[segment] || isBelowForecast && r.IsWithinBranchSample(segment, scale) {
				r.SetBranchSample(segment, scale, isBelowForecast)
			}
			scales[segment], hasRisen = scale, hasRisen || r.GetSegmentFraction(segment) > previous
		}
	}
	if source := r.Model.Feeders[curve.live.feeder].Source; hasRisen && r.Limits.HasException(source, curve.view.PeakScale) {
		r.FreedSources = append(r.FreedSources, source)
	}
}

// confirmForecast stores the scale of live at the first of meters, and those of its branches.
func (r *Reviewer) confirmForecast(live liveFeeder, meters []grid.SwitchIndex, view presentView) {
	if len(meters) == 0 {
		r.measurements[live.feeder].hasScale = false
		return
	}
	curve := currentCurve{view, live, map[int]map[grid.SwitchIndex]float64{}}
	r.confirmBranches(curve, meters)
	r.sampleSystemScale(curve, meters[0])
	scale, isKnown := curve.boundScale(meters[0])
	if !isKnown {
		return
	}
	previous := r.GetConfirmedFraction(live.feeder)
	r.SetLoadSample(live.feeder, scale)
	if source := r.Model.Feeders[live.feeder].Source; r.Limits.HasException(source, view.PeakScale) || r.Draft.Feeder(live.feeder).LastLoad != nil {
		if r.LogLoadSample(live.feeder); r.GetConfirmedFraction(live.feeder) > previous {
			r.FreedSources = append(r.FreedSources, source)
		}
	}
}
