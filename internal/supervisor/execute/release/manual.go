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
