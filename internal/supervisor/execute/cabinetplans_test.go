package execute_test

import (
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

func TestNewCabinetCompletesAFailedPlan(t *testing.T) {
	for name, test := range map[string]struct {
		changePlant func(*fixture)
		expected    statepb.PlanState
	}{
		"move before the replacement": {func(f *fixture) { f.moveByHand("a34", "open"); f.replaceCabinets("a34") }, statepb.PlanState_PLAN_STATE_APPLIED},
		"move after the replacement":  {func(f *fixture) { f.replaceCabinets("a34"); f.moveByHand("a34", "open") }, statepb.PlanState_PLAN_STATE_APPLIED},
		"no move":                     {func(f *fixture) { f.replaceCabinets("a34") }, statepb.PlanState_PLAN_STATE_FAILED},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			f.setClosingStopped(true)
			// These moves raise the step's AfterSequence above the sequence numbers of the new cabinet.
			f.moveByHand("a34", "open")
			f.moveByHand("a34", "closed")
			f.advanceTime(settleTime)
			restoreRadio := f.cutRadio("a34")
			f.sendWrite(&fenmarkv1.OperateSwitchRequest{Switch: "a34", Position: fenmarkv1.Position_POSITION_OPEN}, "")
			getState := func() statepb.PlanState {
				for _, plan := range f.getTerm().Draft.FinishedPlans(0) {
					if plan.Purpose == statepb.Purpose_PURPOSE_OPERATOR {
						return plan.State
					}
				}
				return statepb.PlanState_PLAN_STATE_RUNNING
			}
			f.advanceTime(2 * settleTime)
			expectEqual(t, "the state before the report", getState(), statepb.PlanState_PLAN_STATE_FAILED)
			test.changePlant(f)
			restoreRadio()
			f.advanceTime(settleTime)
			expectEqual(t, "the state after the report", getState(), test.expected)
		})
	}
}
