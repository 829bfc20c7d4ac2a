package estimate

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/supervisor/eventorder"
	"fenmark.example/fenmark/internal/switchio"
)

// Origin is what the records show about the start of an outage.
type Origin uint8

// The origins.
const (
	// OriginNoLoss: the records hold no loss of voltage.
	OriginNoLoss Origin = iota
	// OriginUnreported: nothing explains the loss, but the events that would are outstanding or dropped.
	OriginUnreported
	// OriginTrip: fault current, a sag or a trip came with the loss.
	OriginTrip
	// OriginCommand: an automatic command opened a switch.
	OriginCommand
	// OriginPossiblePerson: the records point to a person's open, and do not prove it.
	OriginPossiblePerson
	// OriginPerson: a person's open began the outage, or cannot be ordered after its start.
	OriginPerson
)

// isStartRecorded reports that a switch observed l, and that no finding stands in for dropped events of it.
func (e *Estimate) isStartRecorded(l *loss) bool {
	return l.origin != nil && !l.precedesRecord() && !e.isCovered(l)
}

// lossZone holds the losses that may be simultaneous, short of the switches that a person opened at an unknown time, and of those that no record shows closed.
type lossZone struct {
	members  []*loss
	boundary []*border

	hasTrip, hasAutomaticOpen, mayHavePersonOpen bool
}

// getLossZone returns the zone of l. cache holds the zones that have been collected.
func (e *Estimate) getLossZone(l *loss, cache map[*loss]*lossZone) *lossZone {
	if zone := cache[l]; zone != nil {
		return zone
	}
	zone := &lossZone{}
	zone.members, zone.boundary = e.collectZone(l, func(b *border) bool { return !b.hasUndatedPersonOpen() && !b.isOpenThroughoutRecord() })
	zone.boundary = slices.DeleteFunc(zone.boundary, func(b *border) bool { return !b.conducts })
	for _, member := range zone.members {
		cache[member] = zone
		for i := range member.borders {
			b := &member.borders[i]
			zone.hasTrip = zone.hasTrip || b.hasSag || b.hasTripped
			zone.mayHavePersonOpen = zone.mayHavePersonOpen || e.hasPersonOpen(b) || b.awaitsOperatorOpen()
			zone.hasAutomaticOpen = zone.hasAutomaticOpen || e.hasAutomaticOpen(b)
		}
	}
	return zone
}

func (e *Estimate) judgeOrigin(l *loss, zone *lossZone) Origin {
	if zone.mayHavePersonOpen {
		if origin := e.judgePersonOpens(l); origin != OriginNoLoss {
			return origin
		}
	}
	// A mark that precedes its open leaves the loss with no path to a source.
	if len(zone.boundary) == 0 && containsBorder(zone.members, func(b border) bool { return b.IsHeld && !b.device.Remote }) {
		return OriginPerson
	}
	hasNoSag, isTripExcluded := e.hasNoSag(l), e.isTripExcluded(l, zone)
	if zone.hasAutomaticOpen {
		return OriginCommand
	}
	hasTrip := zone.hasTrip && !isTripExcluded
	if chains := e.listUncontrolledChains(l, zone); hasTrip && len(chains) > 0 {
		if origin := e.judgeSag(l, zone, chains); origin != OriginTrip {
			return origin
		}
	}
	switch {
	case hasTrip && (!hasNoSag || !containsBorder(zone.members, border.mayHaveOpenedUnreported)):
		return OriginTrip
	case hasTrip:
		return OriginPossiblePerson // An unreported open may have just preceded the trip.
	case len(zone.boundary) > 0 && countMatches(zone.boundary, (*border).hasUndatedPersonOpen) == len(zone.boundary):
		return OriginPerson
	case !hasNoSag && e.hasCoincidentFaultCurrent(l, zone):
		return OriginTrip
	case e.isManualOpenProved(l, zone):
		return OriginPerson
	case hasNoSag || isTripExcluded:
		return OriginPossiblePerson
	case slices.ContainsFunc(l.borders, border.hasLossWithoutSag) && e.isStartRecorded(l) &&
		slices.ContainsFunc(zone.boundary, func(b *border) bool { return !b.device.Remote }):
		return OriginPossiblePerson // A loop could hide the sag, but no switch has shown a trip either.
	}
	return OriginUnreported
}

