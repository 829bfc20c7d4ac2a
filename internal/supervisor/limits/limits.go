// Package limits decides whether a switching state keeps every feeder, source,
// line and switch within its rating and every supplied bus within the voltage
// limits. The planner and the admission check share it.
//
// The check covers the given state and every state with more switches open: it
// takes no help from generation, nor from negative load or line charging that an
// open could remove. A quantity that breaks its limit in the normal state is held
// to its normal-state value instead, cold load aside. The check covers the whole
// range of the forecast, with any part of each segment's cold load. Only the maximum
// voltage is checked under fewer opens: those of State.MayBeOpen. So is every limit of a model with phases.
package limits

import (
	"math"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/powerflow"
)

// State gives switch positions and load levels.
type State interface {
	IsClosed(grid.SwitchIndex) bool
	// MayBeOpen reports a switch that counts as closed although it has yet to close, or is about to open.
	MayBeOpen(grid.SwitchIndex) bool
	// LoadScale multiplies the segment's nominal load: the forecast peak or a
	// higher measured scale, times cold load.
	LoadScale(grid.SegmentIndex) float64
	// WarmScale is LoadScale without cold load.
	WarmScale(grid.SegmentIndex) float64
	// ForecastScales lists the distinct forecast scales from now on in ascending
	// order, in constant time. It may be empty if the peak is the only one.
	ForecastScales() []float64
	// GetSegmentFraction returns the fraction of the forecast, from 0 to 1, that measured load confirms at a segment of a feeder.
	GetSegmentFraction(grid.SegmentIndex) float64
	// GetMeasuredScale returns the segment's measured scale if that was above the forecast, and otherwise 0.
	GetMeasuredScale(grid.SegmentIndex) float64
	// GetPresentScale returns the scale of the forecast step in force. It is read only together with GetMeasuredScale.
	GetPresentScale() float64
	// GetNearScale bounds the forecast until the cold load of a close that is released now has ended.
	GetNearScale() float64
	// GetRecloseFactor returns the cold load for which the segments behind a reclosing switch need room, or 1.
	// For grid.None it returns an upper bound of all.
	GetRecloseFactor(grid.SwitchIndex) float64
}

// ExactForecast is embedded by a State whose WarmScale is taken to be the true load, and whose positions are certain.
type ExactForecast struct{}

// MayBeOpen implements State.
func (ExactForecast) MayBeOpen(grid.SwitchIndex) bool { return false }

// GetSegmentFraction implements State.
func (ExactForecast) GetSegmentFraction(grid.SegmentIndex) float64 { return 1 }

// GetMeasuredScale implements State.
func (ExactForecast) GetMeasuredScale(grid.SegmentIndex) float64 { return 0 }

// GetPresentScale implements State.
func (ExactForecast) GetPresentScale() float64 { return math.Inf(1) }

// GetNearScale implements State.
func (ExactForecast) GetNearScale() float64 { return math.Inf(1) }

// GetRecloseFactor implements State.
func (ExactForecast) GetRecloseFactor(grid.SwitchIndex) float64 { return 1 }

// CoarseError bounds the relative error of the figures of an Assessment.
const CoarseError = 2 * coarsePrecision

// Demand bounds the power that feeders draw from their source, in kW and kvar.
type Demand struct {
	KW, KVAR, ReverseKW, ReverseKVAR float64
}

// Add adds other to d.
func (d *Demand) Add(other *Demand) {
	d.KW += other.KW
	d.KVAR += other.KVAR
	d.ReverseKW += other.ReverseKW
	d.ReverseKVAR += other.ReverseKVAR
}

// Cover raises each bound of d to at least that of other.
func (d *Demand) Cover(other Demand) {
	*d = Demand{max(d.KW, other.KW), max(d.KVAR, other.KVAR), max(d.ReverseKW, other.ReverseKW), max(d.ReverseKVAR, other.ReverseKVAR)}
}

