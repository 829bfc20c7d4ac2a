package release

import (
	"errors"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// Authority is on whose word a step is taken. A higher one may do more.
type Authority uint8

// The authorities.
const (
	Automatic Authority = iota
	// AutomaticProbe is Automatic, but may line-test a suspect segment where its feeder's setting allows that.
	AutomaticProbe
	Approved
	// ReturnRequested is an operator's request for the normal configuration.
	ReturnRequested
	ByOperator
	// Probe is an operator's deliberate line test of a suspect segment.
	Probe
)

func getAuthority(active *statepb.Plan, step *statepb.Step) Authority {
	switch {
	case active.Automatic:
		return AutomaticProbe
	case active.Purpose == statepb.Purpose_PURPOSE_PROBE:
		return Probe
	case active.Purpose == statepb.Purpose_PURPOSE_OPERATOR:
		return ByOperator
	case active.Purpose == statepb.Purpose_PURPOSE_RETURN_TO_NORMAL:
		return ReturnRequested
	case step.GetApproved():
		return Approved
	}
	return Automatic
}

// A mode can change at any time after a plan is made, so every release checks the modes in force.
var (
	errMode    = errors.New("a feeder's mode, or a switching order, forbids the move")
	errStopped = errors.New("automatic closing is stopped")
)

// getModeLimit returns the most restrictive mode under which a step may interrupt or energize a segment.
func (a Authority) getModeLimit() state.Mode {
	switch {
	case a >= ByOperator:
		return state.Disabled
	case a >= Approved:
		return state.Advisory
	}
	return state.Automatic
}

// isBlockedBy reports that tag, which may be nil, forbids a close with that authority which may reach it.
func (a Authority) isBlockedBy(tag *statepb.Tag) bool {
	return tag != nil && (!tag.LiveLine || a != ByOperator)
}

// checkSegmentModes returns errMode unless a step with that authority may interrupt or energize all of segments.
func checkSegmentModes(draft *state.Draft, segments []grid.SegmentIndex, authority Authority) error {
	if slices.ContainsFunc(segments, func(segment grid.SegmentIndex) bool { return draft.SegmentMode(segment) > authority.getModeLimit() }) {
		return errMode
	}
	return nil
}

// CheckSwitchModes returns an error unless a step with that authority may move sw. A mode binds every feeder that carries the
// load which the move changes. A supply-only feeder may pick up the load of others, and hand it back in a return to normal.
func (r *Releaser) CheckSwitchModes(sw grid.SwitchIndex, closing bool, authority Authority) error {
	if r.Draft.IsAllAutomatic() {
		return nil
	}
	modes, changesLoad := r.Draft.AppendSwitchModes(nil, sw), closing || !r.IsDeadSwitch(sw)
	if changesLoad {
		modes = append(modes, r.ListSupplyModes(sw)...)
	}
	for _, mode := range modes {
		isBackup := mode == state.SupplyOnly && (closing || authority == ReturnRequested)
		if mode > authority.getModeLimit() && !isBackup {
			return errMode
		}
	}
	if !changesLoad {
		return nil
	}
	return checkSegmentModes(r.Draft, r.FindInterrupted(sw), authority)
}

// ListSupplyModes returns the modes, other than Automatic, of the feeders through which supply reaches either side of sw.
func (r *Releaser) ListSupplyModes(sw grid.SwitchIndex) (modes []state.Mode) {
	for _, side := range r.Model.Switches[sw].Segments {
		// A dead side gets its supply from closes that are under way.
		conducts := func(other grid.SwitchIndex) bool { return other != sw && r.isClosedOrClosing(other) }
		for _, passed := range r.Walker.FindSupplyPath(conducts, side) {
			if modes = r.Draft.AppendSwitchModes(modes, passed); r.mayBeOperatedUnderOrder(passed) {
				modes = append(modes, state.Disabled)
			}
		}
	}
	return modes
}

func (r *Releaser) isClosedOrClosing(sw grid.SwitchIndex) bool {
	return r.Draft.IsClosed(sw) || r.Draft.Switch(sw).Pending.GetClose()
}
