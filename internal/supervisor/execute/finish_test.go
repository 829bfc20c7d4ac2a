package execute_test

import (
	"testing"
	"time"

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
