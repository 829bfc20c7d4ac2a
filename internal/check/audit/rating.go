package audit

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/powerflow"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// solverTolerance is the relative error allowed between two load flows of one state.
const solverTolerance = 1e-6

// margin is what a limit must have to spare.
type margin struct{ rating, voltagePU float64 }

var (
	noMargin          = margin{-solverTolerance, -solverTolerance}
	restorationMargin = margin{rating: 0.02, voltagePU: 0.005}
)

type elementKind uint8

const (
	kindSource elementKind = iota
	kindFeeder
	kindLine
	kindSwitch
	kindBus
	// kindBusMaximum is a bus's voltage against max_voltage_pu, and kindBus against min_voltage_pu.
	kindBusMaximum
	// kindCollapse stands for a source whose load flow has no solution.
	kindCollapse
	// kindMissingPhase is a bus that its supply reaches on fewer phases than it has.
	kindMissingPhase
)

// element is one limited quantity.
type element struct {
	kind  elementKind
	index int32
}

// loading is the value of an element in one load flow, and its limit.
type loading struct {
	element
	value, limit float64
	// normalSource supplies the element in the normal state.
	normalSource grid.SourceIndex
}

func (l loading) breaksLimit(m margin) bool {
	switch l.kind {
	case kindBus:
		return l.value < l.limit+m.voltagePU
	case kindBusMaximum:
		return l.value > l.limit-m.voltagePU
	}
	return l.value > l.limit*(1-m.rating)
}

func (r *replay) describeLoading(l loading) (id, text string) {
	m := r.model
	noun, unit := "source", "kVA"
	switch l.kind {
	case kindCollapse:
		id = m.Sources[l.index].ID
		return id, fmt.Sprintf("source %q beyond voltage collapse", id)
	case kindMissingPhase:
		id = m.Buses[l.index].ID
		return id, fmt.Sprintf("bus %q without one of its phases", id)
	case kindBus:
		id = m.Buses[l.index].ID
		return id, fmt.Sprintf("bus %q at %.4f pu, against a minimum of %.4f pu", id, l.value, l.limit)
	case kindBusMaximum:
		id = m.Buses[l.index].ID
		return id, fmt.Sprintf("bus %q at %.4f pu, against a maximum of %.4f pu", id, l.value, l.limit)
	case kindSource:
		id = m.Sources[l.index].ID
	case kindFeeder:
		id, noun = m.Feeders[l.index].ID, "feeder"
	case kindLine:
		id, noun, unit = m.Lines[l.index].ID, "line", "A"
	case kindSwitch:
		id, noun, unit = m.Switches[l.index].ID, "switch", "A"
	}
	return id, fmt.Sprintf("%s %q at %.1f %s, against a limit of %.1f %s", noun, id, l.value, unit, l.limit, unit)
}

// solveLoadings returns the loadings that keep accepts, among those that load
// on feeder affects (or all of the source's, if feeder is None). It returns
// powerflow.ErrLoop for an island that is not radial.
func (r *replay) solveLoadings(source grid.SourceIndex, feeder grid.FeederIndex, state powerflow.State, keep func(loading) bool) ([]loading, error) {
	var kept []loading
	add := func(kind elementKind, index int32, value, limit float64, normalSource grid.SourceIndex) {
		if l := (loading{element{kind, index}, value, limit, normalSource}); keep(l) {
			kept = append(kept, l)
		}
	}
	m := r.model
	result, err := r.solver.Solve(source, state, powerflow.Options{})
	if errors.Is(err, powerflow.ErrDiverged) {
		add(kindCollapse, int32(source), math.Inf(1), 0, source)
		return kept, nil
	}
	if missing, isMissing := errors.AsType[*powerflow.MissingPhaseError](err); isMissing {
		add(kindMissingPhase, int32(missing.Bus), math.Inf(1), 0, source)
		return kept, nil
	}
	if err != nil {
		return nil, err
	}
	includesAll := feeder == grid.None || m.HasSourceImpedance(source)
	for _, load := range result.Feeders {
		if includesAll || load.Feeder == feeder {
			add(kindFeeder, int32(load.Feeder), load.KVA, m.Feeders[load.Feeder].RatingKVA, source)
		}
	}
	add(kindSource, int32(source), result.SourceKVA, m.Sources[source].RatingKVA, source)
	for i := range result.Nodes {
		node := &result.Nodes[i]
		if !includesAll && node.Feeder != feeder {
			continue
		}
		normalSource := source
		if normalFeeder := m.Segments[m.Buses[node.Bus].Segment].Feeder; normalFeeder != grid.None {
			normalSource = m.Feeders[normalFeeder].Source
		}
		if node.Line != grid.None {
			add(kindLine, int32(node.Line), node.Amps, m.Lines[node.Line].RatingA, normalSource)
		}
		if node.Switch != grid.None {
			add(kindSwitch, int32(node.Switch), node.Amps, m.Switches[node.Switch].RatingA, normalSource)
		}
		add(kindBus, int32(node.Bus), node.VoltagePU, m.MinVoltagePU, normalSource)
		add(kindBusMaximum, int32(node.Bus), node.MaxVoltagePU, m.MaxVoltagePU, normalSource)
	}
	return kept, nil
}

