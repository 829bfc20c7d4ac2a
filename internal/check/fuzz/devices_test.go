package fuzz

import (
	"path/filepath"
	"testing"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/sim/virtual"
)

func TestDeviceFeaturesAreDrawnOnlyWithDNP3Devices(t *testing.T) {
	for _, f := range deviceFeatures {
		for _, hasDNP3Devices := range []bool{false, true} {
			drawn, err := (&Search{HasDNP3Devices: hasDNP3Devices, Required: []string{f.name}}).DrawCase(1)
			if err != nil {
				t.Fatal(err)
			}
			if behavior := drawn.Scenario.Switching.DNP3; (behavior != scenario.DNP3Behavior{}) != hasDNP3Devices {
				t.Errorf("%s with HasDNP3Devices %t drew %+v", f.name, hasDNP3Devices, behavior)
			}
		}
	}
}

// The fault is temporary, and collapses the voltage 1.2 s before its only trip.
func TestNothingOpensBetweenACollapseAndItsTrip(t *testing.T) {
	directory := filepath.Join(regressionDirectory, "collapse-precedes-first-trip")
	model, err := grid.Load(filepath.Join(directory, runfile.NetworkFileName))
	if err != nil {
		t.Fatal(err)
	}
	played, err := scenario.Load(filepath.Join(directory, runfile.ScenarioFileName), model)
	if err != nil {
		t.Fatal(err)
	}
	for seed := range uint64(3) {
		result, err := virtual.Run(t.Context(), model, played, virtual.Options{Seed: seed})
		if err != nil {
			t.Fatal(err)
		}
		for _, record := range result.Records {
			if record.Type == trace.TypeSwitch && record.Switch != "cb1" {
				t.Errorf("seed %d: %s moved at %v", seed, record.Switch, record.T)
			}
		}
	}
}
