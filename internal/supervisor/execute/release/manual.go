package release

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/admit"
)

// manualView also counts the closes that crews may make by hand, which the log does not hold.
type manualView struct {
	admissionView
	assumedClosed []grid.SwitchIndex
}

func (v manualView) IsClosed(sw grid.SwitchIndex) bool {
	return v.admissionView.IsClosed(sw) || slices.Contains(v.assumedClosed, sw)
}

// CheckManualClose returns why a close of sw by hand would not be admitted once assumedClosed are closed too, or nil.
func (r *Releaser) CheckManualClose(sw grid.SwitchIndex, assumedClosed []grid.SwitchIndex) error {
	if r.IsDeadSwitch(sw) {
		return admit.ErrNoSupply
	}
	return r.checkManualView(sw, assumedClosed, nil)
}

// CheckCompletedClose is CheckManualClose for a switch that is logged as open, and through which supply already flows.
func (r *Releaser) CheckCompletedClose(sw grid.SwitchIndex) error {
	return r.checkManualView(sw, nil, r.FindInterrupted(sw))
}

func (r *Releaser) checkManualView(sw grid.SwitchIndex, assumedClosed []grid.SwitchIndex, assumedDead []grid.SegmentIndex) error {
	view := admissionView{WorstCase: WorstCase{r.NewLoadView(r.Now), grid.None}, estimate: r.NewEstimate(), authority: ByOperator, interrupted: assumedDead}
	energized, err := r.Admission.CheckClose(manualView{view, assumedClosed}, sw, view.PeakScale)
	if err == nil && r.reachesUnansweredTest(energized) {
		return errAwaitingClose
	}
	return err
}
