package observe

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/position"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/timeline"
	"fenmark.example/fenmark/internal/switchio"
)

// Heartbeats are not logged, so a position that they prove for a silent switch is logged as a sighting.

const (
	// A switch in doubt is examined every inferenceInterval, and its neighbours are polled, until
	// inferenceWindow after its command could last move it. Then their heartbeats have getProofTime, and after that
	// only a change beside it has it examined.
	inferenceInterval = 200 * time.Millisecond
	inferenceWindow   = 3 * time.Second
)

// watchForSilentTrip has the silent protective switches around sw examined, if fault current passed sw and left it live.
// If nothing measures behind the one that tripped, that passage is the only sign of the outage.
func (o *Observer) watchForSilentTrip(sw grid.SwitchIndex, events []switchio.Event) {
	if !slices.ContainsFunc(events, func(event switchio.Event) bool { return event.Passage != switchio.NoPassage }) {
		return
	}
	if o.schedulePassages(sw); events[len(events)-1].Live != [2]bool{true, true} {
		return
	}
	for _, other := range o.Walker.WalkClosed(o.Draft.IsClosed, o.Model.Switches[sw].Segments[:]...).Parents {
		if other != grid.None && o.Model.Switches[other].Remote && o.Model.Switches[other].IsProtective() &&
			o.Links.Link(other).SampledAfter < o.Links.Link(sw).SampledAfter {
			o.inferUntil[other] = o.Now + 2*o.Contacts.GetHeartbeatTimeout(sw)
			o.inferences.Schedule(other, o.Now+inferenceInterval)
		}
	}
}

// maxInferencesPerStep bounds the proofs of a position that a step attempts. An unproved election makes every open
// switch due.
const maxInferencesPerStep = 1024

func (o *Observer) examineDueSwitches() {
	mayInfer := term.NewCountBudget(maxInferencesPerStep)
	o.inferences.RunDue(o.Now, nil, func(sw grid.SwitchIndex) { o.examineSwitch(sw, mayInfer) })
}

// examineSwitch resolves the doubt about sw if it can, and otherwise asks for what it needs.
func (o *Observer) examineSwitch(sw grid.SwitchIndex, mayInfer func() bool) {
	record, settledAt, isSilent := o.Draft.Switch(sw), o.GetSettledTime(sw), o.Contacts.IsSilent(sw)
	if isSilent {
		o.assumeFailedTest(sw)
		o.assumeFailedShots(sw)
		if record.Pending.GetClose() {
			o.Judge.NoteUnseenClose(sw)
		}
	}
	if record.Unverified {
		o.Contacts.RequestStatus(sw, max(0, settledAt+o.Links.RoundTrip(sw)-o.Now), false)
		if isSilent && o.Now >= settledAt && o.IsLogProvedComplete() && !record.ClosedByOrder {
			o.Counters["open_proved_by_log"]++
			o.markVerified(sw)
		} else if isSilent && o.Now >= settledAt && o.isClosedInLiveLine(sw) {
			o.markVerified(sw)
		}
	}
	isUrgent := o.Now < settledAt+inferenceWindow
	if isSilent && o.Now >= settledAt {
		if !mayInfer() {
			o.inferences.Schedule(sw, o.Now+time.Microsecond)
			return
		}
		if inference := inferPosition(o.termView, o.NewTimeline(), sw); inference.Position != position.Unknown {
			o.recordSighting(sw, inference)
		} else if isUrgent {
			o.pollSensors(inference.Sensors)
		}
	}
	switch {
	case isUrgent && (record.Pending != nil || record.Unverified || o.Now < o.inferUntil[sw]):
		o.inferences.Schedule(sw, max(settledAt, o.Now+inferenceInterval))
	case record.Unverified || o.Now < o.inferUntil[sw] || record.Pending != nil && o.Now < settledAt+o.getProofTime(sw):
		o.inferences.Schedule(sw, o.Now+5*inferenceInterval)
	default:
		delete(o.inferUntil, sw)
	}
}

// getProofTime returns for how long after a change the heartbeats around sw may still complete a proof of its position.
func (o *Observer) getProofTime(sw grid.SwitchIndex) time.Duration {
	return inferenceWindow + 2*o.Contacts.GetHeartbeatTimeout(sw) + o.Settings.GetSequenceTime(&o.Model.Switches[sw])
}

// watchPendingSwitches has the silent switches around segment examined again, if their commands or their
// recloses have no result.
func (o *Observer) watchPendingSwitches(segment grid.SegmentIndex) {
	for _, sw := range o.Draft.Laterals.ListOuterSwitches(o.Model, segment) {
		if o.mayFailShotsUnreported(sw) {
			o.inferences.Schedule(sw, o.Now)
		}
		if o.Draft.Switch(sw).Pending != nil && o.Contacts.IsSilent(sw) {
			o.inferUntil[sw] = o.Now + o.getProofTime(sw)
			o.inferences.Schedule(sw, o.Now+inferenceInterval)
		}
	}
}

