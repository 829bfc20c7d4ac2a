package fuzz

import (
	"maps"
	"slices"
	"testing"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

func TestSingleFaultCoversEveryRadioAndSenseTime(t *testing.T) {
	type conditions struct {
		uplinkMS, senseMS float64
		hasLineTest       bool
	}
	isDrawn := map[conditions]bool{}
	for seed := range uint64(2000) {
		drawn, err := DrawSingleFault(seed, nil)
		if err != nil {
			t.Fatal(err)
		}
		played := drawn.Scenario
		if len(played.Events) != 1 || played.Events[0].Type != scenario.Fault || played.Events[0].ForS != 0 || played.LineTestMismatch != nil {
			t.Fatalf("seed %d draws %s, expected one permanent fault", seed, played.Marshal())
		}
		isDrawn[conditions{played.Radio.UplinkMS.Median, played.Switching.SenseMS, drawn.Model.Switches[0].LineTest}] = true
	}
	for _, uplinkMS := range []float64{2, 60, 400} {
		for _, senseMS := range []float64{0, 1, 40, maxSenseMS} {
			if !isDrawn[conditions{uplinkMS, senseMS, true}] || !isDrawn[conditions{uplinkMS, senseMS, false}] {
				t.Errorf("an uplink of %g ms with sense_ms %g is not drawn both with and without line tests", uplinkMS, senseMS)
			}
		}
	}
}

// TestRequiredConditionsAreDrawn requires each condition in at least 0.5% of the seeds, and logs its share.
func TestRequiredConditionsAreDrawn(t *testing.T) {
	const seedCount = 1000
	hasEvent := func(matches func(scenario.Event) bool) func(*Case) bool {
		return func(c *Case) bool { return slices.ContainsFunc(c.Scenario.Events, matches) }
	}
	hasFeature := func(name string) func(*Case) bool {
		return func(c *Case) bool {
			return len(drawCase(t, c.Options.Seed, []string{name}).Scenario.Events) != len(c.Scenario.Events)
		}
	}
	hasDisk := func(disk string) func(*Case) bool {
		return hasEvent(func(e scenario.Event) bool { return e.Type == scenario.ReplicaKill && e.Disk == disk })
	}
	conditions := map[string]func(*Case) bool{
		"sense_ms above 60": func(c *Case) bool { return c.Scenario.Switching.SenseMS > maxSenseMS },
		"trip slower than its setting": func(c *Case) bool {
			return c.Scenario.Switching.MinTripMS > 0 && c.Scenario.Switching.MinTripMS < c.Scenario.Switching.TripMS
		},
		"suspend of a majority": func(c *Case) bool {
			return hasEvent(func(e scenario.Event) bool { return e.ClockStopped && 2*len(e.Replicas) > c.Scenario.Replicas })(c)
		},
		"capacitors": func(c *Case) bool {
			return slices.ContainsFunc(c.Model.Network().Lines, func(l grid.LineRecord) bool { return l.BMicroS > 0 })
		},
		"generation": func(c *Case) bool {
			return slices.ContainsFunc(c.Model.Network().Buses, func(b grid.BusRecord) bool { return b.GenKW > 0 })
		},
		"corrected forecast": hasEvent(func(e scenario.Event) bool { return e.Action == scenario.ActionSetForecast && e.Factor == 1 }),
		"later forecast":     hasEvent(func(e scenario.Event) bool { return e.Action == scenario.ActionSetForecast && e.Factor == 0 }),
		"old disk":           hasDisk(scenario.DiskOld),
		"empty disk":         hasDisk(scenario.DiskEmpty),
		"corrupt disk":       hasDisk(scenario.DiskCorrupt),
	}
	for _, name := range []string{"procedures", "approvals", "mark-timing", "indicator-marks", "zone-reports", "new-cabinets", "event-overflow", "model-edits", "excess-load", "unseen-rollback"} {
		conditions[name] = hasFeature(name)
	}
	counts := map[string]int{}
	for seed := range uint64(seedCount) {
		drawn := drawCase(t, seed, nil)
		for name, isDrawn := range conditions {
			if isDrawn(drawn) {
				counts[name]++
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(conditions)) {
		if t.Logf("%s: %.1f%%", name, 100*float64(counts[name])/seedCount); counts[name] < seedCount/200 {
			t.Errorf("%s is drawn in %d of %d seeds", name, counts[name], seedCount)
		}
	}
}
