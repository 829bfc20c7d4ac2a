package estimate

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/eventorder"
	"fenmark.example/fenmark/internal/switchio"
)

// FailedSet is what the observations tell about the segments that a Test reached.
type FailedSet struct {
	Test
	// Reached are those that it certainly reached, and Possible those that it may have. Each starts with the adjacent one.
	Reached, Possible []grid.SegmentIndex
	// Suspects are the members of Possible that have had neither supply nor a repair since. Each needs a line test,
	// even if another member is known to hold a fault, since the test may have met two.
	Suspects []grid.SegmentIndex
	// Exonerated are those that have had a lasting supply or passed a line test since, and no repair before it. If the test had no supply, all are.
	Exonerated []grid.SegmentIndex
	// IsVoid means that the test restricts no close: it never happened, or no segment is suspect.
	IsVoid bool
	// IsExplained means that a suspect which it reached is known to hold a fault, or belongs to a smaller set that has failed.
	IsExplained bool
	// Awaited lists the switches in contact whose next status may tell whether the test passed through them.
	Awaited []grid.SwitchIndex

	mayBeExplained bool
	// hasLateralRepair means that one of repaired lies on an ordinary lateral whose fuses may well have been closed.
	hasLateralRepair bool
	moment           eventorder.Stamp
	positions        map[grid.SwitchIndex]Position
	repaired         []grid.SegmentIndex
}

// ListFailedSets returns the sets of the tests that may have reached segment.
func (e *Estimate) ListFailedSets(segment grid.SegmentIndex) (sets []*FailedSet) {
	for _, test := range e.records.ListTests(segment) {
		sets = append(sets, e.getFailedSet(test))
	}
	return sets
}

func (e *Estimate) getFailedSet(test Test) *FailedSet {
	if set := e.tests[test.ID]; set != nil {
		return set
	}
	if e.tests == nil {
		e.tests = map[uint64]*FailedSet{}
	}
	for _, segment := range test.Segments {
		e.getMatchedSegment(segment)
	}
	set := &FailedSet{Test: test, moment: e.dateTest(test), positions: map[grid.SwitchIndex]Position{test.Switch: Open}}
	e.tests[test.ID] = set
	possible, _ := e.walkSegments(test.Segments[0], func(t terminal) bool {
		if _, isKnown := set.positions[t.index]; !isKnown {
			set.positions[t.index] = e.getPositionInTest(set, t)
		}
		return set.positions[t.index] != Open
	}, withLaterals)
	set.Possible, set.Reached = listIndexes(possible), e.listReached(set, nil)
	for _, segment := range test.Certain { // A change of the model may have cut the set in two.
		if !slices.Contains(set.Possible, segment) {
			set.Possible = append(set.Possible, segment)
		}
	}
	hadNoSupply := test.IsUnanswered && e.hadNoSupply(set)
	for _, segment := range set.Possible {
		switch {
		case hadNoSupply || slices.Contains(test.Passed, segment):
			set.Exonerated = append(set.Exonerated, segment)
		case e.isRepairedSince(segment, set.moment):
			set.repaired = append(set.repaired, segment)
			set.hasLateralRepair = set.hasLateralRepair || e.settings.Laterals.Contains(segment) &&
				!e.hasOwnOutage(segment)
		case e.hasHadLastingSupplySince(e.getSegment(segment), set) || e.hasPassedTestSince(e.getSegment(segment), set):
			set.Exonerated = append(set.Exonerated, segment)
		case !e.isConfirmedLive(e.getSegment(segment)):
			set.Suspects = append(set.Suspects, segment)
		}
	}
	// A test that fails energizes nothing.
	hasPassed := test.IsUnanswered && !slices.ContainsFunc(set.Reached, set.isSuspect) && !set.HasRepair() &&
		test.Switch != grid.None && terminal{switchState: e.getSwitch(test.Switch)}.mayBeClosed()
	set.IsVoid = hasPassed || len(set.Suspects) == 0
	explains := func(member grid.SegmentIndex) bool {
		return set.isSuspect(member) && e.GetVerdict(member) >= InZone || slices.ContainsFunc(e.ListFailedSets(member), set.isNarrowedBy)
	}
	set.IsExplained, set.mayBeExplained = slices.ContainsFunc(set.Reached, explains), slices.ContainsFunc(set.Possible, explains)
	return set
}

func (set *FailedSet) isSuspect(segment grid.SegmentIndex) bool {
	return slices.Contains(set.Suspects, segment)
}

func (set *FailedSet) isRepaired(segment grid.SegmentIndex) bool {
	return slices.Contains(set.repaired, segment)
}

// isNarrowedBy reports that other failed on some of the segments that set reached, or that it came later and leaves no other suspects.
func (set *FailedSet) isNarrowedBy(other *FailedSet) bool {
	return !other.IsUnanswered && other.IsRepeatable() && (len(other.Possible) < len(set.Possible) && isSubset(other.Possible, set.Possible) ||
		other.ID > set.ID && !other.HasRepair() && isSubset(other.Suspects, set.Suspects))
}

