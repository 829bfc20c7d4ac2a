package importer

import (
	"maps"
	"math"
	"math/cmplx"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/phase"
)

// asymmetry is the unequal part of a bus's load and generation.
type asymmetry struct {
	// loads and generation hold the phases to the neutral, and then the pairs of phases, as asymmetricPhases names them.
	loads, generation [2 * phase.Count]complex128
	// excess raises the other phases to the worst one. Until applyPhases, the bus has it as both load and
	// generation. So the balanced solution stays that of the file, and shared ratings count the worst phase.
	excess complex128
}

var asymmetricPhases = [...]string{"a", "b", "c", "ab", "bc", "ac"}

// readAsymmetricElements adds the asymmetric loads and generators as balanced ones, and records their asymmetry.
func (r *pandapowerReader) readAsymmetricElements() {
	asymmetryByBus := map[int]*asymmetry{}
	readTable := func(table string, addPower func(index int, power complex128)) {
		r.forEachInjection(table, func(element row, index int) {
			if asymmetryByBus[index] == nil {
				asymmetryByBus[index] = &asymmetry{}
			}
			a, b := asymmetryByBus[index], &r.buses[index]
			for p, letter := range asymmetricPhases[:phase.Count] {
				earlierLoad, earlierGeneration := b.load, b.generation
				if addPower(
					index,
					element.getPower("p_"+letter+"_mw", "q_"+letter+"_mvar"),
				); element.getKeyword(
					"type",
				) == "delta" {
					p += phase.Count
				}
				a.loads[p] += b.load - earlierLoad
				a.generation[p] += b.generation - earlierGeneration
			}
		})
	}
	readTable("asymmetric_load", r.addDemand)
	readTable("asymmetric_sgen", r.addGeneration)
	for _, index := range slices.Sorted(maps.Keys(asymmetryByBus)) {
		a, b := asymmetryByBus[index], &r.buses[index]
		for first := 0; first < len(a.loads); first += phase.Count {
			loads := [phase.Count]complex128(a.loads[first:])
			a.excess += phase.Count*boundPhaseLoads(loads) - loads[0] - loads[1] - loads[2]
			if isUnequal(loads) || isUnequal([phase.Count]complex128(a.generation[first:])) {
				b.asymmetry = a
			}
		}
		if b.asymmetry != nil {
			b.load, b.generation = b.load+a.excess, b.generation+a.excess
		}
	}
}

func isUnequal(powers [phase.Count]complex128) bool {
	const minDifferenceKVA = 1e-3
	return max(cmplx.Abs(powers[0]-powers[1]), cmplx.Abs(powers[0]-powers[2])) > minDifferenceKVA
}

// boundPhaseLoads returns a power whose active part, reactive part and magnitude are each at least those of every
// phase.
func boundPhaseLoads(loads [3]complex128) complex128 {
	kvar := max(imag(loads[0]), imag(loads[1]), imag(loads[2]))
	kw := 0.0
	for _, load := range loads {
		kw = max(kw, real(load), math.Sqrt(max(0, real(load)*real(load)+imag(load)*imag(load)-kvar*kvar)))
	}
	return complex(kw, kvar)
}

// applyPhases divides the load of each asymmetric bus among its phases. If there is one, it also couples the lines.
func (c *circuit) applyPhases(network *grid.Network) {
	hasPhases := false
	for index := range network.Buses {
		record := &network.Buses[index]
		if original, exists := c.busByID[record.ID]; exists && c.buses[original].asymmetry != nil {
			c.buses[original].asymmetry.divideLoad(record)
			c.buses[original].asymmetry, hasPhases = nil, true
		}
	}
	for _, b := range c.buses {
		if b.asymmetry != nil && (b.isUpstream || b.isFused) {
			c.addNote("assumed: asymmetric load counts as its worst phase on all three, with the excess offset by "+
				"generation, at buses", b.id)
		}
	}
	if hasPhases {
		c.coupleLines(network)
	}
}

// divideLoad sets the `loads` of record. What is not asymmetric is the same on each phase.
func (a *asymmetry) divideLoad(record *grid.BusRecord) {
	load, generation := complex(record.KW, record.KVAR)-a.excess, complex(record.GenKW, record.GenKVAR)-a.excess
	for index := range a.loads {
		load, generation = load-a.loads[index], generation-a.generation[index]
	}
	record.KW, record.KVAR, record.GenKW, record.GenKVAR = 0, 0, 0, 0
	roundPower := func(value float64) float64 { return math.Round(value*1e6)/1e6 + 0 }
	for index, phases := range asymmetricPhases {
		ownLoad, ownGeneration := a.loads[index], a.generation[index]
		if index < phase.Count {
			ownLoad, ownGeneration = ownLoad+load/phase.Count, ownGeneration+generation/phase.Count
		}
		part := grid.LoadRecord{
			Phases: phases, KW: roundPower(real(ownLoad)), KVAR: roundPower(imag(ownLoad)),
			GenKW: max(0, roundPower(real(ownGeneration))), GenKVAR: roundPower(imag(ownGeneration)),
		}
		if part != (grid.LoadRecord{Phases: phases}) {
			record.Loads = append(record.Loads, part)
			record.KW, record.KVAR = roundPower(record.KW+part.KW), roundPower(record.KVAR+part.KVAR)
			record.GenKW, record.GenKVAR = roundPower(record.GenKW+part.GenKW), roundPower(record.GenKVAR+part.GenKVAR)
		}
	}
}

// coupleLines gives each line the impedance matrix of its zero sequence.
func (c *circuit) coupleLines(network *grid.Network) {
	branchByID := map[string]*branch{}
	for _, b := range c.branches {
		branchByID[b.id] = b
	}
	for index := range network.Lines {
		line := &network.Lines[index]
		if b := branchByID[line.ID]; b != nil && b.zeroSequenceRatio != 0 {
			positive := complex(line.ROhm, line.XOhm)
			mutual := positive * (b.zeroSequenceRatio - 1) / phase.Count
			line.RMatrixOhm, line.XMatrixOhm = buildMatrix(
				line.ROhm,
				real(mutual),
			), buildMatrix(
				line.XOhm,
				imag(mutual),
			)
		} else if b != nil {
			c.addNote(
				"assumed: transformers, and lines without r0_ohm_per_km and x0_ohm_per_km, have no coupling between "+
					"phases, so their neutrals have no voltage drop",
				line.ID,
			)
		}
	}
}

func buildMatrix(positive, mutual float64) [][]float64 {
	own, mutual := roundSignificant(max(0, positive+mutual)), roundSignificant(mutual)
	return [][]float64{{own, mutual, mutual}, {mutual, own, mutual}, {mutual, mutual, own}}
}
