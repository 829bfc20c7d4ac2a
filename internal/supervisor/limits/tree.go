package limits

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// node is one bus and the branch that supplies it. Powers are in MW and Mvar,
// and voltages in kV, so that impedances stay in ohms.
type node struct {
	parent         int32
	bus            grid.BusIndex
	segment        grid.SegmentIndex
	feeder         grid.FeederIndex // None in the source's segment
	branch         element          // the line, the switch or, for the root, the source
	hasReverseFlow bool
	r, x           float64
	shunt          float64 // half of the line's charging susceptance, in S
	rating         float64 // in A; in kVA for the root
	scale          float64 // of the segment's load
	ownP           float64
	ownQ           float64
	lowP, lowQ     float64 // replace ownP and ownQ in the bounds of reverse flow
	p, q           float64 // upper bounds of the power that the branch delivers to the bus
	reverseP       float64 // upper bounds of the power that flows back toward the source
	reverseQ       float64
	current2       float64 // upper bound of the series |S|²/V²
	voltage2       float64 // lower bound of V²
	rise2          float64 // upper bound of V², less the source's
	// The values above are referred to the source's side of any ratios. The actual
	// voltage is busRatio times as high, and the actual current branchRatio times as low.
	busRatio, branchRatio float64
}

// scope selects the part of the network that a flow covers.
type scope struct {
	source grid.SourceIndex
	feeder grid.FeederIndex // None: every feeder of the source
}

// closedLoop is a closed switch that the tree omits because it would close a loop.
type closedLoop struct {
	index   grid.SwitchIndex
	feeders [2]grid.FeederIndex
}

// flow is a radial tree, parents before children, and its solution.
type flow struct {
	model  *grid.Model
	source *grid.Source
	nodes  []node
	loops  []closedLoop
	// isTruncated means that the tree ends early, since it has reached more than maxJoinedFeederCount other feeders.
	isTruncated bool
	// collapsed lists the feeders that have no solution. See replaceCollapsed.
	collapsed []grid.FeederIndex

	worstCase      bool
	hasSupport     bool         // some load is negative, some line has charging, or the model has phases
	isWidened      bool         // some segment has a range of scales
	terms          []dropTerm   // the buffer of boundVoltage
	projections    []projection // the buffer of boundProjection
	spans          []complex128 // the buffer of widenLoads
	sourceVoltage2 float64
	work           int // see Assessment.Work

	// reached is an open-addressing set of the nodes through which the tree
	// enters each segment, keyed by segment. A slot holds the node index plus 1.
	reached      []int32
	reachedCount int
	prefetcher   prefetcher
}

// maxJoinedFeederCount bounds the breakers of other sources that one tree reaches. Through the ties in doubt after an
// unproved election, it would span the utility.
const maxJoinedFeederCount = 16

// buildTree collects the buses that closed switches join to the scope's source.
func (f *flow) buildTree(model *grid.Model, isClosed func(grid.SwitchIndex) bool, getScale func(grid.SegmentIndex) float64, in scope) {
	source := &model.Sources[in.source]
	f.model, f.source = model, source
	f.nodes, f.loops, f.collapsed, f.hasSupport, f.isWidened = f.nodes[:0], f.loops[:0], f.collapsed[:0],
		model.Phases != nil, false
	f.resizeReached(64)
	f.prefetcher.beginTree(in)
	root := f.appendNode(grid.None, source.Bus, source.Segment, grid.None, element{SourceRating, int32(in.source)}, source.RatingKVA)
	root.r, root.x = source.ROhm, source.XOhm
	f.markReached(0)

	// Until a node is visited, its ownP holds its segment's load scale.
	root.ownP = getScale(source.Segment)
	joinedFeederCount := 0
	for i := int32(0); int(i) < len(f.nodes); i++ {
		f.prefetcher.prefetchAhead(model, f.nodes, int(i))
		n := &f.nodes[i]
		bus := &model.Buses[n.bus]
		scale, busIndex, segment, feeder, incoming := n.ownP, n.bus, n.segment, n.feeder, n.branch
		n.ownP, n.ownQ = bus.KW*scale/1000, bus.KVAR*scale/1000
		n.scale, n.lowP, n.lowQ = scale, n.ownP, n.ownQ
		f.hasSupport = f.hasSupport || n.ownP < 0 || n.ownQ < 0 || n.shunt != 0
		for _, index := range bus.Lines {
			branch := element{LineRating, int32(index)}
			if branch == incoming {
				continue
			}
			line := &model.Lines[index]
			child := f.appendNode(i, line.Buses[0]+line.Buses[1]-busIndex, segment, feeder, branch, line.RatingA)
			child.r, child.x, child.shunt, child.ownP = line.ROhm, line.XOhm, line.BMicroS*0.5e-6, scale
			if line.Ratio != 1 || child.busRatio != 1 {
				child.busRatio, child.branchRatio = line.AccumulateRatio(busIndex, child.busRatio)
				ratio2 := child.branchRatio * child.branchRatio
				child.r, child.x, child.shunt, child.rating = child.r/ratio2, child.x/ratio2, child.shunt*ratio2, line.RatingA*child.branchRatio
			}
		}
		for _, index := range bus.Switches {
			branch := element{SwitchRating, int32(index)}
			sw := &model.Switches[index]
			childFeeder := feeder
			if feeder == grid.None {
				childFeeder = sw.Heads
			}
			if branch == incoming || (in.feeder != grid.None && childFeeder != in.feeder) ||
				joinedFeederCount > maxJoinedFeederCount || !isClosed(index) {
				continue
			}
			across := sw.Across(segment)
			if other := f.findReached(across); other != grid.None {
				f.loops = append(f.loops, closedLoop{index, [2]grid.FeederIndex{childFeeder, f.nodes[other].feeder}})
			} else if model.Segments[across].Source != grid.None {
				f.loops = append(f.loops, closedLoop{index, [2]grid.FeederIndex{childFeeder, childFeeder}})
				joinedFeederCount++
			} else {
				f.appendNode(i, sw.Buses[0]+sw.Buses[1]-busIndex, across, childFeeder, branch, sw.RatingA).ownP = getScale(across)
				f.markReached(int32(len(f.nodes) - 1))
			}
		}
	}
	f.nodes[0].ownP += source.NoLoadKW / 1000
	f.nodes[0].lowP = f.nodes[0].ownP
	f.work, f.isTruncated = len(f.nodes), joinedFeederCount > maxJoinedFeederCount
}