func (e *Estimate) dateTest(test Test) eventorder.Stamp {
	moment := e.getClocks().AddInstant()
	e.addOrder(getLogStamp(test.ReleasedAt), moment)
	e.addOrder(moment, getLogStamp(test.SettledAt))
	if test.CabinetTime != 0 && test.Switch != grid.None {
		e.addOrder(e.getEarliestCause(e.getSwitch(test.Switch), test.CabinetTime), moment)
		e.addOrder(moment, e.getLatestCause(e.getSwitch(test.Switch), test.CabinetTime))
	}
	return moment
}

// hadNoSupply reports that the supply side of the switch of set was dead for as long as its command could run, so that it tested nothing.
func (e *Estimate) hadNoSupply(set *FailedSet) bool {
	if set.Switch == grid.None {
		return false
	}
	supply := e.model.Switches[set.Switch].Across(set.Segments[0])
	if e.isSource(supply) {
		return false
	}
	s := e.getSegment(supply)
	return slices.ContainsFunc(s.losses, func(l *loss) bool {
		return l.phase != 0 && e.isBefore(e.getPhaseStart(s, l.phase), getLogStamp(set.ReleasedAt)) && e.isBefore(getLogStamp(set.SettledAt), e.getPhaseStart(s, l.phase+1))
	})
}

// getPositionInTest returns the positions that the switch of t may have had in the test. Admission had counted every
// switch that could be closed, so only a close by hand extends a test beyond its admitted segments.
func (e *Estimate) getPositionInTest(set *FailedSet, t terminal) Position {
	far := t.getFarSegment()
	switch {
	case e.isSource(far):
		return Open
	case slices.Contains(set.Certain, far) && slices.Contains(set.Certain, t.device.Segments[t.side]):
		return Closed
	case !slices.Contains(set.Segments, far) && slices.Contains(set.Segments, t.device.Segments[t.side]) && !t.wasClosedByHand():
		return Open
	}
	position := e.getPositionAt(t.switchState, set.moment, false)
	if position == Unknown && t.Sighting == nil && e.isCompleteBeyond(t.switchState, set.moment) {
		// The losses of voltage that relate the clock of t to that of the tester may lie several segments apart.
		position = e.getRecordedPosition(t.switchState, set.moment, e.isBeforeByLongChain)
	}
	if position == Unknown && (e.wasClosedUntilLaterOpen(set, t.switchState) || e.wasClosedAcrossCabinets(t.switchState, set.moment)) {
		return Closed
	}
	if position == Unknown && !t.IsSilent && !e.isCompleteBeyond(t.switchState, getLogStamp(set.SettledAt)) {
		set.Awaited = append(set.Awaited, t.index)
	}
	return position
}

// wasClosedUntilLaterOpen reports that s was closed from before the test of set until an open that was released after it.
func (e *Estimate) wasClosedUntilLaterOpen(set *FailedSet, s *switchState) bool {
	closeIndex := -1
	for index, event := range s.Events {
		switch {
		case event.Closed && (closeIndex < 0 || s.startsRun(index)):
			closeIndex = index
		case event.Closed:
		case closeIndex >= 0 && !s.startsRun(index) && event.Cause == switchio.CauseCommand && slices.Contains(set.LaterEpochs, event.Epoch):
			return e.isBefore(e.getLatestCause(s, s.Events[closeIndex].Time), set.moment)
		default:
			closeIndex = -1
		}
	}
	return false
}

// wasClosedAcrossCabinets reports that an earlier cabinet showed s closed before moment, and that the present one still showed it closed, with no move, after moment.
// An open in between would need a close by hand that no switch has reported.
func (e *Estimate) wasClosedAcrossCabinets(s *switchState, moment eventorder.Stamp) bool {
	moved := slices.IndexFunc(s.Events, func(event switchio.Event) bool { return !event.Closed || event.Cause != switchio.CauseNone })
	if s.ClosedSince == 0 || len(s.Events) == 0 || moved == 0 {
		return false
	}
	closedUntil := s.CompleteUntil
	if moved > 0 {
		if closedUntil = s.Events[moved].Time; s.startsRun(moved) {
			closedUntil = s.Events[moved-1].Time
		}
	}
	return e.isBefore(getLogStamp(s.ClosedSince), moment) && e.isBefore(moment, e.getEarliestCause(s, closedUntil))
}

// listReached returns the segments that the test reached if, of the switches whose position is unknown, only those in closed were closed.
func (e *Estimate) listReached(set *FailedSet, closed []grid.SwitchIndex) []grid.SegmentIndex {
	reached, _ := e.walkSegments(set.Segments[0], func(t terminal) bool {
		return set.positions[t.index] == Closed || set.positions[t.index] == Unknown && slices.Contains(closed, t.index)
	}, withLaterals)
	return listIndexes(reached)
}

