package release

import (
	"errors"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/admit"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// MessageCommandReleased is logged for every command. `fenmark bench` reads it.
const MessageCommandReleased = "command released"

// The reasons for which a step waits. They end by themselves or with a timeout of their own.
var (
	errAwaitingStatus = errors.New("the controller has not sent a fresh status")
	errAwaitingClose  = errors.New("a close is about to test the line through this switch")
	errAwaitingOpen   = errors.New("an open that the close needs has not been read back")
)

var transientErrors = []error{
	errAwaitingStatus, errAwaitingClose, errAwaitingOpen, errAwaitingLockout, errLowBattery, errPaced,
	admit.ErrNoSupply, admit.ErrDeadClose, admit.ErrOverlap,
}

// releaseStep logs the command of a waiting step, or returns why it cannot yet. The command leaves when its entry
// commits, and that entry's index is its epoch. Its stamp is a cabinet time that provably precedes the proposal.
func (r *Releaser) releaseStep(active *statepb.Plan, step *statepb.Step) error {
	sw := grid.SwitchIndex(step.Switch)
	device, link := &r.Model.Switches[sw], r.Links.Link(sw)
	if err := r.CheckOperable(sw, step.Close, getAuthority(active, step)); err != nil {
		return err
	}
	if !r.IsLogged(sw) && (step.Close || step.UnderLoad || r.FindUnloggedLoss(sw) == nil) ||
		r.Draft.Switch(sw).Inferred != nil {
		r.Contacts.RequestStatus(sw, 0, true)
		return errAwaitingStatus
	}
	if r.Draft.Switch(sw).RecloseBlock.GetPending() != nil {
		return errAwaitingStatus
	}
	travelTime := device.GetCloseTime(r.Settings.CloseTime)
	if !step.Close {
		travelTime = device.GetOpenTime(travelTime)
	}
	if !r.Contacts.IsReady(sw, 0) {
		return errAwaitingStatus
	}
	if link.Status.Epoch >= r.Draft.Version {
		return errors.New("the controller holds an epoch that the log has not reached")
	}
	command := r.NewCommand(sw)
	command.Close, command.OnlyIfDead, command.Plan = step.Close, !step.Close && !step.UnderLoad, active.Id
	command.Probe = active.Purpose == statepb.Purpose_PURPOSE_PROBE
	command.ByOperator = getAuthority(active, step) >= ByOperator
	if step.Close {
		if err := r.admitClose(active, step, command); err != nil {
			r.noteRefusal(sw, err)
			return err
		}
		r.pacer.recordClose(r.Model, sw, r.Now)
	} else if err := r.admitOpen(active, sw, command); err != nil {
		return err
	}
	logTime := r.StampLogTime()
	command.ReleasedMs, command.SettledMs = term.RoundUpMS(logTime),
		term.RoundUpMS(logTime+r.GetSettleDelay(sw, travelTime))
	r.Draft.UpdateSwitch(sw, func(record *statepb.Switch) { record.Pending = command })
	r.updateStep(sw, func(step *statepb.Step) {
		step.State, step.Epoch = statepb.StepState_STEP_STATE_RELEASED, command.Epoch
	})
	r.Contacts.HandleRelease(sw)
	r.logRelease(active, sw, command)
	r.wakeNextCloses(command)
	return nil
}

func (r *Releaser) noteRefusal(sw grid.SwitchIndex, err error) {
	if !slices.Contains(transientErrors, err) {
		r.stepFailures[sw] = stepFailure{failureSeries: r.stepFailures[sw].failureSeries, refusal: err,
			refusedAt: r.Now}
	}
	if r.IsDebugging() {
		r.Logger.Debug("close not admitted", "switch", r.Model.Switches[sw].ID, "reason", err)
	}
}

// CheckOperable returns why no plan with that authority may move sw now, or nil.
func (r *Releaser) CheckOperable(sw grid.SwitchIndex, closing bool, authority Authority) error {
	record := r.Draft.Switch(sw)
	switch {
	case !r.Model.Switches[sw].Remote:
		return errors.New("the switch has no controller")
	case r.Draft.IsSwitchTagged(sw):
		return errors.New("the switch carries a do-not-operate tag")
	case record.Local:
		return errors.New("the switch is in local mode")
	case record.Pending != nil:
		return errors.New("an earlier command to the switch is unresolved")
	case r.Contacts.IsSilent(sw):
		return errors.New("the controller is silent")
	case closing && r.Draft.Policy().EntriesLost || r.MayHaveLostTag(sw):
		return errors.New("log entries were lost, so tags may be missing; check them, then resume closing")
	case authority < ByOperator && closing && r.Draft.Policy().ClosingStopped:
		return errStopped
	case authority == ReturnRequested && record.HeldByOperator && r.Draft.IsReturning(sw): // The request covers this hold.
	case authority != ByOperator && closing && record.Held: // A probe names no switch.
		return errors.New("a person opened the switch")
	}
	return r.CheckSwitchModes(sw, closing, authority)
}

// admitClose admits a close, and completes its command.
func (r *Releaser) admitClose(active *statepb.Plan, step *statepb.Step, command *statepb.Command) error {
	sw := grid.SwitchIndex(step.Switch)
	device, e := &r.Model.Switches[sw], r.NewEstimate()
	if r.Links.Link(sw).Status.Moving {
		r.Contacts.RequestStatus(sw, r.Links.RoundTrip(sw), false)
		return errAwaitingStatus
	}
	awaitsGrants := !step.Dead && r.isAwaitingGrants(e, sw) // Its polls overlap the opens.
	if r.isAwaitingOpen(active, sw) {
		r.prepareBlocks(active, step)
		return errAwaitingOpen
	}
	if awaitsGrants || r.isStartOpenBeyondMark(sw) {
		return errAwaitingStatus
	}
	command.AwaitsSupply = !step.Dead && r.IsDeadSwitch(sw)
	if command.AwaitsSupply && !slices.ContainsFunc(device.Segments[:], func(side grid.SegmentIndex) bool {
		return r.isSupplyComing(side, fieldlink.GetStartTimeout(r.GetLifetimeExtension(sw)))
	}) {
		return admit.ErrNoSupply
	}
	if r.mayEmptyBattery(sw) {
		return errLowBattery
	}
	// A controller that fell silent just before the outage would leave the close in doubt.
	if slices.ContainsFunc(device.Segments[:], func(side grid.SegmentIndex) bool {
		return r.Draft.IsDead(side) && (!e.IsCurrent(sw, side) || r.Links.Link(sw).Status.Live[device.SideOf(side)])
	}) {
		r.Contacts.RequestStatus(sw, 0, true)
		return errAwaitingStatus
	}
	if step.Dead {
		return r.admitDeadClose(e, sw, command)
	}
	if r.pacer.isPaced(r.Model, sw, r.Now) {
		return errPaced
	}
	if r.awaitsBlocks(active, sw) {
		return errAwaitingStatus
	}
	energized, err := r.applyCloseCheck(r.getCloseCheck(e, sw, getAuthority(active, step)))
	if err != nil {
		return err
	}
	if r.reachesUnansweredTest(energized) || !r.Links.HasLineTest(sw) && r.awaitsSteadyFeeder(e, device.Across(energized[0]), energized) {
		return errAwaitingClose
	}
	if !r.MayTestLine(sw) && r.overlapsPendingTest(energized) {
		return errAwaitingClose
	}
	if slices.ContainsFunc(energized, r.IsStale) {
		return errAwaitingStatus
	}
	if step.Approved && !arePickupsApproved(active, state.ConvertIndexes[int32](energized)) {
		return errNotApproved
	}
	exposure := r.Blocker.FindCloseExposure(r.Draft.MayBeClosed, sw, energized[0])
	settleDelay := r.GetSettleDelay(sw, device.GetCloseTime(r.Settings.CloseTime))
	areBlocked, err := r.Blocker.RequireBlocksForMove(active.Id, sw, exposure, settleDelay)
	if err != nil {
		return r.Blocker.ExplainRefusal(err, r.Draft.MayBeClosed, sw, energized[0])
	}
	if !r.Blocker.RequireBlocksForClose(sw, energized) || !areBlocked {
		return errAwaitingStatus
	}
	if r.Draft.HasUtilityAllowance() {
		r.RefreshUtilityLoad(0)
		r.ReserveUtilityLoad(energized)
	}
	command.UnblockedShotCount = uint32(exposure.UnblockedShotCount)
	command.Energizes, command.SupplySide = state.ConvertIndexes[int32](energized), int32(device.SideOf(energized[0]).Opposite())
	for _, segment := range energized {
		if command.Probe {
			r.Draft.UpdateSegment(segment, func(record *statepb.Segment) { record.Probed = true })
		}
	}
	return nil
}

// An open and a close never overlap in one dead section, so that the segments which a failed line test reached are known.

// isAwaitingOpen reports that an open may still divide a dead side of sw.
func (r *Releaser) isAwaitingOpen(active *statepb.Plan, sw grid.SwitchIndex) bool {
	return slices.ContainsFunc(r.findDeadBoundary(sw), func(boundary grid.SwitchIndex) bool {
		if !r.Draft.IsClosed(boundary) {
			return false
		}
		if r.IsUnderWay(boundary) {
			return true
		}
		owner, step := r.Draft.FindStep(boundary)
		return step != nil && !step.Close && !step.UnderLoad && !r.Contacts.IsSilent(boundary) && (owner.Id == active.Id || !IsAwaitingApproval(owner, step))
	})
}

// isUnderTest reports that a close may still test the line through sw.
func (r *Releaser) isUnderTest(sw grid.SwitchIndex) bool {
	return slices.ContainsFunc(r.findDeadBoundary(sw), func(boundary grid.SwitchIndex) bool {
		return r.IsUnderWay(boundary) && slices.ContainsFunc(r.Model.Switches[sw].Segments[:], func(side grid.SegmentIndex) bool {
			return slices.Contains(r.Draft.Switch(boundary).Pending.Energizes, int32(side))
		})
	})
}

// reachesUnansweredTest reports that energized, which is in breadth-first order, reaches the target of a pending close other than
// through its switch. That close may have failed its test, which the log holds only once its controller has answered or fallen silent.
func (r *Releaser) reachesUnansweredTest(energized []grid.SegmentIndex) bool {
	for index, segment := range energized {
		for _, sw := range r.Model.Segments[segment].Switches {
			pending := r.Draft.Switch(sw).Pending
			if pending.GetClose() && pending.Energizes[0] == int32(segment) && !slices.Contains(energized[:index], r.Model.Switches[sw].Across(segment)) &&
				(!r.Contacts.IsSilent(sw) || r.IsUnderWay(sw)) {
				return true
			}
		}
	}
	return false
}

// overlapsPendingTest reports that a line test whose result the log lacks, of a command or of a reclose, may have
// reached one of energized. A person or a grant has opened a switch between them since, but the test may have failed on
// that segment first.
func (r *Releaser) overlapsPendingTest(energized []grid.SegmentIndex) (overlaps bool) {
	r.Walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		record := r.Draft.Switch(sw)
		if record.Pending.GetClose() && r.MayTestLine(sw) && (!r.Contacts.IsSilent(sw) || r.IsUnderWay(sw)) {
			overlaps = overlaps || slices.ContainsFunc(energized, func(segment grid.SegmentIndex) bool {
				return slices.Contains(record.Pending.Energizes, int32(segment))
			})
		}
		if r.mayHaveUnreportedShot(sw) {
			r.Contacts.RequestStatus(sw, r.Links.RoundTrip(sw), false)
			overlaps = true
		}
		mayHaveBeenClosed := !r.Model.Switches[sw].NormallyOpen || record.Closed || record.Held ||
			record.MovedByAutomation
		return mayHaveBeenClosed && r.Draft.IsDead(far)
	}, energized...)
	return overlaps
}

