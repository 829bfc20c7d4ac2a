package execute

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/telemetry"
)

// A fault that no indicator saw shows only as a failed line test. The log then
// holds the tested set, no close may energize all of it again, and restoration
// cuts it into sections and tests those until a single segment fails.

// recordFailedTest logs that the segments of a close hold a fault. With assumed,
// the controller never reported, and the test may or may not have run.
func (l *Leader) recordFailedTest(sw grid.SwitchIndex, command *statepb.Command, assumed bool) {
	energizes := state.ConvertIndexes[grid.SegmentIndex](command.Energizes)
	// No open is released into a close that may still be under way. So a switch that
	// is open by now was open during the test, unless a later command opened it.
	tested := l.walker.Walk(func(other grid.SwitchIndex, far grid.SegmentIndex) bool {
		record := l.draft.Switch(other)
		wasInDoubt := record.Unverified || record.Pending.GetClose() && record.Pending.Epoch < command.Epoch
		return slices.Contains(energizes, far) && (record.Closed || wasInDoubt || record.OpenEpoch > command.Epoch)
	}, energizes[0])
	joins := state.ConvertIndexes[int32](tested.Parents[1:])
	certain := l.findCertain(command.Energizes[:1], joins, command.Epoch)
	// A segment that has been live since the close was released does not hold this fault.
	hasPassed := func(segment grid.SegmentIndex) bool {
		return !l.draft.IsDead(segment) || l.draft.SegmentTimes(segment).EnergizedBefore > l.draft.SwitchTimes(sw).DoubtedBefore
	}
	if len(tested.Segments) == 1 && l.mayHaveRepairedSince(sw, command) {
		return // The report of the repair overtook that of the test.
	}
	if slices.ContainsFunc(certain, hasPassed) {
		certain = nil
	}
	test := &statepb.FailedTest{
		Segments: state.ConvertIndexes[int32](slices.DeleteFunc(tested.Segments, hasPassed)),
		Certain:  state.ConvertIndexes[int32](certain), Joins: joins,
		Switch: int32(sw), Epoch: command.Epoch, Assumed: assumed,
	}
	if len(test.Segments) > 0 {
		test.Id = l.draft.AllocateID()
		l.putFailedTest(test)
	}
}

// putFailedTest logs test, or the fault itself if the test has found it.
func (l *Leader) putFailedTest(test *statepb.FailedTest) {
	first := grid.SegmentIndex(test.Segments[0])
	l.wakeSegment(first)
	if !test.Assumed && len(test.Certain) > 0 {
		if len(test.Segments) == 1 {
			l.setCondition(first, statepb.Condition_CONDITION_FAULTED)
			return
		}
		for _, earlier := range l.draft.FailedTestsOf(first) {
			if earlier.Id != test.Id && isSubset(test.Segments, earlier.Segments) {
				l.draft.Remove(earlier.Id)
			}
		}
	}
	l.draft.PutFailedTest(test)
}

// mayHaveRepairedSince reports a repair of the first segment of a close, logged
// late enough to have followed the line test.
func (l *Leader) mayHaveRepairedSince(sw grid.SwitchIndex, command *statepb.Command) bool {
	record := l.draft.Segment(grid.SegmentIndex(command.Energizes[0]))
	sinceRepair := l.draft.LogTime(l.now) - telemetry.FromMilliseconds(record.RepairedMs)
	return record.RepairedVersion > command.Epoch && l.now-sinceRepair > l.draft.SwitchTimes(sw).DoubtedBefore+l.Settings.CloseTime
}

// findCertain extends known to all the segments that the close with that epoch
// certainly tested. A switch that has not answered an earlier open may have carried
// it out, and a recloser that has not reported this outage may have tripped.
func (l *Leader) findCertain(known []int32, joins []int32, epoch uint64) []grid.SegmentIndex {
	return l.walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		record, device := l.draft.Switch(sw), &l.model.Switches[sw]
		_, hasReported := l.getDeadTerminal(sw, far)
		wasClosed := record.Closed && (record.Pending == nil || record.Pending.Epoch > epoch) && (hasReported || !device.IsProtective())
		return slices.Contains(joins, int32(sw)) && (slices.Contains(known, int32(far)) || wasClosed || !record.Closed && record.OpenEpoch > epoch)
	}, grid.SegmentIndex(known[0])).Segments
}

