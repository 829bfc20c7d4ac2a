package release

import (
	"cmp"
	"fmt"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/plan"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// Retest tests dead segments through Joint, an open switch with no line test. Tester, which has
// one and supplies Joint, opens under load. Joint then closes dead, and Tester closes again.
type Retest struct{ Tester, Joint grid.SwitchIndex }

// ListSteps returns the steps of the retest, in order.
func (t Retest) ListSteps() []plan.Step {
	return []plan.Step{{Switch: t.Tester, UnderLoad: true}, {Switch: t.Joint, Close: true, Dead: true}, {Switch: t.Tester, Close: true}}
}

// retestView is the state in which the tester of a retest closes, after the dead switches in opens have opened.
type retestView struct {
	admissionView
	joint grid.SwitchIndex
	opens []grid.SwitchIndex
}

func (v retestView) IsClosed(sw grid.SwitchIndex) bool {
	return sw == v.joint || v.admissionView.IsClosed(sw) && !slices.Contains(v.opens, sw)
}

// CheckRetest checks that both closes of t would be admitted, once the dead switches in opens have opened.
func (r *Releaser) CheckRetest(t Retest, opens []grid.SwitchIndex) error {
	if err := cmp.Or(r.CheckOperable(t.Tester, false, Automatic), r.CheckOperable(t.Tester, true, Automatic), r.CheckOperable(t.Joint, true, Automatic)); err != nil {
		return err
	}
	view := retestView{r.newInterruptedView(t.Tester, Automatic), t.Joint, opens}
	if slices.ContainsFunc(view.interrupted, func(segment grid.SegmentIndex) bool { return !r.CanResupply(t.Joint, segment) }) {
		return errSilentRecloser
	}
	tested, err := r.Admission.CheckClose(view, t.Tester, view.PeakScale)
	if err != nil {
		return err
	}
	if len(tested) == len(view.interrupted) || slices.ContainsFunc(view.interrupted, r.Draft.IsDead) {
		return fmt.Errorf("switch %s no longer supplies switch %s", r.Model.Switches[t.Tester].ID, r.Model.Switches[t.Joint].ID)
	}
	return view.CheckJoin(t.Joint, tested)
}

// prepareRetest allows the interruption only when the closes would be admitted, and both controllers have just
// answered. It first lets a supply that preceded the plan outlast a trip, so that its segments are no longer suspects.
func (r *Releaser) prepareRetest(active *statepb.Plan) error {
	if ageMS := r.Draft.WallMS() - active.CreatedWallMs; ageMS >= 0 && ageMS < r.Settings.GetMaxTripTime().Milliseconds() {
		return errAwaitingStatus
	}
	t := Retest{grid.SwitchIndex(active.Steps[0].Switch), grid.SwitchIndex(active.Steps[1].Switch)}
	return cmp.Or(r.CheckRetest(t, nil), r.checkContact(t.Tester, t.Joint))
}

// admitDeadClose admits a dead close, and completes its command.
func (r *Releaser) admitDeadClose(e *estimate.Estimate, sw grid.SwitchIndex, command *statepb.Command) error {
	joined, err := r.Admission.CheckDeadClose(admissionView{WorstCase: WorstCase{r.NewLoadView(r.Now), grid.None}, estimate: e}, sw)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(joined, r.IsStale) {
		return errAwaitingStatus
	}
	command.Dead, command.Energizes = true, state.ConvertIndexes[int32](joined)
	return nil
}
