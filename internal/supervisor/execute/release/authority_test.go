package release_test

import (
	"slices"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

func TestModeBindsTheFeederThatWouldSupplyTheLoad(t *testing.T) {
	for mode, expectedDead := range map[fenmarkv1.Mode]string{
		fenmarkv1.Mode_MODE_SUPPLY_ONLY: "a3 b1", fenmarkv1.Mode_MODE_ADVISORY: "a3 a4 b1", fenmarkv1.Mode_MODE_DISABLED: "a3 a4 b1",
	} {
		t.Run(mode.String(), func(t *testing.T) {
			f := leadertest.StartFixture(t, leadertest.ChainFeeders)
			f.PlayFault("b1")
			f.SetFeederMode("c", mode)
			f.PlayFault("a3")
			f.ExpectDead(expectedDead)
			if mode == fenmarkv1.Mode_MODE_ADVISORY {
				f.ApprovePlan(f.GetOnlyActivePlan(), "")
				f.AdvanceTime(leadertest.SettleTime)
				f.ExpectDead("a3 b1")
			}
			leadertest.ExpectEqual(t, "the number of active plans", len(f.GetTerm().Draft.ActivePlans()), 0)
		})
	}
}

// proposePickupBesideManualSwitch leaves a plan that would close ab onto a4 alone, since a34 is open and has no controller.
func proposePickupBesideManualSwitch(t *testing.T) *leadertest.Fixture {
	f := leadertest.StartFixture(t, leadertest.ChainFeeders,
		leadertest.ChangeSwitch("a34", func(record *grid.SwitchRecord) { record.Remote = new(false) }))
	f.SetFeederMode("b", fenmarkv1.Mode_MODE_ADVISORY)
	f.PlayFault("a2")
	f.MoveByHand("a34", "open")
	f.SendWrite(&fenmarkv1.MarkSwitchRequest{Switch: "a34", Mark: fenmarkv1.MarkSwitchRequest_MARK_OPEN}, "")
	f.SendWrite(&fenmarkv1.ReleaseHoldRequest{Bus: "a3"}, "")
	f.SendWrite(&fenmarkv1.ReleaseHoldRequest{Bus: "a4"}, "")
	f.AdvanceTime(leadertest.SettleTime)
	leadertest.ExpectEqual(t, "the number of pickups", len(f.GetOnlyActivePlan().Pickups), 1)
	f.MoveByHand("a34", "closed")
	return f
}

var markA34Closed = &fenmarkv1.MarkSwitchRequest{Switch: "a34", Mark: fenmarkv1.MarkSwitchRequest_MARK_CLOSED}

func TestApprovalIsRefusedOnceThePickupsHaveGrown(t *testing.T) {
	f := proposePickupBesideManualSwitch(t)
	reviewed := f.GetOnlyActivePlan()
	f.SendWrite(markA34Closed, "")
	f.AdvanceTime(time.Second)
	f.ApprovePlan(reviewed, "review it again")
	f.ApprovePlan(f.GetOnlyActivePlan(), "")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("a2")
}

func TestApprovalDoesNotCoverLaterPickups(t *testing.T) {
	f := proposePickupBesideManualSwitch(t)
	leader := f.Replica.GetActiveLeader()
	leader.ApprovePlan(f.GetOnlyActivePlan())
	leader.MarkPosition(f.Model.SwitchByID["a34"], true)
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("a2 a3 a4")
	leadertest.ExpectEqual(t, "the plan's state", f.GetOnlyActivePlan().State, statepb.PlanState_PLAN_STATE_PROPOSED)
}

func TestNewLeaderFailsAWaitingOperatorClose(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.OpenSwitch("a34")
	f.AdvanceTime(leadertest.SettleTime)
	restoreRadio := f.CutRadio("a34")
	f.CloseSwitch("a34", "")
	f.RestartReplica()
	f.AdvanceTime(2100 * time.Millisecond) // The first command expires unheard.
	restoreRadio()
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("a4")
	leadertest.ExpectEqual(t, "the number of active plans", len(f.GetTerm().Draft.ActivePlans()), 0)
}

func TestUnansweredOperatorOpenFails(t *testing.T) {
	f := leadertest.StartFixture(t)
	restoreRadio := f.CutRadio("a34")
	f.SendWrite(&fenmarkv1.OperateSwitchRequest{Switch: "a34", Position: fenmarkv1.Position_POSITION_OPEN}, "")
	f.AdvanceTime(5 * time.Second)
	leadertest.ExpectEqual(t, "the number of active plans", len(f.GetTerm().Draft.ActivePlans()), 0)
	restoreRadio()
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectOffNormal("")
}

func TestSupplyOnlyKeepsTheApprovalOfAnotherScope(t *testing.T) {
	const advisory, supplyOnly = fenmarkv1.Mode_MODE_ADVISORY, fenmarkv1.Mode_MODE_SUPPLY_ONLY
	for _, modes := range [][2]fenmarkv1.Mode{{advisory, supplyOnly}, {supplyOnly, advisory}} {
		t.Run("feeder "+modes[0].String(), func(t *testing.T) {
			f := leadertest.StartFixture(t, leadertest.ChainFeeders)
			requests := []*fenmarkv1.SetModeRequest{{Feeder: "c", Mode: modes[0]},
				{Substation: f.Model.Substations[f.Model.Sources[2].Substation].ID, Mode: modes[1]}}
			for _, request := range requests {
				f.SendWrite(request, "")
			}
			tag := f.PlaceConfirmedTag(&fenmarkv1.PlaceTagRequest{Switch: "ab"})
			f.PlayFault("b1")
			f.ExpectDead("b1 b2")
			f.ApprovePlan(f.GetOnlyActivePlan(), "")
			f.AdvanceTime(leadertest.SettleTime)
			f.SendWrite(&fenmarkv1.ReleaseTagRequest{Id: tag}, "")
			f.PlayFault("a3") // The tie ab does not touch c, which supplies it.
			f.ExpectDead("a3 a4 b1")
			lifted := requests[slices.Index(modes[:], advisory)]
			f.SendWrite(&fenmarkv1.SetModeRequest{Feeder: lifted.Feeder, Substation: lifted.Substation,
				Mode: fenmarkv1.Mode_MODE_AUTOMATIC}, "")
			f.AdvanceTime(2 * time.Second)
			f.ExpectDead("a3 b1")
		})
	}
}
