package execute_test

import (
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/advice"
)

func limitSourceB(ratingKVA float64) func(*grid.Network) {
	return func(network *grid.Network) { network.Sources[1].RatingKVA = ratingKVA }
}

func TestNoCloseByHandTakesSupplyFromBehindAPossibleTrip(t *testing.T) {
	f := startFixture(t, addFusedLateral("b1", "x"), addFusedLateral("b1", "y"), removeController("ab"), removeController("ac"),
		changeSwitch("ab", func(record *grid.SwitchRecord) { record.To = "x" }), changeSwitch("ac", func(record *grid.SwitchRecord) { record.To = "y" }))
	f.playFault("x")
	f.playFault("a3")
	f.expectMatch(f.getNextAction("a4").Text, "^Do NOT close ab yet: x may be dead and hold a fault. Have a crew inspect s-x")
	f.expectEffects(newClosedMark("ab"), `\(true\) DANGER: x may be dead and hold a fault`)
}

func TestOneOfTwoManualTiesToASegmentPasses(t *testing.T) {
	f := startFixture(t, removeController("ab"), removeController("ac"))
	f.playFault("a3")
	f.expectMatch(f.getNextAction("a4").Text, "^Closing ab passes")
	advisor := advice.New(f.getTerm().Draft.State, f.getTerm().Walker, func(grid.SwitchIndex) bool { return false })
	advisor.Admission = f.replica.GetActiveLeader().Handler
	f.expectMatch(advisor.AdviseOnRefusedMove(f.model.SwitchByID["ac"], true).Text, "^Do NOT close ac by hand: a crew may be closing ab")
}

func TestFullRemoteTieHidesNoOtherSupply(t *testing.T) {
	f := startFixture(t, removeController("ac"), limitSourceB(1500))
	f.playFault("a3")
	f.expectMatch(f.getNextAction("a4").Text, "^Closing ac passes")

	f = startFixture(t, removeController("ac"), limitSourceB(1500), func(network *grid.Network) { network.Sources[2].RatingKVA = 1500 })
	f.playFault("a3")
	f.expectMatch(f.getNextAction("a4").Text, "^Repair the fault, or lower the forecast")
}

func TestAdviceNamesTheOpenThatLetsAManualTieFit(t *testing.T) {
	for ratingKVA, expectedOpen := range map[float64]string{3500: "a23", 2500: "a34"} {
		f := startFixture(t, removeController("ab"), removeController("ac"), limitSourceB(ratingKVA), func(network *grid.Network) { network.Sources[2].RatingKVA = 1500 })
		f.playFault("a1")
		action := f.getNextAction("a4")
		expectEqual(t, "the kind of the next action", action.Kind, fenmarkv1.NextAction_KIND_OPEN_SWITCH)
		expectEqual(t, "the switch of the next action", action.Switch, expectedOpen)
		f.openSwitch(expectedOpen)
		f.expectMatch(f.getNextAction("a4").Text, "^Closing ab passes")
	}
}
