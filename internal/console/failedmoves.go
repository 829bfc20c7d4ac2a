package console

import (
	"cmp"
	"fmt"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/advice"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// failedMoveAlarmTime is the longest that the alarm of an operator's failed move lasts after its request.
const failedMoveAlarmTime = 15 * time.Minute

// addFailedMoveAlarms raises an alarm for each switch whose last move by an operator was accepted and then failed,
// while it lacks the requested position.
func (s surveyor) addFailedMoveAlarms() {
	latest := map[grid.SwitchIndex]*statepb.Plan{}
	for _, plans := range [][]*statepb.Plan{s.current.FinishedPlans(0), s.current.ActivePlans()} {
		for _, plan := range plans {
			if plan.Purpose == statepb.Purpose_PURPOSE_OPERATOR && len(plan.Steps) > 0 {
				if sw := grid.SwitchIndex(plan.Steps[0].Switch); plan.Id > latest[sw].GetId() {
					latest[sw] = plan
				}
			}
		}
	}
	for sw, plan := range latest {
		device, step := &s.model.Switches[sw], plan.Steps[0]
		hasFailed := plan.State == statepb.PlanState_PLAN_STATE_FAILED ||
			plan.State == statepb.PlanState_PLAN_STATE_CANCELLED && !plan.Aborted
		if !hasFailed || s.current.IsClosed(sw) == step.Close && !s.current.MayReclose(sw) ||
			s.wallTime.Sub(time.UnixMilli(plan.CreatedWallMs)) >= failedMoveAlarmTime {
			continue
		}
		alarm := &fenmarkv1.Alarm{
			Id: fmt.Sprint("move/", plan.Id), Priority: high, Kind: "move_failed", Switch: device.ID,
			SinceUnixMs: plan.CreatedWallMs,
			Text: fmt.Sprintf("An operator's request to %s FAILED (plan %d): %s",
				advice.NameStep(s.model, step), plan.Id, cmp.Or(step.Failure, "it was cancelled")),
			NextAction: advice.Advise("Treat both sides of %s as LIVE, and tell any crew that waits for it. "+
				"Repeat the request once its cause has ended.", device.ID),
		}
		if step.Close {
			alarm.Priority = medium
		}
		s.addAlarm(device.Feeder, alarm)
	}
}
