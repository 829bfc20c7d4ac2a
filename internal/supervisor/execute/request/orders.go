package request

import (
	"fmt"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// BuildOrder returns an order, not yet logged, for the zones of seeds and those on both sides of each step.
func (h *Handler) BuildOrder(
	steps []*statepb.OrderStep, seeds []grid.SegmentIndex, duration time.Duration,
) *statepb.Order {
	for _, step := range steps {
		seeds = append(seeds, h.Model.Switches[step.Switch].Segments[:]...)
	}
	segments := h.Walker.WalkClosed(h.Draft.MayBeClosedByHand, seeds...).Segments
	slices.Sort(segments)
	return &statepb.Order{
		Steps: steps, Segments: state.ConvertIndexes[int32](segments), DurationMs: uint64(duration.Milliseconds()),
	}
}

// CheckOrder returns why order cannot be opened now, or nil. Automation is out of its zones from its log entry on,
// so nothing that could still change their supply may be under way.
func (h *Handler) CheckOrder(order *statepb.Order) error {
	for _, step := range order.Steps {
		if other := h.Draft.FindSwitchOrder(grid.SwitchIndex(step.Switch)); other != nil {
			return fmt.Errorf("order %d of %q already has a step for switch %q",
				other.Id, other.Holder, h.Model.Switches[step.Switch].ID)
		}
	}
	if count := h.countJoinedFeeders(order); count > maxJoinedFeeders {
		return fmt.Errorf("with the other open orders, its switches could join %d feeders or more, and the limit is %d; "+
			"complete or cancel an order on a neighbouring feeder", count, maxJoinedFeeders)
	}
	for _, segment := range h.listConnectedSegments(order) {
		for _, sw := range h.Model.Segments[segment].Switches {
			if h.IsUnderWay(sw) || h.isAwaitedByInterruptedLoad(sw) {
				return fmt.Errorf("a plan is moving switch %q; try again in a few seconds", h.Model.Switches[sw].ID)
			}
		}
	}
	return nil
}

// maxJoinedFeeders bounds the feeders that the switches of open orders may join. Each tag on them blocks the reclosing
// of all, so the logged blocks grow with the cube of that number.
const maxJoinedFeeders = 32

// countJoinedFeeders returns how many feeders the steps of order and of the open orders may join to one of its
// segments. It stops above maxJoinedFeeders.
func (h *Handler) countJoinedFeeders(order *statepb.Order) (maxCount int) {
	isCovered := map[grid.SegmentIndex]bool{}
	for _, start := range state.ConvertIndexes[grid.SegmentIndex](order.Segments) {
		if isCovered[start] || h.Model.Segments[start].Source != grid.None {
			continue
		}
		feeders := map[grid.FeederIndex]bool{h.Model.Segments[start].Feeder: true}
		h.Walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
			isStep := func(step *statepb.OrderStep) bool { return step.Switch == int32(sw) }
			if len(feeders) > maxJoinedFeeders || h.Model.Segments[far].Source != grid.None ||
				!h.Draft.MayAddLoad(sw) && !slices.ContainsFunc(order.Steps, isStep) {
				return false
			}
			isCovered[far], feeders[h.Model.Segments[far].Feeder] = true, true
			return true
		}, start)
		maxCount = max(maxCount, len(feeders))
	}
	return maxCount
}

// listConnectedSegments returns the segments of order, and all that closed switches may join to them.
func (h *Handler) listConnectedSegments(order *statepb.Order) []grid.SegmentIndex {
	return h.Walker.WalkClosed(h.Draft.MayConduct, state.ConvertIndexes[grid.SegmentIndex](order.Segments)...).Segments
}

// isAwaitedByInterruptedLoad reports that a plan has opened a switch under load, and has yet to move sw.
func (h *Handler) isAwaitedByInterruptedLoad(sw grid.SwitchIndex) bool {
	active, _ := h.Draft.FindStep(sw)
	return slices.ContainsFunc(active.GetSteps(), func(step *statepb.Step) bool {
		return step.UnderLoad && step.State == statepb.StepState_STEP_STATE_DONE
	})
}

// CheckOrderSteps returns, for each step of order, why it would be unsafe after the earlier ones, or nil.
func (h *Handler) CheckOrderSteps(order *statepb.Order) []error {
	return h.releaser.CheckOrderSteps(order.Steps)
}

// OpenOrder logs an order from BuildOrder, and returns its id.
func (h *Handler) OpenOrder(order *statepb.Order, holder, reason string) uint64 {
	order.Id, order.Holder, order.Reason = h.Draft.AllocateID(), holder, reason
	order.OpenedWallMs, order.OpenedMs = h.Draft.WallMS(), term.RoundUpMS(h.StampLogTime())
	h.Draft.PutOrder(order)
	h.noteOrderChange(order)
	return order.Id
}

// EndOrder removes order, and records moves, which are of switches with no controller, in sequence.
func (h *Handler) EndOrder(order *statepb.Order, moves []*statepb.OrderStep) {
	for _, move := range moves {
		h.recordMark(grid.SwitchIndex(move.Switch), move.Close)
	}
	for _, step := range order.Steps {
		h.observer.Judge.RecordOrderedMove(grid.SwitchIndex(step.Switch))
	}
	h.Draft.Remove(order.Id)
	h.noteOrderChange(order)
}

// CompleteOrder is EndOrder, and attests the marks of the switches of order. A switch with a controller whose last
// step is a close counts as in either position until it reports.
func (h *Handler) CompleteOrder(order *statepb.Order, moves []*statepb.OrderStep) {
	h.EndOrder(order, moves)
	for index, step := range order.Steps {
		h.observer.ProveOpen(grid.SwitchIndex(step.Switch))
		h.observer.AttestClose(grid.SwitchIndex(step.Switch))
		isSameSwitch := func(later *statepb.OrderStep) bool { return later.Switch == step.Switch }
		if step.Close && !slices.ContainsFunc(order.Steps[index+1:], isSameSwitch) {
			h.observer.AwaitOrderedClose(grid.SwitchIndex(step.Switch))
		}
	}
}

// markOrderStep notes a person's mark of sw, if that is the position of its next step in an open order.
func (h *Handler) markOrderStep(sw grid.SwitchIndex, isClosed bool) {
	order := h.Draft.FindSwitchOrder(sw)
	index := slices.IndexFunc(order.GetSteps(), func(step *statepb.OrderStep) bool {
		return step.Switch == int32(sw) && !step.Marked
	})
	if index >= 0 && order.Steps[index].Close == isClosed {
		h.observer.Judge.RecordOrderedMove(sw)
		h.DueBlockPaths.Schedule(sw, h.Now)
		order = order.CloneVT()
		order.Steps[index].Marked = true
		h.Draft.PutOrder(order)
	}
	if order != nil {
		h.WakeAroundOrder(order) // It may free a reservation, or renew one.
	}
}

// noteOrderChange renews the plans and the reclose blocks that depend on order. Its reservations can bind a
// dead area on any feeder of the sources around it.
func (h *Handler) noteOrderChange(order *statepb.Order) {
	for _, segment := range order.Segments {
		h.DueFeeders.Schedule(h.Model.Segments[segment].Feeder, h.Now)
	}
	for _, step := range order.Steps {
		h.DueBlockPaths.Schedule(grid.SwitchIndex(step.Switch), h.Now)
	}
	h.WakeAroundOrder(order)
}
