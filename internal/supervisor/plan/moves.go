package plan

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// The key spaces of hashKey.
const (
	feederKey = iota + 1
	switchKey
	interruptionKey
	islandKey
)

// hashKey returns a pseudorandom key for Zobrist hashing (the SplitMix64 finalizer).
func hashKey(space uint64, index int32) uint64 {
	z := (space<<32 | uint64(uint32(index))) * 0x9e3779b97f4a7c15
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return z ^ z>>31
}

// toggleHash adds an energized segment to its feeder's hash, or removes it.
func (n *network) toggleHash(s *segmentState, index grid.SegmentIndex) {
	key := hashKey(switchKey, int32(s.parent))
	if s.interruptionCount > 0 {
		key ^= hashKey(interruptionKey, int32(index))
	}
	n.feeders[s.feeder].hash ^= key
	n.work++
}

// attachTree energizes index through parent, with all that closed switches join to it.
func (n *network) attachTree(index grid.SegmentIndex, parent grid.SwitchIndex, feeder grid.FeederIndex) {
	s := n.segments.get(index)
	s.feeder, s.parent = feeder, parent
	n.toggleHash(s, index)
	n.feeders[feeder].load += s.size
	n.addWatts(s, 1)
	for _, e := range s.edges {
		if e.index != parent && n.switches.get(e.index).isClosed {
			n.attachTree(e.across, e.index, feeder)
		}
	}
}

// detachTree de-energizes index and all that it supplies.
func (n *network) detachTree(index grid.SegmentIndex) {
	s := n.segments.get(index)
	n.toggleHash(s, index)
	n.feeders[s.feeder].load -= s.size
	n.addWatts(s, -1)
	for _, e := range s.edges {
		if e.index != s.parent && n.switches.get(e.index).isClosed {
			n.detachTree(e.across)
		}
	}
	s.feeder = grid.None
}

// countInterruption adds delta to the interruptionCount of the live segments in a de-energized tree.
func (n *network) countInterruption(index grid.SegmentIndex, parent grid.SwitchIndex, delta int32) {
	s := n.segments.get(index)
	if s.class == liveSegment {
		s.interruptionCount += delta
		if delta > 0 && s.interruptionCount == 1 {
			n.interrupted = append(n.interrupted, index)
		} else if s.interruptionCount == 0 {
			n.interrupted = n.interrupted[:len(n.interrupted)-1]
		}
	}
	for _, e := range s.edges {
		if e.index != parent && n.switches.get(e.index).isClosed {
			n.countInterruption(e.across, e.index, delta)
		}
	}
}

// setOpen opens a closed switch, and returns the first segment that this de-energizes, or None.
func (n *network) setOpen(index grid.SwitchIndex) grid.SegmentIndex {
	n.switches.get(index).isClosed = false
	child := n.findChild(index)
	if child != grid.None {
		n.detachTree(child)
	}
	return child
}

// findChild returns the segment that the switch supplies, or None.
func (n *network) findChild(index grid.SwitchIndex) grid.SegmentIndex {
	for _, segment := range n.model.Switches[index].Segments {
		if s := n.getSegment(segment); s.feeder != grid.None && s.parent == index {
			return segment
		}
	}
	return grid.None
}

// findDeadSide returns the dead segment of a switch whose other side is
// energized, and the feeder that would supply it. Otherwise it returns None twice.
func (n *network) findDeadSide(index grid.SwitchIndex) (grid.SegmentIndex, grid.FeederIndex) {
	sides := n.model.Switches[index].Segments
	for side, segment := range sides {
		if from := n.getSegment(sides[1-side]); from.isEnergized() && !n.getSegment(segment).isEnergized() {
			return segment, n.getSupplyFeeder(from, index)
		}
	}
	return grid.None, grid.None
}

// setClosed closes an open switch that has at most one energized side.
func (n *network) setClosed(index grid.SwitchIndex) {
	child, feeder := n.findDeadSide(index)
	if child != grid.None {
		n.getFeeder(feeder)
		n.attachTree(child, index, feeder)
	}
	n.switches.get(index).isClosed = true
}

// applyMove reverses the position of a switch and appends it to the trail.
func (n *network) applyMove(index grid.SwitchIndex) {
	n.trail = append(n.trail, index)
	if w := n.switches.get(index); !w.isClosed {
		n.setClosed(index)
	} else if child := n.setOpen(index); w.isLive {
		n.countInterruption(child, index, 1)
	}
}

// applyMoves applies a recorded trail.
func (n *network) applyMoves(moves []grid.SwitchIndex) {
	for _, index := range moves {
		n.applyMove(index)
	}
}

// undoMoves reverts the latest moves until the trail has the given length.
func (n *network) undoMoves(length int) {
	for len(n.trail) > length {
		index := n.trail[len(n.trail)-1]
		n.trail = n.trail[:len(n.trail)-1]
		w := n.switches.get(index)
		if w.isClosed {
			n.setOpen(index)
			continue
		}
		if w.isLive {
			child, _ := n.findDeadSide(index)
			n.countInterruption(child, index, -1)
		}
		n.setClosed(index)
	}
}

// getOwnMoves returns the applied moves of the active regions.
func (n *network) getOwnMoves() []grid.SwitchIndex { return n.trail[n.baseLength:] }

// undoOwnMoves reverts the moves of the active regions.
func (n *network) undoOwnMoves() { n.undoMoves(n.baseLength) }

// selectLiveOpens returns the opens under load among moves.
func (n *network) selectLiveOpens(moves []grid.SwitchIndex) []grid.SwitchIndex {
	return slices.DeleteFunc(slices.Clone(moves),
		func(index grid.SwitchIndex) bool { return !n.switches.get(index).isLive })
}

// getParentSegment returns the segment that supplies an energized segment.
func (n *network) getParentSegment(index grid.SegmentIndex) grid.SegmentIndex {
	return n.model.Switches[n.segments.get(index).parent].Across(index)
}