// isRepairedSince reports a repair that provably followed a test at moment. One that raced it may have preceded the fault.
func (e *Estimate) isRepairedSince(segment grid.SegmentIndex, moment eventorder.Stamp) bool {
	repairedAt := e.records.GetSegmentRecord(segment).RepairedAt
	return repairedAt != 0 && e.getClocks().CompareStamps(moment, getLogStamp(repairedAt)) == eventorder.Before
}

// isConfirmedLive reports a present supply. One that is only derived may have stopped at a fuse, so a switch in contact must confirm it.
func (e *Estimate) isConfirmedLive(s *segmentState) bool {
	return !e.IsDead(s.index) && (e.IsMeasuredLive(s.index) || !s.mayHaveSensor()) && !e.mayAwaitClose(s.index)
}

// hasHadLastingSupplySince reports that a segment has been live since the test, for longer than a trip takes.
func (e *Estimate) hasHadLastingSupplySince(s *segmentState, set *FailedSet) bool {
	start := getLogStamp(set.ReleasedAt)
	if set.ReleasedAt == 0 { // The entry that released it is lost.
		start = set.moment
	}
	return slices.ContainsFunc(s.terminals, func(t terminal) bool {
		phase := unmeasured
		if len(t.Events) > 0 {
			phase = e.findLastingSupply(t, e.settings.MaxTripTime)
		}
		return phase >= s.firstPhase && phase != unmeasured && e.isBeforeByLongChain(start, e.getPhaseStart(s, phase+1))
	})
}

// hasPassedTestSince reports that a segment has passed a line test that provably followed the test of set.
func (e *Estimate) hasPassedTestSince(s *segmentState, set *FailedSet) bool {
	return s.testedPhase != unmeasured && e.isBefore(set.moment, e.getPhaseStart(s, s.testedPhase+1))
}

// mayRepeat reports whether a close onto segments, the adjacent one first, may reach all that the test of set did. A switch that
// has not closed since the test, and through which the new close reaches the old one's segments, was closed in both.
func (e *Estimate) mayRepeat(set *FailedSet, segments []grid.SegmentIndex) bool {
	if !set.IsRepeatable() || !isSubset(set.Reached, segments) || !slices.ContainsFunc(segments, set.isSuspect) {
		return false
	}
	// A test that failed left its switch open.
	tester := grid.SwitchIndex(grid.None)
	if set.IsUnanswered && set.Switch != grid.None && !e.getSwitch(set.Switch).isKnownClosed() {
		tester = set.Switch
	}
	path, isReached := e.findPath(segments, set.Segments[0], tester)
	if !isReached {
		return false
	}
	var closed []grid.SwitchIndex
	for _, s := range path {
		if !e.mayHaveClosedSince(s, set.moment) {
			closed = append(closed, s.index)
		}
	}
	tested := e.listReached(set, closed)
	return isSubset(tested, segments) && !slices.ContainsFunc(tested, set.isRepaired)
}

func isSubset(subset, set []grid.SegmentIndex) bool {
	return !slices.ContainsFunc(subset, func(member grid.SegmentIndex) bool { return !slices.Contains(set, member) })
}

// HasRepair reports that a segment which the test may have reached has been repaired since.
func (set *FailedSet) HasRepair() bool { return len(set.repaired) > 0 }

// IsRepeatable reports that a line test of the same segments would be a repeat: none that the test certainly reached has been repaired.
func (set *FailedSet) IsRepeatable() bool {
	return !set.IsVoid && !set.hasLateralRepair && !slices.ContainsFunc(set.Reached, set.isRepaired)
}

// IsOpen reports that the fault which failed the test is among the suspects, and has not been found.
func (set *FailedSet) IsOpen() bool {
	return !set.IsUnanswered && !set.IsVoid && !set.mayBeExplained && !set.HasRepair()
}

// HasFailedAlone reports that segment is suspect in a failed test that reached only it, and what switches with no controller join to it.
func (e *Estimate) HasFailedAlone(segment grid.SegmentIndex) bool {
	return slices.ContainsFunc(e.ListFailedSets(segment), func(set *FailedSet) bool {
		node, _ := e.walkSegments(segment, func(t terminal) bool { return !t.device.Remote && t.isKnownClosed() },
			withLaterals)
		return !set.IsUnanswered && set.isSuspect(segment) && isSubset(slices.Concat(set.Reached, set.Suspects, set.repaired), listIndexes(node))
	})
}

// restricts reports that the test may have met a fault which segment still holds.
func (set *FailedSet) restricts(segment grid.SegmentIndex) bool {
	return !set.IsVoid && set.isSuspect(segment)
}
