package release

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/plan"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// Proposal is the steps that a dead area needs now, and the dead segments that they serve.
type Proposal struct {
	Moves  []plan.Step
	Served []grid.SegmentIndex
	// NeedsApproval means that each move touches or energizes a feeder in advisory mode.
	NeedsApproval bool
}

func isSameMove(step *statepb.Step, move plan.Step) bool {
	return grid.SwitchIndex(step.Switch) == move.Switch && step.Close == move.Close
}

// AmendPlans makes the waiting steps of an area's plans equal the proposals'. A plan keeps its id
// and its released steps as the evidence changes, until a step fails.
func (r *Releaser) AmendPlans(ids []uint64, proposals []Proposal) {
	for _, id := range ids {
		r.DuePlans.Schedule(id, r.Now)
	}
	if slices.ContainsFunc(ids, r.isAwaitingApprovedStep) {
		return
	}
	for _, id := range ids {
		r.dropUnneededSteps(id, proposals)
	}
	for _, proposal := range proposals {
		// A switch that a plan reserves is either in it already, or waits until that plan lets it go.
		proposal.Moves = slices.DeleteFunc(slices.Clone(proposal.Moves), func(move plan.Step) bool {
			return r.Draft.IsReserved(move.Switch) || proposal.NeedsApproval && !move.Close && r.isOpenUnverified(move.Switch)
		})
		if len(proposal.Moves) > 0 {
			r.addMoves(ids, proposal)
		}
	}
}

// isOpenUnverified reports that sw is logged as open, and is in doubt only until its controller's
// status verifies it. No operator is asked to approve an open of such a switch.
func (r *Releaser) isOpenUnverified(sw grid.SwitchIndex) bool {
	record := r.Draft.Switch(sw)
	return !record.Closed && record.Unverified && record.Pending == nil
}

func isEnding(active *statepb.Plan) bool {
	return active.Cancelled || slices.ContainsFunc(active.Steps, isFailed)
}

func (r *Releaser) dropUnneededSteps(id uint64, proposals []Proposal) {
	active := r.Draft.ActivePlan(id)
	isUnneeded := func(step *statepb.Step) bool {
		if !IsWaiting(step) || !step.Close && !r.Draft.IsClosed(grid.SwitchIndex(step.Switch)) {
			return false
		}
		return isEnding(active) || !slices.ContainsFunc(proposals, func(proposal Proposal) bool {
			return (proposal.NeedsApproval == active.NeedsApproval || step.Approved) &&
				slices.ContainsFunc(proposal.Moves, func(move plan.Step) bool { return isSameMove(step, move) })
		})
	}
	if slices.ContainsFunc(active.Steps, isUnneeded) {
		amended := active.CloneVT()
		amended.Steps = slices.DeleteFunc(amended.Steps, func(step *statepb.Step) bool { return isUnneeded(step) && !r.finishLateStep(step) })
		r.putPlan(amended)
	}
}

// addMoves appends the moves of proposal to one of the area's plans, or to a new one. A plan moves each switch once.
func (r *Releaser) addMoves(ids []uint64, proposal Proposal) {
	var carrier *statepb.Plan
	for _, id := range ids {
		active := r.Draft.ActivePlan(id)
		if carrier == nil && !isEnding(active) && !active.Aborted && active.NeedsApproval == proposal.NeedsApproval && r.servesOnly(active, proposal.Served) &&
			!slices.ContainsFunc(active.Steps, func(step *statepb.Step) bool {
				return slices.ContainsFunc(proposal.Moves, func(move plan.Step) bool { return grid.SwitchIndex(step.Switch) == move.Switch })
			}) {
			carrier = active.CloneVT()
		}
	}
	if carrier == nil {
		carrier = r.newPlan(statepb.Purpose_PURPOSE_RESTORATION)
		carrier.NeedsApproval = proposal.NeedsApproval
	}
	for _, move := range proposal.Moves {
		carrier.Steps = append(carrier.Steps, r.newStep(move))
	}
	carrier.Segments = state.ConvertIndexes[int32](proposal.Served)
	r.putPlan(carrier)
}

// servesOnly reports that every dead segment of active is in served, which is sorted.
func (r *Releaser) servesOnly(active *statepb.Plan, served []grid.SegmentIndex) bool {
	return !slices.ContainsFunc(active.Segments, func(segment int32) bool {
		_, isServed := slices.BinarySearch(served, grid.SegmentIndex(segment))
		return !isServed && r.Draft.IsDead(grid.SegmentIndex(segment)) && !r.Draft.HoldsKnownFault(grid.SegmentIndex(segment))
	})
}

// isAwaitingApprovedStep reports that the controller of an approved step has only
// just gone silent. Planning around it would discard the approval.
func (r *Releaser) isAwaitingApprovedStep(id uint64) bool {
	return slices.ContainsFunc(r.Draft.ActivePlan(id).Steps, func(step *statepb.Step) bool {
		sw := grid.SwitchIndex(step.Switch)
		return step.Approved && state.IsUnfinished(step) && r.Contacts.IsSilent(sw) && r.Now-r.Contacts.GetSilentSince(sw) < term.BlockedTimeout
	})
}
