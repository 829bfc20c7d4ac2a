package opendss

import (
	"math"
	"math/cmplx"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/phase"
)

// groupTransformers returns the transformers of u, with those in parallel at one fixed ratio in one group.
func (u *bundle) groupTransformers() (groups [][]*branch) {
	for _, b := range u.branches {
		if b.transformer == nil {
			continue
		}
		if index := slices.IndexFunc(groups, func(group []*branch) bool { return group[0].isParallelTo(b) }); index >= 0 {
			groups[index] = append(groups[index], b)
		} else {
			groups = append(groups, []*branch{b})
		}
	}
	return groups
}

// isParallelTo reports that two transformers have the same coils, at the same voltages and with no control.
func (b *branch) isParallelTo(other *branch) bool {
	if b.transformer.phaseCount != other.transformer.phaseCount || len(b.terminals) != len(other.terminals) {
		return false
	}
	for index, t := range b.terminals {
		otherIndex := other.findTerminal(t.bus)
		own, its := b.transformer.windings[index], other.transformer.windings[otherIndex]
		if own.kv != its.kv || own.tap != its.tap || own.control != nil || its.control != nil {
			return false
		}
		for unit := range b.transformer.phaseCount {
			if b.getCoilNodes(index, unit) != other.getCoilNodes(otherIndex, unit) {
				return false
			}
		}
	}
	return true
}

// combineTransformers returns the leakage of transformers in parallel, and the flow that fills the first of them.
func combineTransformers(parallel []*branch) (leakage complex128, ratingKVA float64) {
	var admittance complex128
	for _, b := range parallel {
		admittance += 1 / b.transformer.getLeakage(0, 1)
	}
	ratingKVA = math.Inf(1)
	for _, b := range parallel {
		t := b.transformer
		ratingKVA = min(ratingKVA, t.getWindingRatingKVA(1)*cmplx.Abs(admittance*t.getLeakage(0, 1)))
	}
	return 1 / admittance, ratingKVA
}

// mergeTransformer adds a transformer or a regulator on a feeder, with those in parallel, to u, which has its lines.
func (e *emitter) mergeTransformer(u *bundle, parallel []*branch) {
	b, t := parallel[0], parallel[0].transformer
	from, to := b.findTerminal(u.ends[grid.From]), b.findTerminal(u.ends[grid.To])
	if len(t.windings) > 2 || from == to {
		e.reportObject(b.Object, "a transformer on a feeder must have two windings, on different buses")
		return
	}
	w := &t.windings[to]
	toVolts := t.getRatedVolts(to) * w.tap
	leakage, ratingKVA := combineTransformers(parallel)
	ratio, impedance := toVolts/(t.getRatedVolts(from)*t.windings[from].tap), leakage*complex(toVolts*toVolts, 0)
	for _, other := range parallel[1:] {
		e.addNote("assumed: transformers in parallel are one, rated at the flow that fills the first", other.Name)
	}
	isDelta := t.phaseCount == 3 && (w.isDelta || b.getCoilNodes(to, 0)[1] != 0)
	isRegulated := w.control != nil && !isDelta
	if isRegulated {
		ratio /= w.tap
	} else if w.control != nil || t.windings[from].control != nil {
		e.addNote("assumed: regulators on a delta winding keep their taps of the normal state", b.Name)
	}
	var ownPhases []int
	reference := grid.None
	for unit := range t.phaseCount {
		input, output := b.getCoilNodes(from, unit), b.getCoilNodes(to, unit)
		addTurns := func(node int, factor float64) {
			for end, sign := range [2]float64{1, -1} {
				if isPhase(input[end]) && isPhase(node) {
					u.turns[node-1][input[end]-1] += complex(sign*factor, 0)
				}
			}
		}
		if output[0] == 0 || !isDelta && output[1] != 0 && u.isCommonNode(b, to, output[0]) {
			slices.Reverse(input[:])
			slices.Reverse(output[:])
		}
		p := output[0] - 1
		if isPhase(output[0]) && u.names[p] != "" {
			e.reportObject(b.Object, "is in parallel with %s, which is supported only for transformers "+
				"with the same connection, kvs and taps, and no RegControl", u.names[p])
			return
		}
		if !isPhase(output[0]) || !isDelta && output[1] != 0 && input != output {
			e.reportObject(
				b.Object,
				"this connection, such as an open wye to an open delta, is not supported on a feeder: "+
					"nodes %v to nodes %v",
				input,
				output,
			)
			return
		}
		u.names[p], u.phases, ownPhases = b.Name, u.phases|phase.NewSet(p), append(ownPhases, p)
		switch {
		case isDelta: // With no zero sequence, each phase has a third of the difference of its two coils' voltages.
			addTurns(output[0], ratio/3)
			addTurns(output[1], -ratio/3)
			u.impedance[p][p] = impedance / 3
		case output[1] != 0: // One unit of an open delta adds its voltage to that of the common phase.
			reference = output[1] - 1
			u.turns[p][reference], u.turns[reference][reference] = 1, 1
			u.phases |= phase.NewSet(reference)
			fallthrough
		default:
			addTurns(output[0], ratio)
			u.impedance[p][p] = impedance
		}
		for _, member := range parallel {
			m := member.transformer
			tapVolts := m.getRatedVolts(1) * m.windings[1].tap
			e.addAdmittance(member.terminals[1].bus, member.getCoilNodes(1, unit),
				complex(m.noLoadLoss, -m.magnetizing)*complex(m.getUnitVA()/100/(tapVolts*tapVolts), 0))
		}
	}
	ratingA := 1000 * ratingKVA / float64(t.phaseCount) / t.getRatedVolts(to)
	if isDelta {
		ratingA = 1000 * ratingKVA / phase.Count / convertToNeutralVolts(w.kv)
	}
	if u.ratingA = min(u.ratingA, ratingA); isRegulated {
		u.regulators = append(u.regulators, e.describeRegulator(w, u.ends[grid.To], ownPhases, reference))
	}
}

