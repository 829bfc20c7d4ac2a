package execute_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// chainFeeders gives the feeders the ties a4 (ab) b2 and b2 (bc) c1.
func chainFeeders(network *grid.Network) {
	network.Buses = append(network.Buses, grid.BusRecord{ID: "b2", KW: 1000})
	network.Switches = append(network.Switches, grid.SwitchRecord{ID: "b12", From: "b1", To: "b2"})
	changeSwitch("ab", func(record *grid.SwitchRecord) { record.To = "b2" })(network)
	changeSwitch("ac", func(record *grid.SwitchRecord) { record.ID, record.From = "bc", "b2" })(network)
}

func (f *fixture) setFeederMode(feeder string, mode fenmarkv1.Mode) {
	f.sendWrite(&fenmarkv1.SetModeRequest{Feeder: feeder, Mode: mode}, "")
	f.advanceTime(settleTime)
}

// expectOffNormal compares the ids of the switches that are not in their normal positions, sorted and separated by spaces.
func (f *fixture) expectOffNormal(expected string) {
	f.t.Helper()
	var ids []string
	for _, device := range f.model.Switches {
		if f.getSwitch(device.ID).Closed == device.NormallyOpen {
			ids = append(ids, device.ID)
		}
	}
	slices.Sort(ids)
	expectEqual(f.t, "the switches that are off normal", strings.Join(ids, " "), expected)
}

func (f *fixture) getOnlyActivePlan() *statepb.Plan {
	f.t.Helper()
	plans := f.getTerm().Draft.ActivePlans()
	if len(plans) != 1 {
		f.t.Fatalf("the active plans are %v, expected one", plans)
	}
	return plans[0]
}

func (f *fixture) approvePlan(reviewed *statepb.Plan, expectedRefusal string) {
	f.t.Helper()
	f.sendWrite(&fenmarkv1.DecidePlanRequest{Id: reviewed.Id, Version: reviewed.Version, Decision: fenmarkv1.DecidePlanRequest_DECISION_APPROVE}, expectedRefusal)
}

func TestModeBindsTheFeederThatWouldSupplyTheLoad(t *testing.T) {
	for mode, expectedDead := range map[fenmarkv1.Mode]string{
		fenmarkv1.Mode_MODE_SUPPLY_ONLY: "a3 b1", fenmarkv1.Mode_MODE_ADVISORY: "a3 a4 b1", fenmarkv1.Mode_MODE_DISABLED: "a3 a4 b1",
	} {
		t.Run(mode.String(), func(t *testing.T) {
			f := startFixture(t, chainFeeders)
			f.playFault("b1")
			f.setFeederMode("c", mode)
			f.playFault("a3")
			f.expectDead(expectedDead)
			if mode == fenmarkv1.Mode_MODE_ADVISORY {
				f.approvePlan(f.getOnlyActivePlan(), "")
				f.advanceTime(settleTime)
				f.expectDead("a3 b1")
			}
			expectEqual(t, "the number of active plans", len(f.getTerm().Draft.ActivePlans()), 0)
		})
	}
}

// proposePickupBesideManualSwitch leaves a plan that would close ab onto a4 alone, since a34 is open and has no controller.
func proposePickupBesideManualSwitch(t *testing.T) *fixture {
	f := startFixture(t, chainFeeders, changeSwitch("a34", func(record *grid.SwitchRecord) { record.Remote = new(false) }))
	f.setFeederMode("b", fenmarkv1.Mode_MODE_ADVISORY)
	f.playFault("a2")
	f.moveByHand("a34", "open")
	f.sendWrite(&fenmarkv1.MarkSwitchRequest{Switch: "a34", Mark: fenmarkv1.MarkSwitchRequest_MARK_OPEN}, "")
	f.sendWrite(&fenmarkv1.ReleaseHoldRequest{Bus: "a3"}, "")
	f.sendWrite(&fenmarkv1.ReleaseHoldRequest{Bus: "a4"}, "")
	f.advanceTime(settleTime)
	expectEqual(t, "the number of pickups", len(f.getOnlyActivePlan().Pickups), 1)
	f.moveByHand("a34", "closed")
	return f
}

