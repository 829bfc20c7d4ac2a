package fuzz

import (
	"path/filepath"
	"testing"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/virtual"
)

// Admission refuses the close of f1-tie2 again and again, and each pause before the next attempt is longer.
func TestRefusedTieIsNotCalledMissingDuringItsPause(t *testing.T) {
	directory := filepath.Join(regressionDirectory, "order-reservation-delays-pickup")
	model, err := grid.Load(filepath.Join(directory, runfile.NetworkFileName))
	if err != nil {
		t.Fatal(err)
	}
	played, err := scenario.Load(filepath.Join(directory, runfile.ScenarioFileName), model)
	if err != nil {
		t.Fatal(err)
	}
	for _, played.DurationS = range []float64{88, 92, 96, 100} {
		result, err := virtual.Run(t.Context(), model, played, virtual.Options{Seed: 1})
		if err != nil {
			t.Fatal(err)
		}
		if outage := result.Outages["f1-b9"]; outage.Cause == "no_path" {
			t.Errorf("at %g s, f1-b9 is listed with %q, although f1-tie2 leads to a supply", played.DurationS, outage.Detail)
		}
	}
}

func TestLongRepairsGiveTrueAnswers(t *testing.T) {
	search := Search{FirstSeed: 1, SeedCount: 2, Workers: 2, IsSingleFault: true, Required: []string{"long-repairs"}}
	report := runSearch(t, search)
	for _, failed := range report.Failures {
		t.Errorf("seed %d: %s: %s", failed.Seed, failed.Kind, failed.Message)
	}
	if report.Counters["answers.compared_interruptions"] == 0 {
		t.Error("no interruption was compared")
	}
}
