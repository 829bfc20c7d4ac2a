package plan

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// sequence holds the steps of a plan, in the three phases in which they can run.
type sequence struct {
	// transfers includes the closes of dead segments through which moved load is supplied.
	opens, transfers, pickups []Step
}

func (s *sequence) appendSequence(other sequence) {
	s.opens, s.transfers, s.pickups = append(s.opens, other.opens...), append(s.transfers, other.transfers...), append(s.pickups, other.pickups...)
}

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
// transfer is one open and one close that leave the network within limits. It
// replaces the trail with the ordered moves, which are incomplete after a failure.
func (p *Planner) orderSteps() (sequence, bool) {
	q := sequencer{Planner: p}
	deadMoves := q.classifyMoves()
	p.undoOwnMoves()
	p.applyMoves(deadMoves)
	transferStart := len(q.steps)
	isOrdered := q.addTransfers()
	pickupStart := len(q.steps)
	for isOrdered && slices.ContainsFunc(q.closes, q.isPending) {
		isOrdered = slices.ContainsFunc(q.closes, q.addClose)
	}
	return sequence{slices.Clip(q.steps[:transferStart]), slices.Clip(q.steps[transferStart:pickupStart]), q.steps[pickupStart:]}, isOrdered
}

// classifyMoves sorts the differences between the View and the final state by
// type, and emits the dead opens. It omits moves that affect no energized
// segment. It returns the moves that give the state after the dead opens.
func (q *sequencer) classifyMoves() (deadMoves []grid.SwitchIndex) {
	switches := slices.Clone(q.getOwnMoves())
	for _, index := range q.active {
		if s := q.segments.get(index); s.isEnergized() {
			for _, e := range s.edges {
				if q.switches.get(e.index).isCleared {
					switches = append(switches, e.index)
				}
			}
		}
	}
	slices.Sort(switches)
	for _, index := range slices.Compact(switches) {
		w, sides := q.switches.get(index), q.model.Switches[index].Segments
		isRelevant := q.segments.get(sides[grid.From]).isEnergized() || q.segments.get(sides[grid.To]).isEnergized()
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
		for ; q.segments.get(index).feeder != grid.None; index = q.getParentSegment(index) {
			if parent := q.segments.get(index).parent; !q.switches.get(parent).wasClosed &&
				!slices.Contains(q.supplyCloses, parent) {
				q.supplyCloses = append(q.supplyCloses, parent)
			}
		}
	}
	return deadMoves
}

// isPending reports whether a move has not been applied yet.
func (q *sequencer) isPending(index grid.SwitchIndex) bool {
	return q.switches.get(index).isClosed == q.switches.get(index).wasClosed
}

// addTransfers emits the remaining transfers by backtracking over the pairs of
// an open and a close. Where no pair is possible, it energizes dead segments
// through which moved load is supplied.
func (q *sequencer) addTransfers() bool {
	if !slices.ContainsFunc(q.liveOpens, q.isPending) {
		return true
	}
	moveCount, stepCount := len(q.trail), len(q.steps)
	revertTo := func(addedCount int) {
		q.undoMoves(moveCount + addedCount)
		q.steps = q.steps[:stepCount+addedCount]
	}
	for _, open := range q.liveOpens {
		if !q.isPending(open) {
			continue
		}
		child := q.findChild(open)
		q.applyMove(open)
		q.steps = append(q.steps, Step{Switch: open, UnderLoad: true})
		for _, index := range q.supplyCloses {
			if q.addClose(index) && q.segments.get(child).isEnergized() && q.canResupply(index, q.findChild(index)) &&
				q.addTransfers() {
				return true
			}
			revertTo(1)
		}
		revertTo(0)
	}
	if slices.ContainsFunc(q.supplyCloses, q.addClose) && q.addTransfers() {
		return true
	}
	revertTo(0)
	return false
}

// canResupply applies Options.CanResupply to an energized segment and all that it supplies.
func (q *sequencer) canResupply(entry grid.SwitchIndex, index grid.SegmentIndex) bool {
	s := q.segments.get(index)
	return q.options.CanResupply == nil || q.options.CanResupply(entry, index) && !slices.ContainsFunc(s.edges, func(e edge) bool {
		return e.index != s.parent && q.switches.get(e.index).isClosed && !q.canResupply(entry, e.across)
	})
}

// addClose emits a close if it has one energized side and the result is within limits.
func (q *sequencer) addClose(index grid.SwitchIndex) bool {
	child, feeder := q.findDeadSide(index)
	if child == grid.None {
		return false
	}
	q.applyMove(index)
	if !q.evaluateFeeder(feeder).isFeasible {
		q.undoMoves(len(q.trail) - 1)
		return false
	}
	q.steps = append(q.steps, Step{Switch: index, Close: true})
	return true
}
