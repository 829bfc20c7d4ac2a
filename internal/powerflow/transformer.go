package powerflow

import (
	"math/cmplx"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/phase"
)

// tapSetting selects one of the taps that a regulator could have. Taps are continuous, so that a result
// is continuous in the load. The band is wider than a step, so the lowest and the highest enclose the real tap.
type tapSetting uint8

const (
	// expectedTaps moves each tap from its listed value only as far as its band requires.
	expectedTaps tapSetting = iota
	// lowestTaps and highestTaps hold each regulated voltage at that edge of its band. A regulator
	// that is supplied in reverse and has no settings for that is at the end of its range.
	lowestTaps
	highestTaps
)

// transformer is the state of a line with turns or regulators.
type transformer struct {
	line *grid.PhaseLine
	// taps is parallel to line.Regulators.
	taps [phase.Count]float64
}

func (t *transformer) hasRegulator() bool { return len(t.line.Regulators) > 0 }

func isTransformer(line *grid.PhaseLine) bool { return line.Turns != nil || len(line.Regulators) > 0 }

func (t *transformer) resetTaps() {
	for index := range t.line.Regulators {
		t.taps[index] = t.line.Regulators[index].Tap
	}
}

// computeLineDrop returns the voltage of current across the impedance of line.
func computeLineDrop(line *grid.PhaseLine, current *phase.Vector) (drop phase.Vector) {
	indexes := line.Phases.ListIndexes()
	for _, p := range indexes {
		for _, q := range indexes {
			drop[p] += scaleComplex(line.ImpedanceOhm[p][q]*current[q], 1e-3)
		}
	}
	return drop
}

// addCharging adds the current of half the line's charging at voltage.
func addCharging(current *phase.Vector, line *grid.PhaseLine, voltage *phase.Vector) {
	if line.HalfChargingS == nil {
		return
	}
	indexes := line.Phases.ListIndexes()
	for _, p := range indexes {
		for _, q := range indexes {
			current[p] += computeShuntCurrent(1e3*imag(line.HalfChargingS[p][q]), voltage[q])
		}
	}
}

// buildTapMatrix returns the voltages behind the taps in terms of those before them, or the inverse of that.
func (t *transformer) buildTapMatrix(isInverse bool) phase.Matrix {
	matrix := phase.NewDiagonal(t.line.Phases, 1)
	for index := range t.line.Regulators {
		regulator, tap := &t.line.Regulators[index], complex(t.taps[index], 0)
		if isInverse {
			tap = 1 / tap
		}
		for _, p := range regulator.Phases {
			if matrix[p][p] = tap; regulator.Reference != grid.None {
				matrix[p][regulator.Reference] = 1 - tap
			}
		}
	}
	return matrix
}

// transformVoltage takes the voltage at the ideal windings' suppliedSide to their other side.
func (t *transformer) transformVoltage(voltage phase.Vector, suppliedSide grid.Side) phase.Vector {
	taps := t.buildTapMatrix(suppliedSide == grid.To)
	if suppliedSide == grid.From && t.line.Turns != nil {
		voltage = t.line.Turns.Multiply(&voltage)
	}
	if voltage = taps.Multiply(&voltage); suppliedSide == grid.To && t.line.Turns != nil {
		voltage = t.line.InverseTurns.Multiply(&voltage)
	}
	return voltage
}

// transformCurrent returns the current at the ideal windings' suppliedSide, from that at their other side.
func (t *transformer) transformCurrent(current phase.Vector, suppliedSide grid.Side) phase.Vector {
	taps := t.buildTapMatrix(suppliedSide == grid.To)
	if suppliedSide == grid.To && t.line.Turns != nil {
		current = t.line.InverseTurns.MultiplyTransposed(&current)
	}
	if current = taps.MultiplyTransposed(&current); suppliedSide == grid.From && t.line.Turns != nil {
		current = t.line.Turns.MultiplyTransposed(&current)
	}
	return current
}

