package release

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/admit"
)

// manualView also counts the moves that crews may make, which the log does not hold.
type manualView struct {
	admissionView
	assumedClosed []grid.SwitchIndex
}

func (v manualView) IsClosed(sw grid.SwitchIndex) bool {
	return v.admissionView.IsClosed(sw) && !slices.Contains(v.assumedOpen, sw) || slices.Contains(v.assumedClosed, sw)
}

// GetUtilityKW implements admit.Allowances. It adds the load behind the switches of assumedClosed.
func (v manualView) GetUtilityKW(energized []grid.SegmentIndex) float64 {
	starts := slices.Clone(energized)
	for _, sw := range v.assumedClosed {
		sides := v.Model.Switches[sw].Segments
		if index := slices.IndexFunc(sides[:], v.Draft.IsDead); index >= 0 {
			starts = append(starts, sides[index])
		}
	}
	return v.admissionView.GetUtilityKW(v.Walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		return v.Draft.IsDead(far) && v.IsClosed(sw)
	}, starts...).Segments)
}

// CheckManualClose returns why a close of sw by hand would not be admitted once assumedClosed are closed and assumedOpen are open, or nil.
func (r *Releaser) CheckManualClose(sw grid.SwitchIndex, assumedClosed, assumedOpen []grid.SwitchIndex) error {
	if r.IsDeadSwitch(sw) {
		return admit.ErrNoSupply
	}
	return r.checkManualView(sw, assumedClosed, assumedOpen, nil)
}

// CheckCompletedClose is CheckManualClose for a switch that is logged as open, and through which supply already flows.
func (r *Releaser) CheckCompletedClose(sw grid.SwitchIndex) error {
	return r.checkManualView(sw, nil, nil, r.FindInterrupted(sw))
}

func (r *Releaser) checkManualView(sw grid.SwitchIndex, assumedClosed, assumedOpen []grid.SwitchIndex, assumedDead []grid.SegmentIndex) error {
	view := r.newAdmissionView(r.NewEstimate(), ByOperator)
	view.interrupted, view.assumedOpen = assumedDead, assumedOpen
	energized, err := r.Admission.CheckClose(manualView{view, assumedClosed}, sw, view.PeakScale)
	if err == nil && r.reachesUnansweredTest(energized) {
		return errAwaitingClose
	}
	return err
}
