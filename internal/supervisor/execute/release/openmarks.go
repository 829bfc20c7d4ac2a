package release

import (
	"errors"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/admit"
	"fenmark.example/fenmark/internal/supervisor/execute/blocking"
)

// HasUnprovedOpens implements admit.OpenMarks.
func (v admissionView) HasUnprovedOpens() bool { return v.Draft.HasUnprovedOpens() }

// IsOpenUnproved implements admit.OpenMarks.
func (v admissionView) IsOpenUnproved(sw grid.SwitchIndex) bool {
	return v.Draft.IsOpenUnproved(sw) && !slices.Contains(v.assumedOpen, sw)
}

// IsOpenUnproved takes the assumed closes as done.
func (v manualView) IsOpenUnproved(sw grid.SwitchIndex) bool {
	return v.admissionView.IsOpenUnproved(sw) && !slices.Contains(v.assumedClosed, sw)
}

// MayLackVoltage implements admit.OpenMarks.
func (v admissionView) MayLackVoltage(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
	return v.IsDead(far) || v.Draft.IsLostSourceSegment(far) || v.Draft.MayHideFault(v.Walker, sw, far)
}

// CheckFaults implements admit.OpenMarks.
func (v admissionView) CheckFaults(sw grid.SwitchIndex, segments []grid.SegmentIndex) error {
	if v.authority < ByOperator && slices.ContainsFunc(segments, v.Draft.IsUnderOrder) {
		return errMode
	}
	if v.isProbe(sw, segments) {
		return v.checkProbe(sw, segments)
	}
	return v.estimate.CheckEnergize(sw, segments)
}

// FindRefusingMark returns the unproved open mark for which admission has last refused a close of sw in the present
// outage, or grid.None. Unlike GetRefusal it has no timeout, since no wait settles a mark.
func (r *Releaser) FindRefusingMark(sw grid.SwitchIndex) grid.SwitchIndex {
	failure := r.stepFailures[sw]
	refusal, isRefusal := errors.AsType[*admit.OpenMarkError](failure.refusal)
	if isRefusal && r.Draft.IsOpenUnproved(refusal.Switch) &&
		slices.ContainsFunc(r.Model.Switches[sw].Segments[:], func(side grid.SegmentIndex) bool {
			return r.Draft.IsDead(side) && r.Times[side].LostAfter <= failure.refusedAt
		}) {
		return refusal.Switch
	}
	return grid.None
}

// listSwitchesBeyondMarks returns the switches in and around the dead segments that unproved open marks alone separate
// from the dead sections at sw.
func (r *Releaser) listSwitchesBeyondMarks(sw grid.SwitchIndex) (switches []grid.SwitchIndex) {
	if !r.Draft.HasUnprovedOpens() {
		return nil
	}
	for _, side := range r.Model.Switches[sw].Segments {
		section := r.FindDeadComponent(side)
		if len(r.Draft.ListUnprovedOpens(section)) == 0 {
			continue
		}
		joined := r.Walker.Walk(func(other grid.SwitchIndex, far grid.SegmentIndex) bool {
			return (r.Draft.IsClosed(other) || r.Draft.IsOpenUnproved(other)) && r.Draft.IsDead(far)
		}, section...)
		for _, segment := range joined.Segments[len(section):] {
			switches = append(switches, r.Model.Segments[segment].Switches...)
		}
	}
	return switches
}

// isStartOpenBeyondMark reports an open of a start sectionalizer that is under way, and that a close of sw reaches if
// open marks precede their moves.
func (r *Releaser) isStartOpenBeyondMark(sw grid.SwitchIndex) bool {
	return slices.ContainsFunc(r.listSwitchesBeyondMarks(sw), func(other grid.SwitchIndex) bool {
		return blocking.IsStartSectionalizer(&r.Model.Switches[other]) && r.IsUnderWay(other) &&
			!r.Draft.Switch(other).Pending.Close
	})
}

// isCloseBeyondMark reports a close that is under way, and that reaches the start sectionalizer sw if open marks
// precede their moves.
func (r *Releaser) isCloseBeyondMark(sw grid.SwitchIndex) bool {
	return blocking.IsStartSectionalizer(&r.Model.Switches[sw]) &&
		slices.ContainsFunc(r.listSwitchesBeyondMarks(sw), func(other grid.SwitchIndex) bool {
			return r.IsUnderWay(other) && r.Draft.Switch(other).Pending.Close
		})
}
