package state

import (
	"maps"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// orderTable holds the open switching orders.
type orderTable struct {
	byID      map[uint64]*statepb.Order
	bySegment idIndex[grid.SegmentIndex]
	// bySwitch holds the order that has a step for the switch. At most one does.
	bySwitch map[grid.SwitchIndex]*statepb.Order
}

func newOrderTable() orderTable {
	return orderTable{
		map[uint64]*statepb.Order{}, idIndex[grid.SegmentIndex]{}, map[grid.SwitchIndex]*statepb.Order{},
	}
}

func (t *orderTable) clone() orderTable {
	return orderTable{maps.Clone(t.byID), t.bySegment.clone(1), maps.Clone(t.bySwitch)}
}

func (t *orderTable) putOrder(order *statepb.Order) {
	t.removeOrder(order.Id)
	t.byID[order.Id] = order
	t.bySegment.addID(order.Segments, order.Id)
	for _, step := range order.Steps {
		t.bySwitch[grid.SwitchIndex(step.Switch)] = order
	}
}

func (t *orderTable) removeOrder(id uint64) {
	if order := t.byID[id]; order != nil {
		delete(t.byID, id)
		t.bySegment.removeID(order.Segments, id)
		for _, step := range order.Steps {
			// An entry stores its orders before it removes any, so a later order may already have the switch.
			if sw := grid.SwitchIndex(step.Switch); t.bySwitch[sw] == order {
				delete(t.bySwitch, sw)
			}
		}
	}
}

// PutOrder stores order, which the caller must not change afterwards.
func (d *Draft) PutOrder(order *statepb.Order) {
	d.orders.putOrder(order)
	d.editEntry().Orders = append(d.entry.Orders, order)
}

// GetOrder returns the open order with that id, or nil.
func (s *State) GetOrder(id uint64) *statepb.Order { return s.orders.byID[id] }

// ListOrders returns the open orders, ascending by id.
func (s *State) ListOrders() []*statepb.Order { return sortValues(s.orders.byID) }

// CountOrders returns the number of open orders.
func (s *State) CountOrders() int { return len(s.orders.byID) }

// FindSegmentOrder returns the oldest open order that covers segment, or nil.
func (s *State) FindSegmentOrder(segment grid.SegmentIndex) *statepb.Order {
	if ids := s.orders.bySegment.listIDs(segment); len(ids) > 0 {
		return s.orders.byID[ids[0]]
	}
	return nil
}

// IsUnderOrder reports that an open order covers segment.
func (s *State) IsUnderOrder(segment grid.SegmentIndex) bool {
	return len(s.orders.bySegment.listIDs(segment)) > 0
}

// FindSwitchOrder returns the open order that has a step for sw, or nil.
func (s *State) FindSwitchOrder(sw grid.SwitchIndex) *statepb.Order { return s.orders.bySwitch[sw] }

// IsOrdered reports that people may move sw under an open order: one of its steps is not marked, or a later mark has
// taken its last step back.
func (s *State) IsOrdered(sw grid.SwitchIndex) bool {
	return s.HasUnmarkedStep(sw) || s.IsStepTakenBack(sw)
}

// HasUnmarkedStep reports that an open order has a step for sw which has never been marked.
func (s *State) HasUnmarkedStep(sw grid.SwitchIndex) bool {
	return slices.ContainsFunc(s.orders.bySwitch[sw].GetSteps(), func(step *statepb.OrderStep) bool {
		return step.Switch == int32(sw) && !step.Marked
	})
}

// IsStepTakenBack reports that the last step for sw in an open order was marked, and that a later mark contradicts it.
func (s *State) IsStepTakenBack(sw grid.SwitchIndex) bool {
	for _, step := range slices.Backward(s.orders.bySwitch[sw].GetSteps()) {
		if step.Switch == int32(sw) {
			return step.Marked && step.Close != s.IsClosed(sw)
		}
	}
	return false
}

// IsUnsettled reports that sw is ordered and has no controller, so that it counts as in either position.
func (s *State) IsUnsettled(sw grid.SwitchIndex) bool {
	return !s.Model.Switches[sw].Remote && s.IsOrdered(sw)
}

// GetDueWallMS returns the wall time at which order becomes overdue.
func GetDueWallMS(order *statepb.Order) int64 { return order.OpenedWallMs + int64(order.DurationMs) }

// IsOverdue reports that order has been open for longer than its duration at the wall time wallMS.
func IsOverdue(order *statepb.Order, wallMS int64) bool { return wallMS > GetDueWallMS(order) }