// widenLoads makes the worst case cover every scale of each segment from lowestScale up to the one in the tree.
// The loads of one segment move together, so a branch's flow is extreme at the end of that range which the
// sign of the segment's load behind the branch selects. Each node's load becomes the difference of those extremes.
func (f *flow) widenLoads(lowestScale float64) {
	if !f.hasSupport {
		return
	}
	// spans holds, by node, how much more the part of its segment behind it draws at the high end than at the low end.
	f.spans = slices.Grow(f.spans[:0], len(f.nodes))[:len(f.nodes)]
	clear(f.spans)
	for i := len(f.nodes) - 1; i >= 0; i-- {
		n := &f.nodes[i]
		bus := &f.model.Buses[n.bus]
		width := clampNegative(n.scale-lowestScale) / 1000
		span := f.spans[i] + complex(bus.KW*width, bus.KVAR*width)
		n.shiftLoads(span, -1)
		f.isWidened = f.isWidened || span != 0
		if n.branch.kind == LineRating {
			f.spans[n.parent] += span
			f.nodes[n.parent].shiftLoads(span, 1)
		}
	}
}

// shiftLoads adds sign times the negative components of span to the node's high load, and the positive ones to its low load.
func (n *node) shiftLoads(span complex128, sign float64) {
	n.ownP += sign * min(real(span), 0)
	n.ownQ += sign * min(imag(span), 0)
	n.lowP += sign * max(real(span), 0)
	n.lowQ += sign * max(imag(span), 0)
}

func (f *flow) appendNode(parent int32, bus grid.BusIndex, segment grid.SegmentIndex, feeder grid.FeederIndex, branch element, rating float64) *node {
	f.nodes = append(f.nodes, node{})
	n := &f.nodes[len(f.nodes)-1]
	n.parent, n.bus, n.segment, n.feeder, n.branch, n.busRatio = parent, bus, segment, feeder, branch, 1
	if parent != grid.None {
		n.busRatio = f.nodes[parent].busRatio
	}
	n.branchRatio, n.rating = n.busRatio, rating*n.busRatio
	return n
}

func (f *flow) resizeReached(slotCount int) {
	if cap(f.reached) < slotCount {
		f.reached = make([]int32, slotCount)
	}
	f.reached, f.reachedCount = f.reached[:slotCount], 0
	clear(f.reached)
}

// findSlot returns the slot of reached that holds segment, or the empty one where it belongs.
func (f *flow) findSlot(segment grid.SegmentIndex) *int32 {
	mask := uint32(len(f.reached) - 1)
	for i := uint32(segment) * 0x9e3779b1 >> 8; ; i++ {
		if slot := &f.reached[i&mask]; *slot == 0 || f.nodes[*slot-1].segment == segment {
			return slot
		}
	}
}

// findReached returns the node through which the tree enters segment, or None.
func (f *flow) findReached(segment grid.SegmentIndex) int32 { return *f.findSlot(segment) - 1 }

func (f *flow) markReached(index int32) {
	if 2*f.reachedCount >= len(f.reached) {
		f.resizeReached(4 * len(f.reached))
		for i := range index {
			if f.nodes[i].branch.kind != LineRating {
				f.markReached(i)
			}
		}
	}
	*f.findSlot(f.nodes[index].segment) = index + 1
	f.reachedCount++
}
