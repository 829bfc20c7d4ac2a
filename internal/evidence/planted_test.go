//go:build planted

package evidence_test

import (
	"testing"

	"fenmark.example/fenmark/internal/evidence"
	"fenmark.example/fenmark/internal/util/planted"
)

func TestOracleCatchesPlantedBugs(t *testing.T) {
	const maxRoundCount = 5
	defer planted.Activate("")
	for _, bug := range []planted.Bug{
		planted.LoneExitProves, planted.EqualWindows, planted.LatestLossMatches,
		planted.OldOutageProves, planted.SilenceIsEvidence, planted.OuterFlagsProve,
		planted.InnerTripIgnored, planted.UndirectedIsExit, planted.LatchIgnored, planted.NewCabinetProves,
		planted.ShortSupplyProves, planted.RemoteSupplyProves, planted.ProofCoversLaterLoss,
		planted.MovedSwitchSensesSag, planted.FuseBeyondIgnored,
		planted.InheritedBalanceProves, planted.SectionalizerProtects,
	} {
		t.Run(string(bug), func(t *testing.T) {
			planted.Activate(bug)
			result, property := newTally(), "a shown fault is never clear"
			if bug == planted.InheritedBalanceProves {
				property = "a shown fault lies behind a tripper"
			}
			result.stopAt = property
			for round := 1; round <= maxRoundCount; round++ {
				if result.runRound(round, 3); result.failures[property] != "" {
					t.Logf("caught in round %d: %.200s", round, result.failures[property])
					return
				}
			}
			t.Errorf("not caught within %d rounds", maxRoundCount)
		})
	}
}

func TestPlantedWitnessBeforeFuseClearsAZone(t *testing.T) {
	defer planted.Activate("")
	planted.Activate(planted.WitnessBeforeFuse)
	if actual := judgeByEntryWitness(1); actual != evidence.NoReason {
		t.Errorf("the reason is %v, expected %v", actual, evidence.NoReason)
	}
}