// isTripExcluded reports that no protective switch can have cut the supply at l, so that any sag came from a fault elsewhere.
func (e *Estimate) isTripExcluded(l *loss, zone *lossZone) bool {
	return len(zone.boundary) > 0 &&
		!slices.ContainsFunc(zone.boundary, func(b *border) bool {
			return b.device.Remote && (b.Sighting == nil || b.Sighting.IsClosed) || b.far != nil || e.mayExtendBeyond(l, b)
		}) &&
		(!containsBorder(zone.members, border.mayHaveTripped) || e.isUpstreamOfTrips(l))
}

// isUpstreamOfTrips reports that no switch between l and its supply may have tripped. A trip further out cannot explain l.
func (e *Estimate) isUpstreamOfTrips(l *loss) bool {
	paths := e.listSupplyPaths(l)
	return len(paths) > 0 && !slices.ContainsFunc(paths, func(path []*border) bool { return slices.ContainsFunc(path, (*border).mayHaveTripped) })
}

// judgePersonOpens judges the persons' opens on the supply paths of l. It returns OriginNoLoss if there is none.
func (e *Estimate) judgePersonOpens(l *loss) Origin {
	origin, paths, openedCount := OriginNoLoss, e.listSupplyPaths(l), 0
	for _, path := range paths {
		// A trip needs a supply, so it preceded any open toward the source.
		if tripped := slices.IndexFunc(path, func(b *border) bool { return b.hasTripped }); tripped >= 0 {
			path = path[:tripped+1]
		}
		opened := slices.IndexFunc(path, e.hasPersonOpen)
		if opened >= 0 || slices.ContainsFunc(path, func(b *border) bool {
			return b.awaitsOperatorOpen() && !e.isBeforeCommand(l, b.Command) && !e.isAfterCommand(l, b.Command)
		}) {
			origin = OriginPossiblePerson
		}
		switch {
		case opened < 0, slices.ContainsFunc(path[:opened], (*border).isOnlyPossiblyClosed):
		case (path[opened].hasSag || len(path[opened].passages) > 0) && slices.ContainsFunc(path[:opened], func(b *border) bool { return b.device.Remote && b.mayHaveTrippedUnreported() }):
		case slices.ContainsFunc(path[:opened], (*border).mayHaveTrippedUnreported) && (path[opened].awaitsClockBound() || slices.ContainsFunc(l.borders, border.awaitsClockBound)):
		case e.isProvedCut(path[len(path)-1]):
			return OriginPerson
		case path[opened].isFinal == path[opened].isReported:
			openedCount++
		}
	}
	if openedCount > 0 && openedCount == len(paths) {
		return OriginPerson
	}
	return origin
}

// awaitsClockBound reports a switch in contact that has reported a loss, but has answered no message of this leader.
// That answer bounds its clock from both sides, and may yet order the loss before a person's open.
func (b border) awaitsClockBound() bool {
	return b.isReported && !b.IsSilent && b.StatusAnchorCount < len(b.StatusAnchors)
}

// isProvedCut reports that the supply came through b. Until its report is final, its other side may only be late in sensing the loss.
func (e *Estimate) isProvedCut(b *border) bool {
	if !b.hasCutSupply || b.isFinal {
		return b.hasCutSupply
	}
	_, isSupplied := e.findIsland(b.getFarSegment(), func(t terminal) bool { return t.isKnownClosed() })
	return isSupplied
}

