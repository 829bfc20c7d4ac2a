package audit

import (
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// An operator's open of a device in a dead time moves nothing. It ends the sequence, and holds the switch.

// handleLockout holds a switch that has locked out with no move, while an operator's request to open it is under way.
func (r *replay) handleLockout(record *trace.Record) {
	if index := r.model.SwitchByID[record.Switch]; record.Cause == trace.CauseManual {
		r.holdLockoutByHand(index, record)
	} else if r.switches[index].movedAt < r.now {
		r.holdOpenSwitch(index, true)
	}
}

// handleOpenRequest follows the answer to a request to open a switch, which may have followed its unreported lockout.
func (r *replay) handleOpenRequest(index grid.SwitchIndex) {
	if sequence := r.switches[index].sequence; sequence != nil && sequence.settledAt < r.now &&
		r.switches[index].hold == nil && r.now <= r.timeline.findContactEnd(index, sequence.settledAt) {
		r.holdOpenSwitch(index, false)
	}
}

// holdOpenSwitch holds an open switch that an operator's request may cover, unless it has a standing hold.
func (r *replay) holdOpenSwitch(index grid.SwitchIndex, mayBeCertain bool) {
	if state := &r.switches[index]; state.closed || state.hold.isStanding() ||
		state.hold != nil && state.hold.isByHand() {
		return
	}
	opened := &trace.Record{T: r.now, Type: trace.TypeLockout, Switch: r.model.Switches[index].ID}
	if h := r.findPersonHold(index, opened, false); h != nil {
		opened.Cause, h.isUncertain = trace.CauseCommand, h.isUncertain || !mayBeCertain
		h.reportedAt = r.timeline.findContactEnd(index, r.now)
		r.holdSwitch(index, h, nil)
		// Only the open may have kept the next shot from supplying these.
		_, behind := r.findLossThrough(index)
		r.holdSegments(behind, hold{reportedAt: h.reportedAt, isUncertain: true})
		r.notePossibleReleases()
	}
}
