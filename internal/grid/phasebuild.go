package grid

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"fenmark.example/fenmark/internal/phase"
)

// The range of a regulator's tap, if the file gives none.
const (
	defaultMinTap = 0.9
	defaultMaxTap = 1.1
)

// sumLoads sets the powers of r to the totals of its `loads`. A total that r lists must agree.
func (b *builder) sumLoads(e element, r *BusRecord) {
	const relativeTolerance = 1e-4
	var sums, magnitudes [4]float64
	for _, load := range r.Loads {
		b.checkNonNegative(e, "gen_kw in loads", load.GenKW)
		b.checkSigned(e, "capacitor_kvar in loads", load.CapacitorKVAR)
		for index, value := range [...]float64{load.KW, load.KVAR, load.GenKW, load.GenKVAR} {
			sums[index] += b.checkSigned(e, "a power in loads", value)
			magnitudes[index] += math.Abs(value)
		}
	}
	for index, total := range [...]*float64{&r.KW, &r.KVAR, &r.GenKW, &r.GenKVAR} {
		if *total == 0 {
			*total = sums[index]
		} else if math.Abs(*total-sums[index]) > relativeTolerance*magnitudes[index] {
			field := [...]string{"kw", "kvar", "gen_kw", "gen_kvar"}[index]
			b.problems.Addf(
				"%v: %s is %g, but its loads sum to %g; omit it or give the sum",
				e,
				field,
				*total,
				sums[index],
			)
		}
	}
}

// buildPhases sets Model.Phases. The rest of the model is valid.
func (b *builder) buildPhases(n *Network) {
	m := b.model
	m.Phases = &PhaseModel{}
	for index := range n.Sources {
		m.Phases.Sources = append(m.Phases.Sources, b.buildPhaseSource(index, n.Sources[index].SourcePhaseFields))
	}
	for index := range n.Buses {
		m.Phases.Buses = append(m.Phases.Buses, b.buildPhaseBus(index, n.Buses[index].BusPhaseFields))
	}
	for index := range n.Lines {
		m.Phases.Lines = append(m.Phases.Lines, b.buildPhaseLine(index, n.Lines[index].LinePhaseFields))
	}
	for index := range n.Switches {
		s, fields := &m.Switches[index], n.Switches[index].Conductors
		e := element{"switch", index, s.ID}
		buses := s.Buses[:]
		if s.NormallyOpen { // A tie can end on a phase that its bus lacks, and then supplies nothing on it.
			buses = nil
		}
		m.Phases.Switches = append(m.Phases.Switches, PhaseSwitch{fields, b.resolveConductors(e, fields, buses)})
		if from, to := m.Phases.Buses[s.Buses[From]].KV, m.Phases.Buses[s.Buses[To]].KV; from != to {
			b.problems.Addf("%v: joins a bus at %g kV to one at %g kV", e, from, to)
		}
	}
	if b.problems.Err() == nil {
		b.checkPhaseSupply()
	}
}

// resolveIndexes returns the phases that text names, or all if it is empty or invalid.
func (b *builder) resolveIndexes(e element, field, text string) []int {
	indexes := phase.ParseIndexes(cmp.Or(text, phase.All.String()))
	if indexes == nil {
		b.problems.Addf("%v: %s is %.80q, expected one to three of the letters a, b and c", e, field, text)
		return phase.All.ListIndexes()
	}
	return indexes
}

// resolveConductors returns the phases of a line or a switch, which each of buses must have.
func (b *builder) resolveConductors(e element, fields Conductors, buses []BusIndex) phase.Set {
	set := phase.NewSet(b.resolveIndexes(e, "phases", fields.Phases)...)
	if count := len(set.ListIndexes()); len(fields.PhaseIDs) > 0 && len(fields.PhaseIDs) != count {
		b.problems.Addf("%v: phase_ids has %d ids, expected %d", e, len(fields.PhaseIDs), count)
	}
	for _, bus := range buses {
		if present := b.model.Phases.Buses[bus].Phases; !present.Contains(set) {
			b.problems.Addf("%v: phases is %q, but bus %q has only %q", e, set, b.model.Buses[bus].ID, present)
		}
	}
	return set
}

// resolveMatrix places rows at the phases of indexes. With no rows, it returns diagonal on each of them.
func (b *builder) resolveMatrix(
	e element, field string, rows [][]float64, indexes []int, diagonal float64,
) *phase.Matrix {
	if len(rows) == 0 {
		return new(phase.NewDiagonal(phase.NewSet(indexes...), complex(diagonal, 0)))
	}
	matrix, count := &phase.Matrix{}, len(indexes)
	if len(rows) != count || slices.ContainsFunc(rows, func(row []float64) bool { return len(row) != count }) {
		b.problems.Addf("%v: %s is not %d rows of %d numbers, one for each phase", e, field, count, count)
		return matrix
	}
	for i, row := range rows {
		for j, value := range row {
			matrix[indexes[i]][indexes[j]] = complex(b.checkSigned(e, field, value), 0)
		}
	}
	return matrix
}

