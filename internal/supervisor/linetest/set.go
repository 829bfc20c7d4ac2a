package linetest

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/position"
	"fenmark.example/fenmark/internal/supervisor/timeline"
)

// FailedSet is what the observations tell about the segments that a Test reached.
type FailedSet struct {
	Test
	// Reached are those that it certainly reached, and Possible those that it may have. Each starts with the adjacent one.
	Reached, Possible []grid.SegmentIndex
	// Suspects are the members of Possible that have had neither supply nor a repair since. Each needs a line test,
	// even if another member is known to hold a fault, since the test may have met two.
	Suspects []grid.SegmentIndex
	// Exonerated are those that have had a lasting supply or passed a line test since, and no repair before it.
	// If the test had no supply, all are.
	Exonerated []grid.SegmentIndex
	// Unlogged lists the segments that Passed lacks, and whose supply, or that of the segment which joins them to a close
	// by hand, has outlasted the test. Only time bounds show that, and they widen with age, so it must be logged.
	Unlogged []grid.SegmentIndex
	// HasUnloggedSuspect means that a close by hand may have extended the test to a suspect which Segments lacks.
	HasUnloggedSuspect bool
	// HasUnloggedReach means that Certain lacks an exonerated member of Reached. If the time bounds that show this widen,
	// the test seems to have failed on the suspects alone.
	HasUnloggedReach bool
	// IsVoid means that the test restricts no close: it never happened, or no segment is suspect.
	IsVoid bool
	// IsExplained means that a suspect which it reached is known to hold a fault, or belongs to a smaller failed set.
	IsExplained bool
	// Awaited lists the switches in contact whose next status may tell whether the test passed through them.
	Awaited []grid.SwitchIndex

	mayBeExplained bool
	// bordersHandClose means that a person has closed a switch of a member of Possible.
	bordersHandClose bool
	// liveBeyondHandCloses lists the far sides of such switches that were live during the test.
	liveBeyondHandCloses []grid.SegmentIndex
	// joinedByHand lists the members of Possible beyond a close by hand that cannot be ordered against the test.
	joinedByHand []grid.SegmentIndex
	// hasLateralRepair means that one of repaired lies on an ordinary lateral whose fuses may well have been closed.
	hasLateralRepair bool
	moment           timeline.Moment
	positions        map[grid.SwitchIndex]position.Set
	repaired         []grid.SegmentIndex
	// isInOneZone caches whether one zone holds Reached, Suspects and repaired, if isZoneChecked.
	isInOneZone, isZoneChecked bool
}

func (x *Sets) getFailedSet(test Test) *FailedSet {
	if set := x.byID[test.ID]; set != nil {
		return set
	}
	if x.byID == nil {
		x.byID = map[uint64]*FailedSet{}
	}
	l := x.timeline
	set := &FailedSet{Test: test, moment: DateTest(l, test)}
	x.byID[test.ID] = set
	x.findExtent(set)
	hadNoSupply := test.IsUnanswered && x.hadNoSupply(set)
	for _, segment := range set.Possible {
		switch repairedAt := x.facts.GetRepairTime(segment); {
		case hadNoSupply || slices.Contains(test.Passed, segment):
			set.Exonerated = append(set.Exonerated, segment)
		// A repair that raced the test may have preceded the fault.
		case repairedAt != 0 && l.IsBefore(set.moment, timeline.NewLogInstant(repairedAt)):
			set.repaired = append(set.repaired, segment)
			set.hasLateralRepair = set.hasLateralRepair ||
				l.Settings.Laterals.Contains(segment) && !l.HasOwnOutage(segment)
		case x.hasProofSince(l.GetSegment(segment), set, slices.Contains(set.joinedByHand, segment)):
			set.Exonerated = append(set.Exonerated, segment)
		case !x.facts.IsConfirmedLive(segment):
			set.Suspects = append(set.Suspects, segment)
		}
	}
	if set.bordersHandClose && !test.IsUnanswered {
		set.Unlogged = x.listUnloggedProofs(set)
	}
	// A test that fails energizes nothing.
	hasPassed := test.IsUnanswered && isSubset(set.Reached, set.Exonerated) && !set.HasRepair() &&
		test.Switch != grid.None && l.GetSwitch(test.Switch).MayBeClosed()
	set.IsVoid = hasPassed || len(set.Suspects) == 0
	set.HasUnloggedSuspect = !set.IsVoid && !isSubset(set.Suspects, set.Segments)
	set.HasUnloggedReach = !set.IsVoid && !test.IsUnanswered &&
		slices.ContainsFunc(set.Reached, func(member grid.SegmentIndex) bool {
			return slices.Contains(set.Exonerated, member) && !slices.Contains(set.Certain, member)
		})
	explains := func(member grid.SegmentIndex) bool {
		return set.isSuspect(member) && x.facts.IsLocated(member) ||
			slices.ContainsFunc(x.ListFailedSets(member), set.isNarrowedBy)
	}
	set.IsExplained = slices.ContainsFunc(set.Reached, explains)
	set.mayBeExplained = slices.ContainsFunc(set.Possible, explains)
	return set
}

func (set *FailedSet) isSuspect(segment grid.SegmentIndex) bool {
	return slices.Contains(set.Suspects, segment)
}

