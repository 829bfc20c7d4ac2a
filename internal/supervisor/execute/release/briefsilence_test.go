package release_test

import (
	"strconv"
	"testing"

	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/supervisor/execute/release"
	"fenmark.example/fenmark/internal/supervisor/plan"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// silenceDuringOpen cuts the radio of switchID once its open is released, and waits until its controller is silent.
func silenceDuringOpen(f *leadertest.Fixture, switchID string) (restoreRadio func()) {
	f.WaitUntil(func() bool { return f.GetSwitch(switchID).Pending != nil })
	restoreRadio = f.CutRadio(switchID)
	f.WaitUntil(func() bool { return f.GetTerm().Contacts.IsSilent(f.Model.SwitchByID[switchID]) })
	return restoreRadio
}

func TestReturnContinuesAfterABriefSilenceOfItsTie(t *testing.T) {
	f := leadertest.StartFixture(t)
	transferByOperator(f, "a34", "ab")
	planID := startReturn(f)
	silenceDuringOpen(f, "ab")()
	f.AdvanceTime(leadertest.SettleTime)
	leadertest.ExpectEqual(t, "the number of the return's moves of a34", countMoves(f, planID, "a34"), 1)
	f.ExpectOffNormal("")
}

func TestTransferContinuesAfterABriefSilenceOfItsOpenedSwitch(t *testing.T) {
	f := leadertest.StartFixture(t)
	steps := []plan.Step{{Switch: f.Model.SwitchByID["a34"], UnderLoad: true},
		{Switch: f.Model.SwitchByID["ab"], Close: true}}
	planID := release.New(f.GetTerm()).StartSequence(statepb.Purpose_PURPOSE_TRANSFER, steps, nil)
	silenceDuringOpen(f, "a34")()
	f.AdvanceTime(leadertest.SettleTime)
	leadertest.ExpectEqual(t, "the number of the transfer's moves of ab",
		countMoves(f, strconv.FormatUint(planID, 10), "ab"), 1)
	f.ExpectDead("")
}

func TestReturnIsCancelledAfterALastingSilenceOfItsTie(t *testing.T) {
	f := leadertest.StartFixture(t)
	transferByOperator(f, "a34", "ab")
	planID := startReturn(f)
	silenceDuringOpen(f, "ab")
	f.AdvanceTime(leadertest.SettleTime)
	leadertest.ExpectEqual(t, "the number of the return's moves of a34", countMoves(f, planID, "a34"), 0)
	leadertest.ExpectEqual(t, "whether the plan is cancelled", f.GetOnlyActivePlan().Cancelled, true)
	f.ExpectDead("")
}
