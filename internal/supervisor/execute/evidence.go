package execute

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/fieldlink/fieldpb"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/locate"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/telemetry"
)

// evidence presents the newest statuses to the locator.
type evidence struct{ *Leader }

func (e evidence) IsDead(segment grid.SegmentIndex) bool { return e.draft.IsDead(segment) }
func (e evidence) IsClosed(sw grid.SwitchIndex) bool     { return e.draft.IsClosed(sw) }

func (e evidence) IsInDoubt(sw grid.SwitchIndex) bool { return e.draft.IsInDoubt(sw) }

// IsUnlikelyEntry holds for a long-silent switch that was open, or that tripped for a fault on
// its other side. One that opened by itself otherwise points to a fault beside it.
func (e evidence) IsUnlikelyEntry(sw grid.SwitchIndex, segment grid.SegmentIndex) bool {
	device, far := &e.model.Switches[sw], e.model.Switches[sw].Across(segment)
	trippedElsewhere := e.Links.Link(sw).Has(fieldpb.Flag_FLAG_TRIPPED) && !e.getTerminal(sw, segment).PassageIn ||
		e.draft.IsDead(far) && e.Links.LostAfter(segment) > e.Links.LostAfter(far)+e.Settings.CloseTime
	return (e.draft.IsInDoubt(sw) || e.isAdmittedOutage(segment, sw) || e.draft.Switch(sw).Tripped && trippedElsewhere) &&
		(!device.Remote || e.now > e.getSilenceDeadline(sw)+lateReportTimeout)
}

// IsBarrier includes a tripped switch, whose passage is no indicator's error.
func (e evidence) IsBarrier(sw grid.SwitchIndex, segment grid.SegmentIndex) bool {
	return e.wasOpen(sw, segment) || e.draft.Switch(sw).Tripped
}

func (e evidence) wasOpen(sw grid.SwitchIndex, segment grid.SegmentIndex) bool {
	return !e.draft.IsClosed(sw) && e.draft.Switch(sw).Pending == nil &&
		(e.draft.SwitchTimes(sw).OpenedBefore <= e.getLossTime(segment) || e.showsEarlierOpen(sw, segment))
}

// showsEarlierOpen reports that the switch's own times put its open well before the loss of supply of segment.
// That needs no echo, and survives a replica's restart, which forgets when the open was logged.
func (e evidence) showsEarlierOpen(sw grid.SwitchIndex, segment grid.SegmentIndex) bool {
	link, terminal := e.Links.Link(sw), e.getTerminal(sw, segment)
	return e.isCurrent(sw) && !link.Has(fieldpb.Flag_FLAG_CLOSED) && !terminal.Live &&
		link.LostBefore[e.model.Switches[sw].SideOf(segment)] >= e.Links.LostAfter(segment) &&
		telemetry.FromMilliseconds(link.Status.MovedMs) > terminal.DeadFor+maxTripTime
}

// precedesClose reports that sw was open when segment lost supply, and has only been commanded to close since.
func (e evidence) precedesClose(sw grid.SwitchIndex, segment grid.SegmentIndex) bool {
	record := e.draft.Switch(sw)
	return record.Pending.GetClose() && record.Pending.Energizes[0] == int32(segment) && !record.Unverified &&
		e.draft.SegmentTimes(segment).EnergizedBefore < e.draft.SwitchTimes(sw).DoubtedBefore &&
		e.draft.SwitchTimes(sw).OpenedBefore <= e.getLossTime(segment) && e.isAdmittedOutage(segment, sw)
}

// isAdmittedOutage reports that a switch other than except shows segment still in the outage for which a close was admitted.
func (e evidence) isAdmittedOutage(segment grid.SegmentIndex, except grid.SwitchIndex) bool {
	return e.draft.Segment(segment).AdmittedColdFactor > 0 && slices.ContainsFunc(e.model.Segments[segment].Switches, func(sw grid.SwitchIndex) bool {
		terminal, ok := e.getDeadTerminal(sw, segment)
		return sw != except && ok && e.containsLoss(e.draft.Segment(segment).Losses, sw, terminal)
	})
}

