package supervisor

import (
	"log/slog"
	"math"
	"testing"

	"google.golang.org/protobuf/proto"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/sim/generate"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// leadOutages returns a leader on whose network every third feeder is dead behind its open breaker.
func leadOutages(t *testing.T) *Supervisor {
	network, err := generate.Network(generate.NetworkOptions{
		Family: generate.FamilyOrdinary, FeederCount: 120, SwitchCount: 42 * 120, Seed: 3,
	})
	if err != nil {
		t.Fatal(err)
	}
	model, err := network.Build()
	if err != nil {
		t.Fatal(err)
	}
	var entry statepb.Entry
	for feeder := 0; feeder < len(model.Feeders); feeder += 3 {
		entry.Switches = append(entry.Switches, &statepb.Switch{Index: int32(model.Feeders[feeder].Breaker)})
		for _, segment := range model.Feeders[feeder].Segments {
			record := &statepb.Segment{Index: int32(segment), Dead: true, Origin: statepb.Origin_ORIGIN_SOURCE}
			entry.Segments = append(entry.Segments, record)
		}
	}
	logger := slog.New(slog.DiscardHandler)
	s := New(Config{Model: model, Settings: DefaultSettings(), Clock: 1, Logger: logger, Workers: 4}, 0)
	s.Committed.Apply(0, &entry)
	s.Lead(0, 1, false)
	return s
}

func TestWorkersListTheOutagesOfASerialPassAtLessCost(t *testing.T) {
	serial, expected := leadOutages(t), &OutageQuery{Response: &fenmarkv1.ListOutagesResponse{}}
	advisor := serial.newLeaderAdvisor(0)
	for feeder := range grid.FeederIndex(len(serial.Committed.Model.Feeders)) {
		part := serial.describeFeederOutages(0, serial.buildExplainer(0), advisor, expected, feeder)
		expected.parts, serial.ReadCost = append(expected.parts, part), serial.ReadCost+part.cost
	}
	expected.CompleteResponse()
	s, query := leadOutages(t), &OutageQuery{Request: &fenmarkv1.ListOutagesRequest{}}
	s.AdvanceOutages(0, query, math.MaxInt)
	if query.CompleteResponse(); !proto.Equal(query.Response, expected.Response) {
		t.Errorf("the list is\n%v\nexpected\n%v", query.Response, expected.Response)
	}
	if s.ReadCost >= serial.ReadCost {
		t.Errorf("the list costs the event loop %d, expected less than the serial %d", s.ReadCost, serial.ReadCost)
	}
}
