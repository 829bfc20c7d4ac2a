package importer

import (
	"maps"
	"math"
	"math/cmplx"
	"slices"
)

// readAsymmetricElements adds the asymmetric loads and generators as balanced ones. The limits count gross load, so
// each bus also gets the load that raises its other phases to its worst one, and as much generation.
// The load flow of the normal state, which nets generation off, stays that of the file.
func (r *pandapowerReader) readAsymmetricElements() {
	phaseLoadsByBus := map[int][3]complex128{}
	readTable := func(table string, addPower func(index int, power complex128)) {
		r.forEachInjection(table, func(element row, index int) {
			phaseLoads := phaseLoadsByBus[index]
			for i, phase := range []string{"a", "b", "c"} {
				earlierLoad := r.buses[index].load
				addPower(index, element.getPower("p_"+phase+"_mw", "q_"+phase+"_mvar"))
				phaseLoads[i] += r.buses[index].load - earlierLoad
			}
			phaseLoadsByBus[index] = phaseLoads
		})
	}
	readTable("asymmetric_load", r.addDemand)
	readTable("asymmetric_sgen", r.addGeneration)
	for _, index := range slices.Sorted(maps.Keys(phaseLoadsByBus)) {
		const minExcessKVA = 1e-3
		b, loads := &r.buses[index], phaseLoadsByBus[index]
		if excess := 3*boundPhaseLoads(loads) - loads[0] - loads[1] - loads[2]; cmplx.Abs(excess) > minExcessKVA {
			b.load, b.generation = b.load+excess, b.generation+excess
			r.addNote(
				"assumed: asymmetric load counts as its worst phase on all three, with the excess offset by generation, at buses",
				b.id,
			)
		}
	}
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
