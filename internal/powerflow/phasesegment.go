package powerflow

import (
	"math"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/phase"
)

// No switch changes the inside of a segment, so the solver orders its buses and sums its constants once for each bus
// through which it is supplied. An island is then a list of those segments.

// maxCachedNodeCount bounds the memory of a Solver's compiled segments, at about 500 bytes for each node.
const maxCachedNodeCount = 1 << 16

// phaseNode is one bus and the branch that supplies it. An absent phase has zeros.
type phaseNode struct {
	voltage phase.Vector
	// current is that of the branch's series impedance, from the parent. It is referred to the line's To side.
	current phase.Vector
	// parent is nil for the source.
	parent *phaseNode
	// transformer is nil unless line has turns or regulators. If it has, impedance and halfCharging are zero.
	transformer *transformer
	phases      phase.Set
	// suppliedSide is the end of line toward the source.
	suppliedSide grid.Side
	hasDeltaLoad bool
	neutralKV    float64
	impedance    phase.Matrix
	// susceptance covers all the charging and the wye capacitors at the bus, and halfCharging is line's part of it.
	susceptance susceptanceMatrix
	// power is the wye load at the present scale.
	power        phase.Vector
	halfCharging susceptanceMatrix
	bus          *grid.PhaseBus
	// line is nil for a switch and for the source.
	line *grid.PhaseLine
}

type susceptanceMatrix [phase.Count][phase.Count]float64

// lateralNode is a phaseNode with one phase, and with no switch or transformer at or beyond it. Most buses are such.
type lateralNode struct {
	voltage, current             complex128
	parentVoltage, parentCurrent *complex128
	impedance, power             complex128
	susceptance, halfCharging    float64
	neutralKV                    float64
	phaseIndex                   int
}

// wyeLoad adds to the power of one phase of a node.
type wyeLoad struct {
	sum               *complex128
	power, generation complex128
}

// segmentExit is a switch at trunk[index].
type segmentExit struct {
	index int32
	sw    grid.SwitchIndex
}

// phaseSegment is a segment as supplied through one of its buses.
type phaseSegment struct {
	// nodes describes trunk and then laterals. Its parents are indexes into itself, and precede their children.
	nodes    []Node
	trunk    []phaseNode
	laterals []lateralNode
	loads    []wyeLoad
	exits    []segmentExit
	// missingPhaseBus is a bus that its line does not supply on all its phases, or None.
	missingPhaseBus grid.BusIndex
	hasRegulator    bool

	// The remaining fields belong to the present island. firstNode indexes Result.Nodes.
	firstNode int32
	scale     float64
}

// getPhaseSegment returns the cached segment that is supplied through entry.
func (s *Solver) getPhaseSegment(entry grid.BusIndex) *phaseSegment {
	segment := s.phaseSegments[entry]
	if segment == nil {
		segment = compileSegment(s.model, entry)
		s.phaseSegments[entry], s.cachedNodeCount = segment, s.cachedNodeCount+len(segment.nodes)
	}
	return segment
}

// listSegmentNodes returns the buses of the segment of entry. The first trunkCount cannot be a lateralNode.
func listSegmentNodes(m *grid.Model, entry grid.BusIndex) (ordered []Node, trunkCount int) {
	nodes := []Node{{Bus: entry, Parent: grid.None, Line: grid.None, Switch: grid.None}}
	for index := int32(0); int(index) < len(nodes); index++ {
		for _, line := range m.Buses[nodes[index].Bus].Lines {
			if line != nodes[index].Line {
				bus := m.Lines[line].Across(nodes[index].Bus)
				nodes = append(nodes, Node{Bus: bus, Parent: index, Line: line, Switch: grid.None})
			}
		}
	}
	isTrunk := make([]bool, len(nodes))
	isTrunk[0], trunkCount = true, 1
	for index := len(nodes) - 1; index > 0; index-- {
		node := &nodes[index]
		if isTrunk[index] || len(m.Phases.Buses[node.Bus].Phases.ListIndexes()) != 1 ||
			len(m.Buses[node.Bus].Switches) > 0 || isTransformer(&m.Phases.Lines[node.Line]) {
			isTrunk[index], isTrunk[node.Parent] = true, true
			trunkCount++
		}
	}
	newIndexes := make([]int32, len(nodes))
	for _, isTrunkPass := range [...]bool{true, false} {
		for index, node := range nodes {
			if isTrunk[index] == isTrunkPass {
				if newIndexes[index] = int32(len(ordered)); index > 0 {
					node.Parent = newIndexes[node.Parent]
				}
				ordered = append(ordered, node)
			}
		}
	}
	return ordered, trunkCount
}

