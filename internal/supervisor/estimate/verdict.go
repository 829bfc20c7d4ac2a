package estimate

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/switchio"
)

// Verdict is what the indications allow for a segment. A higher one is more restrictive.
type Verdict uint8

// The verdicts.
const (
	// Clear: no fault here can have been shown, so any switch may energize the segment.
	Clear Verdict = iota
	// Unproved: a fault may have been shown, but not located. A line test may energize the segment.
	Unproved
	// Provisional is Unproved while reports that may clear the segment are awaited.
	Provisional
	// Doubtful is Unproved for a segment at which the indications point, if they contradict each other.
	Doubtful
	// Pending: awaited reports could locate a fault here.
	Pending
	// InZone: fault current entered a zone that holds the segment, and did not leave it.
	InZone
	// Faulted is InZone for a zone with no silent switch in it.
	Faulted
)

var verdictNames = [...]string{"clear", "unproved", "provisional", "doubtful", "pending", "in_zone", "faulted"}

func (v Verdict) String() string { return verdictNames[v] }

// AllowsLineTest reports whether a close with a line test may reach the segment.
func (v Verdict) AllowsLineTest() bool { return v < Pending }

// finding is the verdict from one loss.
type finding struct {
	verdict Verdict
	// awaited lists the switches in contact whose reports could change it.
	awaited []grid.SwitchIndex
	// trippers, unless empty, lists unreported switches of which one must have tripped if a fault was shown.
	trippers []*switchState
	// lacksSupply means that the records leave no supply path, which the report of any switch of the trip may change.
	lacksSupply bool
}

// maxBriefSupplies is how often a segment may be energized into a trip before it needs a line test.
const maxBriefSupplies = 3

// GetVerdict returns the most restrictive verdict of the outages that neither a repair nor a lasting supply has followed.
func (e *Estimate) GetVerdict(segment grid.SegmentIndex) Verdict {
	return e.getVerdictThrough(segment, func(*switchState) bool { return false })
}

// getVerdictThrough is GetVerdict for a supply that reaches segment only through the switches for which isOnPath holds. If one of
// those has tripped, the supply stops there, so a fault that needs such a trip to have been shown is no obstacle.
func (e *Estimate) getVerdictThrough(segment grid.SegmentIndex, isOnPath func(*switchState) bool) Verdict {
	verdict, supplyCount := e.judgeOutages(segment, isOnPath)
	record := e.records.GetSegmentRecord(segment)
	if supplyCount >= maxBriefSupplies || record.RepairedAt < record.LostTestBefore ||
		e.mayHoldLateralFault(segment, isOnPath) {
		return max(verdict, Unproved)
	}
	return verdict
}

// judgeOutages returns the verdict of the indications alone, and how many supplies may have energized a fault in segment.
// A mark only adds suspects: a fault that the marked indicators would locate stays located.
// An added suspect holds a fault only if an indicator is wrong, so a line test may decide it.
func (e *Estimate) judgeOutages(segment grid.SegmentIndex, isOnPath func(*switchState) bool) (Verdict, int) {
	if e.settings.UsesCounts {
		return e.readRestriction(segment, isOnPath)
	}
	verdict, supplyCount := e.judgeLosses(e.getMatchedSegment(segment), isOnPath)
	if !e.hasBadIndicator {
		return verdict, supplyCount
	}
	unmarked, _ := e.getUnmarked().judgeOutages(segment, func(s *switchState) bool { return isOnPath(e.getSwitch(s.index)) })
	if verdict > unmarked && e.hasClearingIndication(e.getSegment(segment)) {
		return unmarked, supplyCount
	}
	if verdict >= InZone && unmarked.AllowsLineTest() {
		return Doubtful, supplyCount
	}
	if unmarked == Pending {
		return Pending, supplyCount // The awaited reports, or their timeout, decide between the cases above and below.
	}
	return max(verdict, unmarked), supplyCount
}

// hasClearingIndication reports that a reported trip ended the latest supply of s, and that
// every closed switch around s has a good indicator that sensed no passage. A fault in s would have drawn current then.
func (e *Estimate) hasClearingIndication(s *segmentState) bool {
	if len(s.losses) < 2 || s.hasInheritedLoss() {
		return false
	}
	latest := s.losses[len(s.losses)-1]
	paths := e.listSupplyPaths(latest)
	return len(paths) == 1 && paths[0][len(paths[0])-1].hasTripped &&
		!slices.ContainsFunc(latest.borders, func(b border) bool { return !b.isFinal || !b.isIndicated() || b.hasTripped || len(b.passages) > 0 })
}

