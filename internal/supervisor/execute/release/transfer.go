package release

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// A transfer opens one switch under load, and closes another to supply that load again.

// minContactAge is how recently, beyond two round trips, both controllers of a transfer must have answered.
const minContactAge = 400 * time.Millisecond

var errSilentBoundary = errors.New("a silent controller could leave the interrupted segments unproved, " +
	"and the switch that would pick them up has no line test")

// prepareTransfer allows an interruption only when the pickup would be admitted
// and both controllers have just answered.
func (r *Releaser) prepareTransfer(active *statepb.Plan, opened, closed grid.SwitchIndex) error {
	if r.Draft.Policy().ClosingStopped {
		return errStopped
	}
	if !r.IsOperable(closed) || r.Draft.HasDefect(closed, true) {
		return errors.New("the switch that would pick up the load is not operable")
	}
	if err := r.checkReadiness(active, opened, closed); err != nil {
		return err
	}
	return r.CheckTransfer(opened, closed, getAuthority(&statepb.Plan{Purpose: active.Purpose}, nil))
}

// checkReadiness is checkContact, and also waits for the blocks that the open of the first of switches has requested.
// It precedes the admission of an interruption, which every attempt would otherwise repeat.
func (r *Releaser) checkReadiness(active *statepb.Plan, switches ...grid.SwitchIndex) error {
	if err := r.checkContact(switches...); err != nil || len(r.Blocker.ListAwaitedBlocks(active.Id, switches[0])) > 0 {
		return errAwaitingStatus
	}
	return nil
}

// checkContact polls the controllers of switches, and returns errAwaitingStatus unless all have just answered.
func (r *Releaser) checkContact(switches ...grid.SwitchIndex) (err error) {
	var roundTrip time.Duration
	for _, sw := range switches {
		roundTrip = max(roundTrip, r.Links.RoundTrip(sw))
	}
	for _, sw := range switches {
		if !r.Contacts.IsReady(sw, minContactAge+2*roundTrip) {
			err = errAwaitingStatus
		}
	}
	return err
}

// newInterruptedView returns the state after opened has opened under load.
func (r *Releaser) newInterruptedView(opened grid.SwitchIndex, authority Authority) admissionView {
	view := r.newAdmissionView(r.NewEstimate(), authority)
	view.Opened, view.interrupted = opened, r.FindInterrupted(opened)
	view.collectLossTimes(new([]lossTime))
	return view
}

// CheckTransfer checks that closing one switch would be admitted after opening another under load.
func (r *Releaser) CheckTransfer(opened, closed grid.SwitchIndex, authority Authority) error {
	if err := cmp.Or(r.CheckSwitchModes(opened, false, authority), r.CheckSwitchModes(closed, true, authority)); err != nil {
		return err
	}
	view := r.newInterruptedView(opened, authority)
	if slices.ContainsFunc(view.interrupted, func(segment grid.SegmentIndex) bool { return !r.CanResupply(closed, segment) }) {
		return errSilentBoundary
	}
	energized, err := r.Admission.CheckClose(view, closed, view.PeakScale)
	if err == nil && (len(energized) != len(view.interrupted) || r.Draft.IsDead(r.Model.Switches[closed].Across(energized[0]))) {
		return errors.New("the close would not energize exactly the interrupted segments")
	}
	if err != nil {
		return err
	}
	return cmp.Or(r.CheckOpen(opened),
		r.Blocker.CheckExposure(r.Blocker.FindCloseExposure(view.IsClosed, closed, energized[0])))
}

// CanResupply reports whether closed may supply an interrupted segment again. It needs a line test if no count could
// clear the outage: a silent controller's switch may be closed, or all of the segment's controllers are silent.
func (r *Releaser) CanResupply(closed grid.SwitchIndex, segment grid.SegmentIndex) bool {
	if r.Links.HasLineTest(closed) {
		return true
	}
	hasSilent, hasReporting := false, false
	for _, sw := range r.Model.Segments[segment].Switches {
		switch {
		case !r.Model.Switches[sw].Remote:
		case !r.Contacts.IsSilent(sw):
			hasReporting = true
		case r.Draft.MayBeClosed(sw):
			return false
		default:
			hasSilent = true
		}
	}
	return hasReporting || !hasSilent
}

// CanTransfer reports whether a transfer of live load may be planned now.
func (r *Releaser) CanTransfer(opened, closed grid.SwitchIndex, authority Authority) bool {
	for _, sw := range []grid.SwitchIndex{opened, closed} {
		if !r.IsOperable(sw) || r.Draft.IsReserved(sw) || r.Draft.HasDefect(sw, sw == closed) || r.CheckOperable(sw, sw == closed, authority) != nil {
			return false
		}
	}
	for _, segment := range r.FindInterrupted(opened) {
		if slices.ContainsFunc(r.Model.Segments[segment].Switches, r.Draft.IsReserved) {
			return false
		}
	}
	return r.CheckTransfer(opened, closed, authority) == nil
}
