package opendss

import (
	"cmp"
	"fmt"
	"math"
	"slices"
)

const (
	// maxDistributionKV separates feeders from the network above their substations.
	maxDistributionKV = 52
	// maxSecondaryKV separates feeders from what lies below their service transformers.
	maxSecondaryKV = 1
	// levelTolerance is the relative difference within which two nominal voltages are one level.
	levelTolerance = 0.08
)

type busNode struct {
	bus  *bus
	node int
}

// traceSupply finds the energized nodes and each bus's nominal voltage, and numbers the nodes in breadth-first order.
func (c *circuit) traceSupply() {
	var queue []busNode
	reachNode := func(b *branch, index, node int, kv float64) {
		target := b.terminals[index].bus
		if node == 0 || slices.Contains(target.nodes, node) {
			return
		}
		if len(target.nodes) == 0 {
			c.supplied, target.parent, target.kv = append(c.supplied, target), b, kv
		}
		target.nodes, queue = append(target.nodes, node), append(queue, busNode{target, node})
	}
	for _, b := range c.branches {
		if b.injected != nil && !b.isOpen {
			for _, node := range b.terminals[0].nodes {
				reachNode(b, 0, node, c.selectVoltageBase(b.sourceKV, b.sourceKV))
			}
		}
	}
	for next := 0; next < len(queue); next++ {
		from := queue[next]
		for _, b := range from.bus.branches {
			for index, t := range b.terminals {
				if conductor := slices.Index(t.nodes, from.node); b.isOpen || t.bus != from.bus || conductor < 0 {
					continue
				} else if b.line != nil {
					reachNode(b, 1-index, b.terminals[1-index].nodes[conductor], from.bus.kv)
					for other, node := range b.terminals[1-index].nodes {
						if t.nodes[other] == 0 && node > 3 && b.terminals[1-index].bus.isNodeUsed(node, b) {
							reachNode(b, 1-index, node, from.bus.kv) // a neutral that starts at ground
						}
					}
				} else if b.transformer != nil {
					c.visitWindings(b, index, reachNode)
				}
			}
		}
	}
	nodeCount := 0
	for _, b := range c.supplied {
		b.offset, nodeCount = nodeCount, nodeCount+len(b.nodes)
	}
	c.voltages = make([]complex128, nodeCount)
	c.removeDeadParts()
	c.traceGrounding()
}

// isNodeUsed reports that a shunt, or a branch other than excluded, is on a node of the bus.
func (b *bus) isNodeUsed(node int, excluded *branch) bool {
	return slices.ContainsFunc(b.shunts, func(s *shunt) bool {
		return slices.ContainsFunc(s.pairs, func(pair [2]int) bool { return slices.Contains(pair[:], node) })
	}) || slices.ContainsFunc(b.branches, func(other *branch) bool {
		return other != excluded && slices.ContainsFunc(other.terminals, func(t terminal) bool {
			return t.bus == b && slices.Contains(t.nodes, node)
		})
	})
}

// visitWindings calls reachNode for each node of a transformer that is supplied at one winding.
func (c *circuit) visitWindings(b *branch, supplied int, reachNode func(b *branch, index, node int, kv float64)) {
	for index := range b.terminals {
		kv, ratio := b.terminals[supplied].bus.kv, b.getNominalKV(index)/b.getNominalKV(supplied)
		if !isSameLevel(ratio, 1) || ratio != 1 && len(c.voltageBasesKV) > 0 {
			kv = c.selectVoltageBase(kv*ratio, b.getNominalKV(index))
		}
		for unit := range b.transformer.phaseCount {
			for _, node := range b.getCoilNodes(index, unit) {
				if index != supplied || !isPhase(node) {
					reachNode(b, index, node, kv)
				}
			}
		}
	}
}

func isSameLevel(kv, otherKV float64) bool { return math.Abs(kv/otherKV-1) <= levelTolerance }

// selectVoltageBase returns the listed base that is nearest to kv, or ratedKV if none is near.
func (c *circuit) selectVoltageBase(kv, ratedKV float64) float64 {
	if len(c.voltageBasesKV) > 0 {
		nearest := slices.MinFunc(c.voltageBasesKV, func(a, b float64) int {
			// Bases that differ by rounding count as equal, so the first of them is taken.
			return cmp.Compare(math.Round(1000*math.Abs(a/kv-1)), math.Round(1000*math.Abs(b/kv-1)))
		})
		if isSameLevel(kv, nearest) {
			return nearest
		}
	}
	return ratedKV
}

func (b *bus) isLive(node int) bool { return node == 0 || slices.Contains(b.nodes, node) }

