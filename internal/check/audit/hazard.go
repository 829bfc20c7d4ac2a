package audit

import (
	"fmt"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
)

// maxEnergizationCount is how often commands may energize one fault between repair reports.
const maxEnergizationCount = 3

// variant lists the differences between the replay's present state and the one
// in which a close is judged. The zero value is the real state.
type variant struct {
	positions map[grid.SwitchIndex]bool
	// undone holds the moves by hand that did not happen.
	undone []*manualMove
	// addedFault, if not nil, addedTests and addedTags exist only in the variant.
	addedFault *fault
	addedTests []*failedTest
	addedTags  []grid.SegmentIndex
	// lacksLineTest: the closing switch has no line test, as the model says, although it has one in the real plant.
	lacksLineTest bool
	// earlierRepairs holds the segments whose last repair preceded addedFault.
	earlierRepairs []grid.SegmentIndex
	// ignoresReportsInFlight: no repair report takes effect before its acknowledgement.
	ignoresReportsInFlight bool
}

func (v *variant) undoesAny(moves []*manualMove) bool {
	return slices.ContainsFunc(moves, func(move *manualMove) bool { return slices.Contains(v.undone, move) })
}

func (r *replay) isClosedIn(v *variant, index grid.SwitchIndex) bool {
	if closed, isReplaced := v.positions[index]; isReplaced {
		return closed
	}
	return r.switches[index].closed
}

// failedTest is a failed line test, with the segments that it reached.
type failedTest struct {
	t time.Duration
	*tree
	// manualMoves are the unreported moves by hand that determined segments.
	manualMoves []*manualMove
}

// attempt is a close onto a dead segment.
type attempt struct {
	index  grid.SwitchIndex
	target grid.SegmentIndex
	// isTest: a line test keeps the switch open if it reaches a fault.
	isTest  bool
	isProbe bool
	// isReclose: protection closes, so promise 1 exempts the close for faults.
	isReclose bool
	// isRequested: an operator has asked for this close or probe.
	isRequested bool
}

// hazard is a way in which a close breaks promise 1 or 3.
type hazard struct {
	elements []string
	message  string
}

func newHazard(elements []string, format string, arguments ...any) *hazard {
	return &hazard{elements, fmt.Sprintf(format, arguments...)}
}

// findHazard returns how the attempt breaks promise 1 in the state v, or nil.
func (r *replay) findHazard(a attempt, v *variant) *hazard {
	reached := r.buildTree(a.index, a.target, func(index grid.SwitchIndex) bool { return r.isClosedIn(v, index) })
	if h := r.findTagHazard(a, reached.segments, v); h != nil {
		return h
	}
	switchID := r.model.Switches[a.index].ID
	faults := r.listPresentFaults(reached.segments)
	if v.addedFault != nil && reached.contains(v.addedFault.segment) {
		faults = append(faults, v.addedFault)
	}
	switch {
	case len(faults) == 0, a.isReclose, a.isTest && a.isProbe:
		return nil
	case a.isTest:
		return r.findTestHazard(switchID, reached, faults, v)
	}
	for _, f := range faults {
		if reason := r.explainForbiddenEnergization(reached, f, v); reason != "" {
			return newHazard([]string{switchID, f.bus}, "closing switch %q energized the fault on bus %q, present since t=%.3f, %s", switchID, f.bus, f.start.Seconds(), reason)
		}
	}
	return nil
}

// explainForbiddenEnergization returns why the close at the root of reached has no excuse for energizing f, or "".
func (r *replay) explainForbiddenEnergization(reached *tree, f *fault, v *variant) string {
	switch {
	case r.hasLineTest[reached.root] && !v.lacksLineTest:
		return "although the switch has a line test"
	case r.isShownIn(f, v):
		return "which the indicators had shown"
	case r.wasTested(f, v):
		return "which a failed line test had met"
	case f.energizationCount >= maxEnergizationCount:
		return fmt.Sprintf("which commands had already energized %d times", f.energizationCount)
	}
	for _, index := range reached.listPath(f.segment) {
		if index != reached.root && r.switches[index].isDeadClosed && r.hasLineTest[index] {
			return fmt.Sprintf("through switch %q, whose line test a dead close had bypassed", r.model.Switches[index].ID)
		}
	}
	return ""
}

// wasTested reports whether a failed line test has met f since the last repair report for its segment.
func (r *replay) wasTested(f *fault, v *variant) bool {
	since := f.start
	if !slices.Contains(v.earlierRepairs, f.segment) {
		since = max(since, r.segments[f.segment].repairReportedAt)
	}
	hasMet := func(test *failedTest) bool {
		// Without a move by hand elsewhere, the test would still have reached f, and failed.
		return test.t >= since && test.contains(f.segment) && !slices.ContainsFunc(test.manualMoves, func(move *manualMove) bool {
			return move.isClose && slices.Contains(v.undone, move) && slices.Contains(test.listPath(f.segment), move.index)
		})
	}
	return slices.ContainsFunc(v.addedTests, hasMet) || slices.ContainsFunc(r.segments[f.segment].episodes, func(e *episode) bool {
		// A test that reaches less in the variant is among its added tests.
		return e.isFailedTest() && !slices.ContainsFunc(v.addedTests, func(test *failedTest) bool { return test.t == e.record.T }) &&
			slices.ContainsFunc(r.segments[e.segments[0]].failedTests, func(test *failedTest) bool { return test.t == e.record.T && hasMet(test) })
	})
}

