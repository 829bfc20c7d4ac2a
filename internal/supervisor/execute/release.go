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
)

// The reasons for which a step waits. They end by themselves or with a timeout of their own.
var (
	errAwaitingStatus = errors.New("the controller has not sent a fresh status")
	errAwaitingClose  = errors.New("a close is about to test the line through this switch")
	errAwaitingOpen   = errors.New("an open that the close needs has not been read back")
)

var transientErrors = []error{errAwaitingStatus, errAwaitingClose, errAwaitingOpen, admit.ErrNoSupply}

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
		stampMs = link.ExtrapolateClockMS(l.now)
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
	case automatic && closing && l.draft.Policy().ClosingStopped:
		return errors.New(causeDetails[causeStopped])
	case automatic && closing && record.Held:
		return errors.New("a person opened the switch")
	}
	return l.checkSwitchModes(sw, closing, purpose)
}

// admitClose admits a close, completes its command, and logs the cold load that it may cause.
func (l *Leader) admitClose(active *statepb.Plan, sw grid.SwitchIndex, command *statepb.Command) error {
	if l.Links.Link(sw).Has(fieldpb.Flag_FLAG_MOVING) {
		l.requestStatus(sw, l.Links.RoundTrip(sw))
		return errAwaitingStatus
	}
	// A controller that fell silent just before the outage would leave the close in doubt.
	if sides := l.model.Switches[sw].Segments[:]; slices.ContainsFunc(sides, l.draft.IsDead) &&
		!slices.ContainsFunc(sides, func(side grid.SegmentIndex) bool { return l.draft.IsDead(side) && l.isAwareOfOutage(sw, side) }) {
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
	if slices.ContainsFunc(energized, l.isAwaitingReconcile) {
		return errAwaitingStatus
	}
	command.Energizes = state.ConvertIndexes[int32](energized)
	command.ReleasedEventMs, command.Generation = l.draft.ToEventMS(l.now), l.draft.Segment(energized[0]).Generation
	command.EndedMs = uint64((l.stampLogTime() + l.getCloseDelay()).Milliseconds())
	for _, segment := range energized {
		factor, losses := l.getPickupFactor(segment), l.findLosses(segment)
		l.draft.UpdateSegment(segment, func(record *statepb.Segment) {
			record.AdmittedColdFactor, record.Losses = factor, losses
			record.Probed = record.Probed || command.Probe
		})
	}
	return nil
}

// isAwareOfOutage reports that the status of sw shows segment dead, and does not precede its latest loss of supply.
func (l *Leader) isAwareOfOutage(sw grid.SwitchIndex, segment grid.SegmentIndex) bool {
	return !l.getTerminal(sw, segment).Live && l.Links.Link(sw).ReceivedAt >= l.Links.LostAfter(segment)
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

// reversesClose reports that supplying energized, which is in breadth-first order, would reach
// a close under way from its load side. That close would then test the other side of its
// switch, and a failure would be blamed on the wrong segments.
func (l *Leader) reversesClose(energized []grid.SegmentIndex) bool {
	for index, segment := range energized {
		for _, sw := range l.model.Segments[segment].Switches {
			if pending := l.draft.Switch(sw).Pending; pending.GetClose() && pending.Energizes[0] == int32(segment) && l.isTestUnresolved(sw) &&
				slices.Contains(energized[index+1:], l.model.Switches[sw].Across(segment)) {
				return true
			}
		}
	}
	return false
}

// isTestUnresolved reports that the pending close of sw is under way, or has energized nothing so far. The
// next heartbeats will then prove the switch open, and the close will count as a failed test.
func (l *Leader) isTestUnresolved(sw grid.SwitchIndex) bool {
	return l.isUnderWay(sw) || l.hasEnergizedNothing(l.draft.Switch(sw).Pending) && l.now < l.getSettledTime(sw)+l.getHeartbeatTimeout(sw)
}