// mayHaveUnreportedShot reports that sw, which borders a dead segment, tests the line before each reclose, and has yet
// to report the end of its sequence. The failed tests of a silent switch are assumed instead.
func (r *Releaser) mayHaveUnreportedShot(sw grid.SwitchIndex) bool {
	return r.Model.Switches[sw].HasReclosing() && r.MayTestLine(sw) && !r.Contacts.IsSilent(sw) &&
		!r.IsDeadSwitch(sw) && (r.Draft.MayReclose(sw) || r.Draft.IsClosed(sw))
}

// awaitsSteadyFeeder reports that an untested close from supply onto energized must wait for a segment on that feeder
// which is being energized, or has just been. A trip would count against both, so it waits if a brief supply already
// counts against one of its own, or the other has only this one left. The supply of a reclose does not count.
func (r *Releaser) awaitsSteadyFeeder(e *estimate.Estimate, supply grid.SegmentIndex, energized []grid.SegmentIndex) bool {
	hasHadBriefSupply := slices.ContainsFunc(energized, func(segment grid.SegmentIndex) bool {
		return r.Draft.Segment(segment).UntestedSupplyCount > 0 && e.HasHadBriefSupply(segment)
	})
	return slices.ContainsFunc(r.Walker.WalkClosed(r.Draft.MayBeClosed, supply).Segments, func(member grid.SegmentIndex) bool {
		// The late report of a passage also counts as a change, so the records decide whether a supply is new.
		isUnsteady := r.Now < r.Times[member].ChangedBefore+r.Settings.GetMaxTripTime() &&
			r.Now < r.Times[supply].ChangedBefore+term.TransferInterval && !e.IsSettled(member) ||
			slices.ContainsFunc(r.Model.Segments[member].Switches, func(sw grid.SwitchIndex) bool {
				return r.IsUnderWay(sw) && r.Draft.IsInDoubt(sw) && !r.Draft.Switch(sw).Stuck
			})
		return isUnsteady && (hasHadBriefSupply || e.HasOneSupplyLeft(member) || r.isOnLastSupply(member))
	})
}

