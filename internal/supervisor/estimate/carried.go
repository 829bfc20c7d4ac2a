package estimate

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/eventorder"
)

// CarriedFinding is the verdict on a segment's outages at the time when some of their events were dropped. The remaining
// events alone could both forget a fault and invent one, so the finding replaces them until the segment's own repair or lasting supply.
type CarriedFinding struct {
	Verdict Verdict
	// It covers the outages up to LastOutage. Those before FirstOutage were over. If FirstOutage
	// is 0, the numbers are unknown, and it covers the outages that precede a switch's record.
	FirstOutage, LastOutage uint32
	// SupplyCount is how many supplies may have energized a fault.
	SupplyCount int
	// CanRise and CanClear mean that reports were missing, which may yet raise the verdict, or prove the segment clear.
	CanRise, CanClear bool
	// HasNoTrip means that the segment is unmeasured, and that no indication of a trip supports its verdict.
	HasNoTrip bool
	// Trippers, unless empty, lists the silent switches of which one must have tripped if an Unproved fault was shown.
	Trippers []grid.SwitchIndex
	// PartialCount belongs to the loss of FirstOutage, before any of its events were dropped.
	PartialCount
	// LogTime follows the start of every covered outage.
	LogTime time.Duration
}

func getOutageNumber(deadPhase int) uint32 { return uint32(deadPhase+1) / 2 }

func getDeadPhase(outageNumber uint32) int { return 2*int(outageNumber) - 1 }

// revise returns the verdict of the finding, given those that the remaining events yield for the covered
// losses and for all. hasFirstLoss means that the events reach back to the start of its first outage.
func (f *CarriedFinding) revise(covered, all Verdict, hasFirstLoss bool) Verdict {
	verdict := f.Verdict
	switch {
	case f.CanClear && hasFirstLoss && all == Clear:
		return Clear
	case verdict == Pending && all != Pending && all != Provisional:
		verdict = InZone // The dropped events may have been the ones that locate it.
	}
	if f.CanRise {
		return max(verdict, covered)
	}
	return verdict
}

// findStandingFinding returns the carried finding of s, unless a repair or a lasting supply has ended it.
func (e *Estimate) findStandingFinding(s *segmentState) *CarriedFinding {
	record := e.records.GetSegmentRecord(s.index)
	f := record.Carried
	if f == nil || record.RepairedAt != 0 && record.RepairedAt >= f.LogTime {
		return nil
	}
	if f.FirstOutage != 0 && max(s.provedPhase, s.testedPhase) > getDeadPhase(max(f.FirstOutage, f.LastOutage)) {
		return nil
	}
	// An inherited loss may never have happened.
	if s.provedPhase != unmeasured && s.provedPhase >= s.firstPhase && e.isBefore(getLogStamp(f.LogTime), e.getPhaseStart(s, s.provedPhase+1)) {
		return nil
	}
	if e.sharesLastingSupply(s, getLogStamp(f.LogTime)) {
		return nil
	}
	// The report may have arrived just before the finding was logged.
	if e.isLastOutageRepaired(s, f) {
		return nil
	}
	return f
}

// isLastOutageRepaired reports that f rests on numbered outages of s, and that a repair followed the last of them.
func (e *Estimate) isLastOutageRepaired(s *segmentState, f *CarriedFinding) bool {
	return f.FirstOutage != 0 && f.FirstOutage <= f.LastOutage && !s.hasInheritedLoss() &&
		slices.ContainsFunc(s.losses, func(l *loss) bool { return l.phase == getDeadPhase(f.LastOutage) && e.isRepaired(l) })
}

// isCovered reports that l was known when the finding of its segment was carried.
func (e *Estimate) isCovered(l *loss) bool {
	f := e.records.GetSegmentRecord(l.segment.index).Carried
	switch {
	case f == nil || l.origin == nil:
		return false
	case f.FirstOutage == 0:
		return l.precedesRecord()
	case l.phase != 0:
		return getOutageNumber(l.phase) <= f.LastOutage
	}
	// A whole section is carried at once.
	wasCarried := func(observed *loss) bool {
		own := e.records.GetSegmentRecord(observed.segment.index).Carried
		return observed.phase != 0 && own != nil && own.LogTime <= f.LogTime && e.isCovered(observed)
	}
	if !l.origin.isProved || l.isProved || l.segment.phase != unmeasured || !e.isBefore(e.getLossStamp(l), getLogStamp(f.LogTime)) {
		return wasCarried(l.origin)
	}
	// The finding of the origin has ended with its outage, so a segment of the same trip that is still dead stands in.
	trip, _ := e.collectTrip(l)
	return wasCarried(l.origin) || slices.ContainsFunc(trip, wasCarried)
}

