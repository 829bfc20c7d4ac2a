package execute

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/fieldlink/fieldpb"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/telemetry"
)

// A fault that no indicator saw shows only as a failed line test. The log then
// holds the tested set, no close may energize all of it again, and restoration
// cuts it into sections and tests those until a single segment fails.
//
// Which segments a test reached depends on where the switches stood, which late
// reports can correct. So each test is reviewed whenever its area is planned.

// recordFailedTest logs that the segments of a close hold a fault. With assumed,
// the controller never reported, and the test may or may not have run.
func (l *Leader) recordFailedTest(sw grid.SwitchIndex, command *statepb.Command, assumed bool) {
	test := &statepb.FailedTest{Switch: int32(sw), Epoch: command.Epoch, Assumed: assumed, EndedMs: command.EndedMs}
	if assumed {
		test.Command = &statepb.Command{Epoch: command.Epoch, Boot: command.Boot, TimeMs: command.TimeMs, Reading: command.Reading}
	}
	test.TestedEventMs = l.estimateTestTime(test, command.ReleasedEventMs+(l.Links.RoundTrip(sw)/2+l.getCloseTime(sw)).Milliseconds())
	energizes := state.ConvertIndexes[grid.SegmentIndex](command.Energizes)
	tested := l.walker.Walk(func(other grid.SwitchIndex, far grid.SegmentIndex) bool {
		record := l.draft.Switch(other)
		wasInDoubt := record.Unverified || record.Pending.GetClose() && record.Pending.Epoch < command.Epoch
		isWidened := !slices.Contains(energizes, l.model.Switches[other].Across(far)) || record.Closed && l.isClosedByHandDuring(other, test)
		return (slices.Contains(energizes, far) || isWidened && l.draft.IsDead(far)) && (record.Closed || wasInDoubt || l.wasOpenedAfter(other, test))
	}, energizes[0])
	test.Joins, test.Certain = state.ConvertIndexes[int32](tested.Parents[1:]), command.Energizes[:1]
	// A segment that has been live since the close was released does not hold this fault.
	test.Segments = state.ConvertIndexes[int32](slices.DeleteFunc(tested.Segments, func(segment grid.SegmentIndex) bool {
		return !l.draft.IsDead(segment) ||
			l.draft.SegmentTimes(segment).EnergizedBefore > l.draft.SwitchTimes(sw).DoubtedBefore && !l.wasDeadThroughout(segment, test)
	}))
	if len(test.Segments) == 0 {
		return
	}
	test.Certain = l.findCertain(test)
	for _, segment := range tested.Segments[:len(test.Segments)] {
		test.FollowsFault = test.FollowsFault || l.draft.Segment(segment).Condition != statepb.Condition_CONDITION_NONE ||
			l.countPeerReports(segment, l.now).faultedCount > 0
	}
	if l.isTestWidened(test) {
		test.Certain = nil
	}
	if !l.settleTest(test) {
		test.Id, test.Version = l.draft.AllocateID(), l.draft.Version
		l.putFailedTest(test)
	}
}

// putFailedTest logs test, or the fault itself if the test has found it.
func (l *Leader) putFailedTest(test *statepb.FailedTest) {
	first := grid.SegmentIndex(test.Segments[0])
	l.wakeSegment(first)
	l.Logger.Debug("failed test logged", "id", test.Id, "segments", test.Segments, "certain", test.Certain, "assumed", test.Assumed)
	if !test.Assumed && len(test.Certain) > 0 {
		for _, earlier := range l.draft.FailedTestsOf(first) {
			if earlier.Id != test.Id && isSubset(test.Segments, earlier.Segments) && (len(earlier.Certain) == 0 || isSubset(test.Segments, earlier.Certain)) {
				l.draft.Remove(earlier.Id)
			}
		}
		if len(test.Segments) == 1 && l.findExplanation(test) < 0 {
			l.draft.Remove(test.Id)
			l.recordTestedFault(first, test)
			return
		}
	}
	l.draft.PutFailedTest(test)
}

// walkJoins returns the segments that test reached through the joins for which wasClosed holds.
func (l *Leader) walkJoins(test *statepb.FailedTest, wasClosed func(sw grid.SwitchIndex, far grid.SegmentIndex) bool) []int32 {
	return state.ConvertIndexes[int32](l.walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		return slices.Contains(test.Joins, int32(sw)) && wasClosed(sw, far)
	}, grid.SegmentIndex(test.Certain[0])).Segments)
}

// findCertain extends test.Certain to all the segments that the close certainly tested, or
// returns nil if one of them has passed since. A switch that has not answered an earlier
// open may have carried it out.
func (l *Leader) findCertain(test *statepb.FailedTest) []int32 {
	certain := l.walkJoins(test, func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		record := l.draft.Switch(sw)
		isUnmoved := record.Closed && (record.Pending == nil || record.Pending.Epoch > test.Epoch)
		wasClosed := isUnmoved && !l.mayHaveOpenedAlone(sw, far)
		// The boundary of a fault opens under its grants, so an earlier status does not tell.
		if slices.ContainsFunc(l.model.Switches[sw].Segments[:], l.holdsFault) && l.model.Switches[sw].Remote {
			wasClosed = wasClosed && l.getTimeSinceTest(l.Links.Link(sw).SampledAfter, test) > 0
		}
		switch l.checkGrantUse(sw, test) {
		case grantUseLikely:
			wasClosed = false
		case grantUseExcluded:
			wasClosed = wasClosed || isUnmoved && !l.model.Switches[sw].IsProtective()
		}
		return slices.Contains(test.Certain, int32(far)) || (wasClosed || l.wasOpenedAfter(sw, test)) && !l.wasClosedAfter(sw, test)
	})
	if !isSubset(certain, test.Segments) {
		return nil
	}
	return certain
}

