package release_test

import (
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

func TestNewCabinetCompletesAFailedPlan(t *testing.T) {
	for name, test := range map[string]struct {
		changePlant func(*leadertest.Fixture)
		expected    statepb.PlanState
	}{
		"move before the replacement": {func(f *leadertest.Fixture) { f.MoveByHand("a34", "open"); f.ReplaceCabinets("a34") },
			statepb.PlanState_PLAN_STATE_APPLIED},
		"move after the replacement": {func(f *leadertest.Fixture) { f.ReplaceCabinets("a34"); f.MoveByHand("a34", "open") },
			statepb.PlanState_PLAN_STATE_APPLIED},
		"no move": {func(f *leadertest.Fixture) { f.ReplaceCabinets("a34") },
			statepb.PlanState_PLAN_STATE_FAILED},
	} {
		t.Run(name, func(t *testing.T) {
			f := leadertest.StartFixture(t)
			f.SetClosingStopped(true)
			// These moves raise the step's AfterSequence above the sequence numbers of the new cabinet.
			f.MoveByHand("a34", "open")
			f.MoveByHand("a34", "closed")
			f.AdvanceTime(leadertest.SettleTime)
			restoreRadio := f.CutRadio("a34")
			f.SendWrite(&fenmarkv1.OperateSwitchRequest{Switch: "a34", Position: fenmarkv1.Position_POSITION_OPEN}, "")
			getState := func() statepb.PlanState {
				for _, plan := range f.GetTerm().Draft.FinishedPlans(0) {
					if plan.Purpose == statepb.Purpose_PURPOSE_OPERATOR {
						return plan.State
					}
				}
				return statepb.PlanState_PLAN_STATE_RUNNING
			}
			f.AdvanceTime(2 * leadertest.SettleTime)
			leadertest.ExpectEqual(t, "the state before the report", getState(), statepb.PlanState_PLAN_STATE_FAILED)
			test.changePlant(f)
			restoreRadio()
			f.AdvanceTime(leadertest.SettleTime)
			leadertest.ExpectEqual(t, "the state after the report", getState(), test.expected)
		})
	}
}