// wasClearedByRemovedSensor reports that s is unmeasured, and has a finding from after moment that clears a measured outage.
func (e *Estimate) wasClearedByRemovedSensor(s *segmentState, moment eventorder.Stamp) bool {
	f := e.records.GetSegmentRecord(s.index).Carried
	return s.phase == unmeasured && f != nil && f.Verdict == Clear && f.FirstOutage != 0 && f.FirstOutage <= f.LastOutage &&
		e.isBeforeBy(moment, getLogStamp(f.LogTime), timeResolution)
}

// isDecidedByFinding reports a covered loss whose remaining events can change nothing.
func (e *Estimate) isDecidedByFinding(l *loss) bool {
	if !e.isCovered(l) {
		return false
	}
	f := e.findStandingFinding(l.segment)
	return f == nil || !f.CanRise && !f.CanClear || l.phase != 0 && getOutageNumber(l.phase) < f.FirstOutage
}

// isFirstLoss reports that l begins the first outage of f, and that a record reaches back to before it.
// An inherited loss has no number, so it may be another one than that on which f rests.
func isFirstLoss(l *loss, f *CarriedFinding) bool {
	phase := getDeadPhase(f.FirstOutage)
	return l.segment.firstPhase < phase && l.phase == phase
}

// ListDependentSegments returns the segments whose verdicts may rest on the events of the switches around seeds.
func (e *Estimate) ListDependentSegments(seeds []grid.SegmentIndex) (segments []grid.SegmentIndex) {
	isListed, isVisited := map[grid.SegmentIndex]bool{}, map[*loss]bool{}
	addSection := func(segment grid.SegmentIndex) {
		for _, member := range e.getMatchedSegment(segment).section {
			if !isListed[member.index] {
				isListed[member.index], segments = true, append(segments, member.index)
			}
		}
	}
	for _, seed := range seeds {
		if e.isSource(seed) {
			continue
		}
		addSection(seed)
		for _, l := range e.getMatchedSegment(seed).losses {
			if isVisited[l] {
				continue
			}
			trip, _ := e.collectTrip(l)
			for _, member := range trip {
				if isVisited[member] = true; !isListed[member.segment.index] {
					addSection(member.segment.index)
				}
			}
		}
	}
	return segments
}

// CarryFinding returns the finding that keeps the verdict of segment if any events are dropped at the log time now, or nil if it needs none.
func (e *Estimate) CarryFinding(segment grid.SegmentIndex, now time.Duration) *CarriedFinding {
	s := e.getMatchedSegment(segment)
	standing, open := e.findStandingFinding(s), e.listOpenLosses(s)
	if standing == nil && !slices.ContainsFunc(s.losses, func(l *loss) bool { return !l.isProved }) {
		return nil
	}
	f := &CarriedFinding{LastOutage: getOutageNumber(s.phase), LogTime: now}
	f.FirstOutage = f.LastOutage + 1
	if f.Verdict, f.SupplyCount = e.judgeCarriedOutages(segment); f.Verdict == Unproved {
		f.Trippers = e.listTrippers(segment)
	}
	// Late reports can complete only the count of the first outage, so the earlier ones that are finally clear are left out.
	if len(open) > 1 && open[0].phase != 0 && !e.hasBadIndicator && e.lacksReports(open[0], f.Verdict) &&
		!slices.ContainsFunc(open[1:], func(l *loss) bool { return e.judgeLoss(l).verdict != Clear || e.lacksReports(l, f.Verdict) }) {
		open = open[:1]
	}
	for _, l := range open {
		if l.phase != 0 {
			f.FirstOutage = min(f.FirstOutage, getOutageNumber(l.phase))
		}
		f.CanRise = f.CanRise || e.lacksReports(l, f.Verdict)
	}
	f.HasNoTrip = s.phase == unmeasured && !e.hasIndicatedTrip(s)
	if f.CanClear = f.CanRise; standing == nil {
		if len(open) == 1 {
			f.PartialCount = e.countReportedPassages(open[0])
		}
		return f
	}
	f.CanClear = f.CanClear && (standing.CanClear || standing.Verdict == Clear)
	if standing.FirstOutage != 0 {
		f.FirstOutage, f.LastOutage = min(f.FirstOutage, standing.FirstOutage), max(f.LastOutage, standing.LastOutage)
	} else if isDeadPhase(s.phase) && len(open) > 0 { // A number would let an earlier repair report end it.
		f.FirstOutage = min(f.FirstOutage, f.LastOutage)
	} else {
		f.FirstOutage = 0
	}
	if !slices.ContainsFunc(s.losses, func(l *loss) bool { return !l.isProved && !e.isCovered(l) }) {
		f.LogTime = standing.LogTime
	}
	if e.isLastOutageRepaired(s, f) { // That repair has not ended the standing finding, so it may not end its successor.
		f.FirstOutage = f.LastOutage + 1
	}
	if f.FirstOutage == standing.FirstOutage && f.LastOutage == standing.LastOutage && (s.phase != unmeasured || f.LogTime == standing.LogTime) {
		f.PartialCount = standing.PartialCount
	}
	return f
}