// reviseFailedTests follows a late report of where sw stood during a failed test.
// If it was open, the segments beyond it were not tested.
func (l *Leader) reviseFailedTests(sw grid.SwitchIndex) {
	record := l.draft.Switch(sw)
	for _, test := range l.draft.FailedTestsOf(l.model.Switches[sw].Segments[grid.From]) {
		if len(test.Certain) == 0 || !slices.Contains(test.Joins, int32(sw)) || !record.Closed && (record.OpenEpoch > test.Epoch || l.draft.IsInDoubt(sw)) {
			continue
		}
		revised, first := test.CloneVT(), grid.SegmentIndex(test.Certain[0])
		if !record.Closed {
			revised.Joins = slices.DeleteFunc(revised.Joins, func(join int32) bool { return join == int32(sw) })
		}
		reached := l.walker.WalkClosed(func(other grid.SwitchIndex) bool { return slices.Contains(revised.Joins, int32(other)) }, first).Segments
		revised.Segments = slices.DeleteFunc(revised.Segments, func(segment int32) bool { return !slices.Contains(reached, grid.SegmentIndex(segment)) })
		revised.Certain = state.ConvertIndexes[int32](l.findCertain(test.Certain, revised.Joins, test.Epoch))
		if slices.ContainsFunc(revised.Certain, func(segment int32) bool {
			return !slices.Contains(test.Certain, segment) && l.explainsFailure(grid.SegmentIndex(segment), test)
		}) {
			l.draft.Remove(test.Id)
			l.wakeSegment(first)
			continue
		}
		if !isSubset(revised.Certain, revised.Segments) {
			revised.Certain = nil // One of them has passed since.
		}
		if len(revised.Joins) != len(test.Joins) || len(revised.Certain) != len(test.Certain) {
			l.putFailedTest(revised)
		}
	}
}

// checkAssumedFailures settles the failures assumed for sw, now that its controller reports.
func (l *Leader) checkAssumedFailures(sw grid.SwitchIndex, link *telemetry.Link) {
	for _, segment := range l.model.Switches[sw].Segments {
		if !l.draft.IsDead(segment) {
			continue
		}
		for _, test := range l.draft.FailedTestsOf(segment) {
			if !test.Assumed || grid.SwitchIndex(test.Switch) != sw || link.SampledAfter <= l.getSettledTime(sw) {
				continue
			}
			if hasFailedLineTest(&link.Status, test.Epoch) {
				confirmed := test.CloneVT()
				confirmed.Assumed = false
				l.putFailedTest(confirmed)
			} else {
				l.draft.Remove(test.Id)
				l.wakeSegment(segment)
			}
		}
	}
}

// recordPassedTest takes a segment that is live again out of the failed tests.
func (l *Leader) recordPassedTest(segment grid.SegmentIndex) {
	for _, test := range l.draft.FailedTestsOf(segment) {
		test = test.CloneVT()
		test.Segments = slices.DeleteFunc(test.Segments, func(member int32) bool { return member == int32(segment) })
		if slices.Contains(test.Certain, int32(segment)) {
			test.Certain = nil
		}
		if len(test.Segments) == 0 {
			l.draft.Remove(test.Id)
		} else {
			l.putFailedTest(test)
		}
	}
}

// explainsFailure reports that segment has been found faulted, or repaired, since test failed.
func (l *Leader) explainsFailure(segment grid.SegmentIndex, test *statepb.FailedTest) bool {
	return l.draft.Segment(segment).RepairedVersion > test.Epoch || l.holdsKnownFault(segment)
}

// removeFailedTests drops the failed tests that a fault in segment explains. One
// that may not have reached segment stays until the switch between reports.
func (l *Leader) removeFailedTests(segment grid.SegmentIndex) {
	for _, test := range l.draft.FailedTestsOf(segment) {
		if len(test.Certain) == 0 || slices.Contains(test.Certain, int32(segment)) {
			l.draft.Remove(test.Id)
		}
	}
}

