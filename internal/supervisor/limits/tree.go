package limits

import (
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
	ownP           float64
	ownQ           float64
	p, q           float64 // upper bounds of the power that the branch delivers to the bus
	reverseP       float64 // upper bounds of the power that flows back toward the source
	reverseQ       float64
	current2       float64 // upper bound of the series |S|²/V²
	voltage2       float64 // lower bound of V²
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

	worstCase      bool
	hasSupport     bool       // some load is negative, or some line has charging
	terms          []dropTerm // the buffer of boundVoltage
	sourceVoltage2 float64
	work           int // see Assessment.Work

	// reached is an open-addressing set of the nodes through which the tree
	// enters each segment, keyed by segment. A slot holds the node index plus 1.
	reached      []int32
	reachedCount int
}

// buildTree collects the buses that closed switches join to the scope's source.
func (f *flow) buildTree(model *grid.Model, isClosed func(grid.SwitchIndex) bool, getScale func(grid.SegmentIndex) float64, in scope) {
	source := &model.Sources[in.source]
	f.model, f.source = model, source
	f.nodes, f.loops = f.nodes[:0], f.loops[:0]
	f.resizeReached(64)
	root := f.appendNode(grid.None, source.Bus, source.Segment, grid.None, element{SourceRating, int32(in.source)}, source.RatingKVA)
	root.r, root.x = source.ROhm, source.XOhm
	f.markReached(0)

	// Until a node is visited, its ownP holds its segment's load scale.
	root.ownP = getScale(source.Segment)
	for i := int32(0); int(i) < len(f.nodes); i++ {
		n := &f.nodes[i]
		bus := &model.Buses[n.bus]
		scale, busIndex, segment, feeder, incoming := n.ownP, n.bus, n.segment, n.feeder, n.branch
		n.ownP, n.ownQ = bus.KW*scale/1000, bus.KVAR*scale/1000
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
			if branch == incoming || (in.feeder != grid.None && childFeeder != in.feeder) || !isClosed(index) {
				continue
			}
			across := sw.Across(segment)
			if other := f.findReached(across); other != grid.None {
				f.loops = append(f.loops, closedLoop{index, [2]grid.FeederIndex{childFeeder, f.nodes[other].feeder}})
			} else if model.Segments[across].Source != grid.None {
				f.loops = append(f.loops, closedLoop{index, [2]grid.FeederIndex{childFeeder, childFeeder}})
			} else {
				f.appendNode(i, sw.Buses[0]+sw.Buses[1]-busIndex, across, childFeeder, branch, sw.RatingA).ownP = getScale(across)
				f.markReached(int32(len(f.nodes) - 1))
			}
		}
	}
	f.nodes[0].ownP += source.NoLoadKW / 1000
	f.work = len(f.nodes)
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
