package execute

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/fieldlink/fieldpb"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/telemetry"
)

// ingestStatus takes in the newest status of sw.
func (l *Leader) ingestStatus(sw grid.SwitchIndex) {
	link := l.Links.Link(sw)
	isUnchanged := link.Status.Reading == l.contacts[sw].reading
	waiting := l.findPlanAwaitingStamp(sw)
	switch wasAwaited := l.noteAnswer(sw); {
	case isUnchanged && !wasAwaited:
	case isUnchanged && waiting != nil:
		// Planning the area first could take so long that the stamp would be stale again.
		l.planTimers.schedule(waiting.Id, l.now)
	default:
		l.wakeSwitch(sw)
	}
	l.recordStatus(sw, link)
	l.recordBoot(sw, link.Status.Boot)
	if feeder := l.model.Switches[sw].Heads; feeder != grid.None {
		l.noteCurrent(feeder, link)
	}
	if version := link.Status.GrantVersion; version > GetGrantVersion(l.draft.State, sw) && version < l.draft.Version {
		l.reissueGrants(sw) // The grant comes from a log that was lost or replaced.
	}
}

// findPlanAwaitingStamp returns the plan that has polled sw for the sake of its timestamp alone, or nil.
func (l *Leader) findPlanAwaitingStamp(sw grid.SwitchIndex) *statepb.Plan {
	if !l.contacts[sw].requested || l.isSilent(sw) {
		return nil
	}
	active, step := l.draft.FindStep(sw)
	if step == nil || !isWaitingStep(step) || slices.ContainsFunc(l.model.Switches[sw].Segments[:], l.isAwaitingReports) {
		return nil
	}
	return active
}

// recordStatus logs whatever the status shows to have changed.
func (l *Leader) recordStatus(sw grid.SwitchIndex, link *telemetry.Link) {
	if !l.isCurrent(sw) {
		return
	}
	l.contacts[sw].reading = link.Status.Reading
	previous := *l.draft.Switch(sw)
	closed, local := link.Has(fieldpb.Flag_FLAG_CLOSED), link.Has(fieldpb.Flag_FLAG_LOCAL)
	isOutdated := previous.InferredClosed && link.SampledAfter <= l.draft.SwitchTimes(sw).DoubtedBefore
	// A switch's own status overrides what its neighbours proved earlier.
	isNewer := closed && link.SampledAfter > l.draft.SwitchTimes(sw).OpenedBefore
	if link.Status.Reading == previous.Reading && !isNewer || isOutdated {
		closed = previous.Closed // Neighbours may have proved a later position.
	}
	result, resolved := getResult(previous.Pending, link)
	verified := previous.Unverified && link.SampledAfter > l.getSettledTime(sw) && !link.Has(fieldpb.Flag_FLAG_MOVING)
	if closed != previous.Closed || local != previous.Local || resolved || verified || previous.InferredClosed && !isOutdated {
		byPerson := link.Has(fieldpb.Flag_FLAG_MANUAL) || l.isOperatorCommand(previous.Pending)
		l.draft.UpdateSwitch(sw, func(record *statepb.Switch) {
			record.Closed, record.Local, record.InferredClosed = closed, local, isOutdated
			if !isOutdated {
				record.Reading = link.Status.Reading
			}
			record.Unverified = record.Unverified && !verified
			if closed != previous.Closed {
				record.Held, record.Tripped = !closed && byPerson, !closed && link.Has(fieldpb.Flag_FLAG_TRIPPED)
				record.HeldByOperator = record.Held && !link.Has(fieldpb.Flag_FLAG_MANUAL)
				record.OpenEpoch = previous.Pending.GetEpoch()
				if link.Status.Boot == previous.Pending.GetBoot() && link.Status.Epoch < record.OpenEpoch {
					record.OpenEpoch = 0 // It moved before the command arrived.
				}
				// A lost entry may have opened it, and another may be about to close it.
				record.Unverified = record.Unverified || !closed && l.UnprovedElection && link.SampledAfter < l.since+l.getCloseDelay()
			}
			if resolved {
				record.Pending = nil
				if !closed && previous.Pending.Close && (result == fieldpb.Result_RESULT_DONE || result == fieldpb.Result_RESULT_UNKNOWN) {
					record.OpenEpoch = previous.Pending.Epoch
				}
				record.Stuck = result == fieldpb.Result_RESULT_NO_MOTION || record.Stuck && result != fieldpb.Result_RESULT_DONE
			}
		})
		if resolved {
			l.finishCommand(sw, previous.Pending, result, link)
		}
		if l.draft.Switch(sw).Unverified {
			l.switchTimers.schedule(sw, l.now)
		}
		l.updateSupply(sw, previous.Closed)
	}
	l.recordVoltages(sw, link)
	l.reviseColdLoads(sw)
	l.addUnloggedColdLoads(sw)
	l.inferSilentTrip(sw, link)
	l.recordHandClose(sw, &previous)
	l.checkAssumedFailures(sw, link)
	l.checkUnreportedClose(sw, link)
}

