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
	var sourceBuses []*bus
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
			sourceBuses = append(sourceBuses, b)
		}
	}
	e.rateSources(sourceBuses, upstream)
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
// A negative zero-sequence impedance becomes 0, so that the source is passive.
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
	if real(zero) < 0 {
		for p := range phase.Count {
			for q := range phase.Count {
				impedance[p][q] -= complex(real(zero), min(0, imag(zero))) / phase.Count
			}
		}
	}
	return impedance
}

// emitSource chooses the voltages behind the impedance that give the bus its solved voltages.
func (e *emitter) emitSource(b *bus, upstream sparse.Factorization) {
	record := grid.SourceRecord{ID: e.reserveID("source", b.parent.Name), Bus: b.name, KV: roundNumber(b.kv)}
	e.describeSubstation(b, &record)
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

// describeSubstation sets the no-load loss of the transformers at a source's bus, and notes their fixed taps.
func (e *emitter) describeSubstation(at *bus, record *grid.SourceRecord) {
	for _, b := range at.branches {
		t := b.transformer
		if t == nil || !b.isUpstream() || !b.isEnergized() {
			continue
		}
		record.NoLoadKW += roundNumber(t.noLoadLoss / 100 * t.windings[0].kva)
		if slices.ContainsFunc(t.windings, func(w winding) bool { return w.control != nil }) {
			e.addNote("assumed: substation transformers keep their taps of the normal state", b.Name)
		}
	}
}
