package grid

import "fenmark.example/fenmark/internal/phase"

// PhaseModel describes each element of a Model by phase. Its slices have the indexes of the Model's.
type PhaseModel struct {
	Sources  []PhaseSource
	Buses    []PhaseBus
	Lines    []PhaseLine
	Switches []PhaseSwitch
}

// PhaseSource is three voltages behind a coupled impedance.
type PhaseSource struct {
	Fields       SourcePhaseFields
	VoltagesPU   phase.Vector
	ImpedanceOhm phase.Matrix
}

// PhaseBus is a bus with its load divided among its phases.
type PhaseBus struct {
	Fields BusPhaseFields
	Phases phase.Set
	// KV is the nominal line-to-line voltage.
	KV    float64
	Loads []PhaseLoad
}

// PhaseLoad lies between the phases From and To. To is None for the neutral. Powers are kW + j kvar.
type PhaseLoad struct {
	From, To          int
	Power, Generation complex128
	// CapacitorKVAR applies at the nominal voltage.
	CapacitorKVAR float64
}

// PhaseLine is, from its From bus: the fixed Turns, the taps of its Regulators, and the series impedance.
type PhaseLine struct {
	Fields       LinePhaseFields
	Phases       phase.Set
	ImpedanceOhm phase.Matrix
	// HalfChargingS is the shunt admittance at each end of the impedance, or nil.
	HalfChargingS *phase.Matrix
	// Turns gives the no-load voltages at To from those at From, in volts. It is nil for the identity.
	// InverseTurns is nil too if the windings cannot supply From, because they pass no zero-sequence voltage.
	Turns, InverseTurns *phase.Matrix
	Regulators          []Regulator
}

// Regulator multiplies by its tap the voltage from each of its Phases to Reference, which is None for the neutral.
type Regulator struct {
	// Phases starts with the measured one.
	Phases              []int
	Reference           int
	Tap, MinTap, MaxTap float64
	// Settings is indexed by the Side that supplies the line. It is nil where the regulator does not regulate.
	Settings [2]*RegulatorSettings
}

// PhaseSwitch moves all its phases together.
type PhaseSwitch struct {
	Fields Conductors
	Phases phase.Set
}

// GetBranchPhases returns the phases of line, or of sw if line is None.
func (p *PhaseModel) GetBranchPhases(line LineIndex, sw SwitchIndex) phase.Set {
	if line == None {
		return p.Switches[sw].Phases
	}
	return p.Lines[line].Phases
}

// encodeInto sets the phase fields of the records of n.
func (p *PhaseModel) encodeInto(n *Network) {
	for index := range p.Sources {
		n.Sources[index].SourcePhaseFields = p.Sources[index].Fields
	}
	for index := range p.Buses {
		n.Buses[index].BusPhaseFields = p.Buses[index].Fields
	}
	for index := range p.Lines {
		n.Lines[index].LinePhaseFields = p.Lines[index].Fields
	}
	for index := range p.Switches {
		n.Switches[index].Conductors = p.Switches[index].Fields
	}
}

// HasSourceImpedance reports whether one feeder's load changes the voltage of the source's other feeders.
func (m *Model) HasSourceImpedance(index SourceIndex) bool {
	if m.Phases != nil {
		return m.Phases.Sources[index].ImpedanceOhm != phase.Matrix{}
	}
	return m.Sources[index].ROhm != 0 || m.Sources[index].XOhm != 0
}
