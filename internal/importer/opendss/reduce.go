package opendss

import (
	"math"
	"math/cmplx"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/importer/sparse"
	"fenmark.example/fenmark/internal/phase"
)

func (b *branch) touchesRole(role busRole) bool {
	return slices.ContainsFunc(b.terminals, func(t terminal) bool { return t.bus.role == role })
}

func (b *branch) isUpstream() bool { return b.injected != nil || b.touchesRole(roleUpstream) }

// sumPhaseCurrents returns the current from each phase of a bus into the branches that isSelected accepts.
func (c *circuit) sumPhaseCurrents(at *bus, isSelected func(*branch) bool) (currents phase.Vector) {
	for _, b := range at.branches {
		for index, t := range b.terminals {
			if t.bus != at || !isSelected(b) {
				continue
			}
			for conductor, current := range c.computeCurrents(b, index) {
				if node := t.nodes[conductor]; isPhase(node) {
					currents[node-1] += current
				}
			}
		}
	}
	return currents
}

func (e *emitter) emitSources() {
	matrix := e.buildMatrix((*branch).isUpstream)
	for _, s := range e.shunts {
		if s.isNeutralGrounding() {
			s.addToMatrix(matrix)
		}
	}
	for index := range matrix {
		if matrix[index][index] == 0 {
			matrix.AddEntry(index, index, 1)
		}
	}
	upstream := matrix.FactorMatrix()
	for _, b := range e.supplied {
		if b.role == roleSource && b.getPhases() != phase.All {
			e.reportObject(
				b.parent.Object,
				"supplies only phases %q of bus %s, but a source needs three",
				b.getPhases(),
				b.name,
			)
		} else if b.role == roleSource {
			e.emitSource(b, upstream)
		}
	}
	for _, b := range e.branches {
		for _, t := range b.terminals {
			if b.isUpstream() && b.isEnergized() && t.bus.role != roleSource && t.bus.role != roleUpstream {
				e.reportObject(b.Object, "is a second supply of bus %s; open a switch between the two", t.bus.name)
			}
		}
	}
}

// computeSourceImpedance returns the impedance of the network above a source's bus. An ungrounded
// source carries no zero-sequence current, so that sequence gets the impedance of the others.
func computeSourceImpedance(b *bus, upstream sparse.Factorization) (impedance phase.Matrix) {
	const ungroundedRatio = 100
	var positive, zero complex128
	for p := range phase.Count {
		column := upstream.GetInverseColumn(b.getIndex(p + 1))
		for q := range phase.Count {
			impedance[q][p] = column[b.getIndex(q+1)]
			zero += impedance[q][p] / phase.Count
			positive += impedance[q][p] * phase.NewPhasor(
				1.0/phase.Count,
				phase.GetNominalDegrees(p)-phase.GetNominalDegrees(q),
			)
		}
	}
	if cmplx.Abs(zero) > ungroundedRatio*cmplx.Abs(positive) {
		return phase.NewDiagonal(phase.All, complex(max(0, real(positive)), max(0, imag(positive))))
	}
	return impedance
}

// emitSource chooses the voltages behind the impedance that give the bus its solved voltages.
func (e *emitter) emitSource(b *bus, upstream sparse.Factorization) {
	record := grid.SourceRecord{ID: e.reserveID("source", b.parent.Name), Bus: b.name, KV: roundNumber(b.kv)}
	e.rateSource(b, &record)
	impedance, currents := computeSourceImpedance(b, upstream), e.sumPhaseCurrents(b, (*branch).isUpstream)
	var voltages phase.Vector
	for p := range phase.Count {
		voltages[p] = e.getVolts(b, [2]int{p + 1})
		currents[p] = cmplx.Conj(complex(1000*record.NoLoadKW/phase.Count, 0)/voltages[p]) - currents[p]
	}
	var firstDegrees float64
	for p, drop := range impedance.Multiply(&currents) {
		volts, radians := cmplx.Polar(voltages[p] + drop)
		if p == 0 {
			firstDegrees = radians * 180 / math.Pi
		}
		record.VoltagesPU = append(record.VoltagesPU, roundNumber(volts/convertToNeutralVolts(b.kv)))
		record.AnglesDeg = append(record.AnglesDeg, roundNumber(math.Remainder(radians*180/math.Pi-firstDegrees, 360)))
	}
	record.VoltagePU = slices.Min(record.VoltagesPU)
	record.ROhm, record.XOhm, record.RMatrixOhm, record.XMatrixOhm = formatImpedance(&impedance, phase.All)
	e.network.Sources = append(e.network.Sources, record)
}