func (set *FailedSet) isRepaired(segment grid.SegmentIndex) bool {
	return slices.Contains(set.repaired, segment)
}

// isNarrowedBy reports that other failed on some of the segments that set reached, or that it came later and leaves
// no other suspects.
func (set *FailedSet) isNarrowedBy(other *FailedSet) bool {
	return !other.IsUnanswered && other.IsRepeatable() &&
		(len(other.Possible) < len(set.Possible) && isSubset(other.Possible, set.Possible) ||
			other.ID > set.ID && !other.HasRepair() && isSubset(other.Suspects, set.Suspects))
}

// maxScannedLength is the length of a subset above which isSubset sorts the set.
const maxScannedLength = 32

func isSubset(subset, set []grid.SegmentIndex) bool {
	if len(subset) <= maxScannedLength {
		return !slices.ContainsFunc(subset, func(member grid.SegmentIndex) bool { return !slices.Contains(set, member) })
	}
	sorted := slices.Sorted(slices.Values(set))
	return !slices.ContainsFunc(subset, func(member grid.SegmentIndex) bool {
		_, isFound := slices.BinarySearch(sorted, member)
		return !isFound
	})
}

// HasRepair reports that a segment which the test may have reached has been repaired since.
func (set *FailedSet) HasRepair() bool { return len(set.repaired) > 0 }

// IsRepeatable reports that a line test of the same segments would be a repeat: none that the test certainly reached
// has been repaired.
func (set *FailedSet) IsRepeatable() bool {
	return !set.IsVoid && !set.hasLateralRepair && !slices.ContainsFunc(set.Reached, set.isRepaired)
}

// IsOpen reports that the fault which failed the test is among the suspects, and has not been found.
func (set *FailedSet) IsOpen() bool {
	return !set.IsUnanswered && !set.IsVoid && !set.mayBeExplained && !set.HasRepair()
}

// Restricts reports that the test may have met a fault which segment still holds.
func (set *FailedSet) Restricts(segment grid.SegmentIndex) bool {
	return !set.IsVoid && set.isSuspect(segment)
}

// IsSuspect reports that one of the tests of segment Restricts it.
func (x *Sets) IsSuspect(segment grid.SegmentIndex) bool {
	return slices.ContainsFunc(x.ListFailedSets(segment), func(set *FailedSet) bool { return set.Restricts(segment) })
}

// HasFailedAlone reports that segment is suspect in a failed test that reached only its zone. After a repair that may
// explain the test, an ordinary lateral needs only another test.
func (x *Sets) HasFailedAlone(segment grid.SegmentIndex) bool {
	return slices.ContainsFunc(x.ListFailedSets(segment), func(set *FailedSet) bool {
		if set.IsUnanswered || !set.isSuspect(segment) ||
			x.timeline.Settings.Laterals.Contains(segment) && !set.IsRepeatable() {
			return false
		}
		if !set.isZoneChecked {
			zone := x.timeline.WalkWithLaterals(segment, func(t timeline.Terminal) bool {
				return !t.Device.Remote && t.IsKnownClosed()
			})
			set.isZoneChecked = true
			set.isInOneZone = isSubset(slices.Concat(set.Reached, set.Suspects, set.repaired), timeline.ListIndexes(zone))
		}
		return set.isInOneZone
	})
}

// FindForbiddingSet returns a set that forbids closing sw onto segments, the adjacent one first, and the segment under
// which it is logged. It returns nil if there is none. No close may repeat a test, and only a switch that reports a
// line test may energize a suspect.
func (x *Sets) FindForbiddingSet(sw grid.SwitchIndex, segments []grid.SegmentIndex) (*FailedSet, grid.SegmentIndex) {
	testsLine := x.timeline.GetSwitch(sw).HasLineTest || x.timeline.GetSwitch(sw).ReportsLineTest
	var checked []*FailedSet
	for _, segment := range segments {
		for _, set := range x.ListFailedSets(segment) {
			if set.Restricts(segment) && (!testsLine || !set.IsUnanswered && x.HasFailedAlone(segment)) {
				return set, segment
			}
			if !slices.Contains(checked, set) {
				if checked = append(checked, set); x.mayRepeat(set, segments) {
					return set, segment
				}
			}
		}
	}
	return nil, grid.None
}

// mayRepeat reports whether a close onto segments may reach all that the test of set did. A switch that has not closed
// since the test, and through which the new close reaches the old one's segments, was closed in both.
func (x *Sets) mayRepeat(set *FailedSet, segments []grid.SegmentIndex) bool {
	if !set.IsRepeatable() || !isSubset(set.Reached, segments) || !slices.ContainsFunc(segments, set.isSuspect) {
		return false
	}
	// A test that failed left its switch open.
	tester := grid.SwitchIndex(grid.None)
	if set.IsUnanswered && set.Switch != grid.None && !x.timeline.GetSwitch(set.Switch).IsKnownClosed() {
		tester = set.Switch
	}
	path, isReached := x.timeline.FindPath(segments, set.Segments[0], tester)
	if !isReached {
		return false
	}
	tested := x.listReached(set, slices.DeleteFunc(path, func(s *timeline.Switch) bool {
		return x.timeline.MayHaveClosedSince(s, set.moment)
	}))
	return isSubset(tested, segments) && !slices.ContainsFunc(tested, set.isRepaired)
}