func (b *builder) resolveImpedance(e element, r, x [][]float64, indexes []int, rOhm, xOhm float64) phase.Matrix {
	impedance := b.resolveMatrix(e, "r_matrix_ohm", r, indexes, rOhm)
	impedance.AddScaled(b.resolveMatrix(e, "x_matrix_ohm", x, indexes, xOhm), 1i)
	for _, index := range indexes {
		b.checkNonNegative(e, "the diagonal of r_matrix_ohm", real(impedance[index][index]))
		b.checkNonNegative(e, "the diagonal of x_matrix_ohm", imag(impedance[index][index]))
	}
	return *impedance
}

func (b *builder) buildPhaseSource(index int, fields SourcePhaseFields) PhaseSource {
	source := &b.model.Sources[index]
	e := element{"source", index, source.ID}
	result := PhaseSource{Fields: fields, ImpedanceOhm: b.resolveImpedance(
		e, fields.RMatrixOhm, fields.XMatrixOhm, phase.All.ListIndexes(), source.ROhm, source.XOhm)}
	if len(fields.VoltagesPU) != 0 && len(fields.VoltagesPU) != phase.Count ||
		len(fields.AnglesDeg) != 0 && len(fields.AnglesDeg) != phase.Count {
		b.problems.Addf("%v: voltages_pu and angles_deg take three numbers each", e)
		return result
	}
	for p := range phase.Count {
		magnitude, degrees := source.VoltagePU, phase.GetNominalDegrees(p)
		if len(fields.VoltagesPU) > 0 {
			magnitude = b.checkRange(e, "voltages_pu", fields.VoltagesPU[p], 0.5, 1.5)
		}
		if len(fields.AnglesDeg) > 0 {
			degrees = b.checkRange(e, "angles_deg", fields.AnglesDeg[p], -360, 360)
		}
		result.VoltagesPU[p] = phase.NewPhasor(magnitude, degrees)
	}
	return result
}

func (b *builder) buildPhaseBus(index int, fields BusPhaseFields) PhaseBus {
	m := b.model
	bus := &m.Buses[index]
	e, segment := element{"bus", index, bus.ID}, &m.Segments[bus.Segment]
	source := segment.Source
	if source == None {
		source = m.Feeders[segment.Feeder].Source
	}
	result := PhaseBus{
		Fields: fields, Phases: phase.NewSet(b.resolveIndexes(e, "phases", fields.Phases)...),
		KV: b.checkRange(e, "kv", cmp.Or(fields.KV, m.Sources[source].KV), 0.1, 1000),
	}
	if segment.Source != None && (result.Phases != phase.All || result.KV != m.Sources[source].KV) {
		b.problems.Addf("%v: must have three phases and the kv of its source %q", e, m.Sources[source].ID)
	}
	power, generation := complex(bus.KW, bus.KVAR), complex(bus.GenKW, bus.GenKVAR)
	if indexes := result.Phases.ListIndexes(); len(fields.Loads) == 0 && (power != 0 || generation != 0) {
		count := complex(float64(len(indexes)), 0)
		for _, p := range indexes {
			result.Loads = append(
				result.Loads,
				PhaseLoad{From: p, To: None, Power: power / count, Generation: generation / count},
			)
		}
	}
	for _, r := range fields.Loads {
		indexes := phase.ParseIndexes(r.Phases)
		if len(indexes) == 0 || len(indexes) == phase.Count || !result.Phases.Contains(phase.NewSet(indexes...)) {
			b.problems.Addf("%v: a load has phases %.80q, expected one or two of %q", e, r.Phases, result.Phases)
			continue
		}
		result.Loads = append(result.Loads, PhaseLoad{
			From: indexes[0], To: append(indexes, None)[1], Power: complex(r.KW, r.KVAR),
			Generation: complex(r.GenKW, r.GenKVAR), CapacitorKVAR: r.CapacitorKVAR,
		})
	}
	return result
}

