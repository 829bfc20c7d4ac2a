package grid

import (
	"reflect"
	"slices"
)

// The phase fields of each record. The model keeps them as the file lists them, and shares their slices with
// the records, so nobody may change an element of one in place.

// SourcePhaseFields describe an unbalanced source.
type SourcePhaseFields struct {
	VoltagesPU []float64   `json:"voltages_pu,omitempty"`
	AnglesDeg  []float64   `json:"angles_deg,omitempty"`
	RMatrixOhm [][]float64 `json:"r_matrix_ohm,omitempty"`
	XMatrixOhm [][]float64 `json:"x_matrix_ohm,omitempty"`
}

// BusPhaseFields describe a bus's phases and the division of its load.
type BusPhaseFields struct {
	Phases string       `json:"phases,omitzero"`
	KV     float64      `json:"kv,omitzero" input:"positive"`
	Loads  []LoadRecord `json:"loads,omitempty"`
}

// LoadRecord is the power between one phase and the neutral, or between two phases.
type LoadRecord struct {
	Phases        string  `json:"phases" input:"required"`
	KW            float64 `json:"kw,omitzero"`
	KVAR          float64 `json:"kvar,omitzero"`
	GenKW         float64 `json:"gen_kw,omitzero"`
	GenKVAR       float64 `json:"gen_kvar,omitzero"`
	CapacitorKVAR float64 `json:"capacitor_kvar,omitzero"`
}

// Conductors are the phases of a line or a switch.
type Conductors struct {
	Phases string `json:"phases,omitzero"`
	// PhaseIDs names each phase, if the element stands for single-phase ones.
	PhaseIDs []string `json:"phase_ids,omitempty"`
}

// LinePhaseFields describe a coupled line, a transformer or a regulator. Each matrix has a row for each of its phases.
type LinePhaseFields struct {
	Conductors
	RMatrixOhm [][]float64       `json:"r_matrix_ohm,omitempty"`
	XMatrixOhm [][]float64       `json:"x_matrix_ohm,omitempty"`
	BMatrixUS  [][]float64       `json:"b_matrix_us,omitempty"`
	Turns      [][]float64       `json:"turns,omitempty"`
	Regulators []RegulatorRecord `json:"regulators,omitempty"`
}

// RegulatorRecord is one tap changer at the `to` end of a line.
type RegulatorRecord struct {
	// Phases share the tap. The control measures the first.
	Phases         string             `json:"phases" input:"required"`
	ReferencePhase string             `json:"reference_phase,omitzero"`
	Tap            float64            `json:"tap,omitzero" input:"positive"`
	MinTap         float64            `json:"min_tap,omitzero" input:"positive"`
	MaxTap         float64            `json:"max_tap,omitzero" input:"positive"`
	Forward        RegulatorSettings  `json:"forward" input:"required"`
	Reverse        *RegulatorSettings `json:"reverse,omitzero"`
}

// RegulatorSettings keep a voltage, less the drop of the current in ROhm and XOhm, within BandPU/2 of VoltagePU.
type RegulatorSettings struct {
	VoltagePU float64 `json:"voltage_pu" input:"required"`
	BandPU    float64 `json:"band_pu,omitzero"`
	ROhm      float64 `json:"r_ohm,omitzero"`
	XOhm      float64 `json:"x_ohm,omitzero"`
	// LimitPU caps the voltage at the regulator itself. It is 0 if there is no cap.
	LimitPU float64 `json:"limit_pu,omitzero" input:"positive"`
}

// hasPhaseFields reports whether any record of n has a phase field.
func (n *Network) hasPhaseFields() bool {
	isSet := func(fields any) bool { return !reflect.ValueOf(fields).Elem().IsZero() }
	for index := range n.Buses {
		if isSet(&n.Buses[index].BusPhaseFields) {
			return true
		}
	}
	for index := range n.Lines {
		if isSet(&n.Lines[index].LinePhaseFields) {
			return true
		}
	}
	return slices.ContainsFunc(n.Sources, func(r SourceRecord) bool { return isSet(&r.SourcePhaseFields) }) ||
		slices.ContainsFunc(n.Switches, func(r SwitchRecord) bool { return r.Phases != "" || r.PhaseIDs != nil })
}

// ScaleLoad returns the bus with its id, its phases and its gross load times scale. Capacitors do not scale.
func (r *BusRecord) ScaleLoad(scale float64) BusRecord {
	scaled := BusRecord{ID: r.ID, KW: r.KW * scale, KVAR: r.KVAR * scale, BusPhaseFields: r.BusPhaseFields}
	scaled.Loads = nil
	for _, load := range r.Loads {
		scaled.Loads = append(scaled.Loads, LoadRecord{
			Phases: load.Phases, KW: load.KW * scale, KVAR: load.KVAR * scale, CapacitorKVAR: load.CapacitorKVAR,
		})
	}
	return scaled
}

// RemovePhases makes the network balanced.
func (n *Network) RemovePhases() {
	for index := range n.Sources {
		n.Sources[index].SourcePhaseFields = SourcePhaseFields{}
	}
	for index := range n.Buses {
		n.Buses[index].BusPhaseFields = BusPhaseFields{}
	}
	for index := range n.Lines {
		n.Lines[index].LinePhaseFields = LinePhaseFields{}
	}
	for index := range n.Switches {
		n.Switches[index].Conductors = Conductors{}
	}
}
