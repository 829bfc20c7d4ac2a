package limits

import (
	"math"
	"slices"
)

// The worst-case sweep maximizes active and reactive flow separately, although different opens cause the two maxima. Their sum along one direction
// of the complex plane is linear, so one pass finds its maximum over all opens. Evenly spaced directions then enclose every flow in a polygon.

// directionCount makes the polygon exceed its inscribed circle by 0.12%.
const directionCount = 64

// projection is the flow of one node's subtree along a direction.
type projection struct {
	// nominalLoad is that of the buses in the node's own segment, which share one scale. rest bounds everything else.
	nominalLoad, rest float64
}

// boundLoading returns an upper bound of the loading of m under any opens, with each segment's scale down to lowestScale. It needs a converged worst-case solution with no collapsed feeder.
func (f *flow) boundLoading(m *measurement, lowestScale float64) float64 {
	delivered, sent := 0.0, 0.0
	for index := range directionCount {
		sin, cos := math.Sincos(2 * math.Pi * float64(index) / directionCount)
		deliveredPart, sentPart := f.boundProjection(m.node, cos, sin, lowestScale)
		delivered, sent = max(delivered, deliveredPart), max(sent, sentPart)
	}
	n, toKVA := &f.nodes[m.node], 1000/math.Cos(math.Pi/directionCount)
	switch m.kind {
	case FeederRating:
		return toKVA * delivered
	case SourceRating:
		return toKVA * delivered * max(1, math.Sqrt(f.sourceVoltage2/n.voltage2))
	default:
		return toKVA * max(delivered/math.Sqrt(3*n.voltage2), sent/math.Sqrt(3*f.nodes[n.parent].voltage2)) / n.branchRatio
	}
}

// boundProjection returns upper bounds of weightP*P + weightQ*Q at the receiving and the sending end of a node's branch.
func (f *flow) boundProjection(index int32, weightP, weightQ, lowestScale float64) (delivered, sent float64) {
	f.projections = slices.Grow(f.projections[:0], len(f.nodes))[:len(f.nodes)]
	clear(f.projections)
	f.projections[0].rest = weightP * f.source.NoLoadKW / 1000
	f.work += len(f.nodes) - int(index)
	for i := int32(len(f.nodes) - 1); ; i-- {
		n, own := &f.nodes[i], &f.projections[i]
		bus := &f.model.Buses[n.bus]
		own.nominalLoad += (weightP*bus.KW + weightQ*bus.KVAR) / 1000
		if delivered = own.rest + max(own.nominalLoad*n.scale, own.nominalLoad*min(lowestScale, n.scale)); i == 0 {
			return delivered, 0
		}
		parent := &f.nodes[n.parent]
		branch := clampNegative(weightP*n.r+weightQ*n.x)*n.current2 -
			min(weightQ*n.shunt*(n.voltage2+parent.voltage2), weightQ*n.shunt*(2*f.sourceVoltage2+n.rise2+parent.rise2))
		switch above := &f.projections[n.parent]; {
		case i == index:
			return delivered, delivered + branch
		case n.branch.kind == SwitchRating:
			above.rest += clampNegative(delivered)
		default:
			above.nominalLoad, above.rest = above.nominalLoad+own.nominalLoad, above.rest+own.rest+branch
		}
	}
}
