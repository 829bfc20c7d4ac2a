package execute

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/locate"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/telemetry"
)

// recordVoltages logs a segment as dead or live when a status, provably sampled
// after the segment's last logged change, says so.
func (l *Leader) recordVoltages(sw grid.SwitchIndex, link *telemetry.Link) {
	for side, segment := range l.model.Switches[sw].Segments {
		live, times := link.Terminal(grid.Side(side)).Live, l.draft.SegmentTimes(segment)
		if live {
			l.expireRepairTime(segment, link.SampledAfter)
		}
		switch {
		case !live && l.draft.IsDead(segment) && !l.holdsKnownFault(segment) && (l.Links.LostAfter(segment) > times.DiedBefore || l.showsLaterLoss(sw, segment)):
			// It was energized and lost supply again, unseen, so nothing concluded about it holds.
			wasInZone := l.reviews[segment].isInZone && link.EarlierOutage(grid.Side(side)).SuppliedFor <= l.getMaxTripTime()
			l.markLive(segment, link.LostBefore[side])
			l.markDead(segment)
			if wasInZone { // A second fault may now mask the one that the first trip showed.
				l.setCondition(segment, statepb.Condition_CONDITION_DOUBTFUL)
			}
		case live != l.draft.IsDead(segment) || l.model.Segments[segment].Source != grid.None:
		case live && link.SampledAfter > times.DiedBefore:
			if (l.holdsKnownFault(segment) || l.reviews[segment].isInZone) && !l.hasStayedLive(segment, sw) {
				continue
			}
			l.markLive(segment, l.now)
			l.spreadSupply(segment, link.SampledAfter, l.now)
		case !live && link.SampledAfter > times.EnergizedBefore:
			l.markDead(segment)
			for _, boundary := range l.model.Segments[segment].Switches {
				if l.draft.MayBeClosed(boundary) {
					l.markDeadIfUnsupplied(l.model.Switches[boundary].Across(segment))
				}
			}
		case !live && link.ReceivedAt > times.EnergizedBefore && link.Terminal(grid.Side(side)).DeadFor < maxAnswerDelay:
			l.requestStatus(sw, 0) // A recent loss that cannot be ordered against the energization.
		}
	}
}

// hasLostSupplyAgain reports that a dead segment has lost voltage since it was logged as dead.
// The local times start anew with each boot, but the losses logged with a close do not.
func (l *Leader) hasLostSupplyAgain(segment grid.SegmentIndex) bool {
	return l.Links.LostAfter(segment) > l.draft.SegmentTimes(segment).DiedBefore ||
		slices.ContainsFunc(l.model.Segments[segment].Switches, func(sw grid.SwitchIndex) bool { return l.showsLaterLoss(sw, segment) })
}

// showsLaterLoss reports that sw shows segment in a later outage than the logged one.
func (l *Leader) showsLaterLoss(sw grid.SwitchIndex, segment grid.SegmentIndex) bool {
	terminal := l.getTerminal(sw, segment)
	return !terminal.Live && l.followsLoss(l.draft.Segment(segment).Losses, sw, terminal)
}

// hasStayedLive reports that a segment with a known fault, which the status of sw
// shows as live, has been so for longer than protection takes to trip.
func (l *Leader) hasStayedLive(segment grid.SegmentIndex, sw grid.SwitchIndex) bool {
	review := &l.reviews[segment]
	if review.liveAt <= max(l.draft.SegmentTimes(segment).DiedBefore, l.Links.LostAfter(segment)+l.Links.RoundTrip(sw)) {
		review.liveAt = l.now
	}
	if l.Links.Link(sw).SampledAfter > review.liveAt+l.getMaxTripTime() {
		return true
	}
	l.requestStatus(sw, l.getMaxTripTime()+l.Links.RoundTrip(sw))
	return false
}

