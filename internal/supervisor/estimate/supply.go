package estimate

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
)

type supplyState uint8

const (
	supplyUndecided supplyState = iota
	supplyDead
	supplyLive
)

// IsDead reports that segment has no supply, as far as the newest observations tell. It guides
// planning and the operators. No verdict depends on it.
func (e *Estimate) IsDead(segment grid.SegmentIndex) bool {
	if e.isSource(segment) {
		return false
	}
	if e.settings.Laterals.Contains(segment) {
		return e.isLateralDead(segment)
	}
	s := e.getMatchedSegment(segment)
	if s.supply == supplyUndecided {
		e.spreadSupply(s.section)
	}
	return s.supply == supplyDead
}

// ListSection returns the segments whose observations bear on whether segment is dead. It matches no losses.
func (e *Estimate) ListSection(segment grid.SegmentIndex) []grid.SegmentIndex {
	section, _ := e.walk(segment, e.mayJoin)
	return listIndexes(section)
}

// hasInheritedLoss reports that the segment's own records may be out of date.
func (s *segmentState) hasInheritedLoss() bool {
	return len(s.losses) > 0 && s.losses[len(s.losses)-1].phase == 0
}

// isMeasuredLive reports that the segment's records end live, and that nothing suggests a later loss.
func (s *segmentState) isMeasuredLive() bool { return isLivePhase(s.phase) && !s.hasInheritedLoss() }

// spreadSupply decides the supply of a section. It spreads from the sources and the segments that are measured live
// to those whose own observations are missing or older.
func (e *Estimate) spreadSupply(section []*segmentState) {
	// witness is the measured segment from which the supply has spread, or nil for a source.
	// An unmeasured suspect stays dead until its repair report, but passes on the supply of a marked close.
	type front struct {
		segment, witness *segmentState
		isBehindSuspect  bool
	}
	var fronts []front
	for _, s := range section {
		s.supply = supplyDead
		if s.isMeasuredLive() && !e.hasFaultAfterRecords(s) {
			s.supply, fronts = supplyLive, append(fronts, front{segment: s, witness: s})
		} else if !isDeadPhase(s.phase) && slices.ContainsFunc(s.terminals, func(t terminal) bool { return t.isKnownClosed() && e.isSource(t.getFarSegment()) }) {
			s.supply, fronts = supplyLive, append(fronts, front{segment: s})
		}
	}
	for next := 0; next < len(fronts); next++ {
		witness := fronts[next].witness
		for _, t := range fronts[next].segment.terminals {
			if !t.passesSupply() || e.isSource(t.getFarSegment()) {
				continue
			}
			far := e.getSegment(t.getFarSegment())
			// Behind a suspect the supply is unproved, so it ends no fault or failed test. The log keeps a verdict for which IsUnprovedBehindMark holds.
			isBehindSuspect := fronts[next].isBehindSuspect
			switch {
			case far.supply != supplyDead:
			case e.receivesSupply(far, t, witness) && (!isBehindSuspect || far.phase == unmeasured && len(e.records.ListTests(far.index)) == 0 && e.GetVerdict(far.index) <= Unproved):
				far.supply, fronts = supplyLive, append(fronts, front{far, witness, isBehindSuspect})
			case (far.phase == unmeasured || !far.hasSensor()) && !t.device.Remote && !t.device.IsProtective() && (t.Sighting != nil || isBehindSuspect) &&
				(e.GetVerdict(far.index) >= Doubtful || e.hasFailedTestBehindMark(far)) && !slices.ContainsFunc(fronts, func(f front) bool { return f.segment == far }):
				fronts = append(fronts, front{far, witness, true})
			}
		}
	}
}

// hasFaultAfterRecords reports that no switch of s is in contact, that their records do not show the end of its fault,
// and, unless the fault is located, that a switch with no controller borders s, or has a sighting beside a joined segment that has no sensor either.
func (e *Estimate) hasFaultAfterRecords(s *segmentState) bool {
	if s.hasSensor() {
		return false
	}
	if e.HasLocatedFinding(s.index) {
		return true
	}
	unsensed, _ := e.walk(s.index, func(t terminal) bool {
		return t.isKnownClosed() && !e.isSource(t.getFarSegment()) && !e.getSegment(t.getFarSegment()).hasSensor()
	})
	if !slices.ContainsFunc(unsensed, func(member *segmentState) bool {
		return slices.ContainsFunc(member.terminals, func(t terminal) bool { return !t.device.Remote && (member == s || t.Sighting != nil) })
	}) {
		return false
	}
	return e.getLoggedVerdict(s) >= Doubtful || e.hasFailedTestBehindMark(s)
}

