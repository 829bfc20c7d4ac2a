package execute

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/plan"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/telemetry"
)

// The operator's actions. Each changes the draft, and must be called between Begin and Step.

// RecordReceipt logs who made a write.
func (l *Leader) RecordReceipt(receipt *statepb.Receipt) { l.draft.PutReceipt(receipt) }

// ForecastStep is a load scale that holds from a time after now until the next step.
type ForecastStep struct {
	After time.Duration
	Scale float64
}

// SetForecast replaces the load forecast. steps is ascending by time.
func (l *Leader) SetForecast(steps []ForecastStep) {
	logTime := l.stampLogTime()
	l.draft.UpdatePolicy(func(policy *statepb.Policy) {
		policy.Forecast = nil
		for _, step := range steps {
			from := logTime + telemetry.Lengthen(max(0, step.After))
			if step.After > 0 {
				from += expiryMargin
			}
			policy.Forecast = append(policy.Forecast, &statepb.ForecastStep{FromMs: uint64(from.Milliseconds()), Scale: step.Scale})
		}
	})
	l.wakeAllAreas()
}

// SetMode sets the mode of a feeder, of a substation, or with both grid.None, of the system.
// Each new grant costs its controller a disk write, so only those that change are reissued.
func (l *Leader) SetMode(feeder grid.FeederIndex, substation grid.SubstationIndex, mode state.Mode) {
	previousSystemMode, previousModes := l.draft.SystemMode(), make([]state.Mode, len(l.model.Feeders))
	for i := range previousModes {
		previousModes[i] = l.draft.FeederMode(grid.FeederIndex(i))
	}
	switch {
	case feeder != grid.None:
		l.draft.UpdateFeeder(feeder, func(record *statepb.Feeder) { record.Mode = int32(mode) })
	case substation != grid.None:
		l.draft.UpdatePolicy(func(policy *statepb.Policy) {
			for len(policy.SubstationModes) <= int(substation) {
				policy.SubstationModes = append(policy.SubstationModes, 0)
			}
			policy.SubstationModes[substation] = int32(mode)
		})
	default:
		l.draft.UpdatePolicy(func(policy *statepb.Policy) { policy.Mode = int32(mode) })
	}
	isChanged := l.draft.SystemMode() != previousSystemMode
	if isChanged {
		l.ReissueAllGrants()
	} else {
		for i, previous := range previousModes {
			if feeder := grid.FeederIndex(i); l.draft.FeederMode(feeder) != previous {
				isChanged = true
				l.draft.UpdateFeeder(feeder, func(record *statepb.Feeder) { record.GrantVersion = l.draft.Version })
			}
		}
	}
	if isChanged {
		l.wakeAllAreas()
	}
}

// SetClosingStopped stops or resumes automatic closing. Isolation continues either way.
func (l *Leader) SetClosingStopped(stopped bool, reason string) {
	l.draft.UpdatePolicy(func(policy *statepb.Policy) {
		policy.ClosingStopped, policy.StopReason, policy.EntriesLost = stopped, reason, policy.EntriesLost && stopped
	})
	l.wakeAllAreas()
}

// CheckOperation returns why an operator may not move sw now, or nil.
func (l *Leader) CheckOperation(sw grid.SwitchIndex, closing bool) error {
	return l.checkManualMove(sw, closing, statepb.Purpose_PURPOSE_OPERATOR)
}

func (l *Leader) checkManualMove(sw grid.SwitchIndex, closing bool, purpose statepb.Purpose) error {
	if err := l.checkOperable(sw, closing, purpose); err != nil {
		return err
	}
	if active, _ := l.draft.FindStep(sw); active != nil {
		return fmt.Errorf("plan %d moves this switch; abort or reject it first", active.Id)
	}
	if l.draft.IsClosed(sw) == closing {
		return errors.New("the switch is already in that position")
	}
	if !closing {
		return nil
	}
	_, err := l.checkClose(sw, purpose)
	return err
}