// getResult reports whether the status shows that command can no longer move the
// switch, and with what result. A timeout on the leader's side never does.
func getResult(command *statepb.Command, link *telemetry.Link) (result fieldpb.Result, resolved bool) {
	status := &link.Status
	switch {
	case command == nil || link.Has(fieldpb.Flag_FLAG_MOVING):
		return fieldpb.Result_RESULT_UNKNOWN, false
	case status.FailedTestEpoch == command.Epoch && status.Reading > command.Reading:
		return fieldpb.Result_RESULT_LINE_TEST_FAILED, true
	case status.Boot != command.Boot:
		// A later boot refuses the command, and every boot raises the reading number.
		return fieldpb.Result_RESULT_UNKNOWN, status.Reading > command.Reading
	case status.TimeMs <= command.TimeMs:
		return fieldpb.Result_RESULT_UNKNOWN, false
	case status.Epoch == command.Epoch:
		return status.Result, status.Result != fieldpb.Result_RESULT_RUNNING
	case status.Epoch > command.Epoch:
		return fieldpb.Result_RESULT_UNKNOWN, true
	default:
		return fieldpb.Result_RESULT_EXPIRED, telemetry.FromMilliseconds(status.TimeMs-command.TimeMs) > fieldlink.CommandLifetime
	}
}

// getSettledTime returns a local time after which no command issued before the
// switch came into doubt can still move it.
func (l *Leader) getSettledTime(sw grid.SwitchIndex) time.Duration {
	return l.draft.SwitchTimes(sw).DoubtedBefore + fieldlink.CommandLifetime + l.getCloseTime(sw) + expiryMargin
}

func (l *Leader) isOperatorCommand(command *statepb.Command) bool {
	return l.draft.ActivePlan(command.GetPlan()).GetPurpose() == statepb.Purpose_PURPOSE_OPERATOR
}

// failureReasons names the results after which a step fails. After any other, it is tried again.
var failureReasons = map[fieldpb.Result]string{
	fieldpb.Result_RESULT_LOCAL:            "the switch is in local mode",
	fieldpb.Result_RESULT_NO_MOTION:        "the mechanism did not move",
	fieldpb.Result_RESULT_LIVE:             "the switch found an unexpected voltage",
	fieldpb.Result_RESULT_LINE_TEST_FAILED: "the line test found a fault",
	fieldpb.Result_RESULT_DISK_FAILED:      "the controller cannot write its state",
}

// finishCommand draws the consequences of a resolved command.
func (l *Leader) finishCommand(sw grid.SwitchIndex, command *statepb.Command, result fieldpb.Result, link *telemetry.Link) {
	l.Counters["command_"+resultNames[result]]++
	if l.contacts[sw].wasSilent || result == fieldpb.Result_RESULT_UNKNOWN || command.Epoch <= l.inheritedVersion {
		l.noteDoubtResolved(command)
	}
	failure, failed := failureReasons[result]
	switch {
	case result == fieldpb.Result_RESULT_DONE || l.draft.IsClosed(sw) == command.Close:
		l.setStepState(sw, statepb.StepState_STEP_STATE_DONE, "")
		if command.Close {
			l.recordEnergization(sw, command, link)
		}
	case result == fieldpb.Result_RESULT_LINE_TEST_FAILED:
		l.setStepState(sw, statepb.StepState_STEP_STATE_FAILED, failure)
		l.recordFailedTest(sw, command, false)
	case result == fieldpb.Result_RESULT_LIVE && command.OnlyIfDead:
		l.setStepState(sw, statepb.StepState_STEP_STATE_WAITING, "") // The status that says so has the area planned again.
	case failed:
		l.setStepState(sw, statepb.StepState_STEP_STATE_FAILED, failure)
		l.avoidSwitch(sw)
	default:
		l.retryStep(sw, command, result)
	}
	l.Logger.Debug("command resolved", "switch", l.model.Switches[sw].ID, "epoch", command.Epoch, "result", resultNames[result])
}

func (l *Leader) noteDoubtResolved(command *statepb.Command) {
	if command.GetClose() {
		l.Counters["in_doubt_close_resolved"]++
	}
}

var resultNames = map[fieldpb.Result]string{
	fieldpb.Result_RESULT_UNKNOWN:          "fenced",
	fieldpb.Result_RESULT_DONE:             "done",
	fieldpb.Result_RESULT_EXPIRED:          "expired",
	fieldpb.Result_RESULT_LOCAL:            "refused_local",
	fieldpb.Result_RESULT_NO_MOTION:        "no_motion",
	fieldpb.Result_RESULT_LIVE:             "refused_live",
	fieldpb.Result_RESULT_LINE_TEST_FAILED: "line_test_failed",
	fieldpb.Result_RESULT_DISK_FAILED:      "disk_failed",
	fieldpb.Result_RESULT_DEAD:             "refused_dead",
}