// removeDeadParts removes the conductors and the shunts' pairs that nothing supplies, and builds the admittances.
func (c *circuit) removeDeadParts() {
	for _, b := range c.branches {
		if b.line != nil {
			b.removeDeadConductors()
			b.admittance = b.line.buildAdmittance()
		} else if b.transformer != nil {
			b.admittance = b.transformer.buildAdmittance()
			for index, t := range b.terminals {
				if b.isEnergized() &&
					slices.ContainsFunc(
						t.nodes[:b.transformer.phaseCount],
						func(n int) bool { return !t.bus.isLive(n) },
					) {
					c.reportObject(
						b.Object,
						"winding %d is on a phase of bus %s that nothing supplies",
						index+1,
						t.bus.name,
					)
				}
			}
		}
	}
	for _, s := range c.shunts {
		count := len(s.pairs)
		for index, pair := range s.pairs {
			if isPhase(pair[0]) && !isPhase(pair[1]) && !s.bus.isLive(pair[1]) {
				if s.pairs[index][1] = 0; index == 0 {
					c.addNote("assumed: a neutral that no line or transformer reaches is grounded, in", s.String())
				}
			}
		}
		s.pairs = slices.DeleteFunc(s.pairs, func(pair [2]int) bool {
			return pair[0] == pair[1] || !s.bus.isLive(pair[0]) || !s.bus.isLive(pair[1])
		})
		if share := float64(len(s.pairs)) / float64(count); share < 1 {
			label := fmt.Sprintf("%v (%.1f kW)", s.Object, real(s.power)*(1-share))
			c.addNote(
				"dropped: loads, generators and capacitors on nodes that no source supplies in the normal state",
				label,
			)
			s.power *= complex(share, 0)
		}
	}
}

func (b *branch) removeDeadConductors() {
	kept := slices.DeleteFunc(listIndexes(len(b.line.impedance)), func(index int) bool {
		return slices.ContainsFunc(b.terminals, func(t terminal) bool { return !t.bus.isLive(t.nodes[index]) })
	})
	if len(kept) == 0 && b.isOpen { // The tie stays, although it can supply nothing.
		b.line.impedance = newDense(len(b.line.impedance))
		return
	}
	b.line.impedance, b.line.charging = b.line.impedance.selectIndexes(kept), b.line.charging.selectIndexes(kept)
	for side, t := range b.terminals {
		b.terminals[side].nodes = nil
		for _, index := range kept {
			b.terminals[side].nodes = append(b.terminals[side].nodes, t.nodes[index])
		}
	}
}

// isEnergized reports that the branch is closed and that a source supplies all its buses.
func (b *branch) isEnergized() bool {
	return !b.isOpen && !slices.ContainsFunc(b.terminals, func(t terminal) bool { return len(t.bus.nodes) == 0 })
}

// getSupplyingBus returns the bus from which the supply first reached b, or nil at a voltage source.
func (b *bus) getSupplyingBus() (supplying *bus) {
	for _, t := range b.parent.terminals {
		if len(t.bus.nodes) > 0 && t.bus.offset < b.offset && (supplying == nil || t.bus.offset < supplying.offset) {
			supplying = t.bus
		}
	}
	return supplying
}

// assignRoles divides the buses among the network above the substations, the feeders and the secondaries.
func (c *circuit) assignRoles() {
	hasPrimary := slices.ContainsFunc(
		c.supplied,
		func(b *bus) bool { return b.kv > maxSecondaryKV && b.kv <= maxDistributionKV },
	)
	isFeederKV := func(kv float64) bool { return !hasPrimary || kv > maxSecondaryKV && kv <= maxDistributionKV }
	for _, b := range c.supplied {
		switch above := b.getSupplyingBus(); {
		case above == nil && (!isFeederKV(b.kv) || b.suppliesOnlySubstations()):
			b.role = roleUpstream
		case above != nil && above.role == roleUpstream && (isSameLevel(b.kv, above.kv) || b.kv > maxDistributionKV),
			above != nil && above.role == roleUpstream && above.kv > maxDistributionKV && !isFeederKV(b.kv):
			b.role = roleUpstream
		case above == nil || above.role == roleUpstream:
			b.role, b.sourceBus = roleSource, b
		case above.role == roleSecondary || b.kv <= maxSecondaryKV && above.sourceBus.kv > maxSecondaryKV:
			b.role, b.sourceBus = roleSecondary, above.sourceBus
		default:
			b.role, b.sourceBus = rolePrimary, above.sourceBus
		}
	}
}

// suppliesOnlySubstations reports that a voltage source's bus has no load, and only transformers to lower levels.
func (b *bus) suppliesOnlySubstations() bool {
	return len(b.shunts) == 0 && len(b.branches) > 1 && !slices.ContainsFunc(b.branches, func(other *branch) bool {
		t := other.transformer
		return other.line != nil || t != nil && (t.phaseCount < 3 || isSameLevel(t.windings[0].kv, t.windings[1].kv))
	})
}

// isKept reports that the bus is part of the network.
func (b *bus) isKept() bool { return b.role == roleSource || b.role == rolePrimary }