// findOpen returns the open that the switch of b sensed together with its loss, or a zero event, and whether that is its latest move.
func (e *Estimate) findOpen(b *border) (open switchio.Event, isLatest bool) {
	if !b.hasOpened {
		return switchio.Event{}, false
	}
	losses := e.getSegment(b.device.Segments[b.side]).losses
	l := losses[slices.IndexFunc(losses, func(l *loss) bool { return l.findBorder(b.index) == b })]
	lostAt := b.Events[b.findPhaseStart(l.phase)].Time
	for index := len(b.Events) - 1; index > 0; index-- {
		if event := &b.Events[index]; !event.Closed && b.Events[index-1].Closed && (event.Time-lostAt).Abs() <= switchio.GetGroupWindow(e.settings.SenseTime) {
			return *event, !slices.ContainsFunc(b.Events[index:], func(later switchio.Event) bool { return later.Closed })
		}
	}
	return switchio.Event{}, false
}

// hasPersonOpen reports an open by hand, or one that an operator asked for, that the switch of b does not order after its loss.
func (e *Estimate) hasPersonOpen(b *border) bool {
	open, isLatest := e.findOpen(b)
	return open.Cause == switchio.CauseManual || open.Cause == switchio.CauseCommand && open.Epoch != 0 && open.Epoch == b.OperatorOpenEpoch ||
		b.IsHeldByOperator && (isLatest || b.hasUndatedPersonOpen() && b.Sighting != nil)
}

// hasAutomaticOpen reports that a plan's command opened the switch of b at its loss. After a later close, the log may no longer show that an operator asked for that.
// An open explains no loss that reached both sides of its switch.
func (e *Estimate) hasAutomaticOpen(b *border) bool {
	open, isLatest := e.findOpen(b)
	return !b.IsHeld && (open.Cause == switchio.CauseCommand && isLatest && b.farPhase == 0 || b.mayHaveOpenedUnreported() && b.Sighting != nil && b.Sighting.IsByCommand)
}

// mayHaveOpenedUnreported reports a switch that may have been closed until the loss, and that has not reported all that came with it.
func (b border) mayHaveOpenedUnreported() bool { return b.conducts && !b.isFinal }

// isOnlyPossiblyClosed reports a switch that is last known to be open, and that has not reported the loss.
func (b *border) isOnlyPossiblyClosed() bool {
	return !b.isReported && !b.isKnownClosed() && b.Command != nil && b.Command.CanClose
}

// isOpenThroughoutRecord reports a switch that can have been closed only before the start of its record, and whose open indicates no fault.
// The outages on its two sides may be unrelated, so the cause of one does not explain the other.
func (b *border) isOpenThroughoutRecord() bool {
	return !b.isReported && b.Sighting == nil && !b.mayBeClosed() && len(b.Events) > 0 && !slices.ContainsFunc(b.Events, func(event switchio.Event) bool {
		return event.Closed || event.Cause == switchio.CauseGrant || event.Cause == switchio.CauseProtection
	})
}

// hasUndatedPersonOpen reports a switch that a person has opened, and that has not reported whether that was at the loss.
func (b *border) hasUndatedPersonOpen() bool {
	return b.IsHeld && b.mayHaveOpenedUnreported() && !b.hasOpened && (b.Command == nil || !b.Command.CanClose)
}

// awaitsOperatorOpen reports a switch that may have carried out an operator's open at the loss.
func (b *border) awaitsOperatorOpen() bool {
	return b.Command != nil && b.Command.IsOperatorOpen && b.mayHaveOpenedUnreported()
}

// listSupplyingTerminals returns the terminals beyond the boundary of zone, up to the nearest switches in contact.
func (e *Estimate) listSupplyingTerminals(zone *lossZone) (terminals []terminal) {
	for _, b := range zone.boundary {
		if b.isOpenThroughoutRecord() {
			continue
		}
		beyond, _ := e.walk(b.getFarSegment(), func(t terminal) bool { return t.index != b.index && t.IsSilent && t.isKnownClosed() })
		for _, s := range beyond {
			terminals = append(terminals, s.terminals...)
		}
	}
	return terminals
}