// isCommonNode reports whether another branch of u uses that node of the bus at a terminal of b.
func (u *bundle) isCommonNode(b *branch, terminalIndex, node int) bool {
	at := b.terminals[terminalIndex].bus
	return slices.ContainsFunc(u.branches, func(other *branch) bool {
		return other != b && slices.Contains(other.terminals[other.findTerminal(at)].nodes, node)
	})
}

func (e *emitter) describeRegulator(w *winding, at *bus, phases []int, reference int) grid.RegulatorRecord {
	r, baseVolts := w.control, convertToNeutralVolts(at.kv)
	record := grid.RegulatorRecord{
		Phases: phase.FormatIndexes(slices.Concat(phases[r.unit:], phases[:r.unit])...),
		Tap: roundNumber(
			w.tap,
		),
		MinTap: min(w.minTap, roundNumber(w.tap)),
		MaxTap: max(w.maxTap, roundNumber(w.tap)),
	}
	if reference != grid.None {
		record.ReferencePhase, baseVolts = phase.FormatIndexes(reference), 1000*at.kv
	}
	describeSettings := func(isReverse bool) grid.RegulatorSettings {
		_, _, compensation := e.measureRegulator(r, isReverse)
		toPU := r.numbers["ptratio"] / baseVolts
		return grid.RegulatorSettings{
			VoltagePU: roundNumber(r.getSetting("vreg", isReverse) * toPU),
			BandPU:    roundNumber(max(r.getSetting("band", isReverse)*toPU, w.getTapStep())),
			ROhm:      roundNumber(real(compensation)), XOhm: roundNumber(imag(compensation)),
			LimitPU: roundNumber(r.numbers["vlimit"] * toPU),
		}
	}
	if record.Forward = describeSettings(false); r.isReversible && !r.isNeutralInReverse {
		record.Reverse = new(describeSettings(true))
	}
	if e.isInReverseFlow(r) {
		e.addNote("warning: generation reverses the flow through regulators that then use their reverse settings; "+
			"the network uses the forward ones, as when that generation is off, so its normal voltages differ", r.Name)
	}
	if r.remote != nil {
		e.addNote(
			"assumed: regulators of a remote bus compensate for its drop of the normal state, in proportion to their current",
			r.Name,
		)
	}
	return record
}