func compileSegment(m *grid.Model, entry grid.BusIndex) *phaseSegment {
	nodes, trunkCount := listSegmentNodes(m, entry)
	s := &phaseSegment{
		nodes: nodes, missingPhaseBus: grid.None,
		trunk: make([]phaseNode, trunkCount), laterals: make([]lateralNode, len(nodes)-trunkCount),
	}
	for index, node := range nodes {
		bus := &m.Phases.Buses[node.Bus]
		n := phaseNode{bus: bus, phases: bus.Phases, neutralKV: bus.KV / math.Sqrt(3)}
		if index > 0 && !n.connectLine(m, node, m.Phases.Buses[nodes[node.Parent].Bus].Phases) {
			s.missingPhaseBus = node.Bus
			break
		}
		for _, load := range bus.Loads {
			if load.To != grid.None {
				n.hasDeltaLoad = true
				continue
			}
			n.susceptance[load.From][load.From] += load.CapacitorKVAR / (n.neutralKV * n.neutralKV)
			s.loads = append(s.loads, wyeLoad{s.locatePhase(int32(index), load.From).power, load.Power, load.Generation})
		}
		if index < trunkCount {
			s.addTrunkNode(m, int32(index), &n)
		} else {
			s.addLateralNode(index, &n)
		}
	}
	s.hasRegulator = slices.ContainsFunc(s.trunk, func(n phaseNode) bool {
		return n.transformer != nil && n.transformer.hasRegulator()
	})
	return s
}

// connectLine sets the fields of n that its line gives, and reports whether that supplies each of its phases.
func (n *phaseNode) connectLine(m *grid.Model, node Node, parentPhases phase.Set) bool {
	if n.line = &m.Phases.Lines[node.Line]; m.Lines[node.Line].Buses[grid.From] == node.Bus {
		n.suppliedSide = grid.To
	}
	if isTransformer(n.line) {
		n.transformer = &transformer{line: n.line}
	} else {
		for _, p := range n.phases.ListIndexes() {
			for _, q := range n.phases.ListIndexes() {
				if n.impedance[p][q] = scaleComplex(n.line.ImpedanceOhm[p][q], 1e-3); n.line.HalfChargingS != nil {
					n.halfCharging[p][q] = 1e3 * imag(n.line.HalfChargingS[p][q])
				}
			}
		}
		n.susceptance = n.halfCharging
	}
	return (n.line.Phases & parentPhases).Contains(n.phases) && (n.suppliedSide == grid.From || n.line.IsReversible())
}

// phaseFields points at one phase of a node of either type.
type phaseFields struct {
	voltage, current, power *complex128
	susceptance             *float64
}

func (s *phaseSegment) locatePhase(index int32, p int) phaseFields {
	if int(index) < len(s.trunk) {
		n := &s.trunk[index]
		return phaseFields{&n.voltage[p], &n.current[p], &n.power[p], &n.susceptance[p][p]}
	}
	n := &s.laterals[int(index)-len(s.trunk)]
	return phaseFields{&n.voltage, &n.current, &n.power, &n.susceptance}
}

func (s *phaseSegment) addTrunkNode(m *grid.Model, index int32, n *phaseNode) {
	if index > 0 {
		n.parent = &s.trunk[s.nodes[index].Parent]
		for p := range phase.Count {
			for q := range phase.Count {
				n.parent.susceptance[p][q] += n.halfCharging[p][q]
			}
		}
	}
	s.trunk[index] = *n
	for _, sw := range m.Buses[s.nodes[index].Bus].Switches {
		s.exits = append(s.exits, segmentExit{index, sw})
	}
}