// Assessment is the result of one check.
type Assessment struct {
	// Violation is the first broken limit. Its Kind is 0 if there is none.
	Violation Violation
	// Margin is the smallest unused fraction of a rating or of the permitted voltage drop.
	Margin float64
	// Demand is that of the feeder. Only AssessFeeder sets it.
	Demand Demand
	// Work is the number of buses, times the passes over them.
	Work int
}

// Checker checks states of one model. Its cost is proportional to the buses of
// one source. It is not safe for concurrent use.
type Checker struct {
	model              *grid.Model
	flow               flow
	variants           []variant // the first variantCount belong to the current check
	variantCount       int
	normalFlow         flow
	cases, normalCases enumerator
	normal             map[normalKey]*normalExcesses
	excesses           []measurement
	exceptions         []exception // of the current check
	voltageCases       voltageCases
	// possibleHighVoltage is a voltage above the maximum that some opens could cause in the current check, or zero.
	possibleHighVoltage Violation
	// phases is nil for a balanced model.
	phases *phaseFlow
	// reclosed is the result of addRecloseLoad.
	reclosed recloseState
}

// NewChecker returns a Checker for model.
func NewChecker(model *grid.Model) *Checker {
	c := &Checker{model: model, normal: map[normalKey]*normalExcesses{}}
	if model.Phases != nil {
		c.phases = &phaseFlow{model: model, solver: powerflow.NewSolver(model), drops: listPhaseDrops(model)}
	}
	c.reclosed.factors = map[grid.SegmentIndex]float64{}
	return c
}

// Check returns the first limit that s breaks among those that feeder's load
// affects, or nil. These are the limits of the feeder as now switched, of its
// source, and, if the source has an impedance, of the source's other feeders.
// peakScale is the forecast scale at which the normal state is evaluated.
func (c *Checker) Check(s State, feeder grid.FeederIndex, peakScale float64) *Violation {
	if violation := c.assessScope(s, c.getScope(feeder), feeder, peakScale, false).Violation; violation.Kind != 0 {
		return new(violation)
	}
	return nil
}

// getScope returns the smallest scope that has every limit that feeder's load affects.
func (c *Checker) getScope(feeder grid.FeederIndex) scope {
	source := c.model.Feeders[feeder].Source
	if c.HasSharedLimits(source) {
		return scope{source, grid.None}
	}
	return scope{source, feeder}
}

// HasSharedLimits reports whether one feeder's load can break a limit outside that feeder.
func (c *Checker) HasSharedLimits(source grid.SourceIndex) bool {
	return c.IsCoupled(source) || !math.IsInf(c.model.Sources[source].RatingKVA, 1)
}

// ListViolations returns the limits, among those that feeder's load affects, that the exact
// solution of s breaks. It applies no normal-state exception, and ignores a switch that closes a loop.
func (c *Checker) ListViolations(s State, feeder grid.FeederIndex) (violations []Violation) {
	in, f := c.getScope(feeder), &c.flow
	f.buildTree(c.model, s.IsClosed, s.LoadScale, in)
	if c.phases != nil {
		return c.listPhaseViolations(s, feeder)
	}
	if !f.solve(false) || f.hasCollapsed(feeder) {
		return []Violation{c.describeDivergence(feeder)}
	}
	if c.IsCoupled(in.source) {
		feeder = grid.None
	}
	excesses, _ := f.findExcesses(nil, feeder)
	for _, m := range append(f.findSourceExcess(excesses), f.listHighVoltages(feeder)...) {
		violations = append(violations, c.describeExcess(m))
	}
	return violations
}

// AssessIsland gives the verdict of Check, with the margin. It stops iterating once the
// verdict is clear, so its figures have a relative error of up to CoarseError.
func (c *Checker) AssessIsland(s State, feeder grid.FeederIndex, peakScale float64) Assessment {
	return c.assessScope(s, scope{source: c.model.Feeders[feeder].Source, feeder: grid.None}, feeder, peakScale, true)
}

