package execute_test

import (
	"slices"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

func TestFailedPlanBecomesAppliedOnlyByATimelyMoveOfNoOtherPlan(t *testing.T) {
	const applied, failed = statepb.PlanState_PLAN_STATE_APPLIED, statepb.PlanState_PLAN_STATE_FAILED
	for name, c := range map[string]struct {
		act      func(*fixture)
		expected statepb.PlanState
	}{
		"no move":       {func(*fixture) {}, failed},
		"open by hand":  {func(f *fixture) { f.moveByHand("a34", "open") }, applied},
		"later command": {func(f *fixture) { f.openSwitch("a34") }, failed},
		"open by hand with no leader": {func(f *fixture) {
			f.restartReplica()
			f.moveByHand("a34", "open")
			f.moveByHand("a34", "closed")
		}, applied},
		"open by hand after the window": {func(f *fixture) {
			f.advanceTime(5 * time.Minute)
			f.moveByHand("a34", "open")
		}, failed},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			f.moveByHand("a34", "open") // An earlier move does not count.
			f.moveByHand("a34", "closed")
			freeSwitch := f.beginEvent(scenario.Event{Type: scenario.SwitchStuck, Switches: []string{"a34"}})
			f.openSwitch("a34")
			f.waitUntil(func() bool { return len(f.getTerm().Committed.FinishedPlans(0)) == 1 })
			id := f.getTerm().Committed.FinishedPlans(0)[0].Id
			freeSwitch()
			c.act(f)
			f.advanceTime(settleTime)
			var states []statepb.PlanState
			for _, finished := range f.getTerm().Committed.FinishedPlans(0) {
				if finished.Id == id {
					states = append(states, finished.State)
				}
			}
			if len(states) != 1 || states[0] != c.expected {
				t.Errorf("plan %d is listed as %v, expected once as %v", id, states, c.expected)
			}
		})
	}
}

func TestTripCompletesAnOperatorsOpenOnlyUntilItsFailureCanBeSeen(t *testing.T) {
	for delay, expected := range map[time.Duration]statepb.PlanState{
		100 * time.Millisecond: statepb.PlanState_PLAN_STATE_APPLIED,
		2 * time.Second:        statepb.PlanState_PLAN_STATE_FAILED,
	} {
		t.Run(delay.String(), func(t *testing.T) {
			f := startFixture(t)
			f.beginEvent(scenario.Event{Type: scenario.SwitchStuck, Switches: []string{"a-cb"}})
			f.sendWrite(&fenmarkv1.OperateSwitchRequest{Switch: "a-cb", Position: fenmarkv1.Position_POSITION_OPEN}, "")
			f.waitUntil(func() bool { return len(f.getTerm().Committed.FinishedPlans(0)) == 1 })
			f.advanceTime(delay)
			f.playFault("a1")
			finished := f.getTerm().Committed.FinishedPlans(0)
			index := slices.IndexFunc(finished, func(plan *statepb.Plan) bool {
				return plan.Purpose == statepb.Purpose_PURPOSE_OPERATOR
			})
			expectEqual(t, "the state of the operator's plan", finished[index].State, expected)
			expectEqual(t, "whether a-cb is held", f.getSwitch("a-cb").Held,
				expected == statepb.PlanState_PLAN_STATE_APPLIED)
		})
	}
}

func TestRestartAndRenamingAddNoPlanWhileControllersAnswer(t *testing.T) {
	for name, act := range map[string]func(*fixture){
		"restart": (*fixture).restartReplica,
		"renaming": func(f *fixture) {
			f.applyModelEdit(func(network *grid.Network) { network.Feeders[0].ID = "renamed" })
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			f.playFault("a2")
			f.playFault("a4")
			f.advanceTime(settleTime)
			planCount := len(f.getTerm().Committed.FinishedPlans(0))
			act(f)
			f.advanceTime(3 * settleTime)
			expectEqual(t, "the number of finished plans", len(f.getTerm().Committed.FinishedPlans(0)), planCount)
		})
	}
}
