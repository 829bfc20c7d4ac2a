package supervisor

import (
	"cmp"
	"slices"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// selectOrders returns the page of request, and the number of orders on all of its pages.
func (s *Supervisor) selectOrders(request *fenmarkv1.ListOrdersRequest) (page []*statepb.Order, totalCount int) {
	orders := slices.DeleteFunc(s.Committed.ListOrders(), func(order *statepb.Order) bool {
		return order.Id <= request.GetAfterId()
	})
	return SelectPage(orders, request.GetOffset(), request.GetLimit()), len(orders)
}

// SelectPage returns at most limit rows from offset on, or all of those if limit is 0.
func SelectPage[T any](rows []T, offset, limit uint32) []T {
	rows = rows[min(int(offset), len(rows)):]
	return rows[:min(cmp.Or(int(limit), len(rows)), len(rows))]
}

// countOrderRows is EstimateRowCount for a list of orders.
func (s *Supervisor) countOrderRows(request *fenmarkv1.ListOrdersRequest) (rowCount int) {
	orders, _ := s.selectOrders(request)
	for _, order := range orders {
		rowCount += rowsPerOutage + len(order.Steps) + len(order.Segments)
	}
	return rowCount
}

// ListOrders returns the committed open orders that request selects. As with ListTags, the response lacks them until
// complete has run, which any goroutine may do later.
func (s *Supervisor) ListOrders(
	now time.Duration, request *fenmarkv1.ListOrdersRequest,
) (response *fenmarkv1.ListOrdersResponse, complete func()) {
	orders, totalCount := s.selectOrders(request)
	isTakenBack := map[*statepb.OrderStep]bool{}
	for _, order := range orders {
		for _, step := range order.Steps {
			sw := grid.SwitchIndex(step.Switch)
			if step.Marked && step.Close != s.Committed.IsClosed(sw) && s.Committed.IsStepTakenBack(sw) {
				isTakenBack[step] = true
			}
		}
	}
	model, wallMS := s.Committed.Model, s.Committed.EstimateWallMS(now)
	response = &fenmarkv1.ListOrdersResponse{Version: s.Committed.Version, TotalCount: int32(totalCount)}
	return response, func() {
		for _, order := range orders {
			response.Orders = append(response.Orders, describeOrder(model, order, wallMS, isTakenBack))
		}
	}
}

func describeOrder(
	model *grid.Model, order *statepb.Order, wallMS int64, isTakenBack map[*statepb.OrderStep]bool,
) *fenmarkv1.Order {
	described := &fenmarkv1.Order{
		Id: order.Id, Holder: order.Holder, Reason: order.Reason, OpenedUnixMs: order.OpenedWallMs,
		DueUnixMs: state.GetDueWallMS(order), Overdue: state.IsOverdue(order, wallMS),
		Segments: make([]string, len(order.Segments)),
	}
	for _, step := range order.Steps {
		device := &model.Switches[step.Switch]
		described.Steps = append(described.Steps, &fenmarkv1.Order_Step{
			Switch: device.ID, Position: toPosition(step.Close), Manual: !device.Remote,
			Marked: step.Marked && !isTakenBack[step],
		})
	}
	isListed := map[grid.FeederIndex]bool{}
	for i, segment := range order.Segments {
		described.Segments[i] = model.SegmentID(grid.SegmentIndex(segment))
		if feeder := model.Segments[segment].Feeder; !isListed[feeder] {
			isListed[feeder], described.Feeders = true, append(described.Feeders, GetFeederID(model, feeder))
		}
	}
	return described
}
