package fuzz

import (
	"os"
	"path/filepath"
	"testing"

	"fenmark.example/fenmark/internal/audit"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/sim/scenario"
	"fenmark.example/fenmark/internal/sim/virtual"
)

const (
	regressionDirectory = "testdata/regressions"
	regressionSeedCount = 6
)

// TestRegressions plays the shrunk cases of fixed faults, each under several seeds.
func TestRegressions(t *testing.T) {
	entries, err := os.ReadDir(regressionDirectory)
	if err != nil {
		t.Fatal(err)
	}
	for _, entry := range entries {
		t.Run(entry.Name(), func(t *testing.T) {
			t.Parallel()
			model, err := grid.Load(filepath.Join(regressionDirectory, entry.Name(), audit.NetworkFileName))
			if err != nil {
				t.Fatal(err)
			}
			played, err := scenario.Load(filepath.Join(regressionDirectory, entry.Name(), audit.ScenarioFileName), model)
			if err != nil {
				t.Fatal(err)
			}
			for seed := uint64(1); seed <= regressionSeedCount; seed++ {
				outcome, err := (&Case{model, played, virtual.Options{Seed: seed}}).Run(t.Context())
				if err != nil {
					t.Fatal(err)
				}
				if outcome.Failure != nil {
					t.Errorf("seed %d: %s: %s", seed, outcome.Failure.Kind, outcome.Failure.Message)
				}
			}
		})
	}
}
