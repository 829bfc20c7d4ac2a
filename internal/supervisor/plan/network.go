package plan

import (
	"fenmark.example/fenmark/internal/grid"
)

// segmentClass is a segment's role in the state from which the plan starts.
type segmentClass uint8

const (
	unusableSegment  segmentClass = iota // dead and not restorable, or part of a live loop
	candidateSegment                     // dead and restorable
	liveSegment
	sourceSegment
)

// edge is a boundary switch and the segment on its other side.
type edge struct {
	index  grid.SwitchIndex
	across grid.SegmentIndex
}

type segmentState struct {
	generation    uint32
	visitMark     uint32
	class         segmentClass
	isDead        bool // in the initial state
	isReserved    bool // counted in Allowances.UtilityKW
	isInOutage    bool
	isActive      bool // a candidate of the regions being searched
	canEnergize   bool
	isForbidden   bool             // Conditions permits no close that would energize it
	isInIncumbent bool             // energized by the solution from which the local search starts
	feeder        grid.FeederIndex // None while not supplied through a breaker
	parent        grid.SwitchIndex // the switch through which it is supplied
	// interruptionCount is the number of applied opens under load that de-energized it.
	interruptionCount int32
	// isolatingOpenCount is the number of opens that energizing it requires in any plan.
	isolatingOpenCount int32
	region             int32
	root               grid.SegmentIndex // union-find over the closed switches of candidates
	weight             int64             // in thousandths, so that sums are exact
	scale              float64           // the View's LoadScale
	// size is the load's component along one power factor, in VA. Sizes add, and
	// their sum is a lower bound of a feeder's apparent power.
	size  int64
	watts int64 // the load at scale
	edges []edge

	// The remaining fields belong to the forest. isPickedUp marks its members, and node indexes its nodes.
	isPickedUp, hasPendingTime bool
	node                       int32
	// probability is that of a hidden fault, and untestedCost the cost of a close without a line test.
	probability, untestedCost, pendingTime float64
	// lockoutCost is the cost of each other segment that such a close energizes with it.
	lockoutCost float64
}

func (s *segmentState) isEnergized() bool { return s.feeder != grid.None || s.class == sourceSegment }

// getDensity returns the weight that a candidate restores for each unit of capacity.
func (s *segmentState) getDensity() float64 { return float64(s.weight) / float64(max(s.size, 1)) }

// permission caches an answer of the View.
type permission uint8

const (
	permissionUnknown permission = iota
	permissionGranted
	permissionDenied
	// permissionNeedsTest denies a close that the View permits, because the switch has no line test.
	permissionNeedsTest
)

type switchState struct {
	generation uint32
	isClosed   bool // in the state under consideration
	wasClosed  bool // in the View
	isLive     bool // closed and energized in the View
	// isCleared marks a dead switch that is closed in the View and that the search
	// takes as open, because it leads to an unusable segment or closes a loop.
	isCleared bool
	isFixed   bool // the current branch of the search has decided its position
	canMove   permission
	// startsSection marks a closed switch of the forest whose close energizes a section.
	startsSection bool
	sizeLimit     int64 // see forest.moveSubtree; 0 is none
}

type feederState struct {
	generation uint32
	// hash identifies the feeder's tree and which of its segments were interrupted.
	hash uint64
	// assessment indexes evaluator.assessments, and is valid while hash equals assessedHash.
	assessedHash uint64
	assessment   int32
	load         int64 // the total size of its segments
	watts        int64 // their total load
	capacity     int64 // in VA; 0 until first used
	sizeLimit    int64 // see forest.moveSubtree; 0 is none
}

