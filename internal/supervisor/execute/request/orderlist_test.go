package request_test

import (
	"fmt"
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/util/knownbug"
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
	knownbug.ExpectFailure(t, "order-list-blocks-event-loop", func() error {
		if rowCount := f.Replica.EstimateRowCount(&fenmarkv1.ListOrdersRequest{}); rowCount < segmentCount {
			return fmt.Errorf("a list of %d segments is scheduled as %d rows", segmentCount, rowCount)
		}
		return nil
	})
}
