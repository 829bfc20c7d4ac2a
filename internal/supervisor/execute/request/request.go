// Package request carries out the operators' requests on the leader. Each changes
// the draft, and must be made between the leader's Begin and Step.
package request

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/observe"
	"fenmark.example/fenmark/internal/supervisor/execute/release"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// Handler carries out requests, and confirms tags.
type Handler struct {
	*termView
	observer  *observe.Observer
	releaser  *release.Releaser
	tagTimers term.Timers[uint64]
	// tagsSeenAt holds when this leader first examined each unconfirmed tag.
	tagsSeenAt map[uint64]time.Duration
}

// New returns the Handler of a term.
func New(t *term.Term, observer *observe.Observer, releaser *release.Releaser) *Handler {
	h := &Handler{termView: newTermView(t), observer: observer, releaser: releaser, tagsSeenAt: map[uint64]time.Duration{}}
	for _, tag := range t.Draft.Tags() {
		h.tagTimers.Schedule(tag.Id, t.Now)
	}
	return h
}

// RecordReceipt logs who made a write.
func (h *Handler) RecordReceipt(receipt *statepb.Receipt) { h.Draft.PutReceipt(receipt) }

// ApprovePlan approves the plan's present steps.
func (h *Handler) ApprovePlan(active *statepb.Plan) { h.releaser.ApprovePlan(active) }

// AbortPlan cancels a plan, and holds the segments that wait for it so that it is not made again.
// Isolation continues under a hold, and grants may already have done it, so a plan with only opens left runs on.
func (h *Handler) AbortPlan(active *statepb.Plan, reason string) {
	if active.Purpose != statepb.Purpose_PURPOSE_RESTORATION || active.State != statepb.PlanState_PLAN_STATE_RUNNING ||
		slices.ContainsFunc(active.Steps, func(step *statepb.Step) bool {
			return step.Close && (release.IsWaiting(step) || h.Draft.Switch(grid.SwitchIndex(step.Switch)).Pending.GetAwaitsSupply())
		}) {
		h.releaser.CancelPlan(active.Id, reason)
	}
	for _, segment := range h.listWaitingSegments(active) {
		h.observer.HoldSegment(segment)
	}
	h.releaser.MarkAborted(active.Id)
	if active.Purpose == statepb.Purpose_PURPOSE_RETURN_TO_NORMAL {
		h.releaser.WithdrawReturnsAt(active)
	}
	if sw := h.FindSwitchHeldByAbort(active); sw != grid.None {
		h.Draft.UpdateSwitch(sw, func(record *statepb.Switch) { record.Held, record.HeldByOperator = true, true })
	}
}

// listWaitingSegments returns the dead segments of a plan that lie around its unfinished steps, short of a known fault.
func (h *Handler) listWaitingSegments(active *statepb.Plan) []grid.SegmentIndex {
	if active.Purpose == statepb.Purpose_PURPOSE_OPERATOR {
		return nil // Its segments are those that it de-energizes.
	}
	isServed := func(segment grid.SegmentIndex) bool {
		return h.Draft.IsDead(segment) && slices.Contains(active.Segments, int32(segment)) && (active.NeedsApproval || !h.Draft.HoldsKnownFault(segment))
	}
	if release.InterruptsForOutage(active) {
		return slices.DeleteFunc(state.ConvertIndexes[grid.SegmentIndex](active.Segments), func(segment grid.SegmentIndex) bool { return !isServed(segment) })
	}
	var sides []grid.SegmentIndex
	for _, step := range active.Steps {
		for _, side := range h.Model.Switches[step.Switch].Segments {
			if state.IsUnfinished(step) && isServed(side) {
				sides = append(sides, side)
			}
		}
	}
	return h.Walker.Walk(func(_ grid.SwitchIndex, far grid.SegmentIndex) bool { return isServed(far) }, sides...).Segments
}
