package execute

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// A failed line test stops counting once a repair or a located fault explains it. Beyond a silent
// switch that may not be provable; journal/evidence.md has the cases and the choices.

// settleTest reports that test is explained. A suspect segment that explains it becomes faulted,
// since later indications could withdraw the suspicion, and the test would then be repeated.
func (l *Leader) settleTest(test *statepb.FailedTest) bool {
	index := l.findExplanation(test)
	if index < 0 {
		return slices.ContainsFunc(l.listJoinedByHand(test), l.holdsKnownFault)
	}
	if segment := grid.SegmentIndex(test.Segments[index]); !test.Assumed && len(test.Certain) > 0 && l.draft.Segment(segment).Condition == statepb.Condition_CONDITION_SUSPECT {
		l.recordTestedFault(segment, test)
	}
	return true
}

func (l *Leader) recordTestedFault(segment grid.SegmentIndex, test *statepb.FailedTest) {
	l.setCondition(segment, statepb.Condition_CONDITION_FAULTED)
	l.draft.UpdateSegment(segment, func(record *statepb.Segment) { record.TestedEventMs = test.TestedEventMs })
}

// findExplanation returns the index of a segment that test reached and that has since been repaired or found faulted, or -1.
func (l *Leader) findExplanation(test *statepb.FailedTest) int {
	return slices.IndexFunc(test.Segments, func(member int32) bool {
		segment := grid.SegmentIndex(member)
		record, isRepaired := l.draft.Segment(segment), l.isRepairedSince(segment, test)
		if !isRepaired && !l.holdsKnownFault(segment) {
			return false
		}
		return len(test.Certain) == 0 || len(test.Joins) == 0 || slices.Contains(l.walkJoins(test, func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
			// The boundary of an indicated fault opens under its grants.
			isFound := isRepaired || record.Condition == statepb.Condition_CONDITION_FAULTED
			if !isFound && far == segment {
				return l.wasOpenedAfter(sw, test) || l.draft.IsClosed(sw) && l.getTimeSinceTest(l.Links.Link(sw).SampledAfter, test) > 0
			}
			// A fault that has been found is a likelier cause than a second one behind a switch that opened unseen.
			return slices.Contains(test.Certain, int32(far)) || isFound && l.wasProbablyClosed(sw, test)
		}), member)
	})
}

// isRepairedSince reports a repair of segment after test.
func (l *Leader) isRepairedSince(segment grid.SegmentIndex, test *statepb.FailedTest) bool {
	record := l.draft.Segment(segment)
	if record.RepairedVersion <= test.Epoch {
		return false
	}
	if test.Version != 0 && record.RepairedVersion > test.Version || test.EndedMs != 0 && record.RepairedMs > test.EndedMs {
		return true
	}
	minDelay := time.Duration(0)
	switch {
	case len(test.Segments) == 1: // Had the repair come first, a new fault must have followed it within milliseconds.
		minDelay = -testTimeError
	case slices.ContainsFunc(test.Joins, func(join int32) bool { // Dividing the segments can settle the matter.
		record := l.draft.Switch(grid.SwitchIndex(join))
		return !l.isSilent(grid.SwitchIndex(join)) && !record.Stuck && !record.Local
	}):
		minDelay = testTimeError
	}
	return l.getTimeSinceTest(l.getRepairTime(segment), test) > minDelay
}

// wasProbablyClosed reports that nothing points to a join having opened before test.
func (l *Leader) wasProbablyClosed(sw grid.SwitchIndex, test *statepb.FailedTest) bool {
	mayHaveUsedGrant := test.FollowsFault && l.model.Switches[sw].Remote
	switch l.checkGrantUse(sw, test) {
	case grantUsePossible, grantUseLikely:
		mayHaveUsedGrant = true
	case grantUseExcluded:
		mayHaveUsedGrant = mayHaveUsedGrant && l.model.Switches[sw].IsProtective() // It may have tripped for that fault instead.
	}
	// If the switch was open, a segment that had just been repaired must have failed again.
	isNearSideRepaired := !slices.ContainsFunc(test.Certain, func(segment int32) bool {
		return l.draft.Segment(grid.SegmentIndex(segment)).Condition != statepb.Condition_CONDITION_REPAIRED
	})
	pending := l.draft.Switch(sw).Pending
	mayHaveOpened := mayHaveUsedGrant || pending != nil && pending.Epoch < test.Epoch || l.mayHaveTripped(sw) || l.hasCarriedFaultCurrent(sw, test)
	return l.draft.IsClosed(sw) && (!mayHaveOpened || isNearSideRepaired) || l.wasOpenedAfter(sw, test)
}

// mayHaveTripped reports a protective switch whose two sides lost supply at different times.
func (l *Leader) mayHaveTripped(sw grid.SwitchIndex) bool {
	segments := l.model.Switches[sw].Segments
	from, to := l.Links.LostAfter(segments[grid.From]), l.Links.LostAfter(segments[grid.To])
	return l.model.Switches[sw].IsProtective() && min(from, to) != state.Never && (from-to).Abs() > l.Links.RoundTrip(sw)/2+l.Settings.SenseTime
}

// hasCarriedFaultCurrent reports a silent protective switch, with fault current unaccounted for on either side.
// That current either tripped it, or ended in a fault on its supply side. A repair beyond it explains test in neither case.
func (l *Leader) hasCarriedFaultCurrent(sw grid.SwitchIndex, test *statepb.FailedTest) bool {
	sides := l.model.Switches[sw].Segments
	if !l.model.Switches[sw].IsProtective() || !l.mayHaveOpenedAlone(sw, sides[grid.From]) {
		return false
	}
	return slices.ContainsFunc(sides[:], func(side grid.SegmentIndex) bool {
		netEntryCount := 0
		for _, segment := range l.walker.Walk(func(other grid.SwitchIndex, far grid.SegmentIndex) bool {
			_, isReported := l.getDeadTerminal(other, far)
			return other != sw && !isReported && slices.Contains(test.Joins, int32(other))
		}, side).Segments {
			if l.draft.Segment(segment).Condition == statepb.Condition_CONDITION_REPAIRED && l.draft.Segment(segment).RepairedVersion <= test.Epoch {
				return false // That current may have ended here.
			}
			for _, boundary := range l.model.Segments[segment].Switches {
				switch terminal, isReported := l.getDeadTerminal(boundary, segment); {
				case !isReported:
				case (evidence{l}).HasPriorPassage(boundary):
					return true
				case terminal.PassageIn:
					netEntryCount++
				case terminal.PassageOut:
					netEntryCount--
				}
			}
		}
		return netEntryCount != 0
	})
}

// removeTestsExplainedByTrip follows the location of a fault in segment. If that
// tripped as soon as a switch with no line test energized it, the segment had not passed.
func (l *Leader) removeTestsExplainedByTrip(segment grid.SegmentIndex) {
	if l.Links.LostAfter(segment) < l.draft.SegmentTimes(segment).EnergizedBefore+l.getMaxTripTime() {
		for _, id := range l.draft.Segment(segment).PassedTests {
			l.draft.Remove(id)
		}
	}
}
