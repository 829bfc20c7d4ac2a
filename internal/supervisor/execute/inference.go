package execute

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/fieldlink/fieldpb"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/telemetry"
)

// A switch that cannot report has its position inferred from the voltages that its neighbours measure.

// resolveSilentSwitch logs the position of a switch that cannot report, once other switches prove it.
func (l *Leader) resolveSilentSwitch(sw grid.SwitchIndex) {
	previous, settledAt := *l.draft.Switch(sw), l.getSettledTime(sw)
	if (previous.Pending != nil || previous.Unverified) && l.now < settledAt {
		return
	}
	if previous.Pending.GetClose() && l.isProvedClosed(sw) {
		isOnlySupply, isKnown := l.checkOnlySupply(sw, previous.Pending)
		if !isKnown {
			return
		}
		l.recordInferredClose(sw)
		l.noteDoubtResolved(previous.Pending)
		if isOnlySupply {
			l.setStepState(sw, statepb.StepState_STEP_STATE_DONE, "")
		} else {
			l.setStepState(sw, statepb.StepState_STEP_STATE_FAILED, "the controller did not answer, and the supply may come through a switch closed by hand")
		}
		l.resumePolling(sw)
		for _, segment := range l.model.Switches[sw].Segments {
			if !l.draft.IsDead(segment) && l.model.Segments[segment].Source == grid.None {
				l.spreadSupply(segment, settledAt, l.now)
			}
		}
		return
	}
	if !l.draft.MayBeClosed(sw) || !l.isProvedOpen(sw) && !l.hasOpenedUnseen(sw) && !l.isProvedOpenByRadiality(sw) && !l.isProvedOpenByOutage(sw) {
		return
	}
	l.Counters["open_proved_by_neighbours"]++
	l.recordInferredOpen(sw)
}

// recordInferredOpen logs as open a silent switch that was closed or in doubt.
func (l *Leader) recordInferredOpen(sw grid.SwitchIndex) {
	l.Logger.Debug("switch inferred open", "switch", l.model.Switches[sw].ID)
	previous := *l.draft.Switch(sw)
	mayHaveFailedTest := previous.Pending.GetClose() && l.mayHaveFailedTest(sw, previous.Pending)
	l.draft.UpdateSwitch(sw, func(record *statepb.Switch) {
		record.Closed, record.Pending, record.Unverified, record.InferredClosed = false, nil, false, false
		record.Reading = max(record.Reading, l.Links.Link(sw).Status.Reading)
		if previous.Closed || l.mayHaveReopened(sw) {
			record.OpenEpoch = previous.Pending.GetEpoch()
		}
		record.Tripped = previous.Closed && l.model.Switches[sw].IsProtective()
		if previous.Pending.GetClose() && !mayHaveFailedTest {
			record.UnreportedClose = previous.Pending
		}
	})
	if previous.Pending.GetClose() {
		l.noteDoubtResolved(previous.Pending)
		l.setStepState(sw, statepb.StepState_STEP_STATE_FAILED, "the controller did not answer, and the switch stayed open")
		if mayHaveFailedTest {
			l.recordFailedTest(sw, previous.Pending, true)
		}
	} else if previous.Pending != nil {
		l.setStepState(sw, statepb.StepState_STEP_STATE_DONE, "")
	}
	l.resumePolling(sw)
	l.updateSupply(sw, false)
}

// mayHaveFailedTest reports whether a line test can explain why the close of a silent switch energized nothing.
// Load that a transfer interrupted was healthy moments ago, and may return unless the close is known to have begun.
func (l *Leader) mayHaveFailedTest(sw grid.SwitchIndex, command *statepb.Command) bool {
	hasBegun := l.Links.Link(sw).Status.Epoch == command.Epoch
	isTransfer := slices.ContainsFunc(l.draft.ActivePlan(command.Plan).GetSteps(), (*statepb.Step).GetUnderLoad)
	return (l.Links.HasLineTest(sw) || l.Links.HasLineTestMismatch(sw)) && !l.draft.Switch(sw).Stuck && (hasBegun || !isTransfer)
}

