package limits

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// Where flow reverses, the worst-case sweep combines the active flow of one set of opens with the reactive flow of another,
// and neglects the losses and voltage drops that reduce reverse flow. A small tree that fails it is solved exactly for each case instead:
// each set of opens, with each segment at either end of its range of load.

// maxEnumeratedNodeCount bounds the number of cases times the number of buses.
const maxEnumeratedNodeCount = 16_384

// enumerator solves the cases of one scope.
type enumerator struct {
	flow
	// heads holds the node through which the tree enters each segment, parents first.
	heads []node
	// scales has an entry for each segment that the present case supplies.
	scales    map[grid.SegmentIndex]float64
	totalWork int // see Assessment.Work
}

// loadRange gives the ends of each segment's range of scales.
type loadRange struct {
	getLowest, getHighest func(grid.SegmentIndex) float64
}

func newConstantScale(scale float64) func(grid.SegmentIndex) float64 {
	return func(grid.SegmentIndex) float64 { return scale }
}

// visitExcesses calls accept for each quantity that is beyond its limit in some case. The first case has no open and the highest load.
// It returns false as soon as accept does or a case has no solution, and if the cases are too many.
func (e *enumerator) visitExcesses(model *grid.Model, isClosed func(grid.SwitchIndex) bool, loads loadRange, in scope, accept func(m measurement, hasOpen bool) bool) bool {
	e.buildTree(model, isClosed, loads.getHighest, in)
	if len(e.loops) > 0 || e.countCases(loads)*float64(len(e.nodes)) > maxEnumeratedNodeCount {
		return false
	}
	e.heads, e.scales = e.heads[:0], map[grid.SegmentIndex]float64{}
	for i := range e.nodes {
		if e.nodes[i].branch.kind != LineRating {
			e.heads = append(e.heads, e.nodes[i])
		}
	}
	isSupplied := func(segment grid.SegmentIndex) bool { _, exists := e.scales[segment]; return exists }
	conducts := func(sw grid.SwitchIndex) bool {
		return isSupplied(model.Switches[sw].Segments[grid.From]) && isSupplied(model.Switches[sw].Segments[grid.To]) && isClosed(sw)
	}
	var visitCases func(heads []node) bool
	visitCases = func(heads []node) bool {
		if len(heads) == 0 {
			e.buildTree(model, conducts, func(segment grid.SegmentIndex) float64 { return e.scales[segment] }, in)
			return e.solveCase(in, accept)
		}
		head := &heads[0]
		if head.parent == grid.None || isSupplied(model.Switches[head.branch.index].Across(head.segment)) {
			for _, e.scales[head.segment] = range slices.Compact([]float64{head.scale, loads.getLowest(head.segment)}) {
				if !visitCases(heads[1:]) {
					return false
				}
			}
			delete(e.scales, head.segment)
		}
		return head.parent == grid.None || visitCases(heads[1:])
	}
	return visitCases(e.heads)
}

// countCases returns the number of cases of the present tree.
func (e *enumerator) countCases(loads loadRange) float64 {
	counts := slices.Repeat([]float64{1}, len(e.nodes))
	for i := len(e.nodes) - 1; i >= 0; i-- {
		n := &e.nodes[i]
		if n.branch.kind != LineRating && loads.getLowest(n.segment) != n.scale {
			counts[i] *= 2
		}
		if n.branch.kind == SwitchRating {
			counts[i]++
		}
		if i > 0 {
			counts[n.parent] *= counts[i]
		}
	}
	return counts[0]
}

// solveCase reports whether the present tree has a solution of which accept takes every excess.
func (e *enumerator) solveCase(in scope, accept func(m measurement, hasOpen bool) bool) bool {
	isSolved := e.solve(false) && len(e.collapsed) == 0
	if e.totalWork += e.work; !isSolved {
		return false
	}
	excesses, _ := e.findExcesses(nil, grid.None)
	if in.feeder == grid.None {
		excesses = e.findSourceExcess(excesses)
	}
	return !slices.ContainsFunc(excesses, func(m measurement) bool { return !accept(m, len(e.scales) < len(e.heads)) })
}

