package audit

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// approval is an operator's approval that may have taken effect. It covers what the operator saw, and never grows.
type approval struct {
	*write
	// plan is the last sighting before the approval was sent.
	plan *trace.Record
	// segments lists those that the plan's closes may have seemed to energize then.
	segments []grid.SegmentIndex
}

// addApproval follows the sending of an approval.
func (r *replay) addApproval(event *scenario.Event, w *write) {
	a := &approval{write: w}
	if w.plan == "" {
		a.plan = r.findDecidedPlan(event, w.sentAt)
	}
	for _, sighting := range r.timeline.operations.sightings[w.plan] {
		if sighting.State == trace.PlanProposed && sighting.T <= w.sentAt {
			a.plan = sighting
		}
	}
	if a.plan == nil {
		return
	}
	opened := &variant{positions: map[grid.SwitchIndex]bool{}}
	for _, step := range a.plan.Steps {
		if step.Position == trace.Open {
			opened.positions[r.model.SwitchByID[step.Switch]] = false
		}
	}
	var interrupted []grid.SegmentIndex
	for index := range opened.positions {
		for _, side := range r.model.Switches[index].Segments {
			if source, _ := r.findSupplyIn(opened, side); source == grid.None {
				interrupted = append(interrupted, r.collectComponent(side, opened)...)
			}
		}
	}
	mayBeJoined := func(index grid.SwitchIndex, next grid.SegmentIndex) bool {
		_, hasOpen := opened.positions[index]
		hasClose := slices.Contains(a.plan.Steps, trace.SwitchPosition{Switch: r.model.Switches[index].ID, Position: trace.Closed})
		return (r.mayAppearInState(next, false, w.sentAt) || slices.Contains(interrupted, next)) && (hasClose || !hasOpen && r.mayAppearInPosition(index, true, w.sentAt))
	}
	for _, step := range a.plan.Steps {
		index := r.model.SwitchByID[step.Switch]
		for _, side := range r.model.Switches[index].Segments {
			if step.Position == trace.Closed && mayBeJoined(index, side) {
				a.segments = append(a.segments, r.collectSegments(side, mayBeJoined)...)
			}
		}
	}
	r.approvals = append(r.approvals, a)
}

// isApproved reports a move that is an unused step of an approval, energizes only that approval's segments, and follows no reported move of its switch by a person.
func (r *replay) isApproved(move automaticMove) bool {
	step, commandT := trace.SwitchPosition{Switch: move.Switch, Position: trace.PositionOf(move.isClose)}, r.getCommandTime(move.index, move.Record)
	return slices.ContainsFunc(r.approvals, func(a *approval) bool {
		if a.plan.ID != move.Plan || commandT < a.sentAt {
			return false
		}
		unusedCount := len(slices.DeleteFunc(slices.Clone(a.plan.Steps), func(other trace.SwitchPosition) bool { return other != step }))
		for _, earlier := range r.history.listMovesBetween(move.index, a.sentAt, r.now) {
			if r.personMoves[earlier] && earlier.T > a.answeredAt &&
				!r.isUnreportedByHand(earlier, r.getAdmissionTime(move.index, move.Record)) {
				return false
			}
			if earlier.Plan == move.Plan && earlier.Position == step.Position {
				unusedCount--
			}
		}
		return unusedCount > 0 && (!move.isClose || !slices.ContainsFunc(move.affected, func(segment grid.SegmentIndex) bool { return !slices.Contains(a.segments, segment) }))
	})
}
