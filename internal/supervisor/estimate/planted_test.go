//go:build planted

package estimate_test

import (
	"strings"
	"testing"

	"fenmark.example/fenmark/internal/planted"
)

func TestOracleCatchesPlantedBugs(t *testing.T) {
	defer planted.Activate("")
	for _, bug := range []planted.Bug{planted.OrderGuessed, planted.GapIgnored} {
		t.Run(string(bug), func(t *testing.T) {
			planted.Activate(bug)
			for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
				for name := range runOracle(t, seed, 1).mismatches {
					if strings.HasPrefix(name, "unsound") {
						t.Logf("caught by seed %d: %s", seed, name)
						return
					}
				}
			}
			t.Errorf("not caught within %d seeds", *seedCount)
		})
	}
}
