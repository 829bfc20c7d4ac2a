package virtual

import (
	"path/filepath"
	"slices"
	"testing"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// In each scenario a tag on b3 is confirmed while replica 2 is down. Replica 0 then dies, and replica 1 returns on an old disk.
// Of the four witnesses of the tag, s2 and s3 are cut off or restart, and cb1 and s1 lose their disks, which is beyond
// the assumptions, so the tag is lost. A later fault on b1 leaves the tie as the only supply of b3.
func TestTagLostInUnseenRollbackIsNotEnergized(t *testing.T) {
	playRollbacks(t, func(*scenario.Scenario) {}, true)
}

// As above, but only one witness loses its disk.
func TestConfirmedTagSurvivesRollback(t *testing.T) {
	playRollbacks(t, func(played *scenario.Scenario) {
		isWitnessLoss := func(e scenario.Event) bool { return e.Type == scenario.ControllerKill }
		if last := len(played.Events) - 1; slices.IndexFunc(played.Events, isWitnessLoss) == last {
			played.Events[last].Switches = []string{"cb1"}
		} else {
			played.Events = played.Events[:last]
		}
	}, false)
}

func playRollbacks(t *testing.T, changeScenario func(*scenario.Scenario), isLossExpected bool) {
	const directory, seedCount = "testdata/rollback", 6
	model, err := grid.Load(filepath.Join(directory, "network.json"))
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{
		"witnesses-return-late", "second-election", "operator-close", "earlier-unproved-election",
		"witness-on-empty-disk", "witness-on-old-disk", "doubt-outlives-election",
	} {
		t.Run(name, func(t *testing.T) {
			played, err := scenario.Load(filepath.Join(directory, name+".json"), model)
			if err != nil {
				t.Fatal(err)
			}
			changeScenario(played)
			for seed := uint64(1); seed <= seedCount; seed++ {
				result, err := Run(t.Context(), model, played, Options{Seed: seed})
				if err != nil {
					t.Fatal(err)
				}
				hasRecord := func(kind trace.Type) bool {
					return slices.ContainsFunc(result.Records, func(r trace.Record) bool { return r.Type == kind })
				}
				if isLost := hasRecord(trace.TypeTagLost); !hasRecord(trace.TypeTagConfirmed) || isLost != isLossExpected {
					t.Errorf("seed %d: the tag is confirmed: %t, and lost: %t; expected true and %t", seed, hasRecord(trace.TypeTagConfirmed), isLost, isLossExpected)
				}
				for _, record := range result.Records {
					if record.Type == trace.TypeSwitch && record.Position == trace.Closed {
						t.Errorf("seed %d: switch %q closed at %v, expected no close", seed, record.Switch, record.T)
					}
				}
			}
		})
	}
}
