package supervisor

import (
	"cmp"
	"slices"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/advice"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

const (
	maxOrders = 5000
	// maxOrderElements limits the steps of an order, and its buses.
	maxOrderElements     = 100
	defaultOrderDuration = 4 * time.Hour
	maxOrderDuration     = 366 * 24 * time.Hour
)

// convertPositions checks the list in the request's field of that name.
func (w writer) convertPositions(
	field string, positions []*fenmarkv1.SwitchPosition,
) (steps []*statepb.OrderStep, refusal *fenmarkv1.Refusal) {
	if refusal := checkIDCount(field, len(positions), maxOrderElements); refusal != nil {
		return nil, refusal
	}
	for index, entry := range positions {
		sw, refusal := findElement(w.draft.Model.SwitchByID, "switch", entry.GetSwitch())
		if refusal != nil {
			return nil, refusal
		}
		isClosed := entry.GetPosition() == fenmarkv1.Position_POSITION_CLOSED
		if !isClosed && entry.GetPosition() != fenmarkv1.Position_POSITION_OPEN {
			return nil, refuseInvalid("%s[%d].position is %v; expected open or closed",
				field, index, entry.GetPosition())
		}
		steps = append(steps, &statepb.OrderStep{Switch: int32(sw), Close: isClosed})
	}
	return steps, nil
}

func (w writer) buildOrder(r *fenmarkv1.OpenOrderRequest) (*statepb.Order, *fenmarkv1.Refusal) {
	steps, refusal := w.convertPositions("steps", r.GetSteps())
	if refusal := cmp.Or(refusal, checkIDCount("buses", len(r.GetBuses()), maxOrderElements)); refusal != nil {
		return nil, refusal
	}
	if seconds := r.GetDurationS(); !(seconds >= 0 && seconds <= maxOrderDuration.Seconds()) {
		return nil, refuseInvalid("duration_s is %v; expected 0 to %.0f", seconds, maxOrderDuration.Seconds())
	}
	var seeds []grid.SegmentIndex
	for _, bus := range r.GetBuses() {
		segment, refusal := w.findSegment(bus)
		if refusal != nil {
			return nil, refusal
		}
		if w.draft.Model.Segments[segment].Source != grid.None {
			return nil, refuseInvalid("bus %q belongs to a source; expected a bus of a feeder", bus)
		}
		seeds = append(seeds, segment)
	}
	if len(steps)+len(seeds) == 0 {
		return nil, refuseInvalid("steps and buses are both empty; expected a step or a bus")
	}
	duration := cmp.Or(time.Duration(r.GetDurationS()*float64(time.Second)), defaultOrderDuration)
	return w.leader.BuildOrder(steps, seeds, duration), nil
}

func (w writer) openOrder(r *fenmarkv1.OpenOrderRequest) (action, *fenmarkv1.Refusal) {
	order, refusal := w.buildOrder(r)
	if refusal != nil {
		return nil, refusal
	}
	if w.draft.CountOrders() >= maxOrders {
		return nil, refuseInvalid("the limit of %d open orders is reached", maxOrders)
	}
	if err := w.leader.CheckOrder(order); err != nil {
		return nil, refuseUnsafe(advice.Advise("Open the order once that has ended."), "%v", err)
	}
	return func() uint64 { return w.leader.OpenOrder(order, w.caller.Name, w.receipt.Reason) }, nil
}

func (w writer) findOrder(id uint64) (*statepb.Order, *fenmarkv1.Refusal) {
	order := w.draft.GetOrder(id)
	if order == nil {
		return nil, Refuse(fenmarkv1.Refusal_CODE_NOT_FOUND, "no open order has the id %d", id)
	}
	return order, nil
}

// listFinalMoves returns the position that r states for each switch of order that has no controller, in the sequence of
// their last steps. It omits a switch whose steps are all marked, unless r names it. r must name one whose last step a
// later mark contradicts.
func (w writer) listFinalMoves(
	order *statepb.Order, r *fenmarkv1.CompleteOrderRequest,
) (moves []*statepb.OrderStep, refusal *fenmarkv1.Refusal) {
	exceptions, refusal := w.convertPositions("positions", r.GetPositions())
	if refusal != nil {
		return nil, refusal
	}
	stated := map[int32]*statepb.OrderStep{}
	for _, exception := range exceptions {
		switch device := &w.draft.Model.Switches[exception.Switch]; {
		case w.draft.FindSwitchOrder(grid.SwitchIndex(exception.Switch)) != order:
			return nil, refuseInvalid("order %d has no step for switch %q; mark that switch instead",
				order.Id, device.ID)
		case device.Remote:
			return nil, refuseInvalid("switch %q has a controller, which reports its position", device.ID)
		case stated[exception.Switch] != nil:
			return nil, refuseInvalid("positions names switch %q twice", device.ID)
		}
		stated[exception.Switch] = exception
	}
	for index, step := range order.Steps {
		sw := grid.SwitchIndex(step.Switch)
		switch device := &w.draft.Model.Switches[sw]; {
		case device.Remote || slices.ContainsFunc(order.Steps[index+1:], func(later *statepb.OrderStep) bool {
			return later.Switch == step.Switch
		}):
		case w.draft.HasUnmarkedStep(sw) || stated[step.Switch] != nil:
			moves = append(moves, cmp.Or(stated[step.Switch], step))
		case w.draft.IsStepTakenBack(sw):
			return nil, refuseInvalid("the latest mark of switch %q contradicts its last step in order %d; "+
				"state its position in positions (--position)", device.ID, order.Id)
		}
	}
	return moves, nil
}

func (w writer) completeOrder(r *fenmarkv1.CompleteOrderRequest) (action, *fenmarkv1.Refusal) {
	order, refusal := w.findOrder(r.GetId())
	if refusal != nil {
		return nil, refusal
	}
	moves, refusal := w.listFinalMoves(order, r)
	return withoutID(func() { w.leader.CompleteOrder(order, moves) }), refusal
}

func (w writer) cancelOrder(r *fenmarkv1.CancelOrderRequest) (action, *fenmarkv1.Refusal) {
	order, refusal := w.findOrder(r.GetId())
	return withoutID(func() { w.leader.EndOrder(order, nil) }), refusal
}

// predictOrderEffects is predictEffects for the writes of orders.
func (w writer) predictOrderEffects(request WriteRequest) advice.Effects {
	switch r := request.(type) {
	case *fenmarkv1.OpenOrderRequest:
		order, _ := w.buildOrder(r)
		return w.advisor.PredictOrder(order, w.leader.CheckOrderSteps(order))
	case *fenmarkv1.CompleteOrderRequest:
		order := w.draft.GetOrder(r.GetId())
		moves, _ := w.listFinalMoves(order, r)
		return w.advisor.PredictOrderEnd(order, moves)
	case *fenmarkv1.CancelOrderRequest:
		return w.advisor.PredictOrderEnd(w.draft.GetOrder(r.GetId()), nil)
	}
	return nil
}
