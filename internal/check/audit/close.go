package audit

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// failedTest is a failed line test whose segments have had no repair since.
type failedTest struct {
	t        time.Duration
	segments []grid.SegmentIndex
}

// checkAuthority checks promises 2 and 5 on a switch or line_test_failed record, before it takes effect.
func (r *replay) checkAuthority(index grid.SwitchIndex, record *trace.Record) {
	isTest, elements := record.Type == trace.TypeLineTestFailed, []string{record.Switch}
	if state := &r.switches[index]; isTest || record.Cause == trace.CauseCommand {
		if state.hasEpoch && record.Epoch <= state.lastEpoch {
			r.summary.addViolation(Fencing, r.now, elements, "switch %q carried out epoch %d after epoch %d", record.Switch, record.Epoch, state.lastEpoch)
		}
		state.hasEpoch, state.lastEpoch = true, max(state.lastEpoch, record.Epoch)
	}
	if record.Cause == trace.CauseManual {
		return
	}
	if record.Position == trace.Closed && record.Cause != trace.CauseCommand {
		r.summary.addViolation(NoMajorityNoClose, r.now, elements, "switch %q closed with cause %q; only a command may close", record.Switch, record.Cause)
	}
	if record.Position == trace.Open && record.Cause == trace.CauseGrant {
		sides := r.model.Switches[index].Segments
		if r.segments[sides[grid.From]].live || r.segments[sides[grid.To]].live {
			r.summary.addViolation(NoMajorityNoClose, r.now, elements, "switch %q opened under a grant while it was live", record.Switch)
		}
	}
	if isTest || record.Position == trace.Closed {
		allowance := commandLifetime + scenario.Milliseconds(r.scenario.Switching.CloseMS)
		if lost := r.timeline.majority.lost.getSuffix(r.now); len(lost) > 0 && r.now >= lost[0].start+allowance {
			r.summary.addViolation(NoMajorityNoClose, r.now, elements, "switch %q closed or tested a line %.3f s after the majority was lost; the limit is %g s",
				record.Switch, (r.now - lost[0].start).Seconds(), allowance.Seconds())
		}
	}
}

// checkLoop runs before the switch closes.
func (r *replay) checkLoop(index grid.SwitchIndex) {
	s := &r.model.Switches[index]
	from, to := r.getSupplyingSource(s.Segments[grid.From]), r.getSupplyingSource(s.Segments[grid.To])
	switch {
	case from != grid.None && to != grid.None && from != to:
		fromID, toID := r.model.Sources[from].ID, r.model.Sources[to].ID
		r.summary.addViolation(CloseOntoFault, r.now, []string{s.ID, fromID, toID}, "closing switch %q joined sources %q and %q", s.ID, fromID, toID)
	case from != grid.None && from == to, slices.Contains(r.collectComponent(s.Segments[grid.From]), s.Segments[grid.To]):
		r.summary.addViolation(CloseOntoFault, r.now, []string{s.ID}, "closing switch %q closed a loop", s.ID)
	}
}

// checkEnergized checks promise 1 on the segments that a close has energized.
func (r *replay) checkEnergized(record *trace.Record, energized []grid.SegmentIndex) {
	hasLineTest := r.model.Switches[r.model.SwitchByID[record.Switch]].LineTest
	for _, segment := range energized {
		for _, f := range r.segments[segment].faults {
			if f.isPresent() && (hasLineTest || f.isShown()) {
				r.summary.addViolation(CloseOntoFault, r.now, []string{record.Switch, f.bus},
					"closing switch %q energized the fault on bus %q, present since t=%.3f", record.Switch, f.bus, f.start.Seconds())
			}
		}
	}
	r.checkTags(record, energized, "energized")
	if record.Probe {
		r.countProbe(record, energized)
	}
}

func (r *replay) checkTags(record *trace.Record, segments []grid.SegmentIndex, verb string) {
	for _, segment := range segments {
		if r.segments[segment].confirmedTags > 0 {
			id := r.model.SegmentID(segment)
			r.summary.addViolation(CloseOntoFault, r.now, []string{record.Switch, id}, "switch %q %s segment %q, which is under a confirmed tag", record.Switch, verb, id)
		}
	}
}

// countProbe allows a deliberate test if some fault in segments has not had one.
func (r *replay) countProbe(record *trace.Record, segments []grid.SegmentIndex) {
	var probed *fault
	for _, segment := range segments {
		for _, f := range r.segments[segment].faults {
			if !f.probed {
				f.probed = true
				return
			}
			probed = f
		}
	}
	if probed != nil {
		r.summary.addViolation(CloseOntoFault, r.now, []string{record.Switch, probed.bus}, "switch %q probed the fault on bus %q a second time", record.Switch, probed.bus)
	}
}

func (r *replay) handleFailedTest(record *trace.Record) {
	index := r.model.SwitchByID[record.Switch]
	r.checkAuthority(index, record)
	var tested []grid.SegmentIndex
	for _, side := range r.model.Switches[index].Segments {
		if !r.segments[side].live && !slices.Contains(tested, side) {
			tested = append(tested, r.collectComponent(side)...)
		}
	}
	if len(tested) == 0 {
		return
	}
	// The record has no command_t, but the test ends close_ms after the mechanism starts.
	if !r.precedesManualReport(index, r.now-scenario.Milliseconds(r.scenario.Switching.CloseMS)) {
		r.checkFailedTest(record, tested)
	}
	// The exemption covers this test, and not a later one that repeats it.
	r.failedTests = append(r.failedTests, &failedTest{r.now, tested})
}

func (r *replay) checkFailedTest(record *trace.Record, tested []grid.SegmentIndex) {
	r.checkTags(record, tested, "tested")
	if record.Probe {
		r.countProbe(record, tested)
	} else {
		r.checkTestAgainstLocated(record, tested)
		r.checkRepeatedTest(record, tested)
	}
}

func (r *replay) checkTestAgainstLocated(record *trace.Record, tested []grid.SegmentIndex) {
	for _, segment := range tested {
		for _, f := range r.segments[segment].faults {
			if f.isPresent() && r.isLocated(f) {
				r.summary.addViolation(CloseOntoFault, r.now, []string{record.Switch, f.bus},
					"the line test of switch %q failed against the located fault on bus %q", record.Switch, f.bus)
			}
		}
	}
}

// checkRepeatedTest finds an earlier failed test whose segments are all tested
// again, unless supply has since proved every one of them healthy.
func (r *replay) checkRepeatedTest(record *trace.Record, tested []grid.SegmentIndex) {
	for _, earlier := range r.failedTests {
		isUntested := func(segment grid.SegmentIndex) bool { return !slices.Contains(tested, segment) }
		isUnproved := func(segment grid.SegmentIndex) bool { return r.segments[segment].energizedAt < earlier.t }
		if !slices.ContainsFunc(earlier.segments, isUntested) && slices.ContainsFunc(earlier.segments, isUnproved) {
			id := r.model.SegmentID(earlier.segments[0])
			r.summary.addViolation(CloseOntoFault, r.now, []string{record.Switch, id},
				"switch %q repeated the line test of segment %q that failed at t=%.3f, with no repair between", record.Switch, id, earlier.t.Seconds())
			return
		}
	}
}

func (r *replay) forgetFailedTests(repaired grid.SegmentIndex) {
	r.failedTests = slices.DeleteFunc(r.failedTests, func(test *failedTest) bool { return slices.Contains(test.segments, repaired) })
}
