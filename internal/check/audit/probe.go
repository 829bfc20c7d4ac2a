package audit

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// isRequestedProbe reports whether record is a deliberate test of a segment for which an operator has asked for one.
func (r *replay) isRequestedProbe(record *trace.Record) bool {
	return record.Probe &&
		slices.ContainsFunc(r.timeline.operations.eventsByAction[scenario.ActionProbeSegment], func(event int) bool {
			probed := r.collectSegments(r.model.GetSegmentOfBus(r.scenario.Events[event].Bus),
				func(index grid.SwitchIndex, _ grid.SegmentIndex) bool {
					return r.mayBeRecordedClosed(index, r.timeline.operations.writes[event].sentAt)
				})
			index := r.model.SwitchByID[record.Switch]
			sides := r.model.Switches[index].Segments
			return r.isOperatorEventRecent(event, r.getCommandTime(index, record)) &&
				(slices.Contains(probed, sides[grid.From]) || slices.Contains(probed, sides[grid.To]))
		})
}

// mayBeRecordedClosed reports a switch that is closed, or whose open was no command and had no report at time t.
// One with no controller is recorded as its latest mark says, or else in its normal position.
func (r *replay) mayBeRecordedClosed(index grid.SwitchIndex, t time.Duration) bool {
	device, state := &r.model.Switches[index], &r.switches[index]
	switch {
	case state.closed:
		return true
	case !device.Remote:
		return !state.isMarkedOpen && (!device.NormallyOpen || state.markedAt > 0)
	}
	period := r.history.findPeriod(index, r.now)
	return period > 0 && r.history.moves[index][period-1].Cause != trace.CauseCommand &&
		r.mayAppearInPosition(index, true, t)
}

// isAutomaticProbe reports whether record is a deliberate test of a feeder whose automatic probe may have been on
// at its admission. The setting of the feeder that supplies the test does not count.
func (r *replay) isAutomaticProbe(record *trace.Record) bool {
	if !record.Probe {
		return false
	}
	index := r.model.SwitchByID[record.Switch]
	return slices.ContainsFunc(r.model.Switches[index].Segments[:], func(side grid.SegmentIndex) bool {
		isTested := !r.segments[side].live || r.switches[index].closed && r.segments[side].parent == index
		return isTested && r.mayProbeFeeder(r.model.Segments[side].Feeder, index, record)
	})
}

// mayProbeFeeder reports that probing was turned on for feeder, and not certainly off again before the command record.
func (r *replay) mayProbeFeeder(feeder grid.FeederIndex, index grid.SwitchIndex, record *trace.Record) bool {
	o, commandT := &r.timeline.operations, r.getCommandTime(index, record)
	hasSetting := func(mode string, matches func(*write) bool) bool {
		return slices.ContainsFunc(o.eventsByAction[scenario.ActionSetProbing], func(event int) bool {
			setting := &r.scenario.Events[event]
			return setting.Mode == mode && coversFeeder(r.model, setting, feeder) && matches(&o.writes[event])
		})
	}
	return hasSetting(scenario.ModeOn, func(on *write) bool {
		return on.mayPrecede(commandT) && !hasSetting(scenario.ModeOff, func(off *write) bool {
			return off.isAccepted && off.sentAt >= on.answeredAt &&
				(&restriction{write: off, mayEndAt: forever}).appliesTo(
					record.Epoch,
					commandT,
					r.getCommandLifetime(index),
				)
		})
	})
}

// isProbe reports whether record is a deliberate test that an operator has asked for, or has made automatic.
func (r *replay) isProbe(record *trace.Record) bool {
	return r.isRequestedProbe(record) || r.isAutomaticProbe(record)
}

// checkProbeAuthority forbids a probe that is not automatic there, unless an operator has asked for one by now.
// checkRequestExpiry bounds the age of that request.
func (r *replay) checkProbeAuthority(record *trace.Record) {
	o := &r.timeline.operations
	isSent := func(event int) bool { return o.writes[event].mayPrecede(r.now) }
	if record.Probe && !r.isAutomaticProbe(record) &&
		!slices.ContainsFunc(o.eventsByAction[scenario.ActionProbeSegment], isSent) {
		r.summary.addViolation(CloseOntoFault, r.now, []string{record.Switch},
			"switch %q made a probe that was neither requested nor automatic", record.Switch)
	}
}

// countProbe allows a deliberate test if some fault that it reaches has not had one.
func (r *replay) countProbe(e *episode) {
	if !r.isProbe(e.record) {
		return
	}
	var probed *fault
	for _, segment := range e.segments {
		for _, f := range r.segments[segment].faults {
			if !f.probed {
				f.probed = true
				return
			}
			probed = f
		}
	}
	if probed == nil {
		return
	}
	r.reportHazard(CloseOntoFault, e.root, e.record, func(v *variant) *hazard {
		if !slices.Contains(r.collectComponent(e.segments[0], v), probed.segment) {
			return nil
		}
		return newHazard(
			[]string{e.record.Switch, probed.bus},
			"switch %q probed the fault on bus %q a second time",
			e.record.Switch,
			probed.bus,
		)
	})
}
