package limits

import (
	"math"
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// A regulator or a capacitor is sized for the load around it, so most such feeders would exceed the maximum voltage
// under some set of opens. That limit therefore covers only the switches that may be open: each outcome of those is
// solved exactly. journal/bugs/no-overvoltage-limit.md has the alternatives.

// maxOutcomeCount bounds the outcomes of one check. A plan with more closes is made in several rounds.
const maxOutcomeCount = 32

// voltageCases holds the buffers of findHighVoltage.
type voltageCases struct {
	flow
	// lowestByBus holds each bus's lowest voltage, in pu, in the outcomes so far.
	lowestByBus  map[grid.BusIndex]float64
	hasException bool
	totalWork    int // see Assessment.Work
}

// findPossibleHighVoltage returns the highest voltage that any opens could cause, if that is above the maximum.
// It needs a worst-case solution.
func (f *flow) findPossibleHighVoltage() (highest measurement) {
	limit2 := f.model.MaxVoltagePU * f.model.MaxVoltagePU * f.source.KV * f.source.KV
	for i := range f.nodes {
		if n := &f.nodes[i]; (f.sourceVoltage2+n.rise2)*n.busRatio*n.busRatio > limit2 {
			limit2 = (f.sourceVoltage2 + n.rise2) * n.busRatio * n.busRatio
			highest = f.measure(int32(i), HighVoltage)
			highest.value = math.Sqrt(limit2) / f.source.KV
		}
	}
	return highest
}

// listHighVoltages returns the buses above the maximum voltage. With a feeder other than None, only its own count.
func (f *flow) listHighVoltages(feeder grid.FeederIndex) (excesses []measurement) {
	for i := range f.nodes {
		m := f.measure(int32(i), HighVoltage)
		if m.isWorse(m.value, m.limit) && (feeder == grid.None || f.nodes[i].feeder == feeder) {
			excesses = append(excesses, m)
		}
	}
	return excesses
}

// findHighVoltage returns a bus that a close of s takes above the maximum voltage at some scale of the forecast.
// The result's Kind is 0 if there is none. c.possibleHighVoltage must be set.
func (c *Checker) findHighVoltage(s State, feeder grid.FeederIndex, peakScale float64) Violation {
	in, cases := c.getCaseScope(feeder), &c.voltageCases
	cases.buildTree(c.model, s.IsClosed, s.LoadScale, in)
	cases.hasException, cases.totalWork = false, cases.work
	outcomes := cases.listOutcomes(s)
	if len(outcomes) > maxOutcomeCount {
		return c.possibleHighVoltage
	}
	scales := s.ForecastScales()
	if len(scales) == 0 {
		scales = []float64{peakScale}
	}
	checkScales := func(indexes []int) (violation Violation) {
		for i := 0; i < len(indexes) && violation.Kind == 0 && len(outcomes) > 1; i++ {
			scale := scales[indexes[i]]
			if violation = c.checkOutcomes(s, in, outcomes, scale, false); violation.Kind == 0 && c.flow.hasSupport {
				violation = c.checkOutcomes(s, in, outcomes, scale, true)
			}
		}
		return violation
	}
	violation := checkScales(slices.Compact([]int{0, len(scales) - 1}))
	if violation.Kind == 0 && cases.hasException && len(scales) > 2 {
		violation = checkScales(sampleScales(scales))
	}
	return violation
}

// listOutcomes returns the distinct subtrees of the present tree that the switches of s.MayBeOpen allow. Each is given
// by those of them that are closed, and follows its subsets. It stops once it has more than maxOutcomeCount.
func (f *flow) listOutcomes(s State) [][]grid.SwitchIndex {
	outcomes := [][]grid.SwitchIndex{nil}
	// nearest holds, by node, the last switch on its supply path that may be open.
	nearest := slices.Repeat([]grid.SwitchIndex{grid.None}, len(f.nodes))
	for i := 1; i < len(f.nodes) && len(outcomes) <= maxOutcomeCount; i++ {
		n := &f.nodes[i]
		sw, above := grid.SwitchIndex(n.branch.index), nearest[n.parent]
		if nearest[i] = above; n.branch.kind != SwitchRating || !s.MayBeOpen(sw) {
			continue
		}
		nearest[i] = sw
		for _, outcome := range outcomes {
			if above == grid.None || slices.Contains(outcome, above) {
				outcomes = append(outcomes, append(slices.Clip(outcome), sw))
			}
		}
	}
	return outcomes
}

// checkOutcomes solves each of outcomes at one forecast scale. With isAmplified, each segment that supplies power
// has its measured and cold load. A bus that was already above the maximum is no violation unless a close raises it.
func (c *Checker) checkOutcomes(
	s State, in scope, outcomes [][]grid.SwitchIndex, scale float64, isAmplified bool,
) Violation {
	getScale := func(index grid.SegmentIndex) float64 {
		if segment := &c.model.Segments[index]; isAmplified && (segment.KW < 0 || segment.KVAR < 0) {
			return nearState{s, scale}.LoadScale(index)
		}
		return scale
	}
	cases := &c.voltageCases
	cases.lowestByBus = map[grid.BusIndex]float64{}
	for index, closed := range outcomes {
		cases.buildTree(c.model, func(sw grid.SwitchIndex) bool {
			return s.IsClosed(sw) && (!s.MayBeOpen(sw) || slices.Contains(closed, sw))
		}, getScale, in)
		isSolved := cases.solve(false) && len(cases.collapsed) == 0
		if cases.totalWork += cases.work; !isSolved {
			return c.possibleHighVoltage
		}
		for i := range cases.nodes {
			n, m := &cases.nodes[i], cases.measure(int32(i), HighVoltage)
			earlier, wasSupplied := cases.lowestByBus[n.bus]
			if index == 0 || wasSupplied && m.value < earlier {
				cases.lowestByBus[n.bus] = m.value
			}
			if index == 0 || !m.isWorse(m.value, max(m.limit, earlier)) {
				continue
			}
			if normal, isExcepted := c.getNormalHighVoltages(n.segment, scale)[m.element]; isExcepted {
				if cases.hasException, m.limit = true, normal; isAmplified || !m.isWorse(m.value, normal) {
					continue
				}
			}
			return cases.describeExcess(m)
		}
	}
	return Violation{}
}

// getNormalHighVoltages returns the cached voltages above the maximum on the normal source of segment, in the normal
// state.
func (c *Checker) getNormalHighVoltages(segment grid.SegmentIndex, scale float64) map[element]float64 {
	source := c.getSegmentSource(segment)
	normal, f := c.getNormalExcesses(source, scale), &c.normalFlow
	if normal.highVoltages == nil {
		normal.highVoltages = map[element]float64{}
		f.buildTree(c.model, c.isNormallyClosed, newConstantScale(scale), scope{source: source, feeder: grid.None})
		if f.solve(false) {
			for _, m := range f.listHighVoltages(grid.None) {
				normal.highVoltages[m.element] = m.value
			}
		}
	}
	return normal.highVoltages
}
