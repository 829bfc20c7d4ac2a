package limits

import (
	"errors"
	"math"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/phase"
	"fenmark.example/fenmark/internal/powerflow"
)

// With coupled phases and regulators, less load can lower a voltage, so no single sweep bounds every set of opens.
// A model with phases is solved exactly instead, for each outcome of the switches that may be open, with and
// without cold load. journal/per-phase-limits.md has the alternatives.

// nearMaxVoltagePU is the distance to the maximum voltage within which the forecast's inner scales are checked too:
// line drop compensation raises a voltage with the load only until the tap reaches its end.
const nearMaxVoltagePU = 0.03

// LargeSourceBusCount is the size of a source with phases above which a full check takes tens of milliseconds.
const LargeSourceBusCount = 500

// phaseFlow solves a model with phases.
type phaseFlow struct {
	model  *grid.Model
	solver *powerflow.Solver
	// drops is the result of listPhaseDrops.
	drops [][phase.Count]float64
	// isNearMaxVoltage is set once a solution comes within nearMaxVoltagePU of the maximum.
	isNearMaxVoltage bool
	// isAtThreshold is set for the scales of listUnconfirmedThresholds, where only the whole cold load matters.
	isAtThreshold bool
}

// phaseCase is the powerflow.State of one load flow.
type phaseCase struct {
	isClosed func(grid.SwitchIndex) bool
	getScale func(grid.SegmentIndex) float64
}

func (c phaseCase) IsClosed(sw grid.SwitchIndex) bool           { return c.isClosed(sw) }
func (c phaseCase) LoadScale(segment grid.SegmentIndex) float64 { return c.getScale(segment) }

// phaseExcess is a quantity beyond its limit.
type phaseExcess struct {
	element
	Violation
}

// isWorseThan compares e with its value in another load flow, allowing for the precision of both.
func (e *phaseExcess) isWorseThan(value float64) bool {
	const precision = 2e-7
	return e.isWorse(e.Value, value) && math.Abs(e.Value-value) > precision*value
}

// phaseSolution lists the excesses of one load flow. One that has no solution has a single excess that says why.
type phaseSolution struct {
	excesses []phaseExcess
	isSolved bool
	margin   float64
	work     int
}

func (p *phaseFlow) newExcess(e element, value, limit float64, segment grid.SegmentIndex) phaseExcess {
	return phaseExcess{e, Violation{e.kind, e.getID(p.model), value, limit, segment}}
}

// solveCase solves the island of source. With a feeder other than None, only the limits that its load affects count.
func (p *phaseFlow) solveCase(
	source grid.SourceIndex, feeder grid.FeederIndex, state phaseCase, options powerflow.Options,
) phaseSolution {
	m := p.model
	result, err := p.solver.Solve(source, state, options)
	if missing, isMissing := errors.AsType[*powerflow.MissingPhaseError](err); isMissing {
		e := element{MissingPhase, int32(missing.Bus)}
		return phaseSolution{excesses: []phaseExcess{p.newExcess(e, 0, 0, m.Buses[missing.Bus].Segment)}}
	} else if err != nil {
		e := element{Divergence, int32(max(feeder, 0))}
		return phaseSolution{excesses: []phaseExcess{p.newExcess(e, 0, 0, m.Sources[source].Segment)}}
	}
	if m.HasSourceImpedance(source) {
		feeder = grid.None
	}
	solution := phaseSolution{isSolved: true, margin: 1, work: len(result.Nodes) * result.SweepCount}
	permittedDrop := getPermittedDrop(m, &m.Sources[source])
	record := func(kind Kind, index int32, value, limit float64, bus grid.BusIndex) {
		if kind == LowVoltage {
			solution.margin = min(solution.margin, (value-limit)/permittedDrop)
		} else if kind != HighVoltage {
			solution.margin = min(solution.margin, 1-value/limit)
		}
		if e := (element{kind, index}); e.isWorse(value, limit) {
			solution.excesses = append(solution.excesses, p.newExcess(e, value, limit, m.Buses[bus].Segment))
		}
	}
	isAffected := func(own grid.FeederIndex) bool { return feeder == grid.None || own == feeder }
	for _, load := range result.Feeders {
		if own := &m.Feeders[load.Feeder]; isAffected(load.Feeder) {
			buses := m.Switches[own.Breaker].Buses
			record(FeederRating, int32(load.Feeder), load.KVA, own.RatingKVA, buses[0]+buses[1]-m.Sources[source].Bus)
		}
	}
	for i := range result.Nodes {
		if n := &result.Nodes[i]; isAffected(n.Feeder) && n.Line != grid.None {
			record(LineRating, int32(n.Line), n.Amps, m.Lines[n.Line].RatingA, n.Bus)
		} else if isAffected(n.Feeder) && n.Switch != grid.None {
			record(SwitchRating, int32(n.Switch), n.Amps, m.Switches[n.Switch].RatingA, n.Bus)
		}
	}
	for i := range result.Nodes {
		if n := &result.Nodes[i]; isAffected(n.Feeder) {
			record(LowVoltage, int32(n.Bus), n.VoltagePU, m.MinVoltagePU, n.Bus)
			record(HighVoltage, int32(n.Bus), n.MaxVoltagePU, m.MaxVoltagePU, n.Bus)
			p.isNearMaxVoltage = p.isNearMaxVoltage || n.MaxVoltagePU > m.MaxVoltagePU-nearMaxVoltagePU
		}
	}
	record(SourceRating, int32(source), result.SourceKVA, m.Sources[source].RatingKVA, m.Sources[source].Bus)
	return solution
}

