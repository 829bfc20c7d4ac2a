package cli

import (
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
)

func TestEveryPageOfOrdersIsRead(t *testing.T) {
	const orderCount = 2*orderPageSize + 1
	list, err := readOrderPages(func(request *fenmarkv1.ListOrdersRequest) (*fenmarkv1.ListOrdersResponse, error) {
		page := &fenmarkv1.ListOrdersResponse{TotalCount: int32(orderCount - request.AfterId)}
		for id := request.AfterId + 1; id <= min(orderCount, request.AfterId+uint64(request.Limit)); id++ {
			page.Orders = append(page.Orders, &fenmarkv1.Order{Id: id})
		}
		return page, nil
	})
	if err != nil || len(list.Orders) != orderCount || list.Orders[orderCount-1].Id != orderCount {
		t.Errorf("the list has %d orders and the error %v, expected %d orders", len(list.GetOrders()), err, orderCount)
	}
}
