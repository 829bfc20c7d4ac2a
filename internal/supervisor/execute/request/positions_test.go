package request_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor/advice"
)

// startWithManualTransfer returns a fixture in which a crew can move a4 to feeder b, by the switches a34 and ab.
func startWithManualTransfer(t *testing.T, changes ...func(*grid.Network)) *leadertest.Fixture {
	return leadertest.StartFixture(t, append(changes, leadertest.RemoveController("a34"),
		leadertest.RemoveController("ab"))...)
}

// transferUnderOrder opens the order for startWithManualTransfer, and makes its moves with no mark.
func transferUnderOrder(f *leadertest.Fixture) (orderID uint64) {
	orderID = f.OpenOrder("open a34", "close ab")
	f.MoveByHand("a34", scenario.PositionOpen)
	f.MoveByHand("ab", scenario.PositionClosed)
	f.AdvanceTime(leadertest.SettleTime)
	return orderID
}

func TestTagBlocksTheReclosersOfEachSupplyThatAnOrderAllows(t *testing.T) {
	f := startWithManualTransfer(t, leadertest.AddReclosing("a-cb", "b-cb", "c-cb"))
	transferUnderOrder(f)
	f.PlaceConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: "a4"})
	f.ExpectBlocked("a-cb b-cb c-cb")

	f = leadertest.StartFixture(t, leadertest.AddReclosing("a-cb", "b-cb", "c-cb"))
	f.OpenSwitch("a34")
	f.PlaceConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: "a4"})
	f.ExpectBlocked("")
	f.OpenOrder("close ac")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectBlocked("c-cb")
}

func TestLiveLineTagBlocksTheReclosersBeyondEachTie(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddReclosing("a-cb", "b-cb", "c-cb"), leadertest.RemoveController("ab"))
	id := f.PlaceConfirmedTag(leadertest.BuildLiveLineTag("a2"))
	f.ExpectBlocked("a-cb b-cb c-cb")
	f.SendWrite(&fenmarkv1.ReleaseTagRequest{Id: id}, "")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectBlocked("")
	f.CutRadio("c-cb")
	f.PlaceConfirmedTag(leadertest.BuildLiveLineTag("a2"))
	f.ExpectBlocked("a-cb b-cb")
}

func TestTagBlocksBeyondATieOnlyWhileItHasSupply(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddReclosing("a-cb", "b-cb", "c-cb"), leadertest.RemoveController("ab"))
	f.PlaceConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: "a2"})
	f.ExpectBlocked("a-cb b-cb c-cb")
	f.OpenSwitch("a12")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectBlocked("a-cb")
}

func TestLaterMarkRemovesAnAttestationFromItsTag(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddLateralOfKindFuse("a3", "x"))
	f.MoveByHand("s-x", scenario.PositionOpen)
	id := f.PlaceConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: "x", OpenFuses: []string{"s-x"}})
	f.ReplaceFuse("s-x")
	leadertest.ExpectEqual(t, "the number of attested fuses", len(f.GetTerm().Draft.Tag(id).OpenFuses), 0)
}

func TestOpenMarkHidesNoTagBehindTheNextController(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveController("a23"))
	f.OpenSwitch("a12")
	id := f.PlaceConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: "a4"})
	f.MarkPosition("a23", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.ReleaseHold("a2")
	f.AdvanceTime(leadertest.SettleTime)
	f.CheckError(f.CheckLoggedDead("a4"))
	f.MoveByHand("a23", scenario.PositionOpen)
	f.PlaceConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: "a4", OpenFuses: []string{"a23"}})
	f.SendWrite(&fenmarkv1.ReleaseTagRequest{Id: id}, "")
	f.AdvanceTime(leadertest.SettleTime)
	f.CheckError(f.CheckLoggedLive("a2"))
}

