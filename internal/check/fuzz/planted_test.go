//go:build planted

package fuzz

import (
	"runtime"
	"slices"
	"testing"

	"fenmark.example/fenmark/internal/check/audit"
	"fenmark.example/fenmark/internal/util/planted"
)

const plantedSeedCount = 1000

// TestPlantedBugsAreCaught counts a seed only if it breaks a promise that the
// removed safeguard protects, and passes without the bug.
func TestPlantedBugsAreCaught(t *testing.T) {
	defer planted.Activate("")
	lostEntry := []audit.Kind{audit.AppliedMeansDone, audit.Fencing, audit.FreshOrRefused, KindLostWrite}
	for _, test := range []struct {
		bug      planted.Bug
		expected []audit.Kind
	}{
		{planted.NoFencing, []audit.Kind{audit.Fencing}},
		{planted.NoExpiry, []audit.Kind{audit.NoMajorityNoClose}},
		{planted.InDoubtAsOpen, []audit.Kind{audit.CloseOntoFault, audit.Ratings, KindWrongEstimate}},
		{planted.NoReservation, []audit.Kind{audit.Ratings}},
		{planted.ActBeforeCommit, []audit.Kind{audit.AppliedMeansDone, audit.Fencing}},
		{planted.NoFsync, lostEntry},
		{planted.VoteOnEmptyDisk, lostEntry},
		{planted.EventDropped, []audit.Kind{audit.CloseOntoFault, KindWrongEstimate}},
		{planted.OrderGuessed, []audit.Kind{audit.CloseOntoFault, KindWrongEstimate}},
		{planted.AckBeforeSecured, []audit.Kind{KindLostWrite}},
		{planted.StaleRead, []audit.Kind{audit.FreshOrRefused}},
	} {
		t.Run(string(test.bug), func(t *testing.T) {
			for next := uint64(1); next <= plantedSeedCount; {
				planted.Activate(test.bug)
				report := runSearch(t, Search{FirstSeed: next, SeedCount: plantedSeedCount + 1 - next, Workers: runtime.GOMAXPROCS(0), MaxFailures: 1})
				planted.Activate("")
				for _, failed := range report.Failures {
					isExpected := slices.Contains(test.expected, audit.Kind(failed.Kind))
					if isExpected && len(runSearch(t, Search{FirstSeed: failed.Seed, SeedCount: 1, Workers: 1}).Failures) == 0 {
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

func TestForgottenSilenceIsCaughtBySuccessors(t *testing.T) {
	defer planted.Activate("")
	search := Search{
		FirstSeed: 1, SeedCount: plantedSeedCount, Workers: runtime.GOMAXPROCS(0), MaxFailures: 1,
		Required: []string{"successors", "radio-outages"},
	}
	for search.FirstSeed <= plantedSeedCount {
		planted.Activate(planted.SilenceForgotten)
		report := runSearch(t, search)
		planted.Activate("")
		for _, failed := range report.Failures {
			single := Search{FirstSeed: failed.Seed, SeedCount: 1, Workers: 1, Required: search.Required}
			if failed.Kind == KindUnloggedState && len(runSearch(t, single).Failures) == 0 {
				t.Logf("caught by seed %d: %s", failed.Seed, failed.Message)
				return
			}
		}
		search.FirstSeed += report.SeedCount
	}
	t.Errorf("not caught within %d seeds", plantedSeedCount)
}