// NeedsUnprovedFinding reports that a loss which only a sighting implies makes segment a suspect, and that no standing finding has a verdict above Unproved.
func (e *Estimate) NeedsUnprovedFinding(segment grid.SegmentIndex) bool {
	s := e.getMatchedSegment(segment)
	f := e.findStandingFinding(s)
	return (f == nil || f.Verdict <= Unproved) &&
		slices.ContainsFunc(e.listOpenLosses(s), func(l *loss) bool { return l.origin == nil && e.judgeLoss(l).verdict != Clear })
}

// GetCarriedVerdict returns the Verdict that CarryFinding would give segment.
func (e *Estimate) GetCarriedVerdict(segment grid.SegmentIndex) Verdict {
	verdict, _ := e.judgeCarriedOutages(segment)
	return verdict
}

func (e *Estimate) judgeCarriedOutages(segment grid.SegmentIndex) (verdict Verdict, supplyCount int) {
	if verdict, supplyCount = e.judgeOutages(segment, func(*switchState) bool { return false }); verdict == Provisional {
		verdict = Unproved
	}
	return verdict, supplyCount
}

// listTrippers returns the switches through all of which a supply must pass for segment to be clear, or nil if no such supply clears it.
func (e *Estimate) listTrippers(segment grid.SegmentIndex) (trippers []grid.SwitchIndex) {
	if verdict, _ := e.judgeOutages(segment, func(s *switchState) bool { trippers = append(trippers, s.index); return true }); verdict != Clear {
		return nil
	}
	slices.Sort(trippers)
	return slices.Compact(trippers)
}

// isStoppedByTrippers reports that a supply through the switches for which isOnPath holds cannot reach the fault of f, since each of its Trippers would still be open.
func (e *Estimate) isStoppedByTrippers(f *CarriedFinding, isOnPath func(*switchState) bool) bool {
	return f.Verdict == Unproved && len(f.Trippers) > 0 && !slices.ContainsFunc(f.Trippers, func(sw grid.SwitchIndex) bool {
		s := e.getSwitch(sw)
		return !s.staysOpenAfterTrip() || countMatches(s.Events, isClosedEvent) < len(s.Events) || e.mayHaveClosedSince(s, getLogStamp(f.LogTime)) || !isOnPath(s)
	})
}

// lacksReports reports that a switch around the zone of l may yet report on it, or that the verdict depends on the way of the next supply.
// An unmeasured segment never reports, so once the others have cleared it, only a loss of their events could raise its verdict.
func (e *Estimate) lacksReports(l *loss, verdict Verdict) bool {
	isClearedByOthers := verdict == Clear && l.segment.phase == unmeasured && l.origin != nil
	return l.phase == 0 && !isClearedByOthers || len(e.judgeLoss(l).trippers) > 0 || len(e.listUnreportedBorders(l)) > 0
}

// listUnreportedBorders returns the borders of the zone of l whose switches may yet report on it.
func (e *Estimate) listUnreportedBorders(l *loss) (unreported []border) {
	zone, _ := e.collectZone(l, isUnindicated)
	for _, member := range zone {
		for _, b := range member.borders {
			if b.device.Remote && !b.isFinal && (member.phase == 0 || b.isReported || b.getLastPhase() < member.phase) {
				unreported = append(unreported, b)
			}
		}
	}
	return unreported
}

// MayGainReports reports whether a controller may yet report on an open outage of segment.
func (e *Estimate) MayGainReports(segment grid.SegmentIndex) bool {
	return slices.ContainsFunc(e.listOpenLosses(e.getMatchedSegment(segment)), func(l *loss) bool { return len(e.listUnreportedBorders(l)) > 0 })
}

// MayShareFault reports whether a dead segment may hold the fault of a trip of other, if an unreported close had joined the two.
func (e *Estimate) MayShareFault(segment, other grid.SegmentIndex) bool {
	s, losses, repairedAt := e.getMatchedSegment(segment), e.getMatchedSegment(other).losses, e.records.GetSegmentRecord(segment).RepairedAt
	return len(losses) == 0 || slices.ContainsFunc(losses, func(l *loss) bool {
		return !l.isProved && !e.wasDeadThrough(s, e.getLossStamp(l)) && (repairedAt == 0 || !e.isBefore(e.getLossStamp(l), getLogStamp(repairedAt)))
	})
}
