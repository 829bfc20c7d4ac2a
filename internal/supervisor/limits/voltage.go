package limits

import (
	"math"
	"slices"
)

// The worst-case sweep counts the active power of a subtree as if its switch were closed, and its reactive power as if
// it were open. On cable networks, that understates voltages by about 0.005 pu, so a failed bus gets a tighter bound.

// dropTerm is one node's part in the voltage drop of a bus.
type dropTerm struct {
	isOnPath bool
	// r and x are the impedance that the supply paths of the node and of the bus share.
	r, x float64
	// drop is the largest reduction of the bus's V² by the node's subtree.
	drop float64
}

// boundVoltage returns a lower bound, in pu, of a node's voltage under any opens that leave it supplied. It needs a worst-case solution.
func (f *flow) boundVoltage(index int32) float64 {
	f.terms = slices.Grow(f.terms[:0], len(f.nodes))[:len(f.nodes)]
	clear(f.terms)
	f.work += len(f.nodes)
	for i := index; i >= 0; i = f.nodes[i].parent {
		f.terms[i].isOnPath = true
	}
	for i := range f.nodes {
		n, t := &f.nodes[i], &f.terms[i]
		if i > 0 {
			parent := &f.terms[n.parent]
			t.r, t.x = parent.r, parent.x
			t.drop = 2 * (t.r*n.r*n.current2 + t.x*(n.x*n.current2-n.shunt*f.nodes[n.parent].voltage2))
		}
		if t.isOnPath {
			t.r, t.x, t.drop = t.r+n.r, t.x+n.x, t.drop+(n.r*n.r+n.x*n.x)*n.current2
		}
		t.drop += 2 * (t.r*n.ownP + t.x*(n.ownQ-n.shunt*n.voltage2))
	}
	for i := len(f.nodes) - 1; i > 0; i-- {
		if n, t := &f.nodes[i], &f.terms[i]; t.drop > 0 || t.isOnPath || n.branch.kind != SwitchRating {
			f.terms[n.parent].drop += t.drop
		}
	}
	return math.Sqrt(clampNegative(f.sourceVoltage2-f.terms[0].drop)) * f.nodes[index].busRatio / f.source.KV
}

// removeDisprovedVoltages removes the low voltages that boundVoltage disproves. It tries only if that nearly
// succeeds for the lowest, and then reports that the verdict needs full precision.
func (f *flow) removeDisprovedVoltages(excesses []measurement) (rest []measurement, isMarginal bool) {
	lowest := measurement{value: math.Inf(1)}
	for _, m := range excesses {
		if m.kind == LowVoltage && m.value < lowest.value {
			lowest = m
		}
	}
	if !f.hasSupport || lowest.kind != LowVoltage || f.boundVoltage(lowest.node) < lowest.limit-coarsePrecision {
		return excesses, false
	}
	return slices.DeleteFunc(excesses, func(m measurement) bool { return m.kind == LowVoltage && f.boundVoltage(m.node) >= m.limit }), true
}
