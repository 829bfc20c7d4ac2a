package limits

import (
	"math"
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// The normal-state exception disregards cold load. If the forecast is too high, the normal state may keep the limit at
// the true load, where cold load counts. The worst such load is the threshold: the highest scale with no exception.
// Nothing can confirm a later step, so only the scale in force excuses cold load.

// thresholdStepCount is the number of bisection steps for one threshold.
const thresholdStepCount = 14

// largeThresholdStepCount replaces it on a large source with phases. It resolves 0.4% of the scale.
const largeThresholdStepCount = 8

// listUnconfirmedThresholds returns the threshold of each of c.exceptions that does not apply at the confirmed
// fraction of the scale in force, unless cold load ends before the exception's scale can apply.
// It returns none if s has no cold load, and stops once it has more than maxLevelCount.
func (c *Checker) listUnconfirmedThresholds(s State) (thresholds []float64) {
	hasColdLoad := false
	for i := range c.flow.nodes {
		segment := c.flow.nodes[i].segment
		hasColdLoad = hasColdLoad || s.LoadScale(segment) > s.WarmScale(segment)
	}
	if !hasColdLoad {
		return nil
	}
	stepCount := thresholdStepCount
	if c.phases != nil && len(c.flow.nodes) > LargeSourceBusCount {
		stepCount = largeThresholdStepCount
	}
	var visited []element
	fractions := map[loadGroup]float64{}
	for _, e := range c.exceptions {
		if e.scale > s.GetNearScale() || slices.Contains(visited, e.element) || !c.isExceptedAt(e, e.scale) {
			continue
		}
		group := loadGroup{e.kind, e.violation.Segment}
		if _, isCached := fractions[group]; !isCached {
			fractions[group] = c.computeConfirmedFraction(s, e)
		}
		confirmedScale := min(e.scale, s.GetPresentScale()) * fractions[group]
		if c.isExceptedAt(e, confirmedScale) {
			continue
		}
		// The interval starts at 0, so that the cached scales do not depend on the measurement.
		low, high := 0.0, e.scale
		for range stepCount {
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

// loadGroup identifies the segments whose load counts toward a limit.
type loadGroup struct {
	kind    Kind
	segment grid.SegmentIndex
}

// computeConfirmedFraction combines the fractions of the segments that load e in the normal state. For a source
// or a feeder it is computeMeanFraction. No meter need carry the load of a line, a switch or a bus, so there it is the lowest.
func (c *Checker) computeConfirmedFraction(s State, e exception) float64 {
	feeder := c.model.Segments[e.violation.Segment].Feeder
	if feeder == grid.None {
		return c.computeMeanFraction(s, c.model.Sources[e.normalSource].Feeders...)
	}
	if e.kind == FeederRating {
		return c.computeMeanFraction(s, feeder)
	}
	fraction, isDownstream := 1.0, map[grid.SegmentIndex]bool{}
	for _, segment := range c.model.Feeders[feeder].Segments { // Parents precede their children.
		if e.kind == LowVoltage || segment == e.violation.Segment || slices.ContainsFunc(c.model.Segments[segment].Switches, func(sw grid.SwitchIndex) bool {
			return c.isNormallyClosed(sw) && isDownstream[c.model.Switches[sw].Across(segment)]
		}) {
			fraction, isDownstream[segment] = min(fraction, s.GetSegmentFraction(segment)), true
		}
	}
	return fraction
}

// computeMeanFraction returns the mean fraction of feeders, weighted by nominal load. Each feeder has the lowest fraction of
// its segments: a segment's fraction covers all the load behind its meter, so their mean could exceed the true one.
func (c *Checker) computeMeanFraction(s State, feeders ...grid.FeederIndex) float64 {
	confirmedKVA, totalKVA := 0.0, 0.0
	for _, feeder := range feeders {
		fraction, kva := 1.0, 0.0
		for _, segment := range c.model.Feeders[feeder].Segments {
			fraction = min(fraction, s.GetSegmentFraction(segment))
			kva += math.Hypot(c.model.Segments[segment].KW, c.model.Segments[segment].KVAR)
		}
		confirmedKVA, totalKVA = confirmedKVA+fraction*kva, totalKVA+kva
	}
	if totalKVA == 0 {
		return 1
	}
	return confirmedKVA / totalKVA
}