// network is the switching state under consideration. It reads each part of
// the View on first use, so its cost does not depend on the size of the model.
// A table entry is valid if its generation is the current one.
type network struct {
	model      *grid.Model
	view       View
	generation uint32
	visitMark  uint32
	segments   pagedTable[grid.SegmentIndex, segmentState]
	switches   pagedTable[grid.SwitchIndex, switchState]
	feeders    []feederState
	edgeArena  []edge
	component  []grid.SegmentIndex
	// sizePerKW and sizePerKVAR define segmentState.size.
	sizePerKW, sizePerKVAR float64

	outage []grid.SegmentIndex // the dead segments among Plan's argument, ascending
	// trail lists the applied moves in order, and interrupted the live segments that they interrupt.
	trail       []grid.SwitchIndex
	interrupted []grid.SegmentIndex
	// baseLength is the number of moves at the start of trail that belong to regions which are not active.
	baseLength int
	work       int
	// restoredWatts is the load of the energized segments that are dead in the initial state, and not in isReserved.
	restoredWatts int64
	isReserved    map[grid.SegmentIndex]bool
}

// reset starts a new generation for v.
func (n *network) reset(v View) {
	n.generation++
	if n.feeders == nil || n.generation == 0 || n.visitMark > 1<<31 {
		n.segments = newPagedTable[grid.SegmentIndex, segmentState](len(n.model.Segments))
		n.switches = newPagedTable[grid.SwitchIndex, switchState](len(n.model.Switches))
		n.feeders = make([]feederState, len(n.model.Feeders))
		n.generation, n.visitMark = 1, 0
	}
	n.segments.trimPages()
	n.switches.trimPages()
	n.view, n.restoredWatts = v, 0
	n.edgeArena, n.outage, n.trail, n.interrupted = n.edgeArena[:0], n.outage[:0], n.trail[:0], n.interrupted[:0]
}

// getSegment returns the state of a segment. Its switches are loaded with it.
func (n *network) getSegment(index grid.SegmentIndex) *segmentState {
	s := n.segments.get(index)
	if s.generation != n.generation {
		n.loadComponent(index)
	}
	return s
}

func (n *network) getFeeder(index grid.FeederIndex) *feederState {
	f := &n.feeders[index]
	if f.generation != n.generation {
		*f = feederState{generation: n.generation, hash: hashKey(feederKey, int32(index))}
		for _, segment := range n.model.Switches[n.model.Feeders[index].Breaker].Segments {
			n.getSegment(segment)
		}
	}
	return f
}

func (n *network) loadSegment(index grid.SegmentIndex) *segmentState {
	start := len(n.edgeArena)
	for _, sw := range n.model.Segments[index].Switches {
		n.edgeArena = append(n.edgeArena, edge{sw, n.model.Switches[sw].Across(index)})
		if w := n.switches.get(sw); w.generation != n.generation {
			isClosed := n.view.IsClosed(sw)
			*w = switchState{generation: n.generation, isClosed: isClosed, wasClosed: isClosed}
		}
	}
	s := n.segments.get(index)
	*s = segmentState{generation: n.generation, feeder: grid.None, parent: grid.None, root: index, edges: n.edgeArena[start:]}
	segment := &n.model.Segments[index]
	s.scale = n.view.LoadScale(index)
	s.size = int64(s.scale * (n.sizePerKW*segment.KW + n.sizePerKVAR*segment.KVAR))
	s.watts, s.isReserved = convertToWatts(s.scale*segment.KW), n.isReserved[index]
	return s
}

// loadComponent loads and classifies all that closed switches join to start, up to the source's bus.
func (n *network) loadComponent(start grid.SegmentIndex) {
	if s := n.loadSegment(start); n.model.Segments[start].Source != grid.None {
		s.class = sourceSegment
		return
	}
	n.component = append(n.component[:0], start)
	breaker, head := grid.SwitchIndex(grid.None), start
	breakerCount, innerEndCount := 0, 0
	for i := 0; i < len(n.component); i++ {
		index := n.component[i]
		for _, e := range n.segments.get(index).edges {
			switch {
			case !n.switches.get(e.index).wasClosed:
			case n.model.Segments[e.across].Source != grid.None:
				breaker, head = e.index, index
				breakerCount++
			default:
				innerEndCount++
				if n.segments.get(e.across).generation != n.generation {
					n.loadSegment(e.across)
					n.component = append(n.component, e.across)
				}
			}
		}
	}
	isRadial := breakerCount == 1 && innerEndCount == 2*(len(n.component)-1) && n.model.Switches[breaker].Heads != grid.None
	for _, index := range n.component {
		s := n.segments.get(index)
		s.isDead = breakerCount == 0
		if isRadial {
			s.class = liveSegment
			for _, e := range s.edges {
				n.switches.get(e.index).isLive = n.switches.get(e.index).wasClosed
			}
		}
	}
	if isRadial {
		feeder := n.model.Switches[breaker].Heads
		n.getFeeder(feeder)
		n.attachTree(head, breaker, feeder)
	}
}

