package release

import (
	"errors"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/admit"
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
