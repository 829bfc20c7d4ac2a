package limits

import (
	"slices"
	"sort"

	"fenmark.example/fenmark/internal/grid"
)

// Loadings and voltage drops are convex in the load, so the two ends of the forecast's range bound them. A limit
// under the normal-state exception moves with the scale, and is tightest where the exception begins.

const (
	// sampleCount is the number of evenly spaced scales at which a state that needs the exception is checked.
	sampleCount = 9
	// maxLevelCount bounds the scales of one check. A state that needs more gets no exception.
	maxLevelCount = 64
)

// loadLevel is one forecast scale.
type loadLevel struct {
	// scale is that of the normal state.
	scale float64
	// peakFraction multiplies the State's scales.
	peakFraction float64
	// lowestScale is that of a segment with neither cold load nor measured load.
	lowestScale float64
}

// nearState is a State at one forecast scale that can apply before cold load ends, with measured load in full.
// An exception at a higher step must not excuse measured load.
type nearState struct {
	State
	scale float64
}

func (s nearState) WarmScale(segment grid.SegmentIndex) float64 {
	return max(s.scale, s.GetMeasuredScale(segment))
}

func (s nearState) LoadScale(segment grid.SegmentIndex) float64 {
	return s.WarmScale(segment) * (s.State.LoadScale(segment) / s.State.WarmScale(segment))
}

// exception is an excess that the normal-state exception excuses at some scale.
type exception struct {
	element
	normalSource grid.SourceIndex
	scale        float64
	violation    Violation
}

// isExceptedAt reports whether the normal state breaks the limit of e at scale.
func (c *Checker) isExceptedAt(e exception, scale float64) bool {
	_, isBroken := c.getNormalExcesses(e.normalSource, scale).exact[e.element]
	return isBroken
}

// assessScope checks the limits that feeder's load affects over the range of the forecast, and below each exception that measured load does not confirm.
func (c *Checker) assessScope(s State, in scope, feeder grid.FeederIndex, peakScale float64, isCoarse bool) Assessment {
	s = c.addRecloseLoad(s, in)
	scales, peak := s.ForecastScales(), loadLevel{peakScale, 1, peakScale}
	if len(scales) > 0 {
		peak.lowestScale = scales[len(scales)-1]
	}
	c.exceptions, c.possibleHighVoltage = c.exceptions[:0], Violation{}
	if c.phases != nil {
		c.phases.isNearMaxVoltage, c.phases.isAtThreshold = false, false
	}
	result := c.assessLevel(s, in, feeder, peak, isCoarse)
	if result.Violation.Kind != 0 {
		return result
	}
	addLevel := func(levelState State, level loadLevel) {
		lower := c.assessLevel(levelState, in, feeder, level, isCoarse)
		result.Violation, result.Margin, result.Work = lower.Violation, min(result.Margin, lower.Margin), result.Work+lower.Work
		result.Demand.Cover(lower.Demand)
	}
	isWithinLimits := func(levels ...float64) bool {
		if len(levels) > maxLevelCount {
			result.Violation = c.exceptions[0].violation
		}
		for i := 0; i < len(levels) && result.Violation.Kind == 0; i++ {
			addLevel(s, loadLevel{levels[i], levels[i] / peakScale, levels[i]})
		}
		return result.Violation.Kind == 0
	}
	// isWithinLimits scales measured load down with the forecast, which is wrong from the step in force upward.
	addMeasuredLevel := func(scale float64) {
		if result.Violation.Kind == 0 && len(c.exceptions) > 0 && scale < min(s.GetNearScale(), peakScale) && c.hasMeasuredLoadAbove(s, scale) {
			addLevel(nearState{s, scale}, loadLevel{scale, 1, scale})
		}
	}
	needsLowestScale := len(scales) > 1 && scales[0] < peakScale && (c.flow.hasSupport || len(c.exceptions) > 0)
	if needsLowestScale && isWithinLimits(scales[0]) &&
		(len(c.exceptions) > 0 || c.phases != nil && c.phases.isNearMaxVoltage) {
		indexes := c.selectLevels(scales)
		if len(indexes) > maxLevelCount {
			result.Violation = c.exceptions[0].violation
			return result
		}
		for _, index := range indexes[1 : len(indexes)-1] {
			if !isWithinLimits(scales[index]) {
				break
			}
			if scales[index] > s.GetPresentScale() {
				addMeasuredLevel(scales[index])
			}
		}
	}
	addMeasuredLevel(s.GetPresentScale())
	if nearScale := s.GetNearScale(); result.Violation.Kind == 0 && len(c.exceptions) > 0 && nearScale < peakScale {
		addLevel(nearState{s, nearScale}, loadLevel{nearScale, 1, nearScale})
	}
	if result.Violation.Kind == 0 && len(c.exceptions) > 0 {
		if c.phases != nil {
			c.phases.isAtThreshold = true
		}
		isWithinLimits(c.listUnconfirmedThresholds(s)...)
	}
	if result.Violation.Kind == 0 && c.possibleHighVoltage.Kind != 0 {
		result.Violation = c.findHighVoltage(s, feeder, peakScale)
		result.Work += c.voltageCases.totalWork
	}
	return result
}

// hasMeasuredLoadAbove reports that a segment of the checked tree has a measured scale above scale.
func (c *Checker) hasMeasuredLoadAbove(s State, scale float64) bool {
	for i := range c.flow.nodes {
		if s.GetMeasuredScale(c.flow.nodes[i].segment) > scale {
			return true
		}
	}
	return false
}

// selectLevels returns ascending indexes of scales: the samples, and both neighbours of each point
// at which one of c.exceptions begins or ends. It stops once it has more than maxLevelCount.
func (c *Checker) selectLevels(scales []float64) []int {
	samples := sampleScales(scales)
	indexes := slices.Clone(samples)
	for _, e := range c.exceptions {
		isExcepted := func(index int) bool { return c.isExceptedAt(e, scales[index]) }
		for i, high := range samples[1:] {
			low, isHighExcepted := samples[i], isExcepted(high)
			if isExcepted(low) == isHighExcepted {
				continue
			}
			first := low + sort.Search(high-low, func(offset int) bool { return isExcepted(low+offset) == isHighExcepted })
			indexes = append(indexes, first-1, first)
			slices.Sort(indexes)
			if indexes = slices.Compact(indexes); len(indexes) > maxLevelCount {
				return indexes
			}
		}
	}
	return indexes
}

// sampleScales returns ascending indexes of scales, which has at least two: all, or
// those on both sides of sampleCount evenly spaced values, with the first and the last.
func sampleScales(scales []float64) []int {
	indexes, last := []int{0}, len(scales)-1
	for i := 1; i < min(last, sampleCount-1); i++ {
		index := i
		if last >= sampleCount {
			index, _ = slices.BinarySearch(scales, scales[0]+(scales[last]-scales[0])*float64(i)/(sampleCount-1))
		}
		indexes = append(indexes, max(0, index-1), index)
	}
	slices.Sort(indexes)
	return slices.Compact(append(indexes, last))
}
