package audit

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// handleClose checks promises 1 and 3 on a close, and applies it.
func (r *replay) handleClose(
	index grid.SwitchIndex, record *trace.Record, isRequested bool,
) (energized []grid.SegmentIndex) {
	isManual, target := record.Cause == trace.CauseManual, r.findTarget(index)
	// A close with a start interlock completes even if it has lost its supply.
	needsSupply := r.model.Switches[index].Interlock == grid.InterlockContinuous
	isDeadClose := !isManual && (record.Dead || needsSupply && r.countLiveSides(index) == 0)
	if !isManual {
		r.reportHazard(CloseOntoFault, index, record, func(v *variant) *hazard { return r.findLoop(index, v) })
	}
	if isDeadClose {
		r.reportHazard(CloseOntoFault, index, record, func(v *variant) *hazard { return r.findDeadCloseHazard(index, record.CommandT, v) })
	}
	if !isManual && target != grid.None {
		closing := attempt{
			index: index, target: target, isProbe: record.Probe, isReclose: isReclose(record), isRequested: isRequested,
		}
		r.reportHazard(CloseOntoFault, index, record, func(v *variant) *hazard {
			if record.Dead && r.losesSourceIn(v, r.model.Switches[index].Across(target)) {
				return nil // Without the undone moves, it would have energized nothing.
			}
			return r.findHazard(closing, v)
		})
	}
	if r.switches[index].isDeadClosed = isDeadClose; !isReclose(record) {
		r.switches[index].isLoadExempt = isManual && !r.isAnnounced(index)
	}
	energized = r.moveSwitch(index, true)
	r.noteConnectedFaults(index, record, energized)
	if len(energized) > 0 {
		r.handleEnergization(r.addEpisode(record, index, target))
	} else if record.Cause == trace.CauseCommand && !isDeadClose && r.countLiveSides(index) == 0 {
		r.checkBlocksAfterClose(record, r.listJoinedSegments(index))
	}
	r.releaseSwitch(index)
	return energized
}

// findTarget returns the dead side of a switch that has exactly one, or None.
func (r *replay) findTarget(index grid.SwitchIndex) grid.SegmentIndex {
	switch sides := r.model.Switches[index].Segments; {
	case r.countLiveSides(index) != 1:
		return grid.None
	case r.segments[sides[grid.From]].live:
		return sides[grid.To]
	default:
		return sides[grid.From]
	}
}

func (r *replay) handleEnergization(e *episode) {
	switch e.record.Cause {
	case trace.CauseCommand:
		r.countEnergizations(e.faults)
		r.checkBlocksAfterClose(e.record, e.segments)
	case trace.CauseReclose:
		r.handleReclose(e)
	}
	r.countProbe(e)
	for _, segment := range e.segments {
		r.segments[segment].suspendedHold = nil
		if h := r.getSegmentHold(segment); h != nil {
			r.endOperatorHolds(segment, h, e)
		}
	}
	unreported := r.listUnreportedMoves(r.now - r.getCommandLifetime(e.root))
	for _, segment := range e.segments {
		state := &r.segments[segment]
		state.energizedAt, state.supplyingMoves = r.now, r.listSupplyingMoves(segment, unreported)
		r.endOutage(segment, e.record)
		if slices.ContainsFunc(state.faults, (*fault).isGone) {
			r.discardGoneFaults(segment)
		}
	}
	if !isReclose(e.record) && e.record.Cause != trace.CauseManual {
		r.switchedFeeders[r.segments[e.segments[0]].supplier] = true
	}
	switch {
	case r.skipsRatings, e.record.Cause == trace.CauseManual, e.isSourceChange():
	case isReclose(e.record):
		r.checkRatingsAfterReclose(e)
	default:
		r.checkRatingsAfterClose(e)
	}
}

// countEnergizations counts one commanded close onto faults, unless there are none.
func (r *replay) countEnergizations(faults []*fault) {
	if len(faults) > 0 {
		r.summary.FaultsEnergized++
	}
	for _, f := range faults {
		f.energizationCount++
	}
}

func (r *replay) handleFailedTest(record *trace.Record) {
	index := r.model.SwitchByID[record.Switch]
	r.checkAuthority(index, record)
	target := r.findTarget(index)
	if target == grid.None {
		return
	}
	if r.findSourceIn(&variant{}, target) != grid.None { // The test has reached the bus of a lost source.
		r.reportHazard(CloseOntoFault, index, record, func(v *variant) *hazard { return r.findLoop(index, v) })
	}
	if r.isSourceSegment(target) {
		return
	}
	test := attempt{index: index, target: target, isTest: true, isProbe: r.isProbe(record), isReclose: record.Reclose}
	test.isRequested = !test.isReclose && r.matchOperatorMove(index, record)
	r.reportHazard(CloseOntoFault, index, record, func(v *variant) *hazard { return r.findHazard(test, v) })
	if !test.isReclose && (!test.isRequested || test.isProbe) {
		r.checkSupplyOfClose(index, record)
	}
	e := r.addEpisode(record, index, target)
	if sequence := r.switches[index].sequence; test.isReclose && sequence != nil {
		sequence.addCauses(e.faults)
	}
	if !test.isProbe && !test.isReclose {
		r.applyReportsInFlight(e.tree)
	}
	r.notifySegment(target)
	r.countProbe(e)
	if !test.isReclose && !test.isRequested {
		r.checkRestrictions(index, record, e.segments)
	}
	r.segments[target].failedTests = append(r.segments[target].failedTests, r.newFailedTest(r.now, e.tree))
}

// newFailedTest returns a test of tested that failed at time t, in the trace or in another history.
func (r *replay) newFailedTest(t time.Duration, tested *tree) *failedTest {
	unreported := r.listUnreportedMoves(t - r.getCommandLifetime(tested.root))
	return &failedTest{t, tested, slices.DeleteFunc(unreported, func(move *manualMove) bool {
		return move.t > t || !slices.ContainsFunc(r.model.Switches[move.index].Segments[:], tested.contains)
	})}
}

// applyReportsInFlight follows a failed line test of tested. A repair report takes effect once, between its sending and its acknowledgement.
// If the test is a repeat without the reports in flight, the one that is acknowledged first has taken effect, and explains no later repeat.
func (r *replay) applyReportsInFlight(tested *tree) {
	for _, first := range tested.segments {
		for _, earlier := range r.segments[first].failedTests {
			reported := slices.DeleteFunc(slices.Clone(earlier.segments), func(segment grid.SegmentIndex) bool { return len(r.segments[segment].reportsInFlight) == 0 })
			if len(reported) == 0 || !r.repeatsTest(tested, earlier, &variant{ignoresReportsInFlight: true}) {
				continue
			}
			segment := slices.MinFunc(reported, func(a, b grid.SegmentIndex) int {
				return compareAnswerTimes(r.segments[a].reportsInFlight[0], r.segments[b].reportsInFlight[0])
			})
			r.applyReport(segment, r.segments[segment].reportsInFlight[0], r.now-1)
		}
	}
}
