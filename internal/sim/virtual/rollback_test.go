package virtual

import (
	"path/filepath"
	"slices"
	"testing"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// In each scenario a tag on b3 is confirmed while replica 2 is down. Replica 0 then
// dies, replica 1 returns on an old disk, and the controllers that witnessed the tag
// are cut off or lose their disks, so the tag is lost. A later fault on b1 leaves the tie as the only supply of b3.
func TestTagLostInUnseenRollbackIsNotEnergized(t *testing.T) {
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
			for seed := uint64(1); seed <= seedCount; seed++ {
				result, err := Run(t.Context(), model, played, Options{Seed: seed})
				if err != nil {
					t.Fatal(err)
				}
				if !slices.ContainsFunc(result.Records, func(r trace.Record) bool { return r.Type == trace.TypeTagLost }) {
					t.Errorf("seed %d: no confirmed tag was lost, so the scenario does not reach the rollback", seed)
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
