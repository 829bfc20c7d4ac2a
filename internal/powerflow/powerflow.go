// Package powerflow solves the load flow of a radial island with constant-power
// loads, by backward/forward sweep. It solves each phase if the model has phases.
package powerflow

import (
	"errors"
	"fmt"
	"math"

	"fenmark.example/fenmark/internal/grid"
)

var (
	// ErrLoop means that the closed switches form a loop or join two sources.
	ErrLoop = errors.New("closed switches form a loop or join two sources")
	// ErrDiverged means that the load is beyond the point of voltage collapse.
	ErrDiverged = errors.New("load flow did not converge")
)

// MissingPhaseError means that the closed switches supply a bus on fewer phases than it has.
type MissingPhaseError struct {
	Bus    grid.BusIndex
	Feeder grid.FeederIndex
	busID  string
}

// Error implements error.
func (e *MissingPhaseError) Error() string {
	return fmt.Sprintf("bus %q is not supplied on all its phases", e.busID)
}

// State is what changes between load flows on one model.
type State interface {
	IsClosed(grid.SwitchIndex) bool
	// LoadScale multiplies the kW and kvar of every bus in the segment.
	LoadScale(grid.SegmentIndex) float64
}

// NormalState has every switch in its normal position and one scale for all loads.
type NormalState struct {
	Model *grid.Model
	Scale float64
}

// IsClosed implements State.
func (s NormalState) IsClosed(index grid.SwitchIndex) bool {
	return !s.Model.Switches[index].NormallyOpen
}

// LoadScale implements State.
func (s NormalState) LoadScale(grid.SegmentIndex) float64 { return s.Scale }

// Options select what a load flow counts. The zero value is what the limits apply to:
// gross load, and the worst values over the taps that the regulators could have.
type Options struct {
	// NetGeneration subtracts each bus's generation, which is never scaled.
	NetGeneration bool
	// ExpectedTaps selects one solution, in which each regulator keeps its listed tap unless that leaves its band.
	ExpectedTaps bool
}

// Node is one supplied bus, with the line or switch that supplies it.
type Node struct {
	Bus grid.BusIndex
	// Parent indexes Result.Nodes; it is None for the source's bus.
	Parent int32
	// Exactly one of Line and Switch is not None, except at the source's bus.
	Line   grid.LineIndex
	Switch grid.SwitchIndex
	// Feeder supplies the bus now; it is None for the source's bus.
	Feeder grid.FeederIndex
	// VoltagePU is the lowest voltage of a phase, and MaxVoltagePU the highest.
	VoltagePU, MaxVoltagePU float64
	// Amps is the highest current of a phase in Line (at the end where it is higher), Switch or the source.
	Amps float64
}

// FeederLoad is the apparent power through one closed feeder breaker: three times that of its worst phase.
type FeederLoad struct {
	Feeder grid.FeederIndex
	KVA    float64
}

// Result describes one island. It is valid until the next call of Solve.
type Result struct {
	// Nodes starts with the source's bus, and lists parents before children.
	Nodes   []Node
	Feeders []FeederLoad
	// Phases is parallel to Nodes if the model has phases. It is meaningful with Options.ExpectedTaps.
	Phases []PhaseValues
	// SourceKVA is three times the worst phase's, behind the source impedance, so it includes every loss.
	SourceKVA float64
	// LossKW covers the lines, the source impedance and the no-load loss.
	LossKW       float64
	MinVoltagePU float64
	// MinVoltageBus is the lowest index among the buses at MinVoltagePU.
	MinVoltageBus grid.BusIndex
	// SweepCount measures the work of a per-phase load flow.
	SweepCount int

	// nodeOfBus is a sparse set: an entry is valid only if its node names the bus.
	nodeOfBus []int32
	model     *grid.Model
}

// FindNode returns the node of bus, or nil if the island does not supply it.
func (r *Result) FindNode(bus grid.BusIndex) *Node {
	if index := int(r.nodeOfBus[bus]); index < len(r.Nodes) && r.Nodes[index].Bus == bus {
		return &r.Nodes[index]
	}
	return nil
}