func (e evidence) GetPassage(sw grid.SwitchIndex, segment grid.SegmentIndex) locate.Passage {
	terminal, ok := e.getDeadTerminal(sw, segment)
	// A switch logged as open shows passage if a crew closed it unseen.
	if flagged := ok && (terminal.PassageIn || terminal.PassageOut); !flagged && (!e.draft.IsInDoubt(sw) && e.wasOpen(sw, segment) || e.precedesClose(sw, segment)) {
		return locate.NoPassage
	}
	switch {
	case !ok && !e.isSilent(sw):
		return locate.Awaited
	case !ok || e.draft.Switch(sw).IndicatorBad:
		return locate.Unavailable
	case terminal.PassageIn:
		return locate.In
	case terminal.PassageOut:
		return locate.Out
	default:
		return locate.NoPassage
	}
}

// IsRepaired also accepts a repair that was reported before the leader knew of the
// outage, if a status proves that the fault began first.
func (e evidence) IsRepaired(segment grid.SegmentIndex) bool {
	record := e.draft.Segment(segment)
	if record.Condition == statepb.Condition_CONDITION_REPAIRED || record.RepairedWallMs == 0 || record.RepairedWallMs > e.draft.WallMS() {
		return record.Condition == statepb.Condition_CONDITION_REPAIRED
	}
	// Log time can stop and a wall clock can jump, so both must agree.
	sinceRepair := max(e.draft.LogTime(e.now)-telemetry.FromMilliseconds(record.RepairedMs),
		time.Duration(e.draft.WallMS()-record.RepairedWallMs)*time.Millisecond)
	// Segments that silent sectionalizers join lost supply together.
	for _, member := range e.walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		return e.draft.IsClosed(sw) && e.draft.IsDead(far) && e.isSilent(sw) && !e.model.Switches[sw].IsProtective()
	}, segment).Segments {
		for _, sw := range e.model.Segments[member].Switches {
			_, ok := e.getDeadTerminal(sw, member)
			if ok && e.Links.Link(sw).LostBefore[e.model.Switches[sw].SideOf(member)]-e.Settings.TripTime < e.now-telemetry.Lengthen(sinceRepair) {
				return true
			}
		}
	}
	return false
}

func (e evidence) LostTogether(a, b grid.SegmentIndex) bool {
	tolerance := e.Links.RoundTrip(e.model.Segments[a].Switches[0])
	return e.draft.Segment(a).Incident == e.draft.Segment(b).Incident && (e.getLossTime(a)-e.getLossTime(b)).Abs() < tolerance
}

// getDeadTerminal returns the side of sw in segment if its status shows the
// segment's present loss of supply, and not an earlier one.
func (l *Leader) getDeadTerminal(sw grid.SwitchIndex, segment grid.SegmentIndex) (telemetry.Terminal, bool) {
	link, side := l.Links.Link(sw), l.model.Switches[sw].SideOf(segment)
	terminal := link.Terminal(side)
	// A close that is still unreported may have ended one outage before another began.
	// Two such losses are a close time apart, and the status must belong to the later.
	latestLoss := l.Links.LostAfter(segment)
	showsLatestLoss := link.SampledAfter > latestLoss || link.SampledAfter-terminal.DeadFor > latestLoss-l.Settings.CloseTime
	// Without an echo, a status could show a loss later than that of the others unnoticed.
	showsLatestLoss = showsLatestLoss && link.IsTimed && link.LostBefore[side] >= latestLoss
	return terminal, !terminal.Live && l.isCurrent(sw) && showsLatestLoss &&
		link.SampledAfter > max(l.draft.SegmentTimes(segment).EnergizedBefore, l.reviews[segment].supplyLostAt, l.Links.MayHaveLostBefore(segment))
}

// holdsFault reports that the log marks segment as suspect, doubtful or faulted.
func (l *Leader) holdsFault(segment grid.SegmentIndex) bool {
	condition := l.draft.Segment(segment).Condition
	return condition != statepb.Condition_CONDITION_NONE && condition != statepb.Condition_CONDITION_REPAIRED
}

// holdsKnownFault is holdsFault without the doubtful segments, which a line test may clear.
func (l *Leader) holdsKnownFault(segment grid.SegmentIndex) bool {
	return l.holdsFault(segment) && l.draft.Segment(segment).Condition != statepb.Condition_CONDITION_DOUBTFUL
}

