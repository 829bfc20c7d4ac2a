package request_test

import (
	"fmt"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
)

func TestCostOfAListOfOrdersCoversTheirSegments(t *testing.T) {
	const lateralCount = 200
	f := leadertest.StartFixture(t, func(network *grid.Network) {
		for index := range lateralCount {
			leadertest.AddLateralOfKindFuse("a2", fmt.Sprint("x", index))(network)
		}
	})
	f.SendWrite(&fenmarkv1.OpenOrderRequest{Buses: []string{"a2"}}, "")
	f.SendWrite(&fenmarkv1.ListOrdersRequest{}, "")
	segmentCount := len(f.Response.Message.(*fenmarkv1.ListOrdersResponse).Orders[0].Segments)
	if rowCount := f.Replica.EstimateRowCount(&fenmarkv1.ListOrdersRequest{}); rowCount < segmentCount {
		t.Errorf("a list of %d segments is scheduled as %d rows", segmentCount, rowCount)
	}
}

func TestEventLoopDescribesNoOrder(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.SendWrite(&fenmarkv1.OpenOrderRequest{Buses: []string{"a2"}}, "")
	f.Replica.HandleRequest(f.Now, 1_000, leadertest.Administrator, &fenmarkv1.ListOrdersRequest{})
	for ; ; f.Now += time.Millisecond {
		output, err := f.Replica.Flush(f.Now, time.Time{})
		if err != nil {
			t.Fatal(err)
		}
		for _, response := range output.Responses {
			list := response.Message.(*fenmarkv1.ListOrdersResponse)
			leadertest.ExpectEqual(t, "orders described on the loop", len(list.Orders), 0)
			response.CompleteMessage()
			leadertest.ExpectEqual(t, "orders", len(list.Orders), 1)
			return
		}
	}
}

func TestPagesOfOrdersOmitNoneWhenAnEarlierOneEnds(t *testing.T) {
	f := leadertest.StartFixture(t)
	var ids []uint64
	for range 4 {
		f.SendWrite(&fenmarkv1.OpenOrderRequest{Buses: []string{"a2"}}, "")
		ids = append(ids, f.Response.Message.(*fenmarkv1.WriteResponse).Id)
	}
	readPage := func(request *fenmarkv1.ListOrdersRequest) string {
		f.SendWrite(request, "")
		page := f.Response.Message.(*fenmarkv1.ListOrdersResponse)
		var listed []uint64
		for _, order := range page.Orders {
			listed = append(listed, order.Id)
		}
		return fmt.Sprint(listed, page.TotalCount)
	}
	leadertest.ExpectEqual(t, "first page", readPage(&fenmarkv1.ListOrdersRequest{Limit: 2}), fmt.Sprint(ids[:2], 4))
	leadertest.ExpectEqual(t, "at an offset", readPage(&fenmarkv1.ListOrdersRequest{Offset: 3}), fmt.Sprint(ids[3:], 4))
	f.SendWrite(&fenmarkv1.CancelOrderRequest{Id: ids[0]}, "")
	next := &fenmarkv1.ListOrdersRequest{AfterId: ids[1], Limit: 2}
	leadertest.ExpectEqual(t, "next page", readPage(next), fmt.Sprint(ids[2:], 2))
}
