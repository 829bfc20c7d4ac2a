package audit

import (
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// getCommandLifetime returns how long after its admission a command may start at the switch.
func (d *runData) getCommandLifetime(index grid.SwitchIndex) time.Duration {
	return d.scenario.GetCommandLifetime(d.model.Substations[d.model.Switches[index].Substation].ID)
}

// getAdmissionTime returns the earliest time at which the command in record may have been admitted.
func (d *runData) getAdmissionTime(index grid.SwitchIndex, record *trace.Record) time.Duration {
	return d.getCommandTime(index, record) - d.getCommandLifetime(index)
}

func (d *runData) getCloseTime(index grid.SwitchIndex) time.Duration {
	return d.model.Switches[index].GetCloseTime(scenario.Milliseconds(d.scenario.Switching.CloseMS))
}

// getCommandTime returns when the mechanism started. A reclose, and a line test with no command_t,
// began close_ms before its record.
func (d *runData) getCommandTime(index grid.SwitchIndex, record *trace.Record) time.Duration {
	if isReclose(record) || record.Type == trace.TypeLineTestFailed && record.CommandT == 0 {
		return record.T - d.getCloseTime(index)
	}
	return record.CommandT
}

// checkAuthority checks promises 2 and 5, and the expiry of a request, on a switch or line_test_failed record, before it takes effect.
func (r *replay) checkAuthority(index grid.SwitchIndex, record *trace.Record) {
	isTest, elements := record.Type == trace.TypeLineTestFailed, []string{record.Switch}
	if isReclose(record) {
		if !r.isInDeadTime(index) {
			r.summary.addViolation(NoMajorityNoClose, r.now, elements, "switch %q reclosed outside a sequence",
				record.Switch)
		}
		return
	}
	if state := &r.switches[index]; isTest || record.Cause == trace.CauseCommand {
		r.checkEpoch(index, record)
		r.checkRequestExpiry(index, record)
		r.checkProbeAuthority(record)
		state.hasEpoch, state.lastEpoch = true, max(state.lastEpoch, record.Epoch)
	}
	if record.Cause == trace.CauseManual {
		return
	}
	if record.Position == trace.Closed && record.Cause != trace.CauseCommand {
		r.summary.addViolation(NoMajorityNoClose, r.now, elements, "switch %q closed with cause %q; only a command may close", record.Switch, record.Cause)
	}
	if record.Position == trace.Open && record.Cause == trace.CauseGrant && r.countLiveSides(index) > 0 {
		r.summary.addViolation(NoMajorityNoClose, r.now, elements, "switch %q opened under a grant while it was live", record.Switch)
	}
	if isTest || record.Position == trace.Closed {
		r.checkMajority(index, record)
	}
}

// checkEpoch checks promise 2 on a command that has reached the switch's mechanism.
func (r *replay) checkEpoch(index grid.SwitchIndex, record *trace.Record) {
	if state := &r.switches[index]; state.hasEpoch && record.Epoch <= state.lastEpoch {
		r.summary.addViolation(Fencing, r.now, []string{record.Switch}, "switch %q carried out epoch %d after epoch %d", record.Switch, record.Epoch, state.lastEpoch)
	}
}

func (r *replay) checkMajority(index grid.SwitchIndex, record *trace.Record) {
	allowance, commandT := r.getCommandLifetime(index)+r.getCloseTime(index), r.getCommandTime(index, record)
	lost := r.timeline.majority.lost.getSuffix(r.now)
	if len(lost) > 0 && r.now >= lost[0].start+allowance &&
		!r.timeline.majority.couldCommit(r.getAdmissionTime(index, record), commandT) {
		r.summary.addViolation(NoMajorityNoClose, r.now, []string{record.Switch}, "switch %q closed or tested a line %.3f s after the majority was lost; the limit is %g s",
			record.Switch, (r.now - lost[0].start).Seconds(), allowance.Seconds())
	}
}