// locateFaults judges the segments of a dead area, and logs those that are faulted.
func (l *Leader) locateFaults(area []grid.SegmentIndex) {
	for _, segment := range area {
		for _, sw := range l.model.Segments[segment].Switches {
			if device := &l.model.Switches[sw]; l.isSilent(sw) && (device.Remote || device.IsProtective()) {
				l.resolveSilentSwitch(sw)
			}
			if pending := l.draft.Switch(sw).Pending; pending.GetClose() && pending.Energizes[0] != int32(segment) {
				for _, energized := range pending.Energizes {
					l.reviews[energized].supplyLostAt = max(l.reviews[energized].supplyLostAt, l.Links.LostAfter(segment))
				}
			}
		}
	}
	verdicts := l.locator.Locate(evidence{l}, area)
	for _, segment := range area {
		verdict, condition := verdicts[segment], l.draft.Segment(segment).Condition
		if verdict.IsHealthy() && l.wasFaultShownEarlier(segment) {
			if verdict = locate.Faulted; condition == statepb.Condition_CONDITION_DOUBTFUL {
				condition = statepb.Condition_CONDITION_NONE
			}
		}
		l.verdicts[segment] = verdict
		l.reviews[segment].isInZone = verdict == locate.InZone || verdict == locate.Pending && l.reviews[segment].isInZone
		switch {
		case verdict == locate.Faulted && condition == statepb.Condition_CONDITION_NONE:
			l.setCondition(segment, statepb.Condition_CONDITION_SUSPECT)
			l.removeTestsExplainedByTrip(segment)
			l.recordFaultTime(segment)
			losses := l.listReportedLosses(segment)
			l.draft.UpdateSegment(segment, func(record *statepb.Segment) { record.SuspectLosses = losses })
		case verdict == locate.Doubtful && condition <= statepb.Condition_CONDITION_SUSPECT:
			l.setCondition(segment, statepb.Condition_CONDITION_DOUBTFUL)
		case condition == statepb.Condition_CONDITION_SUSPECT && (evidence{l}).IsRepaired(segment):
			l.setCondition(segment, statepb.Condition_CONDITION_REPAIRED)
		case verdict.IsHealthy() && condition == statepb.Condition_CONDITION_SUSPECT:
			l.reviewSuspicion(segment, verdict)
		}
	}
	l.reviewFailedTests(area)
}

// wasFaultShownEarlier reports a fault that one trip showed, before a close by hand and a second trip masked it.
func (l *Leader) wasFaultShownEarlier(segment grid.SegmentIndex) bool {
	hasEntered := false
	for _, sw := range l.model.Segments[segment].Switches {
		isIn, isOut := l.Links.Link(sw).EarlierPassage(l.model.Switches[sw].SideOf(segment))
		if isOut || l.draft.Switch(sw).IndicatorBad || (evidence{l}).GetPassage(sw, segment) <= locate.Unavailable {
			return false
		}
		hasEntered = hasEntered || isIn
	}
	// An admitted close followed a repair, or was itself the test.
	wasAdmitted := l.getLastColdLoad(segment).GetAdmitted() || l.draft.Segment(segment).AdmittedColdFactor > 0
	record := l.draft.Segment(segment)
	mayBeRepaired := record.RepairedVersion != 0 && l.draft.LogTime(l.Links.LostAfter(segment)) < telemetry.FromMilliseconds(record.RepairedMs)+repairWindow
	return hasEntered && !wasAdmitted && !mayBeRepaired
}

// reviewSuspicion follows indications that clear a suspect segment. Those of a later outage do not
// count, since another fault may mask this one. But if only some switches show a later loss, the suspicion
// rested on statuses of two outages, which a close by hand can put milliseconds apart.
func (l *Leader) reviewSuspicion(segment grid.SegmentIndex, verdict locate.Verdict) {
	hasSame, hasLater := false, false
	for _, current := range l.listReportedLosses(segment) {
		for _, earlier := range l.draft.Segment(segment).SuspectLosses {
			if earlier.Address == current.Address {
				hasSame, hasLater = hasSame || current.Reading == earlier.Reading, hasLater || current.Reading > earlier.Reading
			}
		}
	}
	switch {
	case hasSame && hasLater:
		l.setCondition(segment, statepb.Condition_CONDITION_DOUBTFUL)
	case hasSame && verdict == locate.Traversed:
		l.setCondition(segment, statepb.Condition_CONDITION_NONE)
	}
}

func (l *Leader) setCondition(segment grid.SegmentIndex, condition statepb.Condition) {
	l.draft.UpdateSegment(segment, func(record *statepb.Segment) {
		record.Condition, record.TestedWallMs, record.SuspectLosses = condition, 0, nil
	})
	l.Logger.Debug("segment condition changed", "segment", l.model.SegmentID(segment), "condition", condition)
}
