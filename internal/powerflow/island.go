package powerflow

import "fenmark.example/fenmark/internal/grid"

// traceIsland lists the supplied buses in breadth-first order, and converts
// their loads and branches to per-unit values.
func (s *Solver) traceIsland(sourceIndex grid.SourceIndex, state State, options Options) error {
	m, r := s.model, &s.result
	source := &m.Sources[sourceIndex]
	baseOhm := 1000 * source.KV * source.KV
	r.Nodes, s.phasors = r.Nodes[:0], s.phasors[:0]
	s.addNode(Node{Bus: source.Bus, Parent: grid.None, Line: grid.None, Switch: grid.None, Feeder: grid.None},
		phasor{
			impedance: complex(source.ROhm/baseOhm, source.XOhm/baseOhm),
			power:     complex(source.NoLoadKW, 0),
			scale:     state.LoadScale(source.Segment),
			busRatio:  1, branchRatio: 1,
		})
	for index := int32(0); int(index) < len(r.Nodes); index++ {
		node, scale, ratio := r.Nodes[index], s.phasors[index].scale, s.phasors[index].busRatio
		bus := &m.Buses[node.Bus]
		power := complex(bus.KW*scale, bus.KVAR*scale)
		if options.NetGeneration {
			power -= complex(bus.GenKW, bus.GenKVAR)
		}
		s.phasors[index].power += power
		for _, lineIndex := range bus.Lines {
			if lineIndex == node.Line {
				continue
			}
			line := &m.Lines[lineIndex]
			child := phasor{scale: scale}
			child.busRatio, child.branchRatio = line.AccumulateRatio(node.Bus, ratio)
			referredOhm := baseOhm * child.branchRatio * child.branchRatio
			child.impedance, child.halfCharging = complex(line.ROhm/referredOhm, line.XOhm/referredOhm), line.BMicroS*0.5e-6*referredOhm
			child.susceptance = child.halfCharging
			s.phasors[index].susceptance += child.halfCharging
			if !s.addNode(Node{Bus: line.Across(node.Bus), Parent: index, Line: lineIndex, Switch: grid.None, Feeder: node.Feeder}, child) {
				return ErrLoop
			}
		}
		for _, switchIndex := range bus.Switches {
			if switchIndex == node.Switch || !state.IsClosed(switchIndex) {
				continue
			}
			child := s.crossSwitch(index, switchIndex)
			segment := m.Buses[child.Bus].Segment
			if m.Segments[segment].Source != grid.None || !s.addNode(child, phasor{scale: state.LoadScale(segment), busRatio: ratio, branchRatio: ratio}) {
				return ErrLoop
			}
		}
	}
	return nil
}

// crossSwitch returns the node that a switch supplies from the node at index.
func (s *Solver) crossSwitch(index int32, sw grid.SwitchIndex) Node {
	node, device := &s.result.Nodes[index], &s.model.Switches[sw]
	bus := device.Buses[grid.From] + device.Buses[grid.To] - node.Bus
	child := Node{Bus: bus, Parent: index, Line: grid.None, Switch: sw, Feeder: node.Feeder}
	if index == 0 {
		child.Feeder = device.Heads
	}
	return child
}

// addNode appends a node, and returns false if the island already holds its bus.
func (s *Solver) addNode(node Node, p phasor) bool {
	r := &s.result
	if r.FindNode(node.Bus) != nil {
		return false
	}
	p.parent = node.Parent
	r.nodeOfBus[node.Bus] = int32(len(r.Nodes))
	r.Nodes, s.phasors = append(r.Nodes, node), append(s.phasors, p)
	return true
}
