package execute

import (
	"errors"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/fieldlink/fieldpb"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/admit"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/telemetry"
)

// The reasons for which a step waits. They end by themselves or with a timeout of their own.
var (
	errAwaitingStatus = errors.New("the controller has not sent a fresh status")
	errAwaitingClose  = errors.New("a close is about to test the line through this switch")
	errAwaitingOpen   = errors.New("an open that the close needs has not been read back")
)

var transientErrors = []error{errAwaitingStatus, errAwaitingClose, errAwaitingOpen, admit.ErrNoSupply}

// advancePlan releases the steps that are ready, and finishes a plan that has none left.
func (l *Leader) advancePlan(id uint64) {
	active := l.draft.ActivePlan(id)
	if active == nil {
		return
	}
	if active.Purpose == statepb.Purpose_PURPOSE_RESTORATION {
		l.advanceRestoration(active)
	} else {
		l.advanceSequence(active)
	}
	active = l.draft.ActivePlan(id)
	switch {
	case !slices.ContainsFunc(active.Steps, state.IsUnfinished):
		l.finishPlan(active)
	case active.State != l.getActiveState(active):
		l.putPlan(active.CloneVT())
	case active.State == statepb.PlanState_PLAN_STATE_RUNNING && slices.ContainsFunc(active.Steps, isWaitingStep):
		l.planTimers.schedule(id, l.now+stepInterval)
	}
}

// advanceRestoration releases every step that is ready, in parallel.
func (l *Leader) advanceRestoration(active *statepb.Plan) {
	served := state.ConvertIndexes[grid.SegmentIndex](active.Segments)
	if slices.ContainsFunc(served, l.isAwaitingReconcile) {
		return // reconcileArea, or the stepInterval timer, advances the plan.
	}
	blocked, awaitsStatus, needsApproval := grid.SwitchIndex(grid.None), false, l.buildApprovalCheck(active)
	for _, step := range active.Steps {
		sw := grid.SwitchIndex(step.Switch)
		switch {
		case !isWaitingStep(step):
		case !step.Close && !l.draft.MayBeClosed(sw):
			l.setStepState(sw, statepb.StepState_STEP_STATE_DONE, "")
		case active.Cancelled || !slices.ContainsFunc(served, l.draft.IsDead) || !step.Close && !l.isDeadSwitch(sw):
			l.withdrawStep(sw)
		case needsApproval(step):
		default:
			err := l.releaseStep(active, step)
			awaitsStatus = awaitsStatus || errors.Is(err, errAwaitingStatus)
			if err != nil && !slices.Contains(transientErrors, err) {
				blocked = sw
			}
		}
	}
	if (blocked != grid.None || !awaitsStatus) && l.isBlockedTooLong(active.Id, blocked != grid.None) {
		l.Counters["close_blocked"]++
		l.avoidSwitch(blocked)
	}
}

func (l *Leader) isDeadSwitch(sw grid.SwitchIndex) bool {
	segments := l.model.Switches[sw].Segments
	return l.draft.IsDead(segments[grid.From]) && l.draft.IsDead(segments[grid.To])
}

// isAwaitingReconcile reports that the segment's verdict may be out of date.
func (l *Leader) isAwaitingReconcile(segment grid.SegmentIndex) bool {
	return l.reviews[segment].isDue && l.draft.IsDead(segment)
}

// advanceSequence releases the next step of an ordered plan. If the plan cannot go
// on, it is cancelled, and restoration picks up whatever it has interrupted.
func (l *Leader) advanceSequence(active *statepb.Plan) {
	index := slices.IndexFunc(active.Steps, func(step *statepb.Step) bool { return !isDoneStep(step) })
	if index < 0 || !slices.ContainsFunc(active.Steps, isWaitingStep) {
		return
	}
	step := active.Steps[index]
	sw := grid.SwitchIndex(step.Switch)
	var next *statepb.Step
	if step.UnderLoad && index+1 < len(active.Steps) {
		next = active.Steps[index+1]
	}
	switch {
	case isFailedStep(step) || active.Cancelled || len(active.Steps) > 1 && l.isStalled(active):
		l.cancelSequence(active, "an earlier step failed, or a controller is silent")
	case !isWaitingStep(step):
		if next != nil {
			l.ensureStamp(grid.SwitchIndex(next.Switch), l.getHeartbeatTimeout(sw))
		}
	case l.draft.IsClosed(sw) == step.Close && !l.draft.IsInDoubt(sw):
		l.setStepState(sw, statepb.StepState_STEP_STATE_DONE, "")
	default:
		var err error
		if next != nil {
			err = l.prepareTransfer(sw, grid.SwitchIndex(next.Switch))
		}
		if err == nil {
			err = l.releaseStep(active, step)
		}
		// A stamp ages faster than blockedTimeout, so waiting for a new one must not restart that timeout.
		if !errors.Is(err, errAwaitingStatus) && l.isBlockedTooLong(active.Id, err != nil) {
			l.cancelSequence(active, err.Error())
		}
	}
}

