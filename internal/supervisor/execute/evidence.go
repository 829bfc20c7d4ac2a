package execute

import (
	"slices"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/fieldlink/fieldpb"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/locate"
	"fenmark.example/fenmark/internal/supervisor/telemetry"
)

// evidence presents the newest statuses to the locator.
type evidence struct{ *Leader }

func (e evidence) IsDead(segment grid.SegmentIndex) bool { return e.draft.IsDead(segment) }
func (e evidence) IsClosed(sw grid.SwitchIndex) bool {
	return e.draft.IsClosed(sw) && !e.hasOpenedUnseen(sw)
}

func (e evidence) IsInDoubt(sw grid.SwitchIndex) bool { return e.draft.IsInDoubt(sw) }

// IsSupplyTraced is false while a report of a trip into segment can no longer be dated, since its passage then counts as unavailable.
func (e evidence) IsSupplyTraced(segment grid.SegmentIndex) bool {
	return e.reviews[segment].isSupplyTraced && !slices.ContainsFunc(e.model.Segments[segment].Switches, func(sw grid.SwitchIndex) bool {
		terminal, isReported := e.getDeadTerminal(sw, segment)
		return !isReported && terminal.PassageIn && e.Links.Link(sw).Has(fieldpb.Flag_FLAG_TRIPPED) && e.isAwareOfOutage(sw, segment)
	})
}

// IsUnlikelyEntry holds for a long-silent switch that was open, or that tripped for a fault on
// its other side. One that opened by itself otherwise points to a fault beside it.
func (e evidence) IsUnlikelyEntry(sw grid.SwitchIndex, segment grid.SegmentIndex) bool {
	device, far := &e.model.Switches[sw], e.model.Switches[sw].Across(segment)
	trippedElsewhere := e.Links.Link(sw).Has(fieldpb.Flag_FLAG_TRIPPED) && !e.getTerminal(sw, segment).PassageIn ||
		e.draft.IsDead(far) && e.Links.LostAfter(segment) > e.Links.LostAfter(far)+e.getOutageSeparation()
	return (e.draft.IsInDoubt(sw) || e.isAdmittedOutage(segment, sw) || e.draft.Switch(sw).Tripped && trippedElsewhere) &&
		(!device.Remote || e.now > e.getSilenceDeadline(sw)+lateReportTimeout)
}

// IsBarrier includes a tripped switch, whose passage is no indicator's error, and one whose sides did not lose voltage together.
func (e evidence) IsBarrier(sw grid.SwitchIndex, segment grid.SegmentIndex) bool {
	_, isReported := e.getDeadTerminal(sw, segment)
	return e.wasOpen(sw, segment) || e.draft.Switch(sw).Tripped || isReported && !e.wasClosedAtLoss(sw, segment)
}

func (e evidence) wasOpen(sw grid.SwitchIndex, segment grid.SegmentIndex) bool {
	return !e.draft.IsClosed(sw) && e.draft.Switch(sw).Pending == nil &&
		(e.draft.SwitchTimes(sw).OpenedBefore <= e.getPickupLossTime(segment) || e.showsEarlierOpen(sw, segment))
}

// showsEarlierOpen reports that the switch's own times put its open well before the loss of supply of segment.
// That needs no echo, and survives a replica's restart, which forgets when the open was logged.
func (e evidence) showsEarlierOpen(sw grid.SwitchIndex, segment grid.SegmentIndex) bool {
	link, terminal := e.Links.Link(sw), e.getTerminal(sw, segment)
	return e.isCurrent(sw) && !link.Has(fieldpb.Flag_FLAG_CLOSED) && e.Links.ShowsLatestLoss(sw, segment) &&
		telemetry.FromMilliseconds(link.Status.MovedMs) > terminal.DeadFor+e.getMaxTripTime()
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
	case e.reviews[segment].isInterrupted && e.Links.Link(sw).Has(fieldpb.Flag_FLAG_PASSAGE_WITHOUT_SAG):
		return locate.NoPassage
	case terminal.PassageIn:
		return locate.In
	case terminal.PassageOut:
		return locate.Out
	default:
		return locate.NoPassage
	}
}

// MayFollowTrip is false if sw was still closed, or both its sides still had supply, within the window of a prior passage.
// An indicator can miss that passage, so it is always true if the two sides report different loss times.
func (e evidence) MayFollowTrip(sw grid.SwitchIndex) bool {
	sides, link, window := e.model.Switches[sw].Segments, e.Links.Link(sw), telemetry.Shorten(fieldlink.PriorPassageWindow)
	lostBefore := max(e.draft.SegmentTimes(sides[grid.From]).DiedBefore, e.draft.SegmentTimes(sides[grid.To]).DiedBefore)
	if link.SampledAfter <= lostBefore && e.mayHaveTripped(sw) && len(e.listReportedLosses(sides[grid.From])) > 0 && len(e.listReportedLosses(sides[grid.To])) > 0 {
		return true
	}
	if link.Has(fieldpb.Flag_FLAG_CLOSED) && e.isCurrent(sw) && lostBefore < link.SampledAfter+window {
		return false
	}
	earliest := min(e.Links.LostAfter(sides[grid.From]), e.Links.LostAfter(sides[grid.To]))
	return !e.LostTogether(sides[grid.From], sides[grid.To]) || slices.ContainsFunc(sides[:], func(segment grid.SegmentIndex) bool {
		return !slices.ContainsFunc(e.model.Segments[segment].Switches, func(sensor grid.SwitchIndex) bool {
			_, isReported := e.getDeadTerminal(sensor, segment)
			return isReported && e.Links.Link(sensor).LostBefore[e.model.Switches[sensor].SideOf(segment)] < earliest+window
		})
	})
}

func (e evidence) HasPriorPassage(sw grid.SwitchIndex) bool {
	return e.Links.Link(sw).Has(fieldpb.Flag_FLAG_PRIOR_PASSAGE)
}

func (e evidence) LostTogether(a, b grid.SegmentIndex) bool {
	return e.draft.Segment(a).Incident == e.draft.Segment(b).Incident && e.LostSimultaneously(a, b)
}

func (e evidence) LostSimultaneously(a, b grid.SegmentIndex) bool {
	return (e.getLossTime(a) - e.getLossTime(b)).Abs() < e.Links.RoundTrip(e.model.Segments[a].Switches[0])+e.Settings.SenseTime
}

// getDeadTerminal returns the side of sw in segment if its status shows the
// segment's present loss of supply, and not an earlier one.
func (l *Leader) getDeadTerminal(sw grid.SwitchIndex, segment grid.SegmentIndex) (telemetry.Terminal, bool) {
	link, terminal := l.Links.Link(sw), l.getTerminal(sw, segment)
	// A close that is still unreported may have ended one outage before another began.
	// Two such losses are a close time apart, and the status must belong to the later.
	latestLoss := l.Links.LostAfter(segment)
	showsLatestLoss := link.SampledAfter > latestLoss || link.SampledAfter-terminal.DeadFor > latestLoss-l.getOutageSeparation()
	// Without an echo, a status could show a loss later than that of the others unnoticed.
	showsLatestLoss = showsLatestLoss && link.IsTimed && l.Links.ShowsLatestLoss(sw, segment)
	return terminal, l.isCurrent(sw) && showsLatestLoss &&
		link.SampledAfter > max(l.draft.SegmentTimes(segment).EnergizedBefore, l.reviews[segment].supplyLostAt, l.Links.MayHaveLostBefore(segment))
}
