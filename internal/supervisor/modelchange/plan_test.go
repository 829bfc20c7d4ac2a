package modelchange_test

import (
	"testing"

	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

func TestPlanThatLosesAFailedStepCannotBeCompleted(t *testing.T) {
	for stepState, expectedFailedMS := range map[statepb.StepState]uint64{statepb.StepState_STEP_STATE_FAILED: 0, statepb.StepState_STEP_STATE_DONE: 7} {
		next, _ := convert(t, buildState(t, &statepb.Entry{Plans: []*statepb.Plan{{
			Id: 1, State: statepb.PlanState_PLAN_STATE_FAILED, FailedMs: 7,
			Steps: []*statepb.Step{{Switch: switchS2, State: stepState}, {Switch: switchTie, State: statepb.StepState_STEP_STATE_FAILED}},
		}}}), replaceWithLine("s2"))
		expectEqual(t, "failed_ms, which starts the completion window", next.Snapshot().Plans[0].FailedMs, expectedFailedMS)
	}
}