// cancelSequence cancels an ordered plan. A return to normal that interrupted customers in vain is not tried again unasked.
func (l *Leader) cancelSequence(active *statepb.Plan, reason string) {
	l.cancelPlan(active.Id, reason)
	for _, step := range active.Steps {
		if isDoneStep(active.Steps[0]) {
			l.cancelReturn(grid.SwitchIndex(step.Switch))
		}
	}
}

// prepareTransfer allows an interruption only when the pickup would be admitted
// and both controllers have just answered.
func (l *Leader) prepareTransfer(opened, closed grid.SwitchIndex) error {
	if l.draft.Policy().ClosingStopped {
		return errors.New(causeDetails[causeStopped])
	}
	if !l.isOperable(closed) || l.draft.Switch(closed).Stuck {
		return errors.New("the switch that would pick up the load is not operable")
	}
	if err := l.checkTransfer(opened, closed); err != nil {
		return err
	}
	maxContactAge := minSilenceTimeout + 2*max(l.Links.RoundTrip(opened), l.Links.RoundTrip(closed))
	if openReady, closeReady := l.ensureStamp(opened, maxContactAge), l.ensureStamp(closed, maxContactAge); !openReady || !closeReady {
		return errAwaitingStatus
	}
	return nil
}

func (l *Leader) isBlockedTooLong(id uint64, blocked bool) bool {
	since, wasBlocked := l.blockedSince[id]
	switch {
	case blocked && !wasBlocked:
		l.blockedSince[id] = l.now
	case !blocked || l.now-since >= blockedTimeout:
		delete(l.blockedSince, id)
		return blocked
	}
	return false
}

// releaseStep logs the command of a waiting step, or returns why it cannot yet. The
// command leaves when its entry commits, and that entry's index is its epoch.
func (l *Leader) releaseStep(active *statepb.Plan, step *statepb.Step) error {
	sw := grid.SwitchIndex(step.Switch)
	link := l.Links.Link(sw)
	if err := l.checkOperable(sw, step.Close, active.Purpose); err != nil {
		return err
	}
	// A close sent over a failed downlink would stay in doubt, so it needs the last heartbeat's acknowledgement.
	maxContactAge := l.getHeartbeatTimeout(sw)
	if step.Close {
		maxContactAge = l.getHeartbeatInterval(sw) + 3*l.Links.RoundTrip(sw)
	}
	isDeadOpen := !step.Close && !step.UnderLoad
	stampMs := link.Status.TimeMs
	if isDeadOpen && l.canExtrapolateStamp(sw, maxContactAge) {
		stampMs += uint64(max(0, telemetry.Shorten(l.now-link.ReceivedAt)).Milliseconds())
	} else if !l.ensureStamp(sw, maxContactAge) {
		return errAwaitingStatus
	}
	if link.Status.Epoch >= l.draft.Version {
		return errors.New("the controller holds an epoch that the log has not reached")
	}
	command := &statepb.Command{
		Epoch: l.draft.Version, Boot: link.Status.Boot, TimeMs: stampMs, Reading: link.Status.Reading,
		Close: step.Close, OnlyIfDead: isDeadOpen,
		Plan: active.Id, Probe: active.Purpose == statepb.Purpose_PURPOSE_PROBE,
	}
	if step.Close {
		if err := l.admitClose(active, sw, command); err != nil {
			if !slices.Contains(transientErrors, err) {
				l.contacts[sw].refusal, l.contacts[sw].refusedAt = err, l.now
			}
			l.Logger.Debug("close not admitted", "switch", l.model.Switches[sw].ID, "reason", err)
			return err
		}
	} else if l.isUnderTest(sw) {
		return errAwaitingClose
	}
	l.draft.UpdateSwitch(sw, func(record *statepb.Switch) { record.Pending = command })
	l.updateStep(sw, func(step *statepb.Step) {
		step.State, step.Epoch = statepb.StepState_STEP_STATE_RELEASED, command.Epoch
	})
	l.contacts[sw].requested = false
	l.switchTimers.schedule(sw, l.now)
	l.logRelease(active, sw, command)
	return nil
}

// canExtrapolateStamp reports that the controller has lately reported the outage. The open of
// a dead switch then needs no poll: a lower bound on the controller's clock serves as its stamp.
func (l *Leader) canExtrapolateStamp(sw grid.SwitchIndex, maxContactAge time.Duration) bool {
	link := l.Links.Link(sw)
	_, hasReported := l.getDeadTerminal(sw, l.model.Switches[sw].Segments[grid.From])
	return hasReported && l.now-link.ReceivedAt < l.getHeartbeatInterval(sw) && l.now-link.ContactAt < maxContactAge
}

