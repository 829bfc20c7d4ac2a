package observe

import (
	"slices"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/contact"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/telemetry"
	"fenmark.example/fenmark/internal/switchio"
)

// recordState logs what a status shows beyond its events, all of which the draft holds.
func (o *Observer) recordState(sw grid.SwitchIndex, link *telemetry.Link) {
	record, status := o.Draft.Switch(sw), &link.Status
	// A new leader may hold a status from before the trip, and has yet to find the controller silent.
	precedesIncident := func(incident *statepb.LateralIncident) bool {
		return link.SampledAfter < o.ToLocalTime(incident.BeforeMs)+o.Settings.SenseTime
	}
	if incidents := o.Draft.ListIncidentsOfSwitch(sw); len(incidents) > 0 && !o.Contacts.IsSilent(sw) &&
		(!status.Closed || !slices.ContainsFunc(incidents, precedesIncident)) {
		isOpen := func(event switchio.Event) bool { return !event.Closed }
		o.removeCandidate(sw, !status.Closed || slices.ContainsFunc(o.Draft.Observation(sw).Events, isOpen))
	}
	if status.Local != record.Local {
		o.Draft.UpdateSwitch(sw, func(record *statepb.Switch) { record.Local = status.Local })
	}
	if record.Inferred != nil && link.SampledAfter >= o.ToLocalTime(record.Inferred.LogTimeMs) {
		o.replaceSighting(sw, status)
	}
	if record.Unverified && link.SampledAfter > o.GetSettledTime(sw) && !status.Moving {
		o.markVerified(sw)
	}
	// A sighting that did not show whether the command moved the switch has left its step to this report.
	if _, step := o.Draft.FindStep(sw); step.GetState() == statepb.StepState_STEP_STATE_RELEASED && record.Pending == nil && record.Inferred == nil &&
		!slices.ContainsFunc(o.outcomes, func(outcome Outcome) bool { return outcome.Switch == sw }) {
		command := &statepb.Command{Epoch: step.Epoch, Close: step.Close}
		o.outcomes = append(o.outcomes, o.newOutcome(sw, command, fieldlink.ResultUnknown))
	}
	if result, isResolved := GetResult(record.Pending, status); isResolved {
		o.resolveCommand(sw, result)
	}
	o.resolveUnansweredTests(sw, status)
	o.recordBoot(sw, status.Boot)
	if status.GrantVersion > contact.GetGrantVersion(o.Draft.State, sw) && status.GrantVersion < o.Draft.Version {
		o.ReissueGrants(sw) // The grant comes from a log that was lost or replaced.
	}
}

// replaceSighting returns to the switch's own record, which now reaches beyond what its neighbours proved.
func (o *Observer) replaceSighting(sw grid.SwitchIndex, status *fieldlink.Status) {
	cause := status.Cause
	if cause == switchio.CauseNone && o.Draft.Switch(sw).Inferred.GetByPerson() {
		cause = switchio.CauseManual // A crew moved it before it had a controller.
	}
	o.Draft.UpdateSwitch(sw, func(record *statepb.Switch) { record.Inferred = nil })
	o.putObservation(sw, estimate.Observation{CompleteUntil: status.Time}, false)
	if status.Closed != o.Draft.IsClosed(sw) {
		isLostOpen := !status.Closed && cause == switchio.CauseCommand && o.needsLostOpenHold(sw, 0, status.Live)
		if o.setPosition(sw, status.Closed, o.attributeMove(sw, status.Closed, cause)); isLostOpen {
			o.holdLostOpen(sw, 0)
		}
	}
	o.noteChange(sw)
}

// GetResult reports whether status shows that command can no longer move the
// switch, and with what result. A timeout on the leader's side never does.
func GetResult(command *statepb.Command, status *fieldlink.Status) (result fieldlink.Result, isResolved bool) {
	switch {
	case command == nil || status.Moving:
		return fieldlink.ResultUnknown, false
	case status.Cabinet != command.Cabinet:
		return fieldlink.ResultUnknown, true
	case status.Time < term.FromMS(command.TimeMs):
		return fieldlink.ResultUnknown, false
	case status.Boot != command.Boot || status.Epoch > command.Epoch:
		return fieldlink.ResultUnknown, true
	case status.Epoch == command.Epoch:
		return status.Result, status.Result != fieldlink.ResultRunning
	}
	timeout := fieldlink.GetStartTimeout(term.FromMS(uint64(command.LifetimeExtensionMs)))
	return fieldlink.ResultExpired, status.Time > term.FromMS(command.TimeMs)+timeout
}

// hasReached reports that sw has the position of command, or has had it since the release.
// That followed the status to which the command is bound by about half a round trip.
func (o *Observer) hasReached(sw grid.SwitchIndex, command *statepb.Command) bool {
	events := o.Draft.Observation(sw).Events
	for index, event := range events {
		heldUntil := event.Time
		if next := index + 1; next < len(events) && events[next].Sequence == event.Sequence+1 {
			heldUntil = max(heldUntil, events[next].Time-o.Settings.SenseTime)
		}
		if event.Closed == command.Close && (event.Epoch == command.Epoch || command.TimeMs != 0 && heldUntil > term.FromMS(command.TimeMs)+o.Links.RoundTrip(sw)/2) {
			return true
		}
	}
	return o.Draft.IsClosed(sw) == command.Close
}