// isProvedOpen reports that one side of sw was dead at a moment when the other was live.
func (l *Leader) isProvedOpen(sw grid.SwitchIndex) bool {
	segments := l.model.Switches[sw].Segments
	after := max(l.draft.SegmentTimes(segments[grid.From]).EnergizedBefore, l.draft.SegmentTimes(segments[grid.To]).EnergizedBefore)
	if l.draft.IsInDoubt(sw) {
		after = max(after, l.getSettledTime(sw))
	} else if l.draft.Switch(sw).InferredClosed {
		after = max(after, l.draft.SwitchTimes(sw).DoubtedBefore)
	}
	// Voltages from before a close by hand say nothing about the position since.
	if link := l.Links.Link(sw); link.Has(fieldpb.Flag_FLAG_CLOSED) && link.Has(fieldpb.Flag_FLAG_MANUAL) {
		after = max(after, link.ReceivedAt-telemetry.Shorten(telemetry.FromMilliseconds(link.Status.MovedMs)))
	}
	for side, dead := range segments {
		if other := segments[grid.Side(side).Opposite()]; l.draft.IsDead(dead) && l.wasDeadBesideLive(sw, dead, other, after) {
			return true
		}
	}
	return false
}

// wasDeadBesideLive reports a moment after the given time at which the segment dead had no voltage
// and the segment other had. While other is live, it polls for the statuses that would show one.
func (l *Leader) wasDeadBesideLive(sw grid.SwitchIndex, dead, other grid.SegmentIndex, after time.Duration) bool {
	deadSensors, otherSensors := l.findSensors(dead, sw), l.findSensors(other, sw)
	for _, deadSensor := range deadSensors {
		link := l.Links.Link(deadSensor.sw)
		if link.Terminal(deadSensor.side).Live || link.SampledAfter <= after {
			continue
		}
		deadFrom := max(after, link.LostBefore[deadSensor.side])
		if l.model.Segments[other].Source != grid.None || slices.ContainsFunc(otherSensors, func(s sensor) bool {
			sample := l.Links.Link(s.sw)
			terminal := sample.Terminal(s.side)
			if !terminal.Live {
				return sample.SampledAfter-telemetry.Lengthen(terminal.DeadFor+time.Millisecond) > deadFrom && sample.LostBefore[s.side] < link.SampledAfter
			}
			// Only a logged close can energize a segment, so one that is live later was live then.
			return sample.SampledAfter > deadFrom && (sample.ReceivedAt < link.SampledAfter || sample.SampledAfter > link.ReceivedAt && !l.draft.IsDead(other))
		}) {
			return true
		}
	}
	if !l.draft.IsDead(other) {
		l.pollSensors(slices.Concat(deadSensors, otherSensors))
	}
	return false
}

// hasOpenedUnseen reports a silent sectionalizer that is logged as closed, although one of its sides has since lost supply without the other.
func (l *Leader) hasOpenedUnseen(sw grid.SwitchIndex) bool {
	device := &l.model.Switches[sw]
	if !device.Remote || device.IsProtective() || !l.draft.IsClosed(sw) || !l.isSilent(sw) {
		return false
	}
	// An earlier loss may have preceded the close.
	closedBefore := max(l.Links.Link(sw).ReceivedAt, l.getSettledTime(sw))
	return slices.ContainsFunc(device.Segments[:], func(segment grid.SegmentIndex) bool {
		lostAfter := l.Links.LostAfter(device.Across(segment))
		return lostAfter > closedBefore && l.wasDeadAround(segment, lostAfter)
	})
}

// wasDeadAround reports a status that shows segment in its latest outage from well before a local time until after it.
func (l *Leader) wasDeadAround(segment grid.SegmentIndex, at time.Duration) bool {
	return slices.ContainsFunc(l.model.Segments[segment].Switches, func(sw grid.SwitchIndex) bool {
		return l.Links.Link(sw).SampledAfter > at && l.showsLossBefore(sw, segment, at-l.getOutageSeparation())
	})
}

// isProvedOpenByOutage reports that the segment for which a close of sw was admitted has stayed
// dead until after its expiry. A switch that finds both sides dead does not close.
func (l *Leader) isProvedOpenByOutage(sw grid.SwitchIndex) bool {
	pending := l.draft.Switch(sw).Pending
	if !pending.GetClose() || l.draft.IsClosed(sw) {
		return false
	}
	segment := grid.SegmentIndex(pending.Energizes[0])
	return l.hasEnergizedNothing(pending) && slices.ContainsFunc(l.model.Segments[segment].Switches, func(sensor grid.SwitchIndex) bool {
		terminal, isReported := l.getDeadTerminal(sensor, segment)
		return isReported && l.Links.Link(sensor).SampledAfter > l.getSettledTime(sw) && l.containsLoss(l.draft.Segment(segment).Losses, sensor, terminal)
	})
}