// checkOperable returns why no plan of that purpose may move sw now, or nil.
func (l *Leader) checkOperable(sw grid.SwitchIndex, closing bool, purpose statepb.Purpose) error {
	record := l.draft.Switch(sw)
	automatic := purpose != statepb.Purpose_PURPOSE_OPERATOR && purpose != statepb.Purpose_PURPOSE_PROBE
	switch {
	case !l.model.Switches[sw].Remote:
		return errors.New("the switch has no controller")
	case l.draft.IsSwitchTagged(sw):
		return errors.New("the switch carries a do-not-operate tag")
	case record.Local:
		return errors.New("the switch is in local mode")
	case record.Pending != nil:
		return errors.New("an earlier command to the switch is unresolved")
	case l.isSilent(sw):
		return errors.New("the controller is silent")
	case closing && l.draft.Policy().EntriesLost:
		return errors.New("log entries were lost, so tags may be missing; check them, then resume closing")
	case automatic && l.draft.SwitchMode(sw) == state.Disabled:
		return errors.New("the feeder is disabled")
	case automatic && closing && l.draft.Policy().ClosingStopped:
		return errors.New(causeDetails[causeStopped])
	case automatic && closing && record.Held:
		return errors.New("a person opened the switch")
	}
	return nil
}

// admitClose admits a close, completes its command, and logs the cold load that it may cause.
func (l *Leader) admitClose(active *statepb.Plan, sw grid.SwitchIndex, command *statepb.Command) error {
	if l.Links.Link(sw).Has(fieldpb.Flag_FLAG_MOVING) {
		l.requestStatus(sw, l.Links.RoundTrip(sw))
		return errAwaitingStatus
	}
	// A controller that fell silent just before the outage would leave the close in doubt.
	if link := l.Links.Link(sw); link.Terminal(grid.From).Live && link.Terminal(grid.To).Live {
		l.requestStatus(sw, 0)
		return errAwaitingStatus
	}
	if l.isAwaitingOpen(active, sw) {
		return errAwaitingOpen
	}
	energized, err := l.checkClose(sw, active.Purpose)
	if err != nil {
		return err
	}
	if l.reversesClose(energized) {
		return errAwaitingClose
	}
	if slices.ContainsFunc(energized, l.isAwaitingReconcile) || !l.scheduleClose(sw, energized[0], command) {
		return errAwaitingStatus
	}
	command.Energizes = state.ConvertIndexes[int32](energized)
	for _, segment := range energized {
		factor, losses := l.getPickupFactor(segment), l.findLosses(segment)
		l.draft.UpdateSegment(segment, func(record *statepb.Segment) {
			record.AdmittedColdFactor, record.Losses = factor, losses
			record.Probed = record.Probed || command.Probe
		})
	}
	return nil
}

// An open and a close never overlap in one dead section. Otherwise nobody could
// tell which segments a failed line test had reached.

// isAwaitingOpen reports that an open may still divide a dead side of sw.
func (l *Leader) isAwaitingOpen(active *statepb.Plan, sw grid.SwitchIndex) bool {
	return slices.ContainsFunc(l.findDeadBoundary(sw), func(boundary grid.SwitchIndex) bool {
		if !l.draft.IsClosed(boundary) {
			return false
		}
		if l.isUnderWay(boundary) {
			return true
		}
		owner, step := l.draft.FindStep(boundary)
		return step != nil && !step.Close && !step.UnderLoad && !l.isSilent(boundary) && (owner.Id == active.Id || !l.needsApproval(owner, step))
	})
}

// isUnderTest reports that a close may still test the line through sw.
func (l *Leader) isUnderTest(sw grid.SwitchIndex) bool {
	return slices.ContainsFunc(l.findDeadBoundary(sw), func(boundary grid.SwitchIndex) bool {
		return l.isUnderWay(boundary) && slices.ContainsFunc(l.model.Switches[sw].Segments[:], func(side grid.SegmentIndex) bool {
			return slices.Contains(l.draft.Switch(boundary).Pending.Energizes, int32(side))
		})
	})
}

// isUnderWay reports that an unresolved command can still move sw.
func (l *Leader) isUnderWay(sw grid.SwitchIndex) bool {
	return l.draft.Switch(sw).Pending != nil && l.now < l.getSettledTime(sw)
}

// findDeadBoundary returns the switches in and around the closed dead sections at sw.
func (l *Leader) findDeadBoundary(sw grid.SwitchIndex) []grid.SwitchIndex {
	var switches []grid.SwitchIndex
	for _, side := range l.model.Switches[sw].Segments {
		for _, segment := range l.findDeadComponent(side) {
			switches = append(switches, l.model.Segments[segment].Switches...)
		}
	}
	return switches
}
