package observe

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/switchio"
)

// needsLostOpenHold reports that an open of sw by the command with epoch may have been an operator's that the log
// lacks. isLive is the voltage on each side after the open. The call must precede the logging of the new position.
//
// Restoration must go on through the dead switches that a lost plan has opened. Such an open has OnlyIfDead, and an
// operator's has not. So the open of a dead switch is held unless its controller rules out the second, and always after
// a restore or a takeover.
func (o *Observer) needsLostOpenHold(sw grid.SwitchIndex, epoch uint64, isLive [2]bool) bool {
	status := &o.Links.Link(sw).Status
	mayBeByOperator := isLive != [2]bool{} || status.IsOpenUnconditional || status.Epoch < epoch
	return (mayBeByOperator || o.Draft.PrecedesRestore(epoch)) && o.isCommandLost(sw, epoch)
}

// isCommandLost reports that the log may lack the command with which sw reports an open. epoch is 0 if the event of
// that move is gone.
func (o *Observer) isCommandLost(sw grid.SwitchIndex, epoch uint64) bool {
	record, policy := o.Draft.Switch(sw), o.Draft.Policy()
	pending := record.Pending
	switch {
	case !o.Draft.MayLackEntries(),
		pending != nil && (epoch == pending.Epoch || epoch == 0 && !pending.Close):
		return false
	case record.Closed && (pending == nil || epoch > pending.Epoch):
		return true
	}
	// A sighting or a later command may have replaced a logged command, so only the epoch can exclude a lost one.
	return !record.Inferred.GetByCommand() && (epoch < policy.UnprovedVersion || epoch <= o.Draft.GetLastLostIndex())
}

// holdLostOpen holds sw as if an operator had commanded its open with epoch: the switch does not report who asked.
// The origin of the outage then holds the segments that the open de-energized.
func (o *Observer) holdLostOpen(sw grid.SwitchIndex, epoch uint64) {
	o.Counters["lost_open_held"]++
	o.Draft.UpdateSwitch(sw, func(record *statepb.Switch) {
		record.Held, record.HeldByOperator, record.OperatorOpenEpoch = true, true, epoch
		record.MovedByAutomation, record.Returning, record.SuppliedFeeder = false, false, ""
	})
	o.MovedSwitches = append(o.MovedSwitches, sw)
}

// hasUnrecordedLostMove reports that a person may have opened sw since a restore's backup, even if that has it open
// too, and that a new cabinet has erased those events. Either its controller has taken a command that the log lacks,
// or start names another cause than the log. The call must precede the replacement of the record by start.
func (o *Observer) hasUnrecordedLostMove(sw grid.SwitchIndex, start *switchio.Event) bool {
	record, status := o.Draft.Switch(sw), &o.Links.Link(sw).Status
	isAutomatic := start.Cause == switchio.CauseProtection || start.Cause == switchio.CauseGrant
	if start.Closed || isAutomatic || record.Cabinet == 0 || record.Cabinet == status.Cabinet || !record.Unverified {
		return false
	}
	loggedEpoch, loggedCause := record.Pending.GetEpoch(), switchio.CauseNone
	for _, event := range o.Draft.Observation(sw).Events {
		loggedEpoch, loggedCause = max(loggedEpoch, event.Epoch), event.Cause
	}
	return status.Epoch > loggedEpoch && o.Draft.PrecedesRestore(status.Epoch) ||
		start.Cause == switchio.CauseManual && loggedCause != switchio.CauseManual && loggedCause != switchio.CauseNone
}

// holdUnrecordedLostMove also holds the dead segments that sw cuts off, since their logged outage may have ended.
func (o *Observer) holdUnrecordedLostMove(sw grid.SwitchIndex) {
	o.holdLostOpen(sw, o.Links.Link(sw).Status.Epoch)
	dead := slices.DeleteFunc(slices.Clone(o.Model.Switches[sw].Segments[:]), func(side grid.SegmentIndex) bool {
		return !o.Draft.IsDead(side)
	})
	isJoined := func(other grid.SwitchIndex, far grid.SegmentIndex) bool {
		return o.Draft.IsClosed(other) && o.Draft.IsDead(far)
	}
	for _, segment := range o.Walker.Walk(isJoined, dead...).Segments {
		o.HoldSegment(segment)
	}
}