// OperateSwitch starts a plan that moves one switch, which CheckOperation must allow.
// A switch that an operator opens, and what that de-energizes, is held.
func (l *Leader) OperateSwitch(sw grid.SwitchIndex, closing bool) uint64 {
	return l.startSequence(statepb.Purpose_PURPOSE_OPERATOR, []plan.Step{{Switch: sw, Close: closing, UnderLoad: !closing}}, nil)
}

// FindProbeSwitch returns a switch that can line-test the suspect segment from a live side.
func (l *Leader) FindProbeSwitch(segment grid.SegmentIndex) (grid.SwitchIndex, error) {
	if !l.holdsFault(segment) {
		return grid.None, errors.New("the segment is not marked as faulted")
	}
	if l.draft.Segment(segment).Probed {
		return grid.None, errors.New("the segment has already been tested in this outage")
	}
	if slices.ContainsFunc(l.model.Segments[segment].Switches, l.draft.MayBeClosed) {
		return grid.None, errors.New("the segment is not isolated")
	}
	var refusals []error
	for _, sw := range l.model.Segments[segment].Switches {
		err := l.checkManualMove(sw, true, statepb.Purpose_PURPOSE_PROBE)
		if !l.Links.HasLineTest(sw) {
			err = errors.New("the switch has no line test")
		}
		if err == nil {
			return sw, nil
		}
		refusals = append(refusals, fmt.Errorf("%s: %w", l.model.Switches[sw].ID, err))
	}
	return grid.None, errors.Join(refusals...)
}

// Probe starts the deliberate line test through a switch from FindProbeSwitch.
func (l *Leader) Probe(sw grid.SwitchIndex) uint64 {
	return l.startSequence(statepb.Purpose_PURPOSE_PROBE, []plan.Step{{Switch: sw, Close: true}}, nil)
}

// ApprovePlan approves the plan's present steps. Each close is still admitted when it is released.
func (l *Leader) ApprovePlan(active *statepb.Plan) {
	approved := active.CloneVT()
	for _, step := range approved.Steps {
		step.Approved = true
	}
	l.putPlan(approved)
	for _, segment := range approved.Segments {
		l.wakeSegment(grid.SegmentIndex(segment))
	}
}

// AbortPlan cancels a plan, and holds the segments that it served so that it is not made again.
// Isolation continues under a hold, and grants may already have done it, so a plan with only opens left runs on.
func (l *Leader) AbortPlan(active *statepb.Plan, reason string) {
	if !isOnlyIsolating(active) {
		l.cancelPlan(active.Id, reason)
	}
	l.setHeld(slices.DeleteFunc(state.ConvertIndexes[grid.SegmentIndex](active.Segments), func(segment grid.SegmentIndex) bool {
		return !l.draft.IsDead(segment)
	}), true)
	if active.Purpose != statepb.Purpose_PURPOSE_RETURN_TO_NORMAL {
		return
	}
	for _, step := range active.Steps {
		l.cancelReturn(grid.SwitchIndex(step.Switch))
	}
}

// MarkIndicator sets whether the fault indicator of sw is ignored.
func (l *Leader) MarkIndicator(sw grid.SwitchIndex, bad bool) {
	l.draft.UpdateSwitch(sw, func(record *statepb.Switch) { record.IndicatorBad = bad })
	l.reissueGrants(sw)
	l.wakeSwitch(sw)
}

// MarkPosition records where a crew has left a switch that has no controller.
func (l *Leader) MarkPosition(sw grid.SwitchIndex, closed bool) {
	wasClosed := l.draft.IsClosed(sw)
	if closed == wasClosed {
		return
	}
	l.draft.UpdateSwitch(sw, func(record *statepb.Switch) { record.Closed, record.Held, record.Tripped = closed, !closed, false })
	l.reissueGrants(sw)
	l.updateSupply(sw, wasClosed)
	l.supplyUnmeasuredSide(sw)
}

// MarkFixed clears the stuck flag of sw.
func (l *Leader) MarkFixed(sw grid.SwitchIndex) {
	l.draft.UpdateSwitch(sw, func(record *statepb.Switch) { record.Stuck = false })
	l.contacts[sw].avoidUntil = 0
	l.wakeSwitch(sw)
}