// normalKey names one load flow of the normal state.
type normalKey struct {
	source grid.SourceIndex
	scale  float64
}

// getNormalValue returns the element's normal-state value, if that breaks its limit at scale.
func (r *replay) getNormalValue(l loading, scale float64) (value float64, isBroken bool) {
	key := normalKey{l.normalSource, scale}
	values, isSolved := r.normalExcess[key]
	if !isSolved {
		// The normal state is radial, so there is no error.
		broken, _ := r.solveLoadings(key.source, grid.None, powerflow.NormalState{Model: r.model, Scale: scale},
			func(l loading) bool { return l.breaksLimit(margin{}) })
		values = map[element]float64{}
		for _, normal := range broken {
			values[normal.element] = normal.value
		}
		r.normalExcess[key] = values
	}
	value, isBroken = values[l.element]
	return value, isBroken
}

// findBrokenLimits returns the limits that c leaves without margin m. An element
// that breaks its limit in the normal state is held to its normal-state value
// instead, and compared without cold load.
func (r *replay) findBrokenLimits(source grid.SourceIndex, feeder grid.FeederIndex, c loadCase, m margin) ([]loading, error) {
	candidates, err := r.solveLoadings(source, feeder, &c, func(l loading) bool { return l.breaksLimit(m) })
	if err != nil {
		return nil, err
	}
	normalValues := map[element]float64{}
	broken := slices.DeleteFunc(candidates, func(l loading) bool {
		value, isBroken := r.getNormalValue(l, c.scale)
		if isBroken {
			normalValues[l.element] = value
		}
		return isBroken
	})
	if len(normalValues) == 0 {
		return broken, nil
	}
	c.withoutColdLoad = true
	warm, err := r.solveLoadings(source, feeder, &c, func(l loading) bool { _, isHeld := normalValues[l.element]; return isHeld })
	for _, l := range warm {
		if l.limit = normalValues[l.element]; l.breaksLimit(m) {
			broken = append(broken, l)
		}
	}
	return broken, err
}

// findWorsenedLimit returns a limit that is broken in after, and was not as badly in before.
// An island with a loop, which promise 1 reports, has no load flow to check.
func (r *replay) findWorsenedLimit(source grid.SourceIndex, feeder grid.FeederIndex, before, after loadCase) (loading, bool) {
	broken, err := r.findBrokenLimits(source, feeder, after, noMargin)
	if err != nil || len(broken) == 0 {
		return loading{}, false
	}
	// before has no closed switch that after lacks, so it has no loop either.
	brokenBefore, _ := r.findBrokenLimits(source, feeder, before, noMargin)
	for _, l := range broken {
		i := slices.IndexFunc(brokenBefore, func(earlier loading) bool { return earlier.element == l.element })
		if i < 0 || (loading{element: l.element, value: l.value, limit: brokenBefore[i].value}).breaksLimit(noMargin) {
			return l, true
		}
	}
	return loading{}, false
}

// checkRatingsAfterClose checks promise 3 on the close that has just made the energization e.
func (r *replay) checkRatingsAfterClose(e *episode) {
	admittedAt := r.getAdmissionTime(e.root, e.record)
	r.endReturnExemption(r.segments[e.segments[0]].supplier)
	if r.wasForecastWrong(forecastTooLow, e.record.CommandT, r.getCommandLifetime(e.root)+admissionSlack) {
		r.switches[e.root].isLoadExempt = true
		return
	}
	r.reportHazard(Ratings, e.root, e.record, func(v *variant) *hazard { return r.findOverload(e, r.getPresentLevel(), v) })
	if e.record.Cause == trace.CauseCommand {
		r.checkAllowances(e)
	}
	findLaterOverload := func(v *variant) *hazard { return r.findLaterOverload(e, v) }
	r.switches[e.root].isLoadExempt = r.isExempt(admittedAt, findLaterOverload) && findLaterOverload(&variant{}) != nil
	if len(r.manualMoves) == 0 || len(r.listUnreportedMoves(admittedAt)) > 0 {
		return
	}
	// This close was admitted with every move by hand known, so it answers for its whole feeder.
	for _, segment := range r.collectComponent(e.segments[0], &variant{}) {
		r.switches[r.segments[segment].parent].isLoadExempt = false
	}
}

// findLaterOverload is findOverload at the first of the remaining load levels that has one.
func (r *replay) findLaterOverload(e *episode, v *variant) *hazard {
	for _, level := range r.listLoadLevels() {
		if found := r.findOverload(e, level, v); found != nil {
			return found
		}
	}
	return nil
}