// rateSource sets the rating to the total power that fills the first of the bus's substation transformers.
func (e *emitter) rateSource(at *bus, record *grid.SourceRecord) {
	totalKVA, highestLoading, nameplateKVA := 0.0, 0.0, 0.0
	for _, b := range at.branches {
		t := b.transformer
		if t == nil || !b.isUpstream() || !b.isEnergized() {
			continue
		}
		index := slices.IndexFunc(b.terminals, func(t terminal) bool { return t.bus == at })
		kva, ratingKVA := cmplx.Abs(
			e.computePower(b, index),
		), t.getRatingKVA()*min(
			1,
			t.windings[index].kva/t.windings[0].kva,
		)
		totalKVA, highestLoading, nameplateKVA = totalKVA+kva, max(
			highestLoading,
			kva/ratingKVA,
		), nameplateKVA+ratingKVA
		record.NoLoadKW += roundNumber(t.noLoadLoss / 100 * t.windings[0].kva)
		if slices.ContainsFunc(t.windings, func(w winding) bool { return w.control != nil }) {
			e.addNote("assumed: substation transformers keep their taps of the normal state", b.Name)
		}
	}
	const minLoading = 0.01
	if record.RatingKVA = nameplateKVA; highestLoading > minLoading {
		record.RatingKVA = roundNumber(totalKVA / highestLoading)
	} else if nameplateKVA == 0 {
		e.addNote("assumed: sources without a rating are unlimited", record.ID)
	}
}

// foldSecondaries replaces each service transformer, and all below it, with the power that it draws in the solution.
func (e *emitter) foldSecondaries() {
	isVisited := map[*bus]bool{}
	for _, first := range e.supplied {
		if first.role != roleSecondary || isVisited[first] {
			continue
		}
		primary, members, isService := first.getSupplyingBus(), []*bus{first}, map[*branch]bool{}
		var generation complex128
		isVisited[first] = true
		for next := 0; next < len(members); next++ {
			for _, s := range members[next].shunts {
				_, own := s.splitPower()
				generation += own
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
						e.reportObject(
							b.Object,
							"joins buses %s and %s through a secondary network, which is not supported",
							primary.name,
							t.bus.name,
						)
					}
				}
			}
		}
		e.addServiceLoad(primary, e.sumPhaseCurrents(primary, func(b *branch) bool { return isService[b] }), generation)
		e.addNote("assumed: service transformers and all below them are constant loads, with their losses, "+
			"and have no limits of their own", first.parent.Name)
	}
}

// addServiceLoad adds loads that draw currents, net of generation. They lie between phases if no current returns.
func (e *emitter) addServiceLoad(b *bus, currents phase.Vector, generation complex128) {
	const maxDeltaResidual = 1e-3
	var phases []int
	largest := 0.0
	for p, current := range currents {
		if current != 0 {
			phases, largest = append(phases, p), max(largest, cmplx.Abs(current))
		}
	}
	isDelta := len(phases) > 1 && cmplx.Abs(currents[0]+currents[1]+currents[2]) < maxDeltaResidual*largest
	count := len(phases)
	if isDelta && count == 2 {
		count = 1
	}
	for index, p := range phases[:count] {
		pair, current, share := [2]int{p + 1}, currents[p], generation/complex(float64(count), 0)
		if q := phases[(index+1)%len(phases)]; isDelta {
			pair[1], current = q+1, (currents[p]-currents[q])/complex(float64(len(phases)), 0)
		}
		load := e.getVolts(b, pair)*cmplx.Conj(current)/1000 + share
		// Generation that is unequal among the phases must not leave a negative load.
		surplus := complex(max(0, -real(load)), 0)
		e.addLoad(b, pair, load+surplus, share+surplus)
	}
}