// repeatsFailedTest reports whether energizing segments would repeat a line test that failed.
func (l *Leader) repeatsFailedTest(segments []grid.SegmentIndex) bool {
	for _, segment := range segments {
		for _, test := range l.draft.FailedTestsOf(segment) {
			if len(test.Certain) > 0 && isSubset(test.Certain, state.ConvertIndexes[int32](segments)) {
				return true
			}
		}
	}
	return false
}

// divideFailedTests cuts each failed set into sections, in view. It returns
// the sets that cannot be divided and may be tested, each by itself.
func (l *Leader) divideFailedTests(view *planView) (testZones [][]grid.SegmentIndex) {
	for _, segment := range view.area {
		if l.draft.Segment(segment).Condition == statepb.Condition_CONDITION_DOUBTFUL {
			testZones = append(testZones, []grid.SegmentIndex{segment})
		}
		for _, test := range l.draft.FailedTestsOf(segment) {
			members := state.ConvertIndexes[grid.SegmentIndex](test.Segments)
			if len(test.Certain) > 0 {
				members = state.ConvertIndexes[grid.SegmentIndex](test.Certain)
			}
			if members[0] != segment {
				continue
			}
			// The opens are released one by one, as stamps arrive. The first must not withdraw the others.
			sections := l.findSections(view, members)
			if len(sections) > 1 && len(test.Certain) == 0 || l.divideSections(view, sections) {
				continue
			}
			if len(test.Certain) == 0 {
				testZones = append(testZones, members)
			}
			for _, member := range members {
				view.excluded[member] = true
			}
		}
	}
	return testZones
}

// maxTestSections bounds the sections into which one failed test is cut. More
// sections need fewer rounds, and more operations and radio traffic.
const maxTestSections = 12

// findSections returns the parts into which the open switches of view cut members.
func (l *Leader) findSections(view *planView, members []grid.SegmentIndex) (sections [][]grid.SegmentIndex) {
	for rest := slices.Clone(members); len(rest) > 0; {
		section := l.walkWithin(view, rest, grid.None, rest[0])
		sections = append(sections, section)
		rest = slices.DeleteFunc(rest, func(member grid.SegmentIndex) bool { return slices.Contains(section, member) })
	}
	return sections
}

// divideSections opens, in view, the switches that cut the largest sections into
// parts of similar size. It reports whether there is then more than one section.
func (l *Leader) divideSections(view *planView, sections [][]grid.SegmentIndex) bool {
	sectionCount := len(sections)
	for len(sections) > 0 && sectionCount < maxTestSections {
		slices.SortStableFunc(sections, func(a, b []grid.SegmentIndex) int { return len(b) - len(a) })
		largest := sections[0]
		sections = sections[1:]
		if middle := l.findMiddleSwitch(view, largest); middle != grid.None {
			view.addOpen(middle)
			for _, side := range l.model.Switches[middle].Segments {
				sections = append(sections, l.walkWithin(view, largest, middle, side))
			}
			sectionCount++
		}
	}
	return sectionCount > 1
}

// findMiddleSwitch returns the operable switch that divides members most evenly, or grid.None.
func (l *Leader) findMiddleSwitch(view *planView, members []grid.SegmentIndex) grid.SwitchIndex {
	middle, smallest := grid.SwitchIndex(grid.None), len(members)
	for _, segment := range members {
		for _, sw := range l.model.Segments[segment].Switches {
			if !view.IsClosed(sw) || !view.CanOpen(sw) || !slices.Contains(members, l.model.Switches[sw].Across(segment)) {
				continue
			}
			nearCount := len(l.walkWithin(view, members, sw, segment))
			if larger := max(nearCount, len(members)-nearCount); larger < smallest {
				middle, smallest = sw, larger
			}
		}
	}
	return middle
}

// walkWithin returns the members that closed switches other than except join to start.
func (l *Leader) walkWithin(view *planView, members []grid.SegmentIndex, except grid.SwitchIndex, start grid.SegmentIndex) []grid.SegmentIndex {
	return l.walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		return sw != except && slices.Contains(members, far) && view.IsClosed(sw)
	}, start).Segments
}

func isSubset(subset, set []int32) bool {
	return !slices.ContainsFunc(subset, func(member int32) bool { return !slices.Contains(set, member) })
}