func (s *phaseSegment) addLateralNode(index int, n *phaseNode) {
	p := n.phases.ListIndexes()[0]
	parent := s.locatePhase(s.nodes[index].Parent, p)
	*parent.susceptance += n.halfCharging[p][p]
	s.laterals[index-len(s.trunk)] = lateralNode{
		parentVoltage: parent.voltage, parentCurrent: parent.current, impedance: n.impedance[p][p],
		susceptance: n.susceptance[p][p], halfCharging: n.halfCharging[p][p], neutralKV: n.neutralKV, phaseIndex: p,
	}
}

// resetState starts from no current and the listed taps, so that a result depends on its inputs alone.
func (s *phaseSegment) resetState(scale float64, options Options) {
	s.scale = scale
	for index := range s.trunk {
		n := &s.trunk[index]
		if n.voltage, n.current, n.power = (phase.Vector{}), (phase.Vector{}), (phase.Vector{}); n.transformer != nil {
			n.transformer.resetTaps()
		}
	}
	for index := range s.laterals {
		n := &s.laterals[index]
		n.voltage, n.current, n.power = 0, 0, 0
	}
	for _, load := range s.loads {
		*load.sum += options.computePower(load.power, load.generation, scale)
	}
}

// tracePhaseIsland is traceIsland for a model with phases. It lists the segments in breadth-first order.
func (s *Solver) tracePhaseIsland(source grid.SourceIndex, state State, options Options) (err error) {
	m, r := s.model, &s.result
	if s.phaseSegments == nil || s.cachedNodeCount > maxCachedNodeCount {
		s.phaseSegments, s.cachedNodeCount = map[grid.BusIndex]*phaseSegment{}, 0
	}
	r.Nodes, s.island = r.Nodes[:0], s.island[:0]
	recordMissingPhase := func(bus grid.BusIndex, feeder grid.FeederIndex) {
		if err == nil && bus != grid.None {
			err = &MissingPhaseError{Bus: bus, Feeder: feeder, busID: m.Buses[bus].ID}
		}
	}
	addSegment := func(entry Node, parent *phaseNode) {
		segment := s.getPhaseSegment(entry.Bus)
		segment.firstNode, segment.trunk[0].parent = int32(len(r.Nodes)), parent
		segment.resetState(state.LoadScale(m.Buses[entry.Bus].Segment), options)
		for _, node := range segment.nodes {
			node.Parent, node.Feeder = node.Parent+segment.firstNode, entry.Feeder
			r.nodeOfBus[node.Bus], r.Nodes = int32(len(r.Nodes)), append(r.Nodes, node)
		}
		r.Nodes[segment.firstNode], s.island = entry, append(s.island, segment)
		recordMissingPhase(segment.missingPhaseBus, entry.Feeder)
	}
	root := m.Sources[source].Bus
	addSegment(Node{Bus: root, Parent: grid.None, Line: grid.None, Switch: grid.None, Feeder: grid.None}, nil)
	for next := 0; next < len(s.island); next++ {
		segment := s.island[next]
		for _, exit := range segment.exits {
			index, parent := segment.firstNode+exit.index, &segment.trunk[exit.index]
			if exit.sw == r.Nodes[index].Switch || !state.IsClosed(exit.sw) {
				continue
			}
			child := s.crossSwitch(index, exit.sw)
			if m.Segments[m.Buses[child.Bus].Segment].Source != grid.None || r.FindNode(child.Bus) != nil {
				return ErrLoop
			}
			if !(m.Phases.Switches[exit.sw].Phases & parent.phases).Contains(m.Phases.Buses[child.Bus].Phases) {
				recordMissingPhase(child.Bus, child.Feeder)
			}
			addSegment(child, parent)
		}
	}
	return err
}