func TestFaultBehindTheTieOfAnOrderIsASuspect(t *testing.T) {
	f := startWithManualTransfer(t, leadertest.RemoveLineTests)
	id := transferUnderOrder(f)
	f.PlayFault("a4")
	f.MoveByHand("ab", scenario.PositionOpen)
	f.CompleteOrder(id, "open ab")
	f.ReleaseHold("a4")
	f.AdvanceTime(leadertest.SettleTime)
	leadertest.ExpectEqual(t, "the moves of ac", countAutomaticMoves(f, "ac"), 0)
	f.ExpectOutages("b1:faulted a4:faulted")
}

func TestPatrolReportStopsAtTheSwitchOfAnOrder(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveController("a23"), leadertest.RemoveLineTests)
	f.PlayFault("a3")
	id := f.OpenOrder("open a23")
	f.MoveByHand("a23", scenario.PositionOpen)
	f.ReportFinding("a2", fenmarkv1.ReportRepairRequest_FINDING_NOTHING_FOUND)
	f.CompleteOrder(id)
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectOutages("a3:faulted")
	f.ExpectTripsAndFailedTests(1, 0)
}

func TestFuseOnASectionThatAnOrderHasMovedIsACandidate(t *testing.T) {
	f := startWithManualTransfer(t, leadertest.AddLateralOfKindFuse("a4", "x"),
		leadertest.AddLateralOfKindFuse("b1", "y"))
	transferUnderOrder(f)
	f.PlayFault("x")
	isCandidate := f.GetTerm().Draft.MayHaveTripped(f.Model.SwitchByID["s-x"])
	leadertest.ExpectEqual(t, "whether s-x is a candidate", isCandidate, true)
}

func TestMarkedStepCarriesNoPickupUntilItsOrderEnds(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.ExtendOnlyBackup, leadertest.RemoveController("b12"))
	id := f.OpenOrder("close b12")
	f.MarkPosition("b12", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	f.PlayFault("a3")
	f.ExpectDead("a3 a4")
	f.CompleteOrder(id)
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("a3")
}

func TestReportedCloseOfAnOrderCarriesAPickupUnlessAStepOpensIt(t *testing.T) {
	for steps, expectedDead := range map[string]string{"close b0-b1": "a1", "open b0-b1,close b0-b1": "a1 a2"} {
		p := leadertest.StartAfterCrewSteps(t, "a1-a2:remote b1-b2:remote a2-b2:tie | true | wait - 1s")
		p.OpenOrder(strings.Split(steps, ",")...)
		p.PlayFault("a1")
		p.ExpectDead(expectedDead)
	}
}

func TestOrderWarnsOfEveryKindOfTag(t *testing.T) {
	for pattern, tag := range map[string]*fenmarkv1.PlaceTagRequest{
		`Step 1 \(open a34\): DANGER: a34 carries do-not-operate`:              {Switch: "a34"},
		`Step 2 \(close ab\): DANGER: ab carries do-not-operate`:               {Switch: "ab"},
		`Step 2 \(close ab\): DANGER: it energizes segment a4 under live-line`: leadertest.BuildLiveLineTag("a4"),
	} {
		f := startWithManualTransfer(t)
		f.PlaceConfirmedTag(tag)
		f.ExpectEffects(&fenmarkv1.OpenOrderRequest{Steps: leadertest.ParseSteps("open a34", "close ab")}, pattern)
	}
}

func TestLiveLineTagOnALateralAllowsTheOperatorsClose(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddLateralOfKindFuse("a4", "x"))
	f.PlaceConfirmedTag(leadertest.BuildLiveLineTag("x"))
	f.OpenSwitch("a34")
	f.ReleaseHold("a4")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("a4 x")
	f.ExpectEffects(&fenmarkv1.OperateSwitchRequest{Switch: "a34", Position: fenmarkv1.Position_POSITION_CLOSED},
		"DANGER: it energizes segment x under live-line")
}

