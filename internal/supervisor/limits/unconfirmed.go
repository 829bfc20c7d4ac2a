package limits

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// The normal-state exception disregards cold load. If the forecast is too high, the normal state may keep the limit at
// the true load, where cold load counts. The worst such load is the threshold: the highest scale with no exception.

// thresholdStepCount is the number of bisection steps for one threshold.
const thresholdStepCount = 14

// listUnconfirmedThresholds returns the threshold of each of c.exceptions that does not apply at the confirmed
// fraction of its scale. It returns none if s has no cold load, and stops once it has more than maxLevelCount.
func (c *Checker) listUnconfirmedThresholds(s State) (thresholds []float64) {
	hasColdLoad := false
	for i := range c.flow.nodes {
		segment := c.flow.nodes[i].segment
		hasColdLoad = hasColdLoad || s.LoadScale(segment) > s.WarmScale(segment)
	}
	if !hasColdLoad {
		return nil
	}
	var visited []element
	for _, e := range c.exceptions {
		confirmedScale := e.scale * c.getConfirmedFraction(s, e)
		if slices.Contains(visited, e.element) || !c.isExceptedAt(e, e.scale) || c.isExceptedAt(e, confirmedScale) {
			continue
		}
		// The interval starts at 0, so that the cached scales do not depend on the measurement.
		low, high := 0.0, e.scale
		for range thresholdStepCount {
			if middle := (low + high) / 2; middle > confirmedScale && c.isExceptedAt(e, middle) {
				high = middle
			} else {
				low = middle
			}
		}
		visited = append(visited, e.element)
		if threshold := max(low, confirmedScale); !slices.Contains(thresholds, threshold) {
			thresholds = append(thresholds, threshold)
		}
		if len(thresholds) > maxLevelCount {
			break
		}
	}
	return thresholds
}

// getConfirmedFraction returns the confirmed fraction of the normal feeder of e. For a source, it is the mean over its feeders, weighted by nominal load.
func (c *Checker) getConfirmedFraction(s State, e exception) float64 {
	if feeder := c.model.Segments[e.violation.Segment].Feeder; feeder != grid.None {
		return s.GetConfirmedFraction(feeder)
	}
	confirmedKVA, totalKVA := 0.0, 0.0
	for _, feeder := range c.model.Sources[e.normalSource].Feeders {
		kva := c.model.SumNominalKVA(feeder)
		confirmedKVA, totalKVA = confirmedKVA+s.GetConfirmedFraction(feeder)*kva, totalKVA+kva
	}
	if totalKVA == 0 {
		return 1
	}
	return confirmedKVA / totalKVA
}
