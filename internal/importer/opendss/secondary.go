package opendss

import (
	"math/cmplx"
	"slices"

	"fenmark.example/fenmark/internal/phase"
)

// solveWithoutSecondaryGeneration returns the circuit with the generation below the service transformers off, and
// with all other buses at their solved voltages. It returns nil if that has no solution.
func (c *circuit) solveWithoutSecondaryGeneration() *circuit {
	// holdingSiemens ties a node to its solved voltage.
	const holdingSiemens = 1e9
	gross, hasGeneration := *c, false
	gross.shunts, gross.voltages = nil, slices.Clone(c.voltages)
	for _, s := range c.shunts {
		if load, generation := s.splitPower(); s.bus.role == roleSecondary && generation != 0 {
			s = new(*s)
			s.power, hasGeneration = load, true
		}
		gross.shunts = append(gross.shunts, s)
	}
	if !hasGeneration {
		return c
	}
	matrix, sources := c.buildCircuitMatrix(), c.listSourceCurrents()
	for _, b := range c.supplied {
		for index := b.offset; index < b.offset+len(b.nodes) && b.role != roleSecondary; index++ {
			matrix.AddEntry(index, index, holdingSiemens)
			sources[index] += holdingSiemens * c.voltages[index]
		}
	}
	if !gross.iterateFromSources(matrix.FactorMatrix(), sources) {
		return nil
	}
	return &gross
}

// foldSecondaries replaces each service transformer, and all below it, with the power that it draws in the solution.
func (e *emitter) foldSecondaries() {
	gross := e.solveWithoutSecondaryGeneration()
	if gross == nil {
		e.problems.Addf("the load below a service transformer has no solution once its generation drops off; " +
			"check the sizes of the service transformers that have generation")
		return
	}
	isVisited := map[*bus]bool{}
	for _, first := range e.supplied {
		if first.role != roleSecondary || isVisited[first] {
			continue
		}
		primary, members, isService := first.getSupplyingBus(), []*bus{first}, map[*branch]bool{}
		isVisited[first] = true
		for next := 0; next < len(members); next++ {
			for _, s := range members[next].shunts {
				e.getRecord(primary).Customers += s.customers
			}
			for _, b := range members[next].branches {
				for _, t := range b.terminals {
					switch {
					case !b.isEnergized() || isVisited[t.bus]:
					case t.bus.role == roleSecondary:
						isVisited[t.bus], members = true, append(members, t.bus)
					case t.bus == primary:
						isService[b] = true
					default:
						e.reportObject(b.Object, "joins buses %s and %s through a secondary network, "+
							"which is not supported", primary.name, t.bus.name)
					}
				}
			}
		}
		isSelected := func(b *branch) bool { return isService[b] }
		e.addServiceLoad(primary, e.sumPhaseCurrents(primary, isSelected), gross.sumPhaseCurrents(primary, isSelected))
		e.addNote("assumed: service transformers and all below them are constant loads, with their losses, "+
			"and have no limits of their own", first.parent.Name)
	}
}

// addServiceLoad adds loads that draw the currents net with their generation, and at least the power of the currents
// gross without it. They lie between phases if no current returns.
func (e *emitter) addServiceLoad(b *bus, net, gross phase.Vector) {
	const maxDeltaResidual = 1e-3
	var phases []int
	largest := 0.0
	for p := range net {
		if amps := max(cmplx.Abs(net[p]), cmplx.Abs(gross[p])); amps != 0 {
			phases, largest = append(phases, p), max(largest, amps)
		}
	}
	residual := max(cmplx.Abs(net[0]+net[1]+net[2]), cmplx.Abs(gross[0]+gross[1]+gross[2]))
	isDelta, count := len(phases) > 1 && residual < maxDeltaResidual*largest, len(phases)
	if isDelta && count == 2 {
		count = 1
	}
	for index, p := range phases[:count] {
		computePower := func(currents phase.Vector) (pair [2]int, power complex128) {
			pair, current := [2]int{p + 1}, currents[p]
			if q := phases[(index+1)%len(phases)]; isDelta {
				pair[1], current = q+1, (currents[p]-currents[q])/complex(float64(len(phases)), 0)
			}
			return pair, e.getVolts(b, pair) * cmplx.Conj(current) / 1000
		}
		pair, netPower := computePower(net)
		_, grossPower := computePower(gross)
		// Generation can raise the power of a phase, and a winding can feed one phase from the others.
		load := complex(max(real(grossPower), real(netPower), 0), max(imag(grossPower), imag(netPower)))
		e.addLoad(b, pair, load, load-netPower)
	}
}