func (e *Estimate) getUnmarked() *Estimate {
	if e.unmarked == nil {
		e.unmarked = e.memory.allocateEstimate(e.Timeline, e.settings, e.records)
		e.unmarked.ignoresMarks = true
	}
	return e.unmarked
}

func (e *Estimate) judgeLosses(s *segmentState, isOnPath func(*switchState) bool) (verdict Verdict, supplyCount int) {
	carried := e.findStandingFinding(s)
	coveredVerdict, hasFirstLoss := Clear, false
	for _, l := range e.listOpenLosses(s) {
		lossVerdict := Clear
		if f := e.judgeLoss(l); f.verdict != Unproved || len(f.trippers) == 0 || slices.ContainsFunc(f.trippers, func(s *switchState) bool { return !isOnPath(s) }) {
			lossVerdict = f.verdict
		}
		if e.isClearedByLateReports(l, carried) {
			lossVerdict, hasFirstLoss = Clear, true
		}
		hasFirstLoss = hasFirstLoss || carried != nil && isFirstLoss(l, carried)
		if e.isCovered(l) {
			coveredVerdict = max(coveredVerdict, lossVerdict)
			continue
		}
		if verdict = max(verdict, lossVerdict); e.mayHaveTrippedOnSupply(l) {
			supplyCount++
		}
	}
	if carried == nil {
		return verdict, supplyCount
	}
	// The remaining events alone may lack the proof that needs those trips. Only indications of a fault override it.
	if coveredVerdict <= Provisional && e.isStoppedByTrippers(carried, isOnPath) {
		return verdict, supplyCount + carried.SupplyCount
	}
	if e.awaitsTripper(s, carried) {
		verdict = max(verdict, Provisional)
	}
	return max(verdict, carried.revise(coveredVerdict, max(verdict, coveredVerdict), hasFirstLoss)), supplyCount + carried.SupplyCount
}

// awaitsTripper reports that one of the Trippers of f has neither reported an outage of s nor been found silent, as after an election.
func (e *Estimate) awaitsTripper(s *segmentState, f *CarriedFinding) bool {
	return slices.ContainsFunc(f.Trippers, func(sw grid.SwitchIndex) bool {
		return slices.ContainsFunc(s.losses, func(l *loss) bool { return !l.isProved && slices.Contains(e.judgeLoss(l).awaited, sw) })
	})
}

// listOpenLosses returns, latest first, the losses of s that no repair, lasting supply or passed line test has followed, and that no carried finding decides.
func (e *Estimate) listOpenLosses(s *segmentState) (open []*loss) {
	repairedPhase := 0
	for _, l := range slices.Backward(s.losses) {
		switch {
		case l.isProved || l.precedesPassedTest() || l.phase != 0 && l.phase < repairedPhase || e.isDecidedByFinding(l):
		case e.isRepaired(l):
			repairedPhase = max(repairedPhase, l.phase)
		default:
			open = e.memory.lossLists.Append(open, l)
		}
	}
	return open
}

// HasOneSupplyLeft reports that segment will need a line test if its next supply ends in a trip too.
func (e *Estimate) HasOneSupplyLeft(segment grid.SegmentIndex) bool {
	if e.settings.UsesCounts {
		return e.records.GetSegmentRecord(segment).Restriction.SupplyCount == maxBriefSupplies-1
	}
	if e.isSource(segment) || len(e.getMatchedSegment(segment).losses) < maxBriefSupplies && e.records.GetSegmentRecord(segment).Carried == nil {
		return false
	}
	_, supplyCount := e.judgeOutages(segment, func(*switchState) bool { return false })
	return supplyCount == maxBriefSupplies-1
}

// mayHaveTrippedOnSupply reports whether the return of supply to the segment of l may have energized a fault that is still there.
// Only a line test, or a supply that outlasts MaxTripTime, rules that out, since protection may be slower than UsualTripTime.
func (e *Estimate) mayHaveTrippedOnSupply(l *loss) bool {
	previous := l.findPrevious()
	return previous != nil && !previous.isProved && !previous.precedesPassedTest() && e.mayBeTrip(l)
}

