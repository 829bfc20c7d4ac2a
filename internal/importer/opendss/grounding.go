package opendss

import (
	"math"
	"slices"
)

// traceGrounding sets isGrounded. A three-phase wye load or generator on any other bus can draw no zero-sequence
// current, so it becomes a delta.
func (c *circuit) traceGrounding() {
	var queue []*bus
	markBus := func(b *bus) {
		if !b.isGrounded {
			b.isGrounded, queue = true, append(queue, b)
		}
	}
	for _, b := range c.branches {
		for index, t := range b.terminals {
			if b.isEnergized() && (b.injected != nil || b.transformer != nil && b.hasNeutral(index)) {
				markBus(t.bus)
			}
		}
	}
	for next := 0; next < len(queue); next++ {
		for _, b := range queue[next].branches {
			if b.line != nil && b.isEnergized() {
				markBus(b.terminals[0].bus)
				markBus(b.terminals[1].bus)
			}
		}
	}
	for _, s := range c.shunts {
		isWye := len(s.pairs) == 3 && !slices.ContainsFunc(s.pairs, func(pair [2]int) bool { return pair[1] != 0 })
		if isWye && s.power != 0 && !s.bus.isGrounded {
			s.pairs = [][2]int{{1, 2}, {2, 3}, {3, 1}}
			s.setpointVolts *= math.Sqrt(3)
			c.addNote("assumed: three-phase wye loads and generators on an ungrounded winding are in delta", s.Name)
		}
	}
}

// hasNeutral reports that the coils of a winding end on ground or on a neutral's node.
func (b *branch) hasNeutral(index int) bool {
	nodes := b.getCoilNodes(index, 0)
	return !isPhase(nodes[0]) || !isPhase(nodes[1])
}

// listDisplacements returns the zero-sequence voltage of each ungrounded section below a feeder's delta winding.
// Only stray capacitances set it, and the network has none.
func (c *circuit) listDisplacements() map[*bus]complex128 {
	voltsByBus := map[*bus]complex128{}
	for _, b := range c.supplied {
		switch t := b.parent.transformer; {
		case b.isGrounded || b.role != rolePrimary:
		case t != nil && t.phaseCount == 3:
			for node := 1; node <= 3; node++ {
				voltsByBus[b] += c.getVolts(b, [2]int{node}) / 3
			}
		default:
			voltsByBus[b] = voltsByBus[b.getSupplyingBus()]
		}
	}
	return voltsByBus
}