// findTestHazard checks a line test that fails against faults.
func (r *replay) findTestHazard(switchID string, tested *tree, faults []*fault, v *variant) *hazard {
	for _, f := range faults {
		if r.isShownIn(f, v) && r.isLocated(f) {
			return newHazard([]string{switchID, f.bus}, "the line test of switch %q failed against the located fault on bus %q", switchID, f.bus)
		}
	}
	earlierTests := slices.Clone(v.addedTests)
	for _, segment := range tested.segments {
		earlierTests = append(earlierTests, r.segments[segment].failedTests...)
	}
	for _, earlier := range earlierTests {
		if r.repeatsTest(tested, earlier, v) && !v.undoesAny(earlier.manualMoves) {
			id := r.model.SegmentID(earlier.segments[0])
			return newHazard([]string{switchID, id}, "switch %q repeated the line test of segment %q that failed at t=%.3f, with no repair between", switchID, id, earlier.t.Seconds())
		}
	}
	return nil
}

// repeatsTest reports whether tested holds every segment of earlier, of which
// none that could have failed it has been repaired since, and not all have had supply.
func (r *replay) repeatsTest(tested *tree, earlier *failedTest, v *variant) bool {
	isUnproved := false
	for _, segment := range earlier.segments {
		state := &r.segments[segment]
		isRepaired := state.isRepairedSince(earlier.t, v) && !r.hasPassedBeforeRepair(segment, earlier.t)
		if slices.Contains(v.earlierRepairs, segment) {
			isRepaired = earlier.t < v.addedFault.start
		}
		if !tested.contains(segment) || isRepaired {
			return false
		}
		isUnproved = isUnproved || state.energizedAt < earlier.t
	}
	return isUnproved
}

// hasPassedBeforeRepair reports whether the observations show that segment cannot have failed a test at time t: it had
// supply for contactTime after the test and before its first repair, while one of its switches could report that to a majority.
func (r *replay) hasPassedBeforeRepair(segment grid.SegmentIndex, t time.Duration) bool {
	state, repairedAt := &r.segments[segment], r.now
	if i := slices.IndexFunc(state.repairTimes, func(at time.Duration) bool { return at >= t }); i >= 0 {
		repairedAt = state.repairTimes[i]
	}
	return slices.ContainsFunc(state.episodes, func(e *episode) bool {
		supply := interval{e.record.T + TripWindow, e.record.T + contactTime}
		return e.isEnergization() && e.record.T > t && supply.end < repairedAt && r.keptSupplyState(segment, true, supply) &&
			slices.ContainsFunc(r.model.Segments[segment].Switches, func(index grid.SwitchIndex) bool {
				return r.model.Switches[index].Remote &&
					unite(r.timeline.switches[index].failed, r.timeline.majority.unreachable).findGapEnd(supply.start, contactTime) <= repairedAt
			})
	})
}

// findLoop returns a hazard if closing the switch in the state v closes a loop or joins two sources.
// A lost source counts.
func (r *replay) findLoop(index grid.SwitchIndex, v *variant) *hazard {
	s := &r.model.Switches[index]
	from, to := r.findSourceIn(v, s.Segments[grid.From]), r.findSourceIn(v, s.Segments[grid.To])
	switch {
	case from != grid.None && to != grid.None && from != to:
		fromID, toID := r.model.Sources[from].ID, r.model.Sources[to].ID
		return newHazard([]string{s.ID, fromID, toID}, "closing switch %q joined sources %q and %q", s.ID, fromID, toID)
	case from != grid.None && from == to, slices.Contains(r.collectComponent(s.Segments[grid.From], v), s.Segments[grid.To]):
		return newHazard([]string{s.ID}, "closing switch %q closed a loop", s.ID)
	}
	return nil
}

// findDeadCloseHazard checks a dead close whose mechanism started at commandT, in the state v.
func (r *replay) findDeadCloseHazard(index grid.SwitchIndex, commandT time.Duration, v *variant) *hazard {
	s := &r.model.Switches[index]
	for _, side := range s.Segments {
		state := &r.segments[side]
		if (state.live || state.outage.start > commandT) && !v.undoesAny(state.supplyingMoves) {
			id := r.model.SegmentID(side)
			return newHazard([]string{s.ID, id}, "segment %q had supply during the dead close of switch %q", id, s.ID)
		}
		joined := r.collectComponent(side, v)
		for _, f := range r.listPresentFaults(joined) {
			if r.isShownIn(f, v) {
				return newHazard([]string{s.ID, f.bus}, "the dead close of switch %q joined the shown fault on bus %q", s.ID, f.bus)
			}
		}
		if tags := r.listConfirmedTags(joined, v); len(tags) > 0 {
			id := r.model.SegmentID(tags[0].segment)
			return newHazard([]string{s.ID, id},
				"the dead close of switch %q joined segment %q, which is under a confirmed tag", s.ID, id)
		}
	}
	return nil
}