// ListMissingReports returns the switches in contact whose next report could change the verdict of segment.
func (e *Estimate) ListMissingReports(segment grid.SegmentIndex) (missing []grid.SwitchIndex) {
	if e.settings.UsesCounts {
		return e.records.GetSegmentRecord(segment).Restriction.Awaited
	}
	for _, l := range slices.Backward(e.listOpenLosses(e.getMatchedSegment(segment))) {
		missing = e.appendSightingSensors(append(missing, e.judgeLoss(l).awaited...), l)
	}
	if len(missing) == 0 && e.hasBadIndicator && e.getUnmarked().GetVerdict(segment) == Pending {
		return e.getUnmarked().ListMissingReports(segment)
	}
	return missing
}

// appendSightingSensors appends to sensors the switches in contact whose records end before a sighted open
// beside l, if no switch has observed l. One later status without an event proves that l never happened.
func (e *Estimate) appendSightingSensors(sensors []grid.SwitchIndex, l *loss) []grid.SwitchIndex {
	if l.origin != nil {
		return sensors
	}
	for _, sensor := range l.segment.terminals {
		if !sensor.IsSilent && len(sensor.Events) > 0 && slices.ContainsFunc(l.segment.terminals, func(t terminal) bool {
			return t.Sighting != nil && !t.Sighting.IsClosed && !e.isCompleteBeyond(sensor.switchState, getLogStamp(t.Sighting.LogTime))
		}) {
			sensors = append(sensors, sensor.index)
		}
	}
	return sensors
}

// isRepaired reports a repair that provably followed the start of any fault that caused l.
func (e *Estimate) isRepaired(l *loss) bool {
	repairedAt := e.records.GetSegmentRecord(l.segment.index).RepairedAt
	if repairedAt == 0 || e.isBeforeBy(e.getLossStamp(l), getLogStamp(repairedAt), -e.settings.MinTripTime) {
		return repairedAt != 0
	}
	if e.isBeforeBy(getLogStamp(repairedAt), e.getLossStamp(l), e.settings.MinTripTime+timeResolution) {
		return false // This saves the full search for a fault that has recurred.
	}
	e.collectTrip(l) // The search sees only the segments that have been read, and any switch of the trip may date it.
	delay, isBounded := e.clocks.GetMinDelay(e.getLossStamp(l), getLogStamp(repairedAt))
	return isBounded && delay >= -e.settings.MinTripTime
}

func (e *Estimate) judgeLoss(l *loss) *finding {
	if l.finding != nil {
		return l.finding
	}
	l.finding = &finding{}
	if !e.mayBeShown(l) {
		return l.finding
	}
	if slices.ContainsFunc(l.borders, func(b border) bool { return e.hasIsolatedUnreported(l, &b) }) {
		l.finding.verdict = InZone
		return l.finding
	}
	node, ownBoundary := e.collectZone(l, func(b *border) bool { return !b.device.Remote })
	own := e.countPassages(ownBoundary)
	zone, boundary := e.collectZone(l, isUnindicated)
	awaitedZone := zone
	if l.finding.lacksSupply {
		awaitedZone, _ = e.collectTrip(l)
	}
	for _, member := range awaitedZone {
		for _, b := range member.borders {
			if b.conducts && !b.IsSilent && (!b.isReported && (member.phase == 0 || b.getLastPhase() < member.phase) || b.isReported && b.isUnmatched || b.mayHaveTrippedEarlier(member)) {
				l.finding.awaited = append(l.finding.awaited, b.index)
			}
		}
	}
	isAwaited := containsBorder(zone, func(b border) bool { return !b.isReported && slices.Contains(l.finding.awaited, b.index) })
	flow := e.countPassages(boundary)
	// A zone that a silent switch cut off at a sag holds the fault for which that switch tripped.
	hasEnded := flow.hasEnded() || flow.entryCount == 0 && flow.exitCount == 0 && e.isCutByUnseenTrip(l, boundary)
	isTraversed := e.isTraversed(l, zone, boundary)
	mayBeLocated := (flow.entryCount > 0 || flow.isPartial) && !isTraversed || e.hasEarlierEntry(zone, boundary)
	switch {
	case hasEnded && (l.isOutlasted || !isAwaited && e.isContradicted(l)):
		l.finding.verdict = Doubtful
	case own.hasEnded() && len(zone) == len(node) && !isAwaited:
		l.finding.verdict = Faulted
	case mayBeLocated && isAwaited:
		l.finding.verdict = Pending
	case hasEnded:
		l.finding.verdict = InZone
	case mayBeLocated && slices.ContainsFunc(ownBoundary, isOverdue):
		l.finding.verdict = Pending
	case slices.ContainsFunc(l.borders, func(b border) bool { return b.isProvedWrong() && !b.leadsInto(node) }) && (!e.mayHaveLoop(l) || hasOnlyExits(ownBoundary)):
	case (flow.hasLeft() || flow.isAbsent()) && lacksOnlyMarkedIndications(zone):
		// Good indicators show that the current passed on, or never entered. The estimate without the marks covers a shown fault.
	case len(l.finding.awaited) > 0:
		l.finding.verdict = Provisional
	default:
		l.finding.verdict = Unproved
	}
	return l.finding
}