// receivesSupply reports that the closed switch of t has probably passed to far the supply that witness measures.
func (e *Estimate) receivesSupply(far *segmentState, t terminal, witness *segmentState) bool {
	if e.getLoggedVerdict(far) >= Doubtful && (t.IsSilent && t.canInterrupt() || far.phase == unmeasured || !t.device.Remote && !far.hasSensor()) {
		return false // The loss that the fault caused may have been dropped, and a closed mark may precede its close.
	}
	if !isDeadPhase(far.phase) && e.HasLocatedFinding(far.index) || e.hasFailedTestBehindMark(far) || witness != nil && !witness.hasSensor() && e.hasFaultAfterRecords(far) {
		return false
	}
	if !t.device.Remote && t.Sighting != nil && e.hasUnsensedFault(far) {
		return false // A closed mark may precede its close.
	}
	hasReturned := witness != nil && len(witness.losses) > 0
	if !isDeadPhase(far.phase) && (!hasReturned || !far.hasInheritedLoss() || far.losses[len(far.losses)-1].isProved) {
		return true
	}
	if !hasReturned || t.Command != nil || e.isKnownBeyond(far, e.getPhaseStart(witness, witness.phase)) {
		return false
	}
	if t.IsSilent && t.device.Remote && slices.ContainsFunc(far.terminals, func(other terminal) bool { return !other.IsSilent }) {
		return false // The switch may have opened, and the segment's own report will tell.
	}
	// A segment that may hold a fault has been cut off, and so has one that lost voltage by itself, until a later closed mark.
	lastLoss := far.losses[len(far.losses)-1]
	last := lastLoss.findBorder(t.index)
	isReconnected := far.phase == unmeasured && !t.device.Remote && !t.MayHaveTripped && t.Sighting != nil &&
		e.isBeforeBy(e.getLossStamp(lastLoss), getLogStamp(t.Sighting.LogTime), inferenceMargin)
	return (!last.conducts || e.getFarLoss(last) != nil || isReconnected || e.hasSupplyFollowedThrough(lastLoss, true)) && e.GetVerdict(far.index) < Doubtful
}

// hasUnsensedFault reports that s has no sensor, and that the indications of an observed trip place a fault in it, or may yet.
// A finding decides for the trips before it, except those whose late reports may raise it.
func (e *Estimate) hasUnsensedFault(s *segmentState) bool {
	if e.settings.UsesCounts {
		return !s.hasSensor() && e.GetCarriedVerdict(s.index) >= Doubtful
	}
	f := e.records.GetSegmentRecord(s.index).Carried
	return !s.hasSensor() && slices.ContainsFunc(e.listOpenLosses(s), func(l *loss) bool {
		return l.origin != nil && (f == nil || f.Verdict == Unproved && f.CanRise && !e.isCovered(l) || !e.isBefore(e.getLossStamp(l), getLogStamp(f.LogTime))) &&
			e.judgeLoss(l).verdict >= Doubtful && e.getLossZone(l.origin, map[*loss]*lossZone{}).hasTrip
	})
}

// hasSupplyFollowed reports that the segment of l, which nothing measures, has had supply since l by the marked positions of its switches.
func (e *Estimate) hasSupplyFollowed(l *loss) bool { return e.hasSupplyFollowedThrough(l, false) }

// hasSupplyFollowedThrough is hasSupplyFollowed. With includesCandidates, a fuse that may have tripped counts as
// closed.
func (e *Estimate) hasSupplyFollowedThrough(l *loss, includesCandidates bool) bool {
	if l.segment.phase != unmeasured {
		return false
	}
	var joints []*switchState
	joined, isSupplied := e.walk(l.segment.index, func(t terminal) bool {
		isMarkedClosed := !t.device.Remote && t.isKnownClosed() && (includesCandidates || !t.MayHaveTripped) &&
			!e.IsMeasured(t.device.Segments[t.side])
		if isMarkedClosed {
			joints = append(joints, t.switchState)
		}
		return isMarkedClosed
	})
	return isSupplied || slices.ContainsFunc(joined, func(s *segmentState) bool {
		livePhase := s.phase &^ 1
		if s.phase == unmeasured || livePhase < s.firstPhase {
			return false
		}
		liveUntil := e.getPhaseStart(s, livePhase+1)
		return e.isBeforeBy(e.getLossStamp(l), liveUntil, inferenceMargin) && e.followsLastCloses(joints, liveUntil)
	})
}

