package estimate

import (
	"fmt"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/switchio"
)

// trippedRecords is one feeder just after a trip for a fault in its last segment.
type trippedRecords []SwitchRecord

func (r trippedRecords) GetSwitchRecord(sw grid.SwitchIndex) SwitchRecord { return r[sw] }
func (trippedRecords) GetSegmentRecord(grid.SegmentIndex) SegmentRecord   { return SegmentRecord{} }
func (trippedRecords) ListTests(grid.SegmentIndex) []Test                 { return nil }

// buildTrippedFeeder returns a binary tree in which switch i supplies segment i+1. With
// hasSilent, every tenth switch off the fault's path has reported nothing, so that times must be compared.
func buildTrippedFeeder(b *testing.B, segmentCount int, hasSilent bool) (*grid.Model, trippedRecords) {
	network := grid.Network{
		Buses: []grid.BusRecord{{ID: "0"}}, Sources: []grid.SourceRecord{{ID: "t", Bus: "0", KV: 12}}, Feeders: []grid.FeederRecord{{ID: "f", Breaker: "1"}},
	}
	records := make(trippedRecords, segmentCount)
	for segment := 1; segment <= segmentCount; segment++ {
		id := fmt.Sprint(segment)
		network.Buses = append(network.Buses, grid.BusRecord{ID: id})
		network.Switches = append(network.Switches, grid.SwitchRecord{ID: id, From: fmt.Sprint(segment / 2), To: id})
		records[segment-1].Observation = Observation{
			Events: []switchio.Event{
				{Sequence: 1, Closed: true, Live: [2]bool{true, true}},
				{Sequence: 2, Time: time.Minute, Closed: true, LossCounts: [2]uint32{1, 1}, HasSag: true},
			},
			Anchors: []Anchor{{}, {LogTime: 62 * time.Second, CabinetTime: 61 * time.Second, IsArrival: true}}, CompleteUntil: 61 * time.Second,
		}
	}
	for segment := segmentCount; segment > 0; segment /= 2 {
		records[segment-1].Events[1].Passage = switchio.Forward
	}
	for sw := 9; hasSilent && sw < segmentCount; sw += 10 {
		if record := &records[sw]; record.Events[1].Passage == switchio.NoPassage {
			record.Events, record.CompleteUntil, record.IsSilent = record.Events[:1], 50*time.Second, true
		}
	}
	trip := &records[0].Events[1]
	network.Switches[0].Kind, trip.Closed, trip.Cause, trip.Live[grid.From], trip.LossCounts[grid.From] = "breaker", false, switchio.CauseProtection, true, 0
	model, err := network.Build()
	if err != nil {
		b.Fatal(err)
	}
	return model, records
}

// BenchmarkArea asks, from scratch, all that planning asks about each segment of an area. It fails above the budget.
func BenchmarkArea(b *testing.B) {
	settings := Settings{SenseTime: 40 * time.Millisecond, MinTripTime: 80 * time.Millisecond, UsualTripTime: 200 * time.Millisecond, MaxTripTime: 500 * time.Millisecond}
	for _, size := range []struct {
		segmentCount int
		budget       time.Duration
	}{{40, 50 * time.Microsecond}, {512, time.Millisecond}} {
		for _, hasSilent := range []bool{false, true} {
			b.Run(fmt.Sprintf("segments=%d/silent=%t", size.segmentCount, hasSilent), func(b *testing.B) {
				model, records := buildTrippedFeeder(b, size.segmentCount, hasSilent)
				var memory Memory
				for b.Loop() {
					memory.Reset()
					e := memory.NewEstimate(model, settings, records)
					for _, segment := range model.Feeders[0].Segments {
						if isFaulted := int(segment) == size.segmentCount; !e.IsDead(segment) || (e.GetVerdict(segment) == Faulted) != isFaulted || isFaulted && !e.NeedsLineTest(segment) {
							b.Fatalf("segment %d has the verdict %v, expected a dead feeder with a fault in its last segment only", segment, e.GetVerdict(segment))
						}
						e.ListMissingReports(segment)
					}
				}
				if mean := b.Elapsed() / time.Duration(b.N); mean > size.budget {
					b.Errorf("an estimate takes %v, expected at most %v", mean, size.budget)
				}
			})
		}
	}
}