// solveNormalPhases is getNormalExcesses for a model with phases.
func (c *Checker) solveNormalPhases(source grid.SourceIndex, scale float64) *normalExcesses {
	values := map[element]float64{}
	state := phaseCase{c.isNormallyClosed, newConstantScale(scale)}
	if solution := c.phases.solveCase(source, grid.None, state, powerflow.Options{}); solution.isSolved {
		for _, e := range solution.excesses {
			values[e.element] = e.Value
		}
	}
	return &normalExcesses{worstCase: values, exact: values}
}

// excludeLoops returns isClosed without the switches that close a loop in the present tree.
func (f *flow) excludeLoops(isClosed func(grid.SwitchIndex) bool) func(grid.SwitchIndex) bool {
	return func(sw grid.SwitchIndex) bool {
		return isClosed(sw) && !slices.ContainsFunc(f.loops, func(loop closedLoop) bool { return loop.index == sw })
	}
}

// listPhaseViolations is ListViolations for a model with phases, whose tree c.flow holds.
func (c *Checker) listPhaseViolations(s State, feeder grid.FeederIndex) (violations []Violation) {
	state, options := phaseCase{c.flow.excludeLoops(s.IsClosed), s.LoadScale}, powerflow.Options{ExpectedTaps: true}
	for _, e := range c.phases.solveCase(c.model.Feeders[feeder].Source, feeder, state, options).excesses {
		violations = append(violations, e.Violation)
	}
	return violations
}