// IsCoupled reports whether one feeder's load changes the voltage of the source's other feeders.
// It is always true in a model with phases, whose feeders' demands do not add up.
func (c *Checker) IsCoupled(index grid.SourceIndex) bool {
	return isCoupled(c.model, &c.model.Sources[index])
}

func isCoupled(model *grid.Model, source *grid.Source) bool {
	return model.Phases != nil || source.ROhm != 0 || source.XOhm != 0 || len(model.Segments[source.Segment].Buses) > 1
}

// AssessFeeder is AssessIsland for one feeder of a source that is not coupled,
// without the source's rating. With ComputeSourceKVA it lets a search reuse the
// results of the feeders that it has not changed.
func (c *Checker) AssessFeeder(s State, feeder grid.FeederIndex, peakScale float64) Assessment {
	return c.assessScope(s, scope{source: c.model.Feeders[feeder].Source, feeder: feeder}, feeder, peakScale, true)
}

// ComputeSourceKVA bounds the loading of a source that is not coupled, given
// the sum of its feeders' demands.
func (c *Checker) ComputeSourceKVA(s State, index grid.SourceIndex, feeders Demand) float64 {
	source := &c.model.Sources[index]
	bus, highest := &c.model.Buses[source.Bus], s.LoadScale(source.Segment)
	lowest, power2 := highest, 0.0
	if scales := s.ForecastScales(); len(scales) > 0 {
		lowest = scales[0]
	}
	for _, scale := range [...]float64{lowest, highest} {
		kw, kvar := bus.KW*scale+source.NoLoadKW, bus.KVAR*scale
		p, q := max(math.Abs(kw+feeders.KW), feeders.ReverseKW-kw), max(math.Abs(kvar+feeders.KVAR), feeders.ReverseKVAR-kvar)
		power2 = max(power2, p*p+q*q)
	}
	return math.Sqrt(power2)
}

// HasException reports whether the normal-state exception applies to any limit of the source's island.
func (c *Checker) HasException(source grid.SourceIndex, peakScale float64) bool {
	return len(c.getNormalExcesses(source, peakScale).worstCase) > 0
}

// IsSourceExcepted reports whether the normal-state exception applies to the source's rating.
func (c *Checker) IsSourceExcepted(source grid.SourceIndex, peakScale float64) bool {
	_, isBroken := c.getNormalExcesses(source, peakScale).worstCase[element{SourceRating, int32(source)}]
	return isBroken
}

// IsFeederExcepted reports whether the normal-state exception applies to the feeder's rating.
func (c *Checker) IsFeederExcepted(feeder grid.FeederIndex, peakScale float64) bool {
	_, isBroken := c.getNormalExcesses(c.model.Feeders[feeder].Source, peakScale).worstCase[element{FeederRating, int32(feeder)}]
	return isBroken
}

