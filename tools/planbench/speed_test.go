package main

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/plan"
	"fenmark.example/fenmark/tools/internal/offline"
)

// BenchmarkPlanStorm plans the dead area of each fault of a storm once, without transfers, and applies that plan.
func BenchmarkPlanStorm(b *testing.B) {
	model, err := offline.LoadModel("", 1)
	if err != nil {
		b.Fatal(err)
	}
	faults, err := offline.DrawFaults(model, 400, 2*time.Minute, 1)
	if err != nil {
		b.Fatal(err)
	}
	conditions := &plan.Conditions{
		OpenTime: 100 * time.Millisecond, CloseTime: 400 * time.Millisecond, RoundTrip: 140 * time.Millisecond, SupplyDelay: 20 * time.Millisecond,
		GetFaultProbability: func(grid.SegmentIndex) float64 { return 0.005 },
	}
	for _, variant := range []struct {
		name    string
		options plan.Options
	}{
		{"plain", plan.Options{PeakScale: 1}},
		{"conditions", plan.Options{PeakScale: 1, Conditions: conditions}},
	} {
		b.Run(variant.name, func(b *testing.B) {
			planner, weight := plan.NewPlanner(model), 0.0
			for b.Loop() {
				network := offline.NewNetwork(model)
				for _, fault := range faults {
					if network.Located[fault.Segment] = true; !network.IsLive(fault.Segment) {
						continue
					}
					result := planner.Plan(network, network.FindArea(network.TripProtection(fault.Segment)...), variant.options)
					for _, step := range result.Steps {
						network.MoveSwitch(step.Switch, step.Close)
					}
				}
				for index, segment := range model.Segments {
					if !network.IsLive(grid.SegmentIndex(index)) && !network.Located[index] {
						weight += segment.Weight
					}
				}
			}
			b.ReportMetric(float64(b.N*len(faults))/b.Elapsed().Seconds(), "faults/s")
			b.ReportMetric(weight/float64(b.N), "dead-weight")
		})
	}
}
