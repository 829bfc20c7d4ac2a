package release

import (
	"fmt"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/plan"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// Retest tests dead segments through Joints, open switches with no line test. Tester, which has
// one and supplies the first of them, opens under load. Joints then close dead, and Tester closes again.
type Retest struct {
	Tester grid.SwitchIndex
	Joints []grid.SwitchIndex
}

// ListSteps returns the steps of the retest, in order.
func (t Retest) ListSteps() []plan.Step {
	steps := []plan.Step{{Switch: t.Tester, UnderLoad: true}}
	for _, joint := range t.Joints {
		steps = append(steps, plan.Step{Switch: joint, Close: true, Dead: true})
	}
	return append(steps, plan.Step{Switch: t.Tester, Close: true})
}

// retestView is the state in which the tester of a retest closes, after the dead switches in opens have opened.
type retestView struct {
	admissionView
	joints, opens []grid.SwitchIndex
}

func (v retestView) IsClosed(sw grid.SwitchIndex) bool {
	return slices.Contains(v.joints, sw) || v.admissionView.IsClosed(sw) && !slices.Contains(v.opens, sw)
}

// CheckRetest checks that every close of t would be admitted, once the dead switches in opens have opened.
func (r *Releaser) CheckRetest(t Retest, opens []grid.SwitchIndex) error {
	for _, step := range t.ListSteps() {
		if err := r.CheckOperable(step.Switch, step.Close, Automatic); err != nil {
			return err
		}
	}
	view := retestView{r.newInterruptedView(t.Tester, Automatic), t.Joints, opens}
	if slices.ContainsFunc(view.interrupted, func(segment grid.SegmentIndex) bool {
		return !r.CanResupply(t.Joints[0], segment)
	}) {
		return errSilentBoundary
	}
	tested, err := r.Admission.CheckClose(view, t.Tester, view.PeakScale)
	if err != nil {
		return err
	}
	// A blown fuse leaves its lateral dead on a live feeder.
	hasLostSupply := slices.ContainsFunc(view.interrupted, func(segment grid.SegmentIndex) bool {
		return r.Draft.IsDead(segment) && !r.Draft.Laterals.Contains(segment)
	})
	for _, joint := range t.Joints {
		device := &r.Model.Switches[joint]
		if !slices.Contains(tested, device.Segments[grid.From]) || hasLostSupply {
			return fmt.Errorf("switch %s no longer supplies switch %s", r.Model.Switches[t.Tester].ID, device.ID)
		}
		if err := view.CheckJoin(joint, tested); err != nil {
			return err
		}
	}
	return nil
}

// prepareRetest allows the interruption only when the closes would be admitted, and every controller has just
// answered. It first lets a supply that preceded the plan outlast a trip, so that its segments are no longer suspects.
func (r *Releaser) prepareRetest(active *statepb.Plan) error {
	if ageMS := r.Draft.WallMS() - active.CreatedWallMs; ageMS >= 0 && ageMS < r.Settings.GetMaxTripTime().Milliseconds() {
		return errAwaitingStatus
	}
	var switches []grid.SwitchIndex
	for _, step := range active.Steps[:len(active.Steps)-1] {
		switches = append(switches, grid.SwitchIndex(step.Switch))
	}
	if err := r.checkReadiness(active, switches...); err != nil {
		return err
	}
	return r.CheckRetest(Retest{switches[0], switches[1:]}, nil)
}

// maxRecordedSearches bounds the searches whose interruptions the record of one segment holds.
const maxRecordedSearches = 4

// recordInterruptions follows the first release of a retest's open. It counts that for each incident that active
// serves.
func (r *Releaser) recordInterruptions(active *statepb.Plan) {
	tester := grid.SwitchIndex(active.Steps[0].Switch)
	var incidents []uint64
	suspectCounts := map[uint64]uint32{}
	for _, segment := range state.ConvertIndexes[grid.SegmentIndex](active.Segments) {
		if incident := r.Draft.Segment(segment).Incident; !slices.Contains(incidents, incident) {
			incidents, suspectCounts[incident] = append(incidents, incident), r.CountSuspects(segment)
		}
	}
	for _, segment := range r.FindInterrupted(tester) {
		searches := slices.Clone(r.Draft.Segment(segment).RetestInterruptions)
		for _, incident := range incidents {
			counted := &statepb.RetestInterruptions{Incident: incident, Count: 1,
				ReleasedMs: r.Draft.Switch(tester).Pending.ReleasedMs, SuspectCount: suspectCounts[incident]}
			if index := slices.IndexFunc(searches, func(search *statepb.RetestInterruptions) bool {
				return search.Incident == incident
			}); index >= 0 {
				counted.Count += searches[index].Count
				searches = slices.Delete(searches, index, index+1)
			}
			searches = append(searches, counted)
		}
		searches = searches[max(0, len(searches)-max(maxRecordedSearches, len(incidents))):]
		r.Draft.UpdateSegment(segment, func(record *statepb.Segment) { record.RetestInterruptions = searches })
	}
}

// CountSuspects returns the number of dead segments with no known fault that share the incident and the normal feeder
// of target.
func (r *Releaser) CountSuspects(target grid.SegmentIndex) (count uint32) {
	feeder, incident := r.Model.Segments[target].Feeder, r.Draft.Segment(target).Incident
	if feeder == grid.None {
		return 0
	}
	for _, segment := range r.Model.Feeders[feeder].Segments {
		if record := r.Draft.Segment(segment); record.Dead && record.Incident == incident &&
			!r.Draft.HoldsKnownFault(segment) {
			count++
		}
	}
	return count
}

// admitDeadClose admits a dead close, and completes its command.
func (r *Releaser) admitDeadClose(e *estimate.Estimate, sw grid.SwitchIndex, command *statepb.Command) error {
	joined, err := r.Admission.CheckDeadClose(r.newAdmissionView(e, Automatic), sw)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(joined, r.IsStale) {
		return errAwaitingStatus
	}
	command.Dead, command.Energizes = true, state.ConvertIndexes[int32](joined)
	return nil
}