var markA34Closed = &fenmarkv1.MarkSwitchRequest{Switch: "a34", Mark: fenmarkv1.MarkSwitchRequest_MARK_CLOSED}

func TestApprovalIsRefusedOnceThePickupsHaveGrown(t *testing.T) {
	f := proposePickupBesideManualSwitch(t)
	reviewed := f.getOnlyActivePlan()
	f.sendWrite(markA34Closed, "")
	f.advanceTime(time.Second)
	f.approvePlan(reviewed, "review it again")
	f.approvePlan(f.getOnlyActivePlan(), "")
	f.advanceTime(settleTime)
	f.expectDead("a2")
}

func TestApprovalDoesNotCoverLaterPickups(t *testing.T) {
	f := proposePickupBesideManualSwitch(t)
	leader := f.replica.GetActiveLeader()
	leader.ApprovePlan(f.getOnlyActivePlan())
	leader.MarkPosition(f.model.SwitchByID["a34"], true)
	f.advanceTime(settleTime)
	f.expectDead("a2 a3 a4")
	expectEqual(t, "the plan's state", f.getOnlyActivePlan().State, statepb.PlanState_PLAN_STATE_PROPOSED)
}

func TestNewLeaderFailsAWaitingOperatorClose(t *testing.T) {
	f := startFixture(t)
	f.openSwitch("a34")
	f.advanceTime(settleTime)
	restoreRadio := f.cutRadio("a34")
	f.closeSwitch("a34", "")
	f.restartReplica()
	f.advanceTime(2100 * time.Millisecond) // The first command expires unheard.
	restoreRadio()
	f.advanceTime(settleTime)
	f.expectDead("a4")
	expectEqual(t, "the number of active plans", len(f.getTerm().Draft.ActivePlans()), 0)
}

func TestUnansweredOperatorOpenFails(t *testing.T) {
	f := startFixture(t)
	restoreRadio := f.cutRadio("a34")
	f.sendWrite(&fenmarkv1.OperateSwitchRequest{Switch: "a34", Position: fenmarkv1.Position_POSITION_OPEN}, "")
	f.advanceTime(5 * time.Second)
	expectEqual(t, "the number of active plans", len(f.getTerm().Draft.ActivePlans()), 0)
	restoreRadio()
	f.advanceTime(settleTime)
	f.expectOffNormal("")
}

func TestSupplyOnlyKeepsTheApprovalOfAnotherScope(t *testing.T) {
	const advisory, supplyOnly = fenmarkv1.Mode_MODE_ADVISORY, fenmarkv1.Mode_MODE_SUPPLY_ONLY
	for _, modes := range [][2]fenmarkv1.Mode{{advisory, supplyOnly}, {supplyOnly, advisory}} {
		t.Run("feeder "+modes[0].String(), func(t *testing.T) {
			f := startFixture(t, chainFeeders)
			requests := []*fenmarkv1.SetModeRequest{{Feeder: "c", Mode: modes[0]}, {Substation: f.model.Substations[f.model.Sources[2].Substation].ID, Mode: modes[1]}}
			for _, request := range requests {
				f.sendWrite(request, "")
			}
			tag := f.placeConfirmedTag(&fenmarkv1.PlaceTagRequest{Switch: "ab"})
			f.playFault("b1")
			f.expectDead("b1 b2")
			f.approvePlan(f.getOnlyActivePlan(), "")
			f.advanceTime(settleTime)
			f.sendWrite(&fenmarkv1.ReleaseTagRequest{Id: tag}, "")
			f.playFault("a3") // The tie ab does not touch c, which supplies it.
			f.expectDead("a3 a4 b1")
			lifted := requests[slices.Index(modes[:], advisory)]
			f.sendWrite(&fenmarkv1.SetModeRequest{Feeder: lifted.Feeder, Substation: lifted.Substation, Mode: fenmarkv1.Mode_MODE_AUTOMATIC}, "")
			f.advanceTime(2 * time.Second)
			f.expectDead("a3 b1")
		})
	}
}