// isOnLastSupply reports a segment whose present or pending supply leaves it no other with no line test if it is brief.
func (r *Releaser) isOnLastSupply(segment grid.SegmentIndex) bool {
	return r.Draft.Segment(segment).UntestedSupplyCount >= estimate.MaxBriefSupplies ||
		slices.ContainsFunc(r.Model.Segments[segment].Switches, func(sw grid.SwitchIndex) bool {
			return r.Draft.Switch(sw).Pending.GetUnblockedShotCount() > 0
		})
}

// findDeadBoundary returns the switches in and around the closed dead sections at sw.
func (r *Releaser) findDeadBoundary(sw grid.SwitchIndex) []grid.SwitchIndex {
	var switches []grid.SwitchIndex
	for _, side := range r.Model.Switches[sw].Segments {
		for _, segment := range r.FindDeadComponent(side) {
			switches = append(switches, r.Model.Segments[segment].Switches...)
		}
	}
	return switches
}

// logRelease logs a command's admission. The record's own time less step_start is
// the time spent deciding. queue runs from the newest status of the plan's area to step_start.
func (r *Releaser) logRelease(active *statepb.Plan, sw grid.SwitchIndex, command *statepb.Command) {
	receivedAt := r.Links.Link(sw).ReceivedAt
	for _, segment := range active.Segments {
		for _, boundary := range r.Model.Segments[segment].Switches {
			receivedAt = max(receivedAt, r.Links.Link(boundary).ReceivedAt)
		}
	}
	r.Logger.Info(MessageCommandReleased, "switch", r.Model.Switches[sw].ID, "epoch", command.Epoch, "close", command.Close,
		"plan", active.Id, "queue_us", int64((r.Now-receivedAt)/time.Microsecond), "step_start", r.Wall)
}