func TestSegmentThatAnOrderMayBackfeedIsNotCalledDead(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveController("a23"), leadertest.RemoveController("ab"),
		leadertest.AddLateralOfKindFuse("a3", "x"))
	f.OpenSwitch("a12")
	segment := f.Model.GetSegmentOfBus("x")
	leadertest.ExpectEqual(t, "the supply", f.NewStateAdvisor().Supply.GetSupply(segment).Supply,
		fenmarkv1.Supply_SUPPLY_DEAD)
	f.OpenOrder("close ab")
	leadertest.ExpectEqual(t, "the supply", f.NewStateAdvisor().Supply.GetSupply(segment).Supply,
		fenmarkv1.Supply_SUPPLY_UNKNOWN)
}

func TestReturnNamesTheManualTieThatACrewMustOpen(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveTieAC, leadertest.RemoveController("ab"))
	endLoss := f.BeginEvent(scenario.Event{Type: scenario.SourceLoss, Sources: []string{"a"}})
	f.AdvanceTime(15 * time.Second)
	f.MoveByHand("ab", scenario.PositionClosed)
	f.MarkPosition("ab", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	endLoss()
	f.AdvanceTime(15 * time.Second)
	f.SendWrite(&fenmarkv1.ReturnToNormalRequest{Feeder: "a"}, "")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectMatch(f.NewStateAdvisor().ExplainPendingReturn(0), "a crew must open ab")
	_, action := f.NewStateAdvisor().AdviseOnReturnedSource(0)
	leadertest.ExpectEqual(t, "the switch of the next action", action.GetSwitch(), "ab")
	f.MoveByHand("ab", scenario.PositionOpen)
	f.MarkPosition("ab", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.ReleaseHold("a4")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("")
}

func TestEffectsOfAnAttestationCanBeSelected(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddLateralOfKindFuse("a3", "x"),
		leadertest.AddLateralOfKindFuse("x", "y"))
	f.MarkPosition("s-x", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	request := &fenmarkv1.PlaceTagRequest{Bus: "y", OpenFuses: []string{"s-x", "s-y"}}
	f.SendWrite(request, "")
	selected := advice.SelectAttestationEffects(f.Response.Message.(*fenmarkv1.WriteResponse).Effects,
		request.OpenFuses)
	f.ExpectMatch(fmt.Sprint(selected), "Ignores your attestation of s-x.*Records s-y as open")
}

func TestLaterOrderExtendsTheBlocksOfADeadTag(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddReclosing("a-cb", "b-cb"), leadertest.RemoveController("ab"))
	f.OpenSwitch("a34")
	f.PlaceConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: "a4"})
	f.ExpectBlocked("")
	f.OpenOrder("close ab")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectBlocked("b-cb")
}

func TestTagThatAnOrderMayJoinToALostSourceWaits(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveController("ab"))
	f.OpenSwitch("a34")
	id := f.OpenOrder("close ab")
	f.BeginEvent(scenario.Event{Type: scenario.SourceLoss, Sources: []string{"b"}})
	f.AdvanceTime(time.Second)
	f.SendWrite(&fenmarkv1.PlaceTagRequest{Bus: "a4"}, "")
	f.AdvanceTime(2 * time.Second)
	isConfirmed := func() bool { return f.GetTerm().Draft.Tags()[0].Confirmed }
	leadertest.ExpectEqual(t, "whether the tag is confirmed", isConfirmed(), false)
	f.SendWrite(&fenmarkv1.CancelOrderRequest{Id: id}, "")
	f.WaitUntil(isConfirmed)
}

func TestCorrectedMarkLeavesItsStepOpen(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveController("ab"))
	f.OpenSwitch("a34")
	id := f.OpenOrder("close ab")
	f.MarkPosition("ab", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	markOpen(f, "ab")
	leadertest.ExpectEqual(t, "whether the step is marked", listOrders(f)[0].Steps[0].Marked, false)
	f.CloseSwitch("a34", "join two supplies")
	f.PlaceConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: "a4"})
	f.ExpectTagSupply("unknown")
	f.SendWrite(&fenmarkv1.CompleteOrderRequest{Id: id}, "contradicts its last step")
}
