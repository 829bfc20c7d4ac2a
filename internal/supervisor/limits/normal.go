package limits

import (
	"fenmark.example/fenmark/internal/grid"
)

// normalState is the normal switch positions at one load scale.
type normalState struct {
	model *grid.Model
	scale float64
}

func (s *normalState) IsClosed(index grid.SwitchIndex) bool {
	return !s.model.Switches[index].NormallyOpen
}
func (s *normalState) LoadScale(grid.SegmentIndex) float64 { return s.scale }
func (s *normalState) WarmScale(grid.SegmentIndex) float64 { return s.scale }

// normalExcesses holds the quantities of one source's island that are beyond
// their limits in the normal state, with their values.
type normalExcesses struct {
	scale            float64
	worstCase, exact map[element]float64
}

// getNormalExcesses returns the cached normal-state excesses of a source at scale.
func (c *Checker) getNormalExcesses(source grid.SourceIndex, scale float64) *normalExcesses {
	if cached := c.normal[source]; cached != nil && cached.scale == scale {
		return cached
	}
	collectValues := func(worstCase bool) map[element]float64 {
		f := &c.normalFlow
		f.buildTree(c.model, &normalState{c.model, scale}, scope{source: source, feeder: grid.None})
		if !f.solve(worstCase) {
			return nil
		}
		excesses, _ := f.findExcesses(f.findSourceExcess(nil), grid.None)
		values := make(map[element]float64, len(excesses))
		for _, m := range excesses {
			values[m.element] = m.value
		}
		return values
	}
	result := &normalExcesses{scale: scale, worstCase: collectValues(true)}
	if len(result.worstCase) > 0 {
		result.exact = collectValues(false)
	}
	c.normal[source] = result
	return result
}

// findNormalExcesses returns the excesses of the source that supplies m's element in the normal state.
func (c *Checker) findNormalExcesses(m *measurement, scale float64) *normalExcesses {
	segment := &c.model.Segments[c.flow.nodes[m.node].segment]
	if segment.Feeder == grid.None {
		return c.getNormalExcesses(segment.Source, scale)
	}
	return c.getNormalExcesses(c.model.Feeders[segment.Feeder].Source, scale)
}

// variant is a second solution of the checked tree, computed on first use.
type variant struct {
	flow
	isSolved, hasConverged bool
}

// The indexes of Checker.variants.
const (
	warmWorstCase = iota
	warmExact
	coldExact
	variantCount
)

// isWithin reports whether m's quantity is no worse than limit in another solution of the checked tree.
func (c *Checker) isWithin(s State, in scope, variantIndex int, m *measurement, limit float64) bool {
	v := &c.variants[variantIndex]
	if !v.isSolved {
		in.warm = variantIndex != coldExact
		v.buildTree(c.model, s, in)
		v.isSolved, v.hasConverged = true, v.solve(variantIndex == warmWorstCase)
	}
	return v.hasConverged && !m.isWorse(v.measure(m.node, m.kind).value, limit)
}

// isExcused applies the normal-state exception to a quantity beyond its limit:
// one that breaks the limit in the normal state too is held to its normal-state
// value, cold load aside. If it is not excused, m.limit is the limit that applies.
//
// The worst case is compared with the normal state's worst case, which keeps the
// check monotone and the normal state admissible. The exact solution must
// also keep the promise, which matters only where the two differ.
func (c *Checker) isExcused(s State, in scope, m *measurement, peakScale float64) bool {
	normal := c.findNormalExcesses(m, peakScale)
	worstValue, isBroken := normal.worstCase[m.element]
	if !isBroken {
		return false
	}
	exactValue, isBroken := normal.exact[m.element]
	if !isBroken {
		return c.isWithin(s, in, warmWorstCase, m, worstValue) && c.isWithin(s, in, coldExact, m, m.limit)
	}
	m.limit = exactValue
	return c.isWithin(s, in, warmWorstCase, m, worstValue) && c.isWithin(s, in, warmExact, m, exactValue)
}