// assessPhases is assessLevel for a model with phases, whose tree c.flow holds. For a search on a large source, it
// solves only the final outcome, with all cold load and with none. Admission checks the rest.
func (c *Checker) assessPhases(s State, feeder grid.FeederIndex, level loadLevel, isSearch bool) Assessment {
	f := &c.flow
	outcomes, isBrief := c.listPhaseOutcomes(
		s,
	), c.phases.isAtThreshold ||
		isSearch && len(f.nodes) > LargeSourceBusCount
	ends := slices.Delete(slices.Clone(outcomes), 1, max(1, len(outcomes)-1))
	if isBrief {
		outcomes = ends
	}
	getColdScale := func(segment grid.SegmentIndex) float64 { return level.peakFraction * s.LoadScale(segment) }
	getWarmScale := func(segment grid.SegmentIndex) float64 { return level.peakFraction * s.WarmScale(segment) }
	var cold coldSubset
	hasMeasuredLoad := false
	for i := range f.nodes {
		if n := &f.nodes[i]; n.branch.kind != LineRating {
			if getColdScale(n.segment) != getWarmScale(n.segment) {
				cold |= c.phases.getColdBit(n.segment)
			}
			hasMeasuredLoad = hasMeasuredLoad || math.Abs(getWarmScale(n.segment)-level.scale) > tolerance
		}
	}
	result := Assessment{Margin: 1}
	checkLoad := func(getScale func(grid.SegmentIndex) float64, isCold bool) {
		if result.Violation.Kind == 0 {
			c.checkPhaseOutcomes(&result, s, feeder, outcomes, phaseLoad{getScale, level.scale, isCold})
		}
	}
	if cold != 0 {
		checkLoad(getColdScale, true)
	}
	if c.phases.isAtThreshold {
		return result
	}
	if checkLoad(getWarmScale, false); hasMeasuredLoad {
		checkLoad(newConstantScale(level.scale), false)
	}
	if isBrief {
		return result
	}
	outcomes = ends // Cold load outlasts the closes, so its end is checked only in their final outcome.
	for _, subset := range listAdverseSubsets(cold) {
		checkLoad(func(segment grid.SegmentIndex) float64 {
			if subset&c.phases.getColdBit(segment) != 0 {
				return getColdScale(segment)
			}
			return getWarmScale(segment)
		}, true)
	}
	return result
}

// phaseLoad is one load of a check.
type phaseLoad struct {
	getScale    func(grid.SegmentIndex) float64
	normalScale float64
	isCold      bool
}

// checkPhaseOutcomes solves each of outcomes under load, and adds its findings to result. The last outcome has every
// switch closed. Before it, and for a high voltage, an excess counts only if a close causes or worsens it.
func (c *Checker) checkPhaseOutcomes(
	result *Assessment, s State, feeder grid.FeederIndex, outcomes [][]grid.SwitchIndex, load phaseLoad,
) {
	// existing holds the excesses that every outcome so far has, at their mildest.
	var existing map[element]float64
	solveOutcome := func(closed []grid.SwitchIndex) phaseSolution {
		state := phaseCase{c.flow.excludeLoops(func(sw grid.SwitchIndex) bool {
			return s.IsClosed(sw) && (!s.MayBeOpen(sw) || slices.Contains(closed, sw))
		}), load.getScale}
		solution := c.phases.solveCase(c.model.Feeders[feeder].Source, feeder, state, powerflow.Options{})
		result.Work += len(c.flow.nodes) + solution.work
		return solution
	}
	last := solveOutcome(outcomes[len(outcomes)-1])
	needsFirst := len(outcomes) > 2 ||
		slices.ContainsFunc(last.excesses, func(e phaseExcess) bool { return e.kind == HighVoltage })
	for index, closed := range outcomes {
		solution, isLast := last, index == len(outcomes)-1
		if !isLast && !needsFirst {
			continue
		} else if !isLast {
			solution = solveOutcome(closed)
		}
		if !solution.isSolved {
			result.Violation = solution.excesses[0].Violation
			return
		}
		if isLast {
			result.Margin = min(result.Margin, solution.margin)
		}
		remaining := map[element]float64{}
		for _, e := range solution.excesses {
			earlier, hasExisted := existing[e.element]
			if index == 0 || hasExisted && !e.isWorseThan(earlier) {
				if remaining[e.element] = e.Value; !isLast || e.kind == HighVoltage {
					continue
				}
			}
			if !c.isPhaseExcessExcused(&e, load) {
				result.Violation = e.Violation
				return
			}
		}
		existing = remaining
	}
}

// isPhaseExcessExcused applies the normal-state exception. If that does not excuse e, e.Limit is the limit that
// applies.
func (c *Checker) isPhaseExcessExcused(e *phaseExcess, load phaseLoad) bool {
	source := c.getSegmentSource(e.Segment)
	normalValue, isBroken := c.getNormalExcesses(source, load.normalScale).exact[e.element]
	if !isBroken {
		return false
	}
	if !load.isCold && e.isWorseThan(normalValue) {
		e.Limit = normalValue
		return false
	}
	c.exceptions = append(c.exceptions, exception{e.element, source, load.normalScale, e.Violation})
	return true
}