// getImpedanceVoltages returns the voltages at the two ends of the series impedance of n.
func (t *transformer) getImpedanceVoltages(n *phaseNode, upstream *phase.Vector) (near, far phase.Vector) {
	if n.suppliedSide == grid.From {
		return t.transformVoltage(*upstream, grid.From), n.voltage
	}
	return *upstream, t.transformVoltage(n.voltage, grid.From)
}

// referCurrent is the backward sweep's step from n to parent.
func (t *transformer) referCurrent(n, parent *phaseNode) {
	near, far := t.getImpedanceVoltages(n, &parent.voltage)
	if n.suppliedSide == grid.To {
		n.current = t.transformCurrent(n.current, grid.To)
	}
	addCharging(&n.current, t.line, &far)
	sent := n.current
	if addCharging(&sent, t.line, &near); n.suppliedSide == grid.From {
		sent = t.transformCurrent(sent, grid.From)
	}
	addVector(&parent.current, &sent)
}

func (t *transformer) computeVoltage(n *phaseNode, voltage phase.Vector) phase.Vector {
	if n.suppliedSide == grid.From {
		voltage = t.transformVoltage(voltage, grid.From)
	}
	for p, drop := range computeLineDrop(t.line, &n.current) {
		voltage[p] -= drop
	}
	if n.suppliedSide == grid.To {
		voltage = t.transformVoltage(voltage, grid.To)
	}
	return voltage
}

// regulateVoltage is the forward sweep's step to n. It moves the taps for the present current, and returns the voltage.
func (t *transformer) regulateVoltage(n *phaseNode, upstream *phase.Vector, setting tapSetting) phase.Vector {
	voltage, current := t.computeVoltage(n, *upstream), n.current
	if !t.hasRegulator() {
		return voltage
	}
	if n.suppliedSide == grid.To {
		current = t.transformCurrent(current, grid.From)
	}
	for index := range t.line.Regulators {
		regulator := &t.line.Regulators[index]
		tap := selectTap(regulator, t.taps[index], n, &voltage, &current, setting)
		t.taps[index] = min(max(tap, regulator.MinTap), regulator.MaxTap)
	}
	return t.computeVoltage(n, *upstream)
}

// selectTap returns the next estimate of a regulator's tap, given what the present one delivers to n.
func selectTap(
	r *grid.Regulator,
	tap float64,
	n *phaseNode,
	voltage, current *phase.Vector,
	setting tapSetting,
) float64 {
	settings := r.Settings[n.suppliedSide]
	if settings == nil {
		return [...]float64{expectedTaps: r.Tap, lowestTaps: r.MaxTap, highestTaps: r.MinTap}[setting]
	}
	terminal, baseKV := voltage[r.Phases[0]], n.neutralKV
	if r.Reference != grid.None {
		terminal, baseKV = terminal-voltage[r.Reference], n.bus.KV
	}
	// The gain is the factor by which the tap multiplies the voltage, in the direction of the supply.
	convertGain := func(value float64) float64 {
		if n.suppliedSide == grid.To {
			return 1 / value
		}
		return value
	}
	gain, terminalPU := convertGain(tap), cmplx.Abs(terminal)/baseKV
	measuredPU := cmplx.Abs(terminal-complex(settings.ROhm/1000, settings.XOhm/1000)*current[r.Phases[0]]) / baseKV
	findGain := func(offsetPU float64) float64 {
		return gain * (1 + (settings.VoltagePU+offsetPU-measuredPU)/terminalPU)
	}
	lowest, highest := findGain(-settings.BandPU/2), findGain(settings.BandPU/2)
	expected := min(max(convertGain(r.Tap), lowest), highest)
	selected := [...]float64{expectedTaps: expected, lowestTaps: lowest, highestTaps: highest}[setting]
	if settings.LimitPU != 0 {
		selected = min(selected, gain*settings.LimitPU/terminalPU)
	}
	return convertGain(max(selected, collapsePU))
}
