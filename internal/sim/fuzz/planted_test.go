//go:build planted

package fuzz

import (
	"runtime"
	"testing"

	"fenmark.example/fenmark/internal/planted"
)

const plantedSeedCount = 1000

// TestPlantedBugsAreCaught counts a seed only if it passes without the bug.
func TestPlantedBugsAreCaught(t *testing.T) {
	defer planted.Activate("")
	for _, bug := range []planted.Bug{
		planted.NoFencing, planted.NoExpiry, planted.InDoubtAsOpen, planted.NoReservation,
		planted.ActBeforeCommit, planted.NoFsync, planted.VoteOnEmptyDisk, planted.StaleRead,
	} {
		t.Run(string(bug), func(t *testing.T) {
			for next := uint64(1); next <= plantedSeedCount; {
				planted.Activate(bug)
				report := runSearch(t, Search{FirstSeed: next, SeedCount: plantedSeedCount + 1 - next, Workers: runtime.GOMAXPROCS(0), MaxFailures: 1})
				planted.Activate("")
				for _, failed := range report.Failures {
					if len(runSearch(t, Search{FirstSeed: failed.Seed, SeedCount: 1, Workers: 1}).Failures) == 0 {
						t.Logf("caught by seed %d: %s: %s", failed.Seed, failed.Kind, failed.Message)
						return
					}
				}
				next += report.SeedCount
			}
			t.Errorf("not caught within %d seeds", plantedSeedCount)
		})
	}
}