// mayOverstate reports that flow reverses at the rated element of m, or at a switch that affects it. boundVoltage has already tightened a voltage.
func (f *flow) mayOverstate(m *measurement) bool {
	if !f.hasSupport || m.kind == LowVoltage {
		return false
	}
	for i := range f.nodes {
		if n := &f.nodes[i]; n.hasReverseFlow && n.branch.kind == SwitchRating && (n.feeder == f.nodes[m.node].feeder || m.kind == SourceRating || isCoupled(f.model, f.source)) {
			return true
		}
	}
	return f.nodes[m.node].hasReverseFlow
}

// isEveryCaseWithinLimits applies the rules of isExcused to the exact solutions of a scope. For a whole source that is not coupled, only its own rating counts.
func (c *Checker) isEveryCaseWithinLimits(s State, in scope, level loadLevel) bool {
	visitExcesses := func(getScale func(grid.SegmentIndex) float64, accept func(m measurement, hasOpen bool) bool) bool {
		loads := loadRange{newConstantScale(level.lowestScale), func(segment grid.SegmentIndex) float64 { return level.peakFraction * getScale(segment) }}
		return c.cases.visitExcesses(c.model, s.IsClosed, loads, in, func(m measurement, hasOpen bool) bool {
			return in.feeder == grid.None && !c.IsCoupled(in.source) && m.kind != SourceRating || accept(m, hasOpen)
		})
	}
	// getNormalValue returns the normal state's exact value for a case with no open, and otherwise its worst one.
	getNormalValue := func(m measurement, hasOpen bool) (value float64, isBroken bool) {
		normalScope := in
		if feeder := c.model.Segments[c.cases.nodes[m.node].segment].Feeder; feeder != grid.None {
			normalScope = c.getCaseScope(feeder)
		}
		values := c.getNormalExcesses(normalScope.source, level.scale).exact
		if _, isBroken := values[m.element]; hasOpen && (!isBroken || !c.flow.carriesPickup(&m)) {
			values = c.enumerateNormalExcesses(normalScope, level.scale)
		}
		value, isBroken = values[m.element]
		return value, isBroken
	}
	hasException := false
	return visitExcesses(s.LoadScale, func(m measurement, hasOpen bool) bool {
		_, hasException = getNormalValue(m, hasOpen)
		return hasException
	}) && (!hasException || visitExcesses(s.WarmScale, func(m measurement, hasOpen bool) bool {
		value, isBroken := getNormalValue(m, hasOpen)
		return isBroken && !m.isWorse(m.value, value)
	}))
}

// getCaseScope returns the smallest scope whose solution for feeder is exact.
func (c *Checker) getCaseScope(feeder grid.FeederIndex) scope {
	source := c.model.Feeders[feeder].Source
	if c.IsCoupled(source) {
		return scope{source, grid.None}
	}
	return scope{source, feeder}
}

// enumerateNormalExcesses returns the cached worst value of each quantity that some opens take beyond its limit from the normal state.
func (c *Checker) enumerateNormalExcesses(in scope, scale float64) map[element]float64 {
	normal := c.getNormalExcesses(in.source, scale)
	values, isCached := normal.enumerated[in.feeder]
	if isCached || len(normal.worstCase) == 0 {
		return values
	}
	values = map[element]float64{}
	if !c.normalCases.visitExcesses(c.model, c.isNormallyClosed, loadRange{newConstantScale(scale), newConstantScale(scale)}, in, func(m measurement, _ bool) bool {
		if worst, exists := values[m.element]; !exists || (m.value < worst) == (m.kind == LowVoltage) {
			values[m.element] = m.value
		}
		return true
	}) {
		values = nil
	}
	if normal.enumerated == nil {
		normal.enumerated = map[grid.FeederIndex]map[element]float64{}
	}
	normal.enumerated[in.feeder] = values
	return values
}