func (o *Observer) pollSensors(sensors []grid.SwitchIndex) {
	for _, sw := range sensors {
		o.Contacts.RequestStatus(sw, max(0, o.Links.Link(sw).ReceivedAt+o.Links.RoundTrip(sw)-o.Now), false)
	}
}

// recordSighting logs the position that the neighbours of sw have proved, which ends its command.
// An operator's open that expired before the outage does not explain it. It may have opened a loop, so it stays pending until sw reports.
func (o *Observer) recordSighting(sw grid.SwitchIndex, inference position.Inference) {
	if expired := o.Draft.Switch(
		sw,
	).Pending; inference.IsAfterCommand && expired.GetByOperator() &&
		!o.Draft.IsReserved(sw) {
		o.Draft.UpdateSwitch(sw, func(record *statepb.Switch) { record.Pending = nil })
		defer o.Draft.UpdateSwitch(sw, func(record *statepb.Switch) { record.Pending = expired })
	}
	isClosed, previous := inference.Position == position.Closed, *o.Draft.Switch(sw)
	o.Logger.Debug("position inferred", "switch", o.Model.Switches[sw].ID, "closed", isClosed)
	o.removeCandidate(sw, true)
	cause := switchio.CauseNone
	switch {
	case isClosed && !o.Draft.IsInDoubt(sw):
		o.Counters["close_proved_by_supply"]++
		cause = switchio.CauseManual
	case inference.IsByPassage:
		o.Counters["trip_proved_by_passage"]++
		cause = switchio.CauseProtection
	case !isClosed:
		o.Counters["open_proved_by_neighbours"]++
		if previous.Unverified && previous.Cabinet != 0 && o.MayTestLine(sw) && !o.IsLogProvedComplete() {
			o.assumeLostTestBy(sw)
		}
		if o.assumeFailedTest(sw); previous.Closed && previous.Pending == nil && o.Model.Switches[sw].IsProtective() {
			cause = switchio.CauseProtection
		}
	}
	if !isClosed && !inference.HasStayedOpen {
		o.Judge.RecordUnseenClose(sw)
	}
	if isClosed != previous.Closed {
		o.setPosition(sw, isClosed, cause)
	}
	command := previous.Pending
	o.putSighting(
		sw,
		&statepb.Sighting{
			StayedOpen: inference.HasStayedOpen,
			ByCommand:  !isClosed && command != nil && !command.Close && !command.OnlyIfDead,
		},
	)
	if command.GetClose() {
		o.Counters["in_doubt_close_resolved"]++
	}
	// If a close by hand could explain the supply too, the step waits for the switch's own report.
	if command != nil && (!isClosed || inference.IsOnlySupply) {
		o.outcomes = append(
			o.outcomes,
			Outcome{Switch: sw, Command: command, IsReached: isClosed || !command.Close, IsInferred: true},
		)
	}
}

func (o *Observer) putSighting(sw grid.SwitchIndex, sighting *statepb.Sighting) {
	sighting.LogTimeMs = term.RoundUpMS(o.StampLogTime())
	if command := o.Draft.Switch(sw).Pending; !sighting.StayedOpen || !o.hasSensorSince(command) {
		o.Judge.RecordUnknownResult(sw, command)
	}
	o.Draft.UpdateSwitch(sw, func(record *statepb.Switch) {
		record.Inferred, record.Pending, record.Unverified, record.UnverifiedUntilMs = sighting, nil, false, 0
		record.InSequence, record.ClosedByOrder = record.InSequence && record.Closed, false
	})
	if !o.Draft.IsClosed(sw) {
		o.noteFreedCapacity(sw)
	}
	o.noteChange(sw)
}

// hasSensorSince reports that command, which may be nil, leaves a recloser unblocked, and that one cabinet at its target
// has a gap-free record from its release until its expiry, in which the target has had no voltage.
func (o *Observer) hasSensorSince(command *statepb.Command) bool {
	if command.GetUnblockedShotCount() == 0 {
		return false
	}
	l, target := o.NewTimeline(), grid.SegmentIndex(command.Energizes[0])
	travel := timeline.NewLogMoment(term.FromMS(command.ReleasedMs), term.FromMS(command.SettledMs))
	return slices.ContainsFunc(l.GetSegment(target).Terminals, func(t timeline.Terminal) bool {
		if !t.Device.Remote || !l.IsRecordedAround(t.Switch, travel) {
			return false
		}
		for index, event := range slices.Backward(t.Events) {
			if event.Live[t.Side] || l.IsBefore(l.DateEvent(t.Switch, index), travel) {
				return !event.Live[t.Side]
			}
		}
		return false
	})
}