// GetPhaseValues returns the magnitudes of Nodes[index], which are equal in a balanced model.
func (r *Result) GetPhaseValues(index int) PhaseValues {
	if r.model.Phases != nil {
		return r.Phases[index]
	}
	voltagePU, amps := r.Nodes[index].VoltagePU, r.Nodes[index].Amps
	return PhaseValues{[...]float64{voltagePU, voltagePU, voltagePU}, [...]float64{amps, amps, amps}}
}

// recordVoltage includes node in MinVoltagePU.
func (r *Result) recordVoltage(node *Node) {
	if node.VoltagePU < r.MinVoltagePU || node.VoltagePU == r.MinVoltagePU && node.Bus < r.MinVoltageBus {
		r.MinVoltagePU, r.MinVoltageBus = node.VoltagePU, node.Bus
	}
}

// IsIdle reports that the source supplies nothing, as a standby transformer does: no other bus, and no load on its own.
func (r *Result) IsIdle() bool {
	bus := &r.model.Buses[r.Nodes[0].Bus]
	return len(r.Nodes) == 1 && bus.KW == 0 && bus.KVAR == 0
}

// SwitchAmps returns the current in a switch, or 0 if it supplies nothing in this island.
func (r *Result) SwitchAmps(index grid.SwitchIndex) float64 {
	for _, bus := range r.model.Switches[index].Buses {
		if node := r.FindNode(bus); node != nil && node.Switch == index {
			return node.Amps
		}
	}
	return 0
}

// Solver holds the buffers of repeated load flows. It is not safe for concurrent use.
type Solver struct {
	model   *grid.Model
	result  Result
	phasors []phasor // parallel to result.Nodes
	// island replaces phasors if the model has phases. phaseSegments caches its elements by their first bus.
	island          []*phaseSegment
	phaseSegments   map[grid.BusIndex]*phaseSegment
	cachedNodeCount int
}

// NewSolver returns a solver for model.
func NewSolver(model *grid.Model) *Solver {
	return &Solver{model: model, result: Result{model: model, nodeOfBus: make([]int32, len(model.Buses))}}
}

// Solve computes the island that source supplies in state. Its cost is
// proportional to the island, and it does not allocate once its buffers and its cache have grown.
func (s *Solver) Solve(source grid.SourceIndex, state State, options Options) (*Result, error) {
	if s.model.Phases != nil {
		if err := s.solvePhases(source, state, options); err != nil {
			return nil, err
		}
		return &s.result, nil
	}
	if err := s.traceIsland(source, state, options); err != nil {
		return nil, err
	}
	if err := s.iterateSweeps(s.model.Sources[source].VoltagePU); err != nil {
		return nil, err
	}
	s.fillResult(&s.model.Sources[source])
	return &s.result, nil
}

func (s *Solver) fillResult(source *grid.Source) {
	r := &s.result
	baseAmps := 1 / (math.Sqrt(3) * source.KV)
	r.Feeders, r.LossKW, r.MinVoltagePU = r.Feeders[:0], source.NoLoadKW, math.Inf(1)
	for index := range r.Nodes {
		node, p := &r.Nodes[index], &s.phasors[index]
		currentSquared := squareMagnitude(p.current)
		r.LossKW += currentSquared * real(p.impedance)
		if p.halfCharging != 0 {
			charging := complex(0, p.halfCharging)
			currentSquared = max(squareMagnitude(p.current-charging*p.voltage),
				squareMagnitude(p.current+charging*s.phasors[p.parent].voltage))
		}
		current := math.Sqrt(currentSquared)
		node.VoltagePU, node.Amps = math.Sqrt(squareMagnitude(p.voltage))*p.busRatio, current*baseAmps/p.branchRatio
		node.MaxVoltagePU = node.VoltagePU
		r.recordVoltage(node)
		if index == 0 {
			r.SourceKVA = source.VoltagePU * current
		} else if node.Parent == 0 {
			r.Feeders = append(r.Feeders, FeederLoad{Feeder: node.Feeder, KVA: node.VoltagePU * current})
		}
	}
}