// lacksOnlyMarkedIndications reports that a switch of zone has an indicator marked bad, and that every one that can report or trip has reported in full.
func lacksOnlyMarkedIndications(zone []*loss) bool {
	return containsBorder(zone, func(b border) bool { return b.HasBadIndicator && b.conducts }) &&
		!containsBorder(zone, func(b border) bool { return !b.isFinal && !isJoint(&b) && (b.conducts || b.device.Remote) })
}

// hasIsolatedUnreported reports that the switch of b opened under its grant in the outage of l, whose start it can no longer
// report. The controllers had then located a fault on one of its sides, and nothing shows that it was the other one.
func (e *Estimate) hasIsolatedUnreported(l *loss, b *border) bool {
	if l.phase == 0 || b.isReported || e.isCovered(l) {
		return false
	}
	for index, event := range b.Events {
		if event.Closed || event.Cause != switchio.CauseGrant || b.getPhase(index) != l.phase || index > 0 && !b.Events[index-1].Closed {
			continue
		}
		if e.isSource(b.getFarSegment()) {
			return true
		}
		far := e.getMatchedSegment(b.getFarSegment())
		isUnenclosed := func(s *segmentState) bool {
			return slices.ContainsFunc(s.terminals, func(t terminal) bool { return !t.IsSilent && t.isKnownClosed() })
		}
		carried := e.records.GetSegmentRecord(far.index).Carried
		return (carried == nil || carried.Verdict < InZone) && (!isUnenclosed(l.segment) || isUnenclosed(far))
	}
	return false
}

// hasOnlyExits reports that every switch of boundary has reported in full, that one has flagged an exit, and that none has flagged an entry since its last loss.
// No second supply of a loop can then have shown a fault inside.
func hasOnlyExits(boundary []*border) bool {
	return slices.ContainsFunc(boundary, func(b *border) bool { return len(b.passages) > 0 }) && !slices.ContainsFunc(boundary, func(b *border) bool {
		return !b.isFinal || b.HasBadIndicator || b.isLastEntry() || len(b.reversed) > 0
	})
}

// leadsInto reports that the other side of the switch of b belongs to zone.
func (b border) leadsInto(zone []*loss) bool {
	return slices.ContainsFunc(zone, func(member *loss) bool { return member.segment.index == b.getFarSegment() })
}

// isOverdue reports a switch whose report is missing, and whose link may yet prove to work.
func isOverdue(b *border) bool { return !b.isReported && b.IsSilent && !b.IsUnreachable }

// isCutByUnseenTrip reports that no switch on the boundary of the zone of l saw its supply cut, and that one there has been
// inferred to have tripped. One that bounds a part with l and an observed loss counts too, since the zone may extend past it into unmeasured segments.
func (e *Estimate) isCutByUnseenTrip(l *loss, boundary []*border) bool {
	hasTripped := func(b *border) bool {
		return !b.isIndicated() && b.Sighting != nil && b.Sighting.HasTripped
	}
	part, partBoundary := e.collectZone(l, func(b *border) bool { return isUnindicated(b) && !hasTripped(b) })
	isObserved := slices.ContainsFunc(part, func(member *loss) bool { return member.phase != 0 })
	return (slices.ContainsFunc(boundary, hasTripped) || isObserved && slices.ContainsFunc(partBoundary, hasTripped)) &&
		!slices.ContainsFunc(boundary, func(b *border) bool { return b.hasCutSupply })
}
