package plan

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// neighborhood bounds a search by the closes and the opens under load that it may add.
type neighborhood struct{ closeCount, transferCount int }

// The neighborhoods of the local search, smallest first.
var (
	pickupNeighborhoods   = []neighborhood{{1, 0}, {2, 0}, {3, 0}}
	transferNeighborhoods = []neighborhood{{2, 1}, {3, 2}, {4, 3}}
)

// improveSolution is a local search by ejection chains, for groups that are too
// large for the exact search. A chain starts from the incumbent with one close.
// That may force opens, and each later close supplies segments that they ejected.
func (p *Planner) improveSolution(incumbent solution, neighborhoods []neighborhood, deadline int) solution {
	for i := 0; i < len(neighborhoods) && p.work < deadline; i++ {
		p.applyMoves(incumbent.moves)
		liveOpens := p.selectLiveOpens(incumbent.moves)
		for _, index := range p.active {
			p.segments.get(index).isInIncumbent = p.segments.get(index).isEnergized()
		}
		n := neighborhoods[i]
		n.transferCount = min(n.transferCount, maxTransferCount-len(liveOpens))
		p.setFixed(liveOpens, true)
		improved := p.runSearch(incumbent, n, deadline)
		p.setFixed(liveOpens, false)
		p.undoOwnMoves()
		if improved.weight > incumbent.weight {
			incumbent, i = p.completeSolution(improved.moves), -1
		}
	}
	return incumbent
}

// completeSolution extends moves with every further pickup that fits, and removes
// redundant moves. It leaves the initial state applied.
func (p *Planner) completeSolution(moves []grid.SwitchIndex) solution {
	p.undoOwnMoves()
	defer p.undoOwnMoves()
	p.applyMoves(moves)
	p.pickUpRemainder()
	if _, ok := p.orderSteps(); !ok {
		p.undoOwnMoves()
		p.applyMoves(moves)
	}
	return solution{slices.Clone(p.getOwnMoves()), p.computeScore()}
}

// pickUpRemainder extends the state under consideration until no single further
// segment can be energized without a transfer. It needs at most two load flows
// for each switch, so it is exempt from the work limit.
func (p *Planner) pickUpRemainder() {
	var rejected []grid.SwitchIndex
	for index := p.computeBound().frontier; index != grid.None; index = p.computeBound().frontier {
		length := len(p.trail)
		child, feeder := p.findDeadSide(index)
		p.applyMove(index)
		if p.evaluateFeeder(feeder).isFeasible {
			continue
		}
		p.undoMoves(length)
		p.openAround(child, index)
		p.applyMove(index)
		if !p.evaluateFeeder(feeder).isFeasible {
			p.undoMoves(length)
			p.switches.get(index).isFixed, rejected = true, append(rejected, index)
		}
	}
	p.setFixed(rejected, false)
}

// openAround opens the nearest operable switches around a dead segment.
func (p *Planner) openAround(index grid.SegmentIndex, parent grid.SwitchIndex) {
	for _, e := range p.segments.get(index).edges {
		if e.index == parent || !p.switches.get(e.index).isClosed {
			continue
		}
		if p.canMove(e.index) {
			p.applyMove(e.index)
		} else {
			p.openAround(e.across, e.index)
		}
	}
}