// updateSupply follows a change to the record of sw.
func (l *Leader) updateSupply(sw grid.SwitchIndex, wasClosed bool) {
	l.wakeSwitch(sw)
	if l.draft.MayBeClosed(sw) {
		return
	}
	segments := l.model.Switches[sw].Segments
	for _, segment := range segments {
		l.markDeadIfUnsupplied(segment)
	}
	for side, segment := range segments {
		if l.draft.IsDead(segment) {
			continue
		}
		if source := l.findSource(segment); source != grid.None {
			l.wakeCompetitors(source)
		}
		if far := segments[grid.Side(side).Opposite()]; wasClosed && l.draft.Switch(sw).Held {
			l.setHeld(l.findDeadComponent(far), true)
		}
	}
}

// findSource returns the source that closed switches join to segment, or grid.None.
func (l *Leader) findSource(segment grid.SegmentIndex) grid.SourceIndex {
	if source := l.model.Segments[segment].Source; source != grid.None {
		return source
	}
	if path := l.walker.FindSupplyPath(l.draft.IsClosed, segment); path != nil {
		return l.model.Feeders[l.model.Switches[path[len(path)-1]].Heads].Source
	}
	return grid.None
}

// findDeadComponent returns the dead segments that closed switches join to segment.
func (l *Leader) findDeadComponent(segment grid.SegmentIndex) []grid.SegmentIndex {
	if !l.draft.IsDead(segment) {
		return nil
	}
	return l.walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		return l.draft.IsClosed(sw) && l.draft.IsDead(far)
	}, segment).Segments
}

// markDeadIfUnsupplied marks segment, and the live segments joined to it, as dead
// if no path can lead to a source. A segment that died before this one was
// energized does not block the path: the report of its return is on the way.
func (l *Leader) markDeadIfUnsupplied(segment grid.SegmentIndex) {
	if l.draft.IsDead(segment) {
		return
	}
	energizedBefore := l.draft.SegmentTimes(segment).EnergizedBefore
	component := l.walker.WalkToSource(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		return l.draft.MayBeClosed(sw) && (!l.draft.IsDead(far) || l.draft.SegmentTimes(far).DiedBefore < energizedBefore)
	}, segment)
	for _, member := range component.Segments {
		if !component.IsSupplied() && !l.draft.IsDead(member) {
			l.markDead(member)
		}
	}
}

func (l *Leader) markDead(segment grid.SegmentIndex) {
	incident, tripCount := l.findIncident(segment), l.countTrips(segment)
	l.draft.UpdateSegment(segment, func(record *statepb.Segment) {
		record.Dead, record.Incident, record.DeadSinceWallMs, record.TripCount = true, incident, l.draft.WallMS(), tripCount
	})
	l.verdicts[segment], l.reviews[segment].isOwnOutage = locate.Pending, true
	l.reviews[segment].lostAfter = l.getLossTime(segment)
	l.wakeSegment(segment)
}

// findIncident returns the incident of a segment that has just lost supply nearby, or a new one.
func (l *Leader) findIncident(segment grid.SegmentIndex) uint64 {
	for _, member := range l.walker.Walk(func(sw grid.SwitchIndex, _ grid.SegmentIndex) bool {
		return l.draft.IsClosed(sw) || l.now-l.draft.SwitchTimes(sw).OpenedBefore < incidentWindow
	}, segment).Segments {
		if l.draft.IsDead(member) && l.now-l.draft.SegmentTimes(member).DiedBefore < incidentWindow {
			return l.draft.Segment(member).Incident
		}
	}
	return l.draft.AllocateID()
}

