//go:build planted

package replication_test

import (
	"testing"

	"fenmark.example/fenmark/internal/util/planted"
)

func TestRandomFaultsCatchPlantedBugs(t *testing.T) {
	defer planted.Activate("")
	for _, bug := range []planted.Bug{planted.NoFsync, planted.VoteOnEmptyDisk} {
		planted.Activate(bug)
		var failure violation
		for seed := uint64(1); seed <= 200 && failure == ""; seed++ {
			if failure = catchViolation(func() { runRandomFaults(seed) }); failure != "" {
				t.Logf("%s is caught by seed %d: %s", bug, seed, failure)
			}
		}
		if failure == "" {
			t.Errorf("%s is not caught within 200 seeds", bug)
		}
	}
}