// Outage is an ended outage of a segment.
type Outage struct {
	Number uint32
	// MaxDuration bounds its length, if IsBounded is set.
	MaxDuration time.Duration
	IsBounded   bool
	// MinAge is a lower bound on the time since the supply returned.
	MinAge time.Duration
	// Age is the best estimate of that time, which includes the delay of the reports.
	Age time.Duration
}

// ListOutages returns the ended outages of segment that its switches have recorded, from the number after `after`.
func (e *Estimate) ListOutages(segment grid.SegmentIndex, after uint32) (outages []Outage) {
	s := e.getSegment(segment)
	for phase := max(s.firstPhase|1, 2*int(after)+1); phase < s.phase; phase += 2 {
		outage := Outage{Number: uint32(phase+1) / 2}
		for _, t := range s.terminals {
			returned := t.findPhaseStart(phase + 1)
			if returned < 0 {
				continue
			}
			age := t.CompleteUntil - t.Events[returned].Time - timeResolution
			outage.MinAge = max(outage.MinAge, age-fieldlink.GetMaxDrift(age))
			if lost := t.findPhaseStart(phase); lost >= 0 {
				outage.MaxDuration, outage.IsBounded = e.boundDuration(t.Events[returned].Time-t.Events[lost].Time), true
			}
		}
		if outage.Age = estimatePhaseAge(s, phase+1); !outage.IsBounded {
			delay, isBounded := e.getClocks().GetMinDelay(e.getPhaseStart(s, phase+1), e.getPhaseStart(s, phase))
			outage.MaxDuration, outage.IsBounded = -delay, isBounded
		}
		outages = append(outages, outage)
	}
	return outages
}

// EstimateDeadTime returns the best estimate of the age of the outage in which the records of segment end, or 0.
func (e *Estimate) EstimateDeadTime(segment grid.SegmentIndex) time.Duration {
	if s := e.getSegment(segment); isDeadPhase(s.phase) {
		return estimatePhaseAge(s, s.phase)
	}
	return 0
}

// estimatePhaseAge returns the time since a phase of s began, or 0 if no switch has recorded that.
// It prefers the upper bound, whose error is the delay of the fastest downlink message, and not that of the last report.
func estimatePhaseAge(s *segmentState, phase int) time.Duration {
	var minAge, maxAge time.Duration
	for _, t := range s.terminals {
		if start := t.findPhaseStart(phase); start >= 0 {
			age := t.CompleteUntil - t.Events[start].Time
			if minAge = max(minAge, age-fieldlink.GetMaxDrift(age)); t.HasAge && (maxAge == 0 || age+t.ExpectedAge < maxAge) {
				maxAge = age + t.ExpectedAge
			}
		}
	}
	return max(minAge, maxAge)
}

// boundDuration returns the most real time from a change to a moment that followed its sensing by `elapsed` on the cabinet clock.
func (e *Estimate) boundDuration(elapsed time.Duration) time.Duration {
	return elapsed + fieldlink.GetMaxDrift(elapsed) + e.settings.SenseTime
}

// GetDeadTime returns an upper bound on how long a dead segment has been so, or false if there is none.
func (e *Estimate) GetDeadTime(segment grid.SegmentIndex) (time.Duration, bool) {
	if e.hasOwnOutage(segment) {
		return 0, false
	}
	s := e.getMatchedSegment(e.settings.Laterals.GetAnchor(segment))
	// An inherited loss may have been the first, if the supply between them did not reach the segment.
	index := slices.IndexFunc(s.losses, func(l *loss) bool { return l.phase == s.phase || l.phase == 0 && !l.isProved })
	if index < 0 {
		return 0, false
	}
	first, best, isBounded := s.losses[index], time.Duration(0), false
	if origin := first.origin; origin != nil {
		for _, t := range origin.segment.terminals {
			if lost := t.findPhaseStart(origin.phase); lost >= 0 && t.HasAge {
				if bound := e.boundDuration(t.CompleteUntil-t.Events[lost].Time) + t.Age; !isBounded || bound < best {
					best, isBounded = bound, true
				}
			}
		}
	}
	if isBounded {
		return best, true
	}
	lostAt := e.getLossStamp(first)
	delay, isBounded := e.getClocks().GetMinDelay(e.present, lostAt)
	return -delay, isBounded
}