// markLive ends the outage of segment, and with it all that was concluded about it.
// liveBefore is the present, unless the segment has lost supply again.
func (l *Leader) markLive(segment grid.SegmentIndex, liveBefore time.Duration) {
	if l.draft.Segment(segment).Held {
		l.endOperatorHolds(segment)
	}
	coldLoads, passedTests := l.addColdLoad(segment), l.recordPassedTest(segment, liveBefore)
	l.draft.UpdateSegment(segment, func(record *statepb.Segment) {
		record.Dead, record.Held, record.Probed = false, false, false
		record.Condition, record.Incident = statepb.Condition_CONDITION_NONE, 0
		record.ColdLoads, record.AdmittedColdFactor, record.Losses = coldLoads, 0, nil
		record.TestedEventMs, record.SuspectLosses, record.SuspectEventMs, record.PassedTests = 0, nil, 0, passedTests
		record.Generation++
	})
	for _, id := range l.draft.PlansServing(segment) {
		l.planTimers.schedule(id, l.now)
	}
	for _, sw := range l.model.Segments[segment].Switches {
		l.wakeSwitch(sw)
	}
	l.reviews[segment].isInZone, l.reviews[segment].isSupplyTraced, l.reviews[segment].isInterrupted = false, false, false
	delete(l.transfers, segment)
	if feeder := l.model.Segments[segment].Feeder; l.draft.Feeder(feeder).ReturnRequested {
		l.feederTimers.schedule(feeder, l.now)
	}
}

// spreadSupply marks as live the dead segments that closed switches join to one
// that was live after liveAfter. Only its own voltage clears a segment that holds a fault, or whose test failed.
func (l *Leader) spreadSupply(live grid.SegmentIndex, liveAfter, liveBefore time.Duration) {
	component := l.walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		return l.draft.IsClosed(sw) && l.draft.IsDead(far) && !l.holdsFault(far) && !l.reviews[far].isInZone && l.draft.SegmentTimes(far).DiedBefore <= liveAfter &&
			!l.isCertainlyTestedBeyond(sw, far)
	}, live)
	for _, segment := range component.Segments[1:] {
		l.markLive(segment, liveBefore)
	}
}

// supplyUnmeasuredSide ends the outage behind a closed switch with no controller, if no controller can report its end.
func (l *Leader) supplyUnmeasuredSide(sw grid.SwitchIndex) {
	device := &l.model.Switches[sw]
	if device.Remote || !l.draft.IsClosed(sw) {
		return
	}
	for _, segment := range device.Segments {
		if l.draft.IsDead(segment) && !l.draft.IsDead(device.Across(segment)) && len(l.findSensors(segment, sw)) == 0 {
			l.markLive(segment, l.now)
			l.spreadSupply(segment, l.now, l.now)
		}
	}
}

// recordEnergization follows the read-back of a close. The supply side may have
// died before the contacts closed, or the energized side may have died since.
func (l *Leader) recordEnergization(sw grid.SwitchIndex, command *statepb.Command, link *telemetry.Link) {
	segment := grid.SegmentIndex(command.Energizes[0])
	terminal := link.Terminal(l.model.Switches[sw].SideOf(segment))
	if !l.draft.IsDead(segment) || l.holdsKnownFault(segment) && !command.Probe || !terminal.Live && terminal.LossNumber <= command.Reading {
		return
	}
	// The segment's own outage may be a later one than the outage that the close ended.
	if l.draft.SegmentTimes(segment).EnergizedBefore > l.draft.SwitchTimes(sw).DoubtedBefore || l.draft.Segment(segment).AdmittedColdFactor == 0 {
		return
	}
	liveBefore := l.now
	if !terminal.Live {
		liveBefore = link.LostBefore[l.model.Switches[sw].SideOf(segment)]
	}
	l.markLive(segment, liveBefore)
	l.spreadSupply(segment, l.draft.SwitchTimes(sw).DoubtedBefore, liveBefore)
	l.markDeadIfUnsupplied(segment)
	if !terminal.Live {
		l.requestStatus(sw, 0)
	}
}

func (l *Leader) isDeadSwitch(sw grid.SwitchIndex) bool {
	segments := l.model.Switches[sw].Segments
	return l.draft.IsDead(segments[grid.From]) && l.draft.IsDead(segments[grid.To])
}
