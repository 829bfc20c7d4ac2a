package limits

import (
	"fenmark.example/fenmark/internal/grid"
)

// maxCachedScaleCount bounds the cache of normal states, for each source. It exceeds the number of scales that one check visits.
const maxCachedScaleCount = 1024

type normalKey struct {
	source grid.SourceIndex
	scale  float64
}

// normalExcesses holds the quantities of one source's island that are beyond
// their limits in the normal state, with their values.
type normalExcesses struct {
	worstCase, exact map[element]float64
	// highVoltages caches getNormalHighVoltages.
	highVoltages map[element]float64
	// enumerated caches enumerateNormalExcesses by the feeder of its scope.
	enumerated map[grid.FeederIndex]map[element]float64
}

// DependsOnSupport reports that the last Check applied the normal-state exception to a tree in which less load can
// mean more current, as with capacitors.
func (c *Checker) DependsOnSupport() bool { return len(c.exceptions) > 0 && c.flow.hasSupport }

// getNormalExcesses returns the cached normal-state excesses of a source at scale.
func (c *Checker) getNormalExcesses(source grid.SourceIndex, scale float64) *normalExcesses {
	if cached := c.normal[normalKey{source, scale}]; cached != nil {
		return cached
	}
	if len(c.normal) >= maxCachedScaleCount*len(c.model.Sources) {
		clear(c.normal)
	}
	if c.phases != nil {
		c.normal[normalKey{source, scale}] = c.solveNormalPhases(source, scale)
		return c.normal[normalKey{source, scale}]
	}
	collectValues := func(worstCase bool) map[element]float64 {
		f := &c.normalFlow
		f.buildTree(c.model, c.isNormallyClosed, newConstantScale(scale), scope{source: source, feeder: grid.None})
		if !f.solve(worstCase) {
			return nil
		}
		excesses, _ := f.findExcesses(nil, grid.None)
		if len(f.collapsed) == 0 { // Otherwise the source's loading is only an upper bound.
			excesses = f.findSourceExcess(excesses)
		}
		values := make(map[element]float64, len(excesses))
		for _, m := range excesses {
			if !f.hasCollapsed(f.nodes[m.node].feeder) {
				values[m.element] = m.value
			}
		}
		return values
	}
	result := &normalExcesses{worstCase: collectValues(true)}
	if len(result.worstCase) > 0 {
		result.exact = collectValues(false)
	}
	c.normal[normalKey{source, scale}] = result
	return result
}

func (c *Checker) isNormallyClosed(index grid.SwitchIndex) bool {
	return !c.model.Switches[index].NormallyOpen
}

// getNormalSource returns the source that supplies m's element in the normal state.
func (c *Checker) getNormalSource(m *measurement) grid.SourceIndex {
	return c.getSegmentSource(c.flow.nodes[m.node].segment)
}

// getSegmentSource returns the source that supplies a segment in the normal state.
func (c *Checker) getSegmentSource(index grid.SegmentIndex) grid.SourceIndex {
	segment := &c.model.Segments[index]
	if segment.Feeder == grid.None {
		return segment.Source
	}
	return c.model.Feeders[segment.Feeder].Source
}

// conditions select another solution of the checked tree.
type conditions struct {
	load        loadKind
	isWorstCase bool
}

// loadKind says what counts as load, besides all that the lower kinds count.
type loadKind uint8

const (
	forecastLoad loadKind = iota
	measuredLoad
	coldLoad
)

// variant is a solution under conditions, computed on first use.
type variant struct {
	flow
	conditions
	hasConverged bool
}

func (c *Checker) getVariant(s State, in scope, level loadLevel, under conditions) *variant {
	for i := range c.variantCount {
		if c.variants[i].conditions == under {
			return &c.variants[i]
		}
	}
	if c.variantCount == len(c.variants) {
		c.variants = append(c.variants, variant{})
	}
	v := &c.variants[c.variantCount]
	c.variantCount++
	v.buildTree(c.model, s.IsClosed, func(segment grid.SegmentIndex) float64 {
		switch under.load {
		case forecastLoad:
			return level.lowestScale
		case measuredLoad:
			return level.peakFraction * s.WarmScale(segment)
		default:
			return level.peakFraction * s.LoadScale(segment)
		}
	}, in)
	if under.load == coldLoad || under.isWorstCase {
		v.widenLoads(level.lowestScale)
	}
	v.conditions, v.hasConverged = under, v.solve(under.isWorstCase)
	return v
}

// carriesPickup reports that a closed tie lies at or behind the rated element of m. An open can then leave a
// state that no open leaves from the normal one, so the normal state's worst case excuses nothing.
func (f *flow) carriesPickup(m *measurement) bool {
	if m.kind == LowVoltage {
		return false
	}
	for i := range f.nodes {
		if branch := f.nodes[i].branch; branch.kind != SwitchRating || !f.model.Switches[branch.index].NormallyOpen {
			continue
		}
		for index := int32(i); index != grid.None; index = f.nodes[index].parent {
			if n := &f.nodes[index]; m.element == n.branch || m.element == (element{FeederRating, int32(n.feeder)}) {
				return true
			}
		}
	}
	return false
}

// isExcused applies the normal-state exception to a quantity beyond its limit:
// one that breaks the limit in the normal state too is held to its normal-state
// value, cold load aside. If it is not excused, m.limit is the limit that applies.
//
// The worst case is compared with the normal state's worst case, which keeps the
// check monotone and the normal state admissible. The exact solution must
// also keep the promise, which matters only where the two differ.
func (c *Checker) isExcused(s State, in scope, m *measurement, level loadLevel) bool {
	isWithin := func(under conditions, limit float64) bool {
		v := c.getVariant(s, in, level, under)
		return v.hasConverged && !m.isWorse(v.measure(m.node, m.kind).value, limit)
	}
	normal := c.getNormalExcesses(c.getNormalSource(m), level.scale)
	worstValue, isBroken := normal.worstCase[m.element]
	if !isBroken {
		return false
	}
	exactValue, isBroken := normal.exact[m.element]
	if !isBroken {
		return isWithin(conditions{measuredLoad, true}, worstValue) && isWithin(conditions{coldLoad, false}, m.limit)
	}
	if c.flow.carriesPickup(m) {
		worstValue = exactValue
	}
	if !isWithin(conditions{measuredLoad, true}, worstValue) || !isWithin(conditions{measuredLoad, false}, exactValue) ||
		c.flow.hasSupport && !isWithin(conditions{forecastLoad, false}, exactValue) {
		m.limit = exactValue
		return false
	}
	return true
}