// hasCoincidentFaultCurrent reports a passage or a trip, in zone or on its supplying side, with which a switch of zone may have tripped at l.
func (e *Estimate) hasCoincidentFaultCurrent(l *loss, zone *lossZone) bool {
	if !containsBorder(zone.members, border.mayHaveTrippedUnreported) {
		return false
	}
	hasFaultCurrent := func(t terminal) bool { return e.hasFaultCurrentAt(t, l, 0) }
	return containsBorder(zone.members, func(b border) bool { return hasFaultCurrent(b.terminal) }) || slices.ContainsFunc(e.listSupplyingTerminals(zone), hasFaultCurrent)
}

// hasFaultCurrentAt reports a passage or a trip at the switch of t that may be simultaneous with l, or precede it by up to maxLead.
func (e *Estimate) hasFaultCurrentAt(t terminal, l *loss, maxLead time.Duration) bool {
	return e.countFaultCurrents(t, l, maxLead) > 0
}

// countFaultCurrents counts the currents of hasFaultCurrentAt. A trip and its passage are one.
func (e *Estimate) countFaultCurrents(t terminal, l *loss, maxLead time.Duration) int {
	tripCount, passageCount := 0, 0
	for index := 1; index < len(t.Events); index++ {
		event := &t.Events[index]
		isTrip := !t.startsRun(index) && !event.Closed && t.Events[index-1].Closed && event.Cause == switchio.CauseProtection
		isPassage := event.Passage != switchio.NoPassage && event.HasSag
		if !isTrip && !isPassage || e.isBeforeBy(e.getLatestCause(t.switchState, event.Time), e.getLossStamp(l), maxLead+timeResolution) ||
			e.isBeforeBy(e.getLossStamp(l), e.getEarliestCause(t.switchState, event.Time), timeResolution) {
			continue
		}
		if isTrip {
			tripCount++
		}
		if isPassage {
			passageCount++
		}
	}
	return max(tripCount, passageCount)
}

func (b border) mayHaveTrippedUnreported() bool {
	return b.device.IsProtective() && b.mayHaveOpenedUnreported()
}

// isManualOpenProved reports that only a person at a switch with no controller explains l.
// A live switch reports no sag, and its indicator may miss, so a fuse is ruled out only by a closed switch that lost voltage with no sag.
func (e *Estimate) isManualOpenProved(l *loss, zone *lossZone) bool {
	return (!containsBorder(zone.members, border.mayHaveTrippedUnreported) || slices.ContainsFunc(zone.members, e.hasNoSag)) && e.isCutByManualSwitch(l, zone)
}

// isCutByManualSwitch reports that every controller on both sides has reported past l, so that only a switch with no controller can have cut the supply.
func (e *Estimate) isCutByManualSwitch(l *loss, zone *lossZone) bool {
	if len(zone.boundary) == 0 || slices.ContainsFunc(zone.boundary, func(b *border) bool { return b.device.Remote }) ||
		containsBorder(zone.members, func(b border) bool { return b.device.Remote && b.mayHaveOpenedUnreported() }) {
		return false
	}
	return !slices.ContainsFunc(e.listSupplyingTerminals(zone), func(t terminal) bool {
		return t.device.Remote && t.mayBeClosed() && !e.isRecordedAround(t.switchState, e.getLossStamp(l))
	})
}

// isRecordedAround reports that the last gap-free run of the events of s begins before a moment, and is complete beyond it.
func (e *Estimate) isRecordedAround(s *switchState, moment eventorder.Stamp) bool {
	if !e.isCompleteBeyond(s, moment) {
		return false
	}
	first, _, _ := s.findRun(len(s.Events) - 1)
	return e.isBefore(e.getLatestCause(s, s.Events[first].Time), moment)
}