// mayHaveOpenedAlone reports a switch that can trip or open under a grant, and has not reported the outage of segment, or only an open under way.
func (l *Leader) mayHaveOpenedAlone(sw grid.SwitchIndex, segment grid.SegmentIndex) bool {
	_, hasReported := l.getDeadTerminal(sw, segment)
	isOpening := l.Links.Link(sw).Has(fieldpb.Flag_FLAG_MOVING) && l.draft.Switch(sw).Pending == nil
	return (!hasReported || isOpening) && (l.model.Switches[sw].IsProtective() || l.model.Switches[sw].Remote)
}

// reviewFailedTests brings the tests of a dead area up to date with the switches, faults and repairs.
func (l *Leader) reviewFailedTests(area []grid.SegmentIndex) {
	for _, segment := range area {
		for _, test := range l.draft.FailedTestsOf(segment) {
			if test.Segments[0] != int32(segment) {
				continue
			}
			revised := l.narrowTest(test)
			if len(revised.Segments) == 0 || l.settleTest(revised) {
				l.Logger.Debug("failed test explained", "id", test.Id)
				l.draft.Remove(test.Id)
			} else if len(revised.Joins) != len(test.Joins) || len(revised.Certain) != len(test.Certain) {
				l.putFailedTest(revised)
			}
		}
	}
}

// narrowTest returns test without the segments behind a switch that turns out to have been open.
func (l *Leader) narrowTest(test *statepb.FailedTest) *statepb.FailedTest {
	if len(test.Certain) == 0 || len(test.Joins) == 0 {
		return test
	}
	narrowed := test.CloneVT()
	narrowed.Joins = slices.DeleteFunc(narrowed.Joins, func(join int32) bool {
		sw := grid.SwitchIndex(join)
		return !l.draft.MayBeClosed(sw) && !l.wasOpenedAfter(sw, test)
	})
	reached := l.walkJoins(narrowed, func(grid.SwitchIndex, grid.SegmentIndex) bool { return true })
	narrowed.Segments = slices.DeleteFunc(narrowed.Segments, func(segment int32) bool { return !slices.Contains(reached, segment) })
	narrowed.Certain = l.findCertain(narrowed)
	return narrowed
}

// checkAssumedFailures settles the failures assumed for sw, now that its controller reports.
func (l *Leader) checkAssumedFailures(sw grid.SwitchIndex, link *telemetry.Link) {
	for _, segment := range l.model.Switches[sw].Segments {
		if !l.draft.IsDead(segment) {
			continue
		}
		for _, test := range l.draft.FailedTestsOf(segment) {
			if !test.Assumed || grid.SwitchIndex(test.Switch) != sw || !l.showsOutcome(sw, test.Command) {
				continue
			}
			if link.Status.FailedTestEpoch == test.Epoch {
				confirmed := test.CloneVT()
				confirmed.Assumed, confirmed.Command, confirmed.TestedEventMs = false, nil, l.estimateTestTime(test, test.TestedEventMs)
				if l.isTestWidened(confirmed) {
					confirmed.Certain = nil
				}
				if !l.settleTest(confirmed) {
					l.putFailedTest(confirmed)
					continue
				}
			}
			l.draft.Remove(test.Id)
			l.wakeSegment(segment)
		}
	}
}

// checkUnreportedClose logs the failed test of a close that was taken not to have run, if the status of sw shows one.
func (l *Leader) checkUnreportedClose(sw grid.SwitchIndex, link *telemetry.Link) {
	command := l.draft.Switch(sw).UnreportedClose
	if command == nil || !l.showsOutcome(sw, command) {
		return
	}
	l.draft.UpdateSwitch(sw, func(record *statepb.Switch) { record.UnreportedClose = nil })
	if link.Status.FailedTestEpoch == command.Epoch {
		l.recordFailedTest(sw, command, false)
	}
}

// showsOutcome reports that the status of sw tells whether a close that is no longer pending failed its line test.
func (l *Leader) showsOutcome(sw grid.SwitchIndex, command *statepb.Command) bool {
	link := l.Links.Link(sw)
	_, isResolved := getResult(command, link)
	return isResolved || link.SampledAfter > max(l.getSettledTime(sw), l.since) || link.Status.FailedTestEpoch == command.GetEpoch()
}

// recordPassedTest takes a segment that has been live again out of the tests that failed earlier, and returns their ids.
func (l *Leader) recordPassedTest(segment grid.SegmentIndex, liveBefore time.Duration) (ids []uint64) {
	for _, test := range l.draft.FailedTestsOf(segment) {
		if liveBefore < l.now && !test.Assumed && l.getTimeSinceTest(liveBefore, test) < 0 {
			continue
		}
		test = test.CloneVT()
		if slices.Contains(test.Certain, int32(segment)) {
			test.Certain = nil
		}
		test.Segments = slices.DeleteFunc(test.Segments, func(index int32) bool {
			member := grid.SegmentIndex(index)
			// Its repair may yet prove to explain the failure.
			return (member == segment || !l.draft.IsDead(member)) && (len(test.Certain) == 0 || !l.isRepairedSince(member, test))
		})
		if len(test.Segments) == 0 {
			l.draft.Remove(test.Id)
		} else {
			l.putFailedTest(test)
			ids = append(ids, test.Id)
		}
	}
	return ids
}

func isSubset(subset, set []int32) bool {
	return !slices.ContainsFunc(subset, func(member int32) bool { return !slices.Contains(set, member) })
}
