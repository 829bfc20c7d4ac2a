package powerflow

const (
	// tolerancePU is the largest voltage change in the sweep that ends the iteration.
	tolerancePU = 1e-9
	// maxSweepCount is reached only close to voltage collapse.
	maxSweepCount = 100
	// collapsePU is a voltage that no physical solution goes below.
	collapsePU = 0.2
)

// phasor holds one node's values in per unit of 1 kVA and the source's kV.
type phasor struct {
	voltage complex128
	// current flows through the series impedance from the parent.
	current   complex128
	power     complex128
	impedance complex128
	// susceptance is the shunt at the bus; halfCharging is the supplying line's part of it.
	susceptance  float64
	halfCharging float64
	scale        float64
	// The values above are referred to the source's side of any ratios. The actual voltage is
	// voltage times busRatio, and the actual current is current over branchRatio.
	busRatio, branchRatio float64
	parent                int32
}

func squareMagnitude(value complex128) float64 {
	return real(value)*real(value) + imag(value)*imag(value)
}

// iterateSweeps always starts flat, so that a result depends on its inputs alone.
func (s *Solver) iterateSweeps(sourceVoltagePU float64) error {
	phasors := s.phasors
	sourceVoltage := complex(sourceVoltagePU, 0)
	for index := range phasors {
		phasors[index].setVoltage(sourceVoltage)
	}
	for isConverged, sweepCount := false, 0; ; sweepCount++ {
		for index := len(phasors) - 1; index > 0; index-- {
			phasors[phasors[index].parent].current += phasors[index].current
		}
		if isConverged {
			return nil
		}
		if sweepCount == maxSweepCount {
			return ErrDiverged
		}
		isConverged = true
		for index := range phasors {
			p, upstream := &phasors[index], sourceVoltage
			if index > 0 {
				upstream = phasors[p.parent].voltage
			}
			voltage := upstream - p.impedance*p.current
			if !(real(voltage) > collapsePU) {
				return ErrDiverged
			}
			if squareMagnitude(voltage-p.voltage) > tolerancePU*tolerancePU {
				isConverged = false
			}
			p.setVoltage(voltage)
		}
	}
}

// setVoltage also resets current to what the bus itself draws at that voltage.
func (p *phasor) setVoltage(voltage complex128) {
	inverse := 1 / squareMagnitude(voltage)
	p.voltage = voltage
	p.current = voltage * complex(real(p.power)*inverse, p.susceptance-imag(p.power)*inverse)
}