// canMove reports whether the View permits moving the switch from its position there.
func (n *network) canMove(index grid.SwitchIndex) bool {
	w := n.switches.get(index)
	if w.canMove == permissionUnknown {
		var isPermitted bool
		switch {
		case w.isLive:
			isPermitted = n.view.CanOpenUnderLoad(index)
		case w.wasClosed:
			isPermitted = n.view.CanOpen(index)
		default:
			isPermitted = n.view.CanClose(index)
		}
		w.canMove = permissionDenied
		if isPermitted {
			w.canMove = permissionGranted
		}
	}
	return w.canMove == permissionGranted
}

// isClosable reports whether the current branch of the search may still close the switch.
func (n *network) isClosable(index grid.SwitchIndex) bool {
	w := n.switches.get(index)
	return !w.isClosed && !w.isFixed && n.canMove(index)
}

// getSupplyFeeder returns the feeder that would supply the far side of a switch of from, or None.
func (n *network) getSupplyFeeder(from *segmentState, index grid.SwitchIndex) grid.FeederIndex {
	if from.class == sourceSegment {
		return n.model.Switches[index].Heads
	}
	return from.feeder
}

// newVisitMark returns a value that no segment's visitMark holds.
func (n *network) newVisitMark() uint32 {
	n.visitMark++
	return n.visitMark
}

// IsClosed implements limits.State.
func (n *network) IsClosed(index grid.SwitchIndex) bool {
	if w := n.switches.get(index); w.generation == n.generation {
		return w.isClosed
	}
	return n.view.IsClosed(index)
}

// MayBeOpen implements limits.State.
func (n *network) MayBeOpen(index grid.SwitchIndex) bool {
	w := n.switches.get(index)
	return w.generation == n.generation && !w.wasClosed || n.view.MayBeOpen(index)
}

// LoadScale implements limits.State.
func (n *network) LoadScale(index grid.SegmentIndex) float64 {
	switch s := n.segments.get(index); {
	case s.generation != n.generation:
		return n.view.LoadScale(index)
	case s.interruptionCount > 0:
		return n.view.InterruptedScale(index)
	default:
		return s.scale
	}
}

// WarmScale implements limits.State.
func (n *network) WarmScale(index grid.SegmentIndex) float64 { return n.view.WarmScale(index) }

// ForecastScales implements limits.State.
func (n *network) ForecastScales() []float64 { return n.view.ForecastScales() }

// GetSegmentFraction implements limits.State.
func (n *network) GetSegmentFraction(index grid.SegmentIndex) float64 {
	return n.view.GetSegmentFraction(index)
}

// GetMeasuredScale implements limits.State.
func (n *network) GetMeasuredScale(index grid.SegmentIndex) float64 {
	return n.view.GetMeasuredScale(index)
}

// GetPresentScale implements limits.State.
func (n *network) GetPresentScale() float64 { return n.view.GetPresentScale() }

// GetNearScale implements limits.State.
func (n *network) GetNearScale() float64 { return n.view.GetNearScale() }

// GetRecloseFactor implements limits.State.
func (n *network) GetRecloseFactor(index grid.SwitchIndex) float64 {
	return n.view.GetRecloseFactor(index)
}