// assessLevel solves the scope at one forecast scale, and checks the limits that feeder's load affects.
func (c *Checker) assessLevel(s State, in scope, feeder grid.FeederIndex, level loadLevel, isCoarse bool) (result Assessment) {
	f := &c.flow
	f.buildTree(c.model, s.IsClosed, func(segment grid.SegmentIndex) float64 { return level.peakFraction * s.LoadScale(segment) }, in)
	f.widenLoads(level.lowestScale)
	c.variantCount, c.cases.totalWork = 0, 0
	defer func() {
		result.Work += f.work + c.cases.totalWork
		for i := range c.variantCount {
			result.Work += c.variants[i].work
		}
	}()
	for _, loop := range f.loops {
		if loop.feeders[0] == feeder || loop.feeders[1] == feeder || f.isTruncated {
			return Assessment{Violation: c.describeExcess(measurement{element: element{Loop, int32(loop.index)}})}
		}
	}
	if c.phases != nil {
		return c.assessPhases(s, feeder, level, isCoarse)
	}
	// The rating of a source that is not coupled has more cases than the limits of one feeder, and so its own result.
	var ofFeeder, ofSource struct{ isEnumerated, isWithinLimits bool }
	isDisproved := func(m measurement) bool {
		cached, caseScope := &ofFeeder, c.getCaseScope(feeder)
		if m.kind == SourceRating && caseScope != in {
			cached, caseScope = &ofSource, in
		}
		if !cached.isEnumerated && f.mayOverstate(&m) {
			if len(f.collapsed) == 0 && f.boundLoading(&m, level.lowestScale) <= m.limit {
				return true
			}
			cached.isEnumerated, cached.isWithinLimits = true, c.isEveryCaseWithinLimits(s, caseScope, level)
		}
		return cached.isWithinLimits
	}
	f.startSweeps(true)
	precisions := []float64{coarsePrecision, finePrecision}
	if !isCoarse {
		precisions = precisions[1:]
	}
	for _, precision := range precisions {
		if !f.iterateSweeps(precision) || f.hasCollapsed(feeder) {
			return Assessment{Violation: c.describeDivergence(feeder)}
		}
		result.Margin = c.collectExcesses(in, feeder)
		if precision == coarsePrecision && c.isDecided(result.Margin, level.scale) &&
			(len(c.excesses) == 0 || !isDisproved(c.excesses[0])) {
			break
		}
	}
	if m := f.findPossibleHighVoltage(); m.kind != 0 {
		c.possibleHighVoltage = c.describeExcess(m)
	}
	if in.feeder != grid.None && len(f.nodes) > 1 {
		head := &f.nodes[1]
		result.Demand = Demand{1000 * clampNegative(head.p), 1000 * clampNegative(head.q), 1000 * head.reverseP, 1000 * head.reverseQ}
	}
	for i := range c.excesses {
		m := &c.excesses[i]
		if !c.isExcused(s, in, m, level) && !isDisproved(*m) {
			result.Violation = c.describeExcess(*m)
			break
		}
		c.exceptions = append(c.exceptions, exception{m.element, c.getNormalSource(m), level.scale, c.describeExcess(*m)})
	}
	return result
}

// collectExcesses sets excesses for the limits that feeder's load affects, and returns their margin.
func (c *Checker) collectExcesses(in scope, feeder grid.FeederIndex) (margin float64) {
	f := &c.flow
	if c.IsCoupled(in.source) {
		feeder = grid.None
	}
	c.excesses, margin = f.findExcesses(c.excesses[:0], feeder)
	if rest, isMarginal := f.removeDisprovedVoltages(c.excesses); isMarginal {
		c.excesses, margin = rest, 0
	}
	if in.feeder == grid.None {
		c.excesses = f.findSourceExcess(c.excesses)
		margin = min(margin, 1-f.getSourceKVA()/f.source.RatingKVA)
	}
	return margin
}

// isDecided reports whether more sweeps cannot change the verdict on a coarse
// solution. Above 0.85 pu each sweep divides the error by more than three.
func (c *Checker) isDecided(margin, scale float64) bool {
	// The voltage's margin is relative to the permitted drop.
	if c.model.MinVoltagePU < 0.85 || math.Abs(margin)*getPermittedDrop(c.model, c.flow.source) < coarsePrecision/2 {
		return false
	}
	for _, m := range c.excesses {
		if _, isBroken := c.getNormalExcesses(c.getNormalSource(&m), scale).worstCase[m.element]; isBroken {
			return false
		}
	}
	return true
}

// findSourceExcess appends the source's loading if it is above the rating.
func (f *flow) findSourceExcess(excesses []measurement) []measurement {
	if m := f.measure(0, SourceRating); m.isWorse(m.value, m.limit) {
		return append(excesses, m)
	}
	return excesses
}

func (c *Checker) describeDivergence(feeder grid.FeederIndex) Violation {
	return c.describeExcess(measurement{element: element{Divergence, int32(feeder)}})
}

func (c *Checker) describeExcess(m measurement) Violation { return c.flow.describeExcess(m) }

func (f *flow) describeExcess(m measurement) Violation {
	return Violation{m.kind, m.getID(f.model), m.value, m.limit, f.nodes[m.node].segment}
}