// IsSettled reports that segment has had supply for longer than a trip takes, so that its earlier events no longer matter.
func (e *Estimate) IsSettled(segment grid.SegmentIndex) bool {
	return e.isSource(segment) || !e.IsDead(segment) && !slices.ContainsFunc(e.getSegment(segment).losses, func(l *loss) bool { return !l.isProved })
}

// IsCurrent reports that the record of sw shows the latest phase that any switch has recorded for segment, one of its sides.
func (e *Estimate) IsCurrent(sw grid.SwitchIndex, segment grid.SegmentIndex) bool {
	s := e.getSwitch(sw)
	return e.isSource(segment) || terminal{s, s.device.SideOf(segment)}.getLastPhase() == e.getSegment(segment).phase
}

// ListTripSegments returns the segments that lost voltage together with segment at its latest loss.
func (e *Estimate) ListTripSegments(segment grid.SegmentIndex) (segments []grid.SegmentIndex) {
	if losses := e.getMatchedSegment(segment).losses; len(losses) > 0 {
		trip, _ := e.collectTrip(losses[len(losses)-1])
		for _, member := range trip {
			segments = append(segments, member.segment.index)
		}
	}
	return segments
}

// IsMeasured reports that some switch of segment has a record.
func (e *Estimate) IsMeasured(segment grid.SegmentIndex) bool {
	return !e.settings.Laterals.Contains(segment) && e.getSegment(segment).phase != unmeasured
}

// IsMeasuredLive reports that the switches of segment show it live, and that nothing suggests a later loss.
func (e *Estimate) IsMeasuredLive(segment grid.SegmentIndex) bool {
	return e.getMatchedSegment(segment).isMeasuredLive()
}

// IsSensed reports that some switch of segment has a record, and that one is in contact.
func (e *Estimate) IsSensed(segment grid.SegmentIndex) bool {
	return e.IsMeasured(segment) && e.getSegment(segment).hasSensor()
}

// IsSensedLive is IsMeasuredLive for a segment with a switch in contact. The record of a silent switch stays live during an outage.
func (e *Estimate) IsSensedLive(segment grid.SegmentIndex) bool {
	return e.IsSensed(segment) && e.IsMeasuredLive(segment)
}

// HasLocatedFinding reports that a standing finding places a fault in segment.
func (e *Estimate) HasLocatedFinding(segment grid.SegmentIndex) bool {
	return e.getLoggedVerdict(e.getMatchedSegment(segment)) >= InZone
}

// HasReportedSupply reports that controllers in contact show segment live, or, if it is unmeasured,
// all that unmoved joints connect to it. Their reports must be newer than any finding that places a fault in segment.
func (e *Estimate) HasReportedSupply(segment grid.SegmentIndex) bool {
	s := e.getMatchedSegment(segment)
	sensors := []*segmentState{s}
	if s.phase == unmeasured {
		sensors = e.listJoinedSensors(s, terminal.isUnmovedJoint)
	}
	return slices.ContainsFunc(sensors, func(sensor *segmentState) bool { return e.IsSensedLive(sensor.index) }) && !e.HasLocatedFinding(s.index)
}

// misalignmentMargin is how long after a change a switch must still lack it to count as misaligned.
const misalignmentMargin = time.Second

// IsMisaligned reports that the outage numbers of sw have fallen behind its neighbours', which only a wrong start of its record explains.
func (e *Estimate) IsMisaligned(sw grid.SwitchIndex) bool {
	s := e.getSwitch(sw)
	for side, index := range s.device.Segments {
		if e.isSource(index) || len(s.Events) == 0 || e.IsCurrent(sw, index) {
			continue
		}
		segment := e.getSegment(index)
		missed := max(terminal{s, grid.Side(side)}.getLastPhase()+1, segment.firstPhase)
		if missed <= segment.phase && e.isBeforeBy(e.getPhaseStart(segment, missed), e.getEarliestCause(s, s.CompleteUntil), misalignmentMargin) {
			return true
		}
	}
	return false
}

// HasHadBriefSupply reports that the last supply of a dead segment ended in a trip too soon to prove it healthy, and that no repair has followed.
func (e *Estimate) HasHadBriefSupply(segment grid.SegmentIndex) bool {
	losses := e.getMatchedSegment(segment).losses
	return len(losses) > 1 && !losses[len(losses)-2].isProved && !e.isRepaired(losses[len(losses)-1]) && e.mayBeTrip(losses[len(losses)-1])
}
