package release_test

import (
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/advice"
)

func limitSourceB(ratingKVA float64) func(*grid.Network) {
	return func(network *grid.Network) { network.Sources[1].RatingKVA = ratingKVA }
}

func TestNoCloseByHandTakesSupplyFromBehindAPossibleTrip(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddFusedLateral("b1", "x"), leadertest.AddFusedLateral("b1", "y"),
		leadertest.RemoveController("ab"), leadertest.RemoveController("ac"),
		leadertest.ChangeSwitch("ab", func(record *grid.SwitchRecord) { record.To = "x" }),
		leadertest.ChangeSwitch("ac", func(record *grid.SwitchRecord) { record.To = "y" }))
	f.PlayFault("x")
	f.PlayFault("a3")
	f.ExpectMatch(f.GetNextAction("a4").Text, "^Do NOT close ab yet: x may be dead and hold a fault. Have a crew inspect s-x")
	f.ExpectEffects(leadertest.NewClosedMark("ab"), `\(true\) DANGER: x may be dead and hold a fault`)
}

func TestOneOfTwoManualTiesToASegmentPasses(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveController("ab"), leadertest.RemoveController("ac"))
	f.PlayFault("a3")
	f.ExpectMatch(f.GetNextAction("a4").Text, "^Closing ab passes")
	advisor := advice.New(f.GetTerm().Draft.State, f.GetTerm().Walker, func(grid.SwitchIndex) bool { return false })
	advisor.Admission = f.Replica.GetActiveLeader().Handler
	f.ExpectMatch(advisor.AdviseOnRefusedMove(f.Model.SwitchByID["ac"], true).Text,
		"^Do NOT close ac by hand: a crew may be closing ab")
}

func TestFullRemoteTieHidesNoOtherSupply(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveController("ac"), limitSourceB(1500))
	f.PlayFault("a3")
	f.ExpectMatch(f.GetNextAction("a4").Text, "^Closing ac passes")

	f = leadertest.StartFixture(t, leadertest.RemoveController("ac"), limitSourceB(1500),
		func(network *grid.Network) { network.Sources[2].RatingKVA = 1500 })
	f.PlayFault("a3")
	f.ExpectMatch(f.GetNextAction("a4").Text, "^Repair the fault, or lower the forecast")
}

func TestAdviceNamesTheOpenThatLetsAManualTieFit(t *testing.T) {
	for ratingKVA, expectedOpen := range map[float64]string{3500: "a23", 2500: "a34"} {
		f := leadertest.StartFixture(t, leadertest.RemoveController("ab"), leadertest.RemoveController("ac"),
			limitSourceB(ratingKVA), func(network *grid.Network) { network.Sources[2].RatingKVA = 1500 })
		f.PlayFault("a1")
		action := f.GetNextAction("a4")
		leadertest.ExpectEqual(t, "the kind of the next action", action.Kind, fenmarkv1.NextAction_KIND_OPEN_SWITCH)
		leadertest.ExpectEqual(t, "the switch of the next action", action.Switch, expectedOpen)
		f.OpenSwitch(expectedOpen)
		f.ExpectMatch(f.GetNextAction("a4").Text, "^Closing ab passes")
	}
}