func (b *builder) buildPhaseLine(index int, fields LinePhaseFields) PhaseLine {
	m := b.model
	line := &m.Lines[index]
	e := element{"line", index, line.ID}
	result := PhaseLine{Fields: fields, Phases: b.resolveConductors(e, fields.Conductors, line.Buses[:])}
	indexes := phase.ParseIndexes(fields.Phases)
	if indexes == nil {
		indexes = phase.All.ListIndexes()
	}
	result.ImpedanceOhm = b.resolveImpedance(e, fields.RMatrixOhm, fields.XMatrixOhm, indexes, line.ROhm, line.XOhm)
	if charging := b.resolveMatrix(
		e,
		"b_matrix_us",
		fields.BMatrixUS,
		indexes,
		line.BMicroS,
	); *charging != (phase.Matrix{}) {
		result.HalfChargingS = &phase.Matrix{}
		result.HalfChargingS.AddScaled(charging, 0.5e-6i)
	}
	ratio := line.Ratio * m.Phases.Buses[line.Buses[To]].KV / m.Phases.Buses[line.Buses[From]].KV
	if ratio != 1 || len(fields.Turns) > 0 {
		result.Turns = &phase.Matrix{}
		result.Turns.AddScaled(b.resolveMatrix(e, "turns", fields.Turns, indexes, 1), complex(ratio, 0))
		if inverse, isRegular := result.Turns.Invert(result.Phases); isRegular {
			result.InverseTurns = &inverse
		}
	}
	var tapped, references phase.Set
	for number, r := range fields.Regulators {
		regulator := b.buildRegulator(element{fmt.Sprintf("regulator %d of line", number), index, line.ID}, r)
		own := phase.NewSet(regulator.Phases...)
		if regulator.Reference != None {
			references |= phase.NewSet(regulator.Reference)
		}
		if own&tapped != 0 || (own|tapped)&references != 0 || !result.Phases.Contains(own|references) {
			b.problems.Addf(
				"%v: regulator %d needs phases of the line, %q, that have no other tap",
				e,
				number,
				result.Phases,
			)
		}
		tapped, result.Regulators = tapped|own, append(result.Regulators, regulator)
	}
	return result
}

func (b *builder) buildRegulator(e element, r RegulatorRecord) Regulator {
	regulator := Regulator{
		Phases: b.resolveIndexes(e, "phases", r.Phases), Reference: None,
		MinTap:   b.checkRange(e, "min_tap", cmp.Or(r.MinTap, defaultMinTap), 0.5, 2),
		Settings: [2]*RegulatorSettings{From: &r.Forward, To: r.Reverse},
	}
	regulator.MaxTap = b.checkRange(e, "max_tap", cmp.Or(r.MaxTap, defaultMaxTap), regulator.MinTap, 2)
	regulator.Tap = b.checkRange(e, "tap", cmp.Or(r.Tap, 1), regulator.MinTap, regulator.MaxTap)
	if indexes := phase.ParseIndexes(r.ReferencePhase); len(indexes) == 1 {
		regulator.Reference = indexes[0]
	} else if r.ReferencePhase != "" {
		b.problems.Addf("%v: reference_phase is %.80q, expected a, b or c", e, r.ReferencePhase)
	}
	for _, settings := range regulator.Settings {
		if settings != nil {
			b.checkRange(e, "voltage_pu", settings.VoltagePU, 0.5, 1.5)
			b.checkRange(e, "band_pu", settings.BandPU, 0, 0.5)
			b.checkSigned(e, "r_ohm", settings.ROhm)
			b.checkSigned(e, "x_ohm", settings.XOhm)
		}
	}
	return regulator
}

// checkPhaseSupply checks that the normal state supplies every phase of every bus.
func (b *builder) checkPhaseSupply() {
	m := b.model
	isReached := make([]bool, len(m.Buses))
	var queue []BusIndex
	visitBus := func(bus BusIndex, e element, supplied phase.Set) bool {
		if isReached[bus] {
			return false
		}
		isReached[bus], queue = true, append(queue, bus)
		if needed := m.Phases.Buses[bus].Phases; !supplied.Contains(needed) {
			b.problems.Addf("bus %q: phases is %q, but %v supplies only %q", m.Buses[bus].ID, needed, e, supplied)
		}
		return true
	}
	for index := range m.Sources {
		visitBus(m.Sources[index].Bus, element{}, phase.All)
	}
	for next := 0; next < len(queue); next++ {
		bus := queue[next]
		for _, index := range m.Buses[bus].Lines {
			line, phases := &m.Lines[index], &m.Phases.Lines[index]
			e := element{"line", int(index), line.ID}
			if visitBus(line.Across(bus), e, phases.Phases) && bus == line.Buses[To] && !phases.IsReversible() {
				b.problems.Addf("%v: is supplied at to, but its turns have no inverse", e)
			}
		}
		for _, index := range m.Buses[bus].Switches {
			if s := &m.Switches[index]; !s.NormallyOpen {
				visitBus(
					s.Buses[From]+s.Buses[To]-bus,
					element{"switch", int(index), s.ID},
					m.Phases.Switches[index].Phases,
				)
			}
		}
	}
}

// IsReversible reports whether the line can supply its From bus.
func (l *PhaseLine) IsReversible() bool { return l.Turns == nil || l.InverseTurns != nil }
