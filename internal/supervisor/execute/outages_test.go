package execute_test

import (
	"fmt"
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/replica"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

func TestListOutagesSpreadsItsSearchesOverFlushes(t *testing.T) {
	const feederCount = 20
	f := leadertest.StartFixture(t, func(network *grid.Network) {
		for index := range feederCount {
			name := fmt.Sprint("radial", index, "-")
			network.Sources = append(network.Sources, grid.SourceRecord{ID: name, Bus: name + "0", KV: 12.47})
			network.Feeders = append(network.Feeders, grid.FeederRecord{ID: name, Breaker: name + "cb"})
			network.Buses = append(network.Buses, grid.BusRecord{ID: name + "0"}, grid.BusRecord{ID: name + "1", KW: 100}, grid.BusRecord{ID: name + "2", KW: 100})
			network.Switches = append(network.Switches,
				grid.SwitchRecord{ID: name + "cb", Kind: "breaker", From: name + "0", To: name + "1"}, grid.SwitchRecord{ID: name + "s", From: name + "1", To: name + "2"})
		}
	})
	for index := range feederCount {
		f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: fmt.Sprint("radial", index, "-1")})
	}
	f.AdvanceTime(leadertest.SettleTime)
	f.LastID++
	f.Replica.HandleRequest(f.Now, f.LastID, replica.Caller{Role: fenmarkv1.Role_ROLE_VIEWER},
		&fenmarkv1.ListOutagesRequest{})
	flushCount := -1
	f.WaitUntil(func() bool {
		flushCount++
		return f.Response.ID == f.LastID
	})
	if flushCount < feederCount/4 {
		t.Errorf("%d dead areas were explained in %d flushes, expected at most 4 in each", feederCount, flushCount)
	}
	causeCounts := map[string]int{}
	for _, segment := range f.Response.Message.(*fenmarkv1.ListOutagesResponse).Segments {
		causeCounts[segment.Cause]++
	}
	leadertest.ExpectEqual(t, "the causes", fmt.Sprint(causeCounts), "map[faulted:20 no_path:20]")
}