// findOverload returns the limit that the energization e breaks or worsens at level in the state v, or nil.
func (r *replay) findOverload(e *episode, level loadLevel, v *variant) *hazard {
	source, feeder := r.findSupplyIn(v, e.segments[0])
	if source == grid.None {
		return nil
	}
	if isReclose(e.record) {
		feeder = r.selectCommandedFeeder(feeder)
	}
	after := loadCase{replay: r, variant: *v, loadLevel: level}
	before := after
	before.positions = map[grid.SwitchIndex]bool{e.root: false}
	maps.Copy(before.positions, v.positions)
	l, found := r.findWorsenedLimit(source, feeder, before, after)
	if !found {
		return nil
	}
	id, text := r.describeLoading(l)
	if e.isSourceChange() {
		return newHazard([]string{e.record.Switch, id}, "the return of source %q, with breaker %q left closed, left %s",
			e.record.Source, e.record.Switch, text)
	}
	return newHazard([]string{e.record.Switch, id}, "closing switch %q left %s", e.record.Switch, text)
}

// checkForecastStep checks promise 3 on every island that a close has changed.
func (r *replay) checkForecastStep(previousScale, scale float64) {
	for index := range r.model.Sources {
		r.checkLoadChange(grid.SourceIndex(index), loadCase{replay: r, loadLevel: loadLevel{scale: previousScale}}, fmt.Sprintf("the forecast step to scale %g", scale))
	}
}

// checkColdLoadEnd checks promise 3 on the island of a segment whose cold load ends now.
func (r *replay) checkColdLoadEnd(segment grid.SegmentIndex) {
	if !r.isLightLoadLimiting || !r.segments[segment].live {
		return
	}
	if source := r.getSupplyingSource(segment); r.coldLoadCheckedAt[source] != r.now {
		r.coldLoadCheckedAt[source] = r.now
		r.checkLoadChange(source, loadCase{replay: r, loadLevel: r.getPresentLevel(), coldLoadLag: 1}, "the end of cold load")
	}
}

// checkLoadChange reports a limit on the island of source that the present load breaks, and that of before did not as badly.
// It examines only the limits that the load of a feeder with a close affects.
func (r *replay) checkLoadChange(source grid.SourceIndex, before loadCase, change string) {
	if r.skipsRatings || !r.segments[r.model.Sources[source].Segment].live { // Its return has its own check.
		return
	}
	l, found := r.findChangedLimit(source, before)
	if !found {
		return
	}
	if before.positions, found = r.excludeExemptLoad(source); found && len(before.positions) > 0 {
		l, found = r.findChangedLimit(source, before)
	}
	if !found {
		return
	}
	id, text := r.describeLoading(l)
	r.summary.addViolation(Ratings, r.now, []string{id}, "%s left %s", change, text)
}

// findChangedLimit is findWorsenedLimit from before to the present load, with the positions of before.
func (r *replay) findChangedLimit(source grid.SourceIndex, before loadCase) (l loading, found bool) {
	after := loadCase{replay: r, variant: before.variant, loadLevel: r.getPresentLevel()}
	for _, feeder := range r.model.Sources[source].Feeders {
		if r.switchedFeeders[feeder] && !found {
			l, found = r.findWorsenedLimit(source, feeder, before, after)
		}
	}
	return l, found
}

// canApproachMaxVoltage reports whether a source's voltage and the lines' ratios can leave a bus without its margin
// to max_voltage_pu. The voltage is then highest at the lightest load.
func canApproachMaxVoltage(model *grid.Model) bool {
	highestPU := 0.0
	for _, source := range model.Sources {
		highestPU = max(highestPU, source.VoltagePU)
	}
	for _, line := range model.Lines {
		highestPU *= max(line.Ratio, 1/line.Ratio)
	}
	return highestPU > model.MaxVoltagePU-restorationMargin.voltagePU
}

// canReverseFlow reports charging, negative load or coupled phases, with which less load can mean more current.
func canReverseFlow(model *grid.Model) bool {
	return model.Phases != nil ||
		slices.ContainsFunc(model.Lines, func(line grid.Line) bool { return line.BMicroS != 0 }) ||
		slices.ContainsFunc(model.Buses, func(bus grid.Bus) bool { return bus.KW < 0 || bus.KVAR < 0 })
}

func (r *replay) getPresentLevel() loadLevel { return loadLevel{scale: r.scenario.Load.ScaleAt(r.now)} }

// listLoadLevels returns every load that promise 3 makes a close hold for, the highest first.
func (r *replay) listLoadLevels() (levels []loadLevel) {
	for _, scale := range slices.Backward(r.scenario.Load.ListScalesFrom(r.now)) {
		levels = append(levels, loadLevel{scale: scale})
		if r.isLightLoadLimiting {
			levels = append(levels, loadLevel{scale, true})
		}
	}
	return levels
}