// newOutcome returns the outcome of command. A restarted controller reports ResultUnknown, but the cabinet's events still show a failed line test.
func (o *Observer) newOutcome(sw grid.SwitchIndex, command *statepb.Command, result fieldlink.Result) Outcome {
	if result == fieldlink.ResultUnknown && slices.ContainsFunc(o.Draft.Observation(sw).Events, func(event switchio.Event) bool {
		return event.TestFailed && event.Epoch == command.Epoch
	}) {
		result = fieldlink.ResultLineTestFailed
	}
	mayReclose := !command.Close && o.Draft.Switch(sw).InSequence // Only the command itself ends the sequence.
	isReached := result == fieldlink.ResultDone ||
		result != fieldlink.ResultLineTestFailed && !mayReclose && o.hasReached(sw, command)
	return Outcome{Switch: sw, Command: command, Result: result, IsReached: isReached}
}

func (o *Observer) resolveCommand(sw grid.SwitchIndex, result fieldlink.Result) {
	command := o.Draft.Switch(sw).Pending
	outcome := o.newOutcome(sw, command, result)
	if outcome.Result == fieldlink.ResultUnknown && !outcome.IsReached && o.mayLackTestEvent(sw, command) {
		o.assumeFailedTest(sw)
	}
	if outcome.Result == fieldlink.ResultUnknown && (outcome.IsReached || !o.hasEventsSince(sw, command)) {
		o.Judge.RecordUnknownResult(sw, command)
	}
	o.Counters["command_"+result.String()]++
	if command.Close && (result == fieldlink.ResultUnknown || command.Epoch <= o.inheritedVersion || o.Now > o.GetSettledTime(sw)) {
		o.Counters["in_doubt_close_resolved"]++
	}
	o.Logger.Debug("command resolved", "switch", o.Model.Switches[sw].ID, "epoch", command.Epoch, "result", result.String())
	o.outcomes = append(o.outcomes, outcome)
	if record := o.Draft.Switch(sw); command.ByOperator && !command.Close && outcome.IsReached &&
		o.Model.Switches[sw].HasReclosing() && record.Tripped && !record.Held {
		o.setPosition(sw, false, switchio.CauseCommand) // It has locked out, by the open or before it, with no move.
	}
	o.Draft.UpdateSwitch(sw, func(record *statepb.Switch) {
		record.Pending, record.Stuck = nil, result == fieldlink.ResultNoMotion || record.Stuck && result != fieldlink.ResultDone
		// An open proceeds on a failed disk, so only a close that began proves a write.
		hasSaved := command.Close && (result == fieldlink.ResultDone || result == fieldlink.ResultNoMotion || result == fieldlink.ResultLineTestFailed)
		record.DiskFailed = result == fieldlink.ResultDiskFailed || record.DiskFailed && !hasSaved
	})
	if mayHaveTested := outcome.IsReached || result == fieldlink.ResultLineTestFailed || result == fieldlink.ResultUnknown; command.Probe && !mayHaveTested {
		for _, segment := range command.Energizes {
			o.Draft.UpdateSegment(grid.SegmentIndex(segment), func(record *statepb.Segment) { record.Probed = false })
		}
	}
	if command.Close && !o.Draft.IsClosed(sw) {
		o.noteFreedCapacity(sw)
	}
	o.noteChange(sw)
}

// mayLackTestEvent reports that command, which has ended, may have failed its line test in an event that the draft never held.
// An earlier leader may have sent an inherited command at any time.
func (o *Observer) mayLackTestEvent(sw grid.SwitchIndex, command *statepb.Command) bool {
	return !o.hasEventsSince(sw, command) && (command.Epoch <= o.inheritedVersion || !o.Contacts.IsUndelivered(sw, command))
}

// recordBoot logs a controller's restart. An old disk looks like an intact one, so every restart
// puts the witness in doubt, until both adjacent segments are known to have lost no tag.
func (o *Observer) recordBoot(sw grid.SwitchIndex, boot uint32) {
	record, sides := o.Draft.Switch(sw), o.Model.Switches[sw].Segments
	if record.Boot == boot && !record.WitnessInDoubt {
		return
	}
	isInDoubt := !o.IsTagLossExcluded(sides[grid.From], o.Contacts.IsWitnessRenewed) || !o.IsTagLossExcluded(sides[grid.To], o.Contacts.IsWitnessRenewed)
	if record.Boot != boot || !isInDoubt {
		o.Draft.UpdateSwitch(sw, func(record *statepb.Switch) { record.Boot, record.WitnessInDoubt = boot, isInDoubt })
	}
	if isInDoubt {
		o.Contacts.RequestStatus(sw, o.Contacts.GetHeartbeatTimeout(sw), false)
	}
}
