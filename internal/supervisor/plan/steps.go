package plan

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// sequencer orders the moves between the initial and the final state.
type sequencer struct {
	*Planner
	steps     []Step
	liveOpens []grid.SwitchIndex
	closes    []grid.SwitchIndex
	// supplyCloses are the closes on the final supply paths of the interrupted segments.
	supplyCloses []grid.SwitchIndex
}

// orderSteps returns the steps that lead from the initial state to the state
// under consideration. It reports false if it finds no order in which each
// transfer is one open and one close that leave the network within limits.
func (p *Planner) orderSteps() ([]Step, bool) {
	q := sequencer{Planner: p}
	moves := slices.Clone(p.trail)
	deadMoves := q.classifyMoves()
	p.undoMoves(0)
	p.applyMoves(deadMoves)
	isOrdered := true
	for isOrdered && len(q.liveOpens) > 0 {
		isOrdered = q.addTransfer() || slices.ContainsFunc(q.supplyCloses, q.addPickup)
	}
	for isOrdered && len(q.closes) > 0 {
		isOrdered = slices.ContainsFunc(q.closes, q.addPickup)
	}
	p.undoMoves(0)
	p.applyMoves(moves)
	return q.steps, isOrdered
}

// classifyMoves sorts the differences between the View and the final state by
// type, and emits the dead opens. It omits moves that affect no energized
// segment. It returns the moves that give the state after the dead opens.
func (q *sequencer) classifyMoves() (deadMoves []grid.SwitchIndex) {
	switches := slices.Clone(q.trail)
	for _, index := range q.active {
		if s := &q.segments[index]; s.isEnergized() {
			for _, e := range s.edges {
				if q.switches[e.index].isCleared {
					switches = append(switches, e.index)
				}
			}
		}
	}
	slices.Sort(switches)
	for _, index := range slices.Compact(switches) {
		w, sides := &q.switches[index], q.model.Switches[index].Segments
		isRelevant := q.segments[sides[grid.From]].isEnergized() || q.segments[sides[grid.To]].isEnergized()
		switch {
		case !isRelevant:
		case w.isClosed == w.wasClosed:
			if w.isCleared {
				deadMoves = append(deadMoves, index)
			}
		case w.isClosed:
			q.closes = append(q.closes, index)
		case w.isLive:
			q.liveOpens = append(q.liveOpens, index)
		default:
			q.steps = append(q.steps, Step{Switch: index})
			if !w.isCleared {
				deadMoves = append(deadMoves, index)
			}
		}
	}
	for _, index := range q.interrupted {
		for ; q.segments[index].feeder != grid.None; index = q.getParentSegment(index) {
			if parent := q.segments[index].parent; !q.switches[parent].wasClosed && !slices.Contains(q.supplyCloses, parent) {
				q.supplyCloses = append(q.supplyCloses, parent)
			}
		}
	}
	return deadMoves
}

// addTransfer emits an open under load and the close that supplies the same segments again.
func (q *sequencer) addTransfer() bool {
	length := len(q.trail)
	for i, open := range q.liveOpens {
		child := q.findChild(open)
		q.applyMove(open)
		for _, index := range q.supplyCloses {
			if q.tryClose(index) && q.segments[child].isEnergized() {
				q.steps = append(q.steps, Step{Switch: open, UnderLoad: true})
				q.liveOpens = slices.Delete(q.liveOpens, i, i+1)
				q.emitClose(index)
				return true
			}
			q.undoMoves(length + 1)
		}
		q.undoMoves(length)
	}
	return false
}

// addPickup emits a close that energizes dead segments, if that is within limits.
func (q *sequencer) addPickup(index grid.SwitchIndex) bool {
	length := len(q.trail)
	if !q.tryClose(index) {
		q.undoMoves(length)
		return false
	}
	q.emitClose(index)
	return true
}

// tryClose applies a close that has one energized side, and reports whether the result is within limits.
func (q *sequencer) tryClose(index grid.SwitchIndex) bool {
	child, feeder := q.findDeadSide(index)
	if child == grid.None {
		return false
	}
	q.applyMove(index)
	return q.evaluateFeeder(feeder).isFeasible
}

func (q *sequencer) emitClose(index grid.SwitchIndex) {
	q.steps = append(q.steps, Step{Switch: index, Close: true})
	i := slices.Index(q.closes, index)
	q.closes = slices.Delete(q.closes, i, i+1)
}