// hasEnergizedNothing reports that the log shows no energization of the adjacent segment since the close was released.
func (l *Leader) hasEnergizedNothing(command *statepb.Command) bool {
	return l.draft.Segment(grid.SegmentIndex(command.Energizes[0])).Generation == command.Generation
}

// mayHaveReopened reports that an in-doubt switch, now open, may have closed and
// then tripped, or opened under its grant in an outage of its supply side.
func (l *Leader) mayHaveReopened(sw grid.SwitchIndex) bool {
	return l.model.Switches[sw].IsProtective() || slices.ContainsFunc(l.model.Switches[sw].Segments[:], func(segment grid.SegmentIndex) bool {
		return l.draft.SegmentTimes(segment).EnergizedBefore > l.draft.SwitchTimes(sw).DoubtedBefore
	})
}

// isProvedClosed reports that a segment which only sw can supply is measured live.
func (l *Leader) isProvedClosed(sw grid.SwitchIndex) bool {
	// With no supply on either side, a live segment shows only that the log is wrong elsewhere.
	if !l.walker.WalkClosed(l.draft.MayBeClosed, l.model.Switches[sw].Segments[:]...).IsSupplied() {
		return false
	}
	var sensors []sensor
	for _, segment := range l.findInterrupted(sw) {
		if !l.draft.IsDead(segment) {
			sensors = append(sensors, l.findSensors(segment, sw)...)
		}
	}
	if slices.ContainsFunc(sensors, func(s sensor) bool {
		link := l.Links.Link(s.sw)
		return link.SampledAfter > l.getSettledTime(sw) && link.Terminal(s.side).Live
	}) {
		return true
	}
	l.pollSensors(sensors)
	return false
}

// checkOnlySupply reports whether every other switch around the segments that sw supplies has shown itself
// open since they became live. Otherwise a crew may have supplied them. Until isKnown, it polls.
func (l *Leader) checkOnlySupply(sw grid.SwitchIndex, command *statepb.Command) (isOnlySupply, isKnown bool) {
	isOnlySupply, isKnown = true, true
	liveAt := l.draft.SegmentTimes(grid.SegmentIndex(command.Energizes[0])).EnergizedBefore
	for _, segment := range l.findInterrupted(sw) {
		for _, other := range l.model.Segments[segment].Switches {
			switch {
			case l.draft.MayBeClosed(other) || l.Links.Link(other).SampledAfter > liveAt:
			case l.isSilent(other):
				isOnlySupply = false
			default:
				l.requestStatus(other, 0)
				isKnown = false
			}
		}
	}
	return isOnlySupply, isKnown
}

// isProvedOpenByRadiality reports that an unverified switch would close a loop with
// switches that are proved closed. No leader, whatever its log, admitted a loop.
func (l *Leader) isProvedOpenByRadiality(sw grid.SwitchIndex) bool {
	if record := l.draft.Switch(sw); !record.Unverified || record.Closed {
		return false
	}
	isProvedClosed := func(other grid.SwitchIndex) bool {
		link := l.Links.Link(other)
		return l.draft.IsClosed(other) && link.Has(fieldpb.Flag_FLAG_CLOSED) && link.SampledAfter > l.getSettledTime(sw)
	}
	return !slices.ContainsFunc(l.model.Switches[sw].Segments[:], func(segment grid.SegmentIndex) bool {
		return l.model.Segments[segment].Source == grid.None && l.walker.FindSupplyPath(isProvedClosed, segment) == nil
	})
}

// sensor is one side of a switch.
type sensor struct {
	sw   grid.SwitchIndex
	side grid.Side
}

// findSensors returns the sensors, other than those of except, that measure the voltage of
// segment. A closed sectionalizer with no controller never moves, so those beyond it count.
func (l *Leader) findSensors(segment grid.SegmentIndex, except grid.SwitchIndex) (sensors []sensor) {
	for _, member := range l.walker.WalkClosed(func(sw grid.SwitchIndex) bool {
		return l.draft.IsClosed(sw) && !l.model.Switches[sw].Remote && !l.model.Switches[sw].IsProtective()
	}, segment).Segments {
		for _, sw := range l.model.Segments[member].Switches {
			if sw != except && l.model.Switches[sw].Remote {
				sensors = append(sensors, sensor{sw, l.model.Switches[sw].SideOf(member)})
			}
		}
	}
	return sensors
}

func (l *Leader) pollSensors(sensors []sensor) {
	for _, s := range sensors {
		if !l.isSilent(s.sw) {
			l.requestStatus(s.sw, max(0, l.Links.Link(s.sw).ReceivedAt+l.Links.RoundTrip(s.sw)-l.now))
		}
	}
}
