package release

import (
	"errors"
	"fmt"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/plan"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/zone"
)

// A probe is a deliberate line test of an isolated fault, in case it was temporary. Each fault gets one.

// CheckSingleMove returns why a plan with that authority and no other step may not move sw now, or nil.
func (r *Releaser) CheckSingleMove(sw grid.SwitchIndex, closing bool, authority Authority) error {
	if err := r.CheckOperable(sw, closing, authority); err != nil {
		return err
	}
	if active, _ := r.Draft.FindStep(sw); active != nil {
		return fmt.Errorf("plan %d moves this switch; abort or reject it first", active.Id)
	}
	if r.Draft.IsClosed(sw) == closing && !r.Draft.MayReclose(sw) {
		return errors.New("the switch is already in that position")
	}
	if !closing {
		return r.CheckOpen(sw)
	}
	return r.CheckClose(sw, authority)
}

// FindProbeSwitch returns a switch that can line-test the zone of the suspect segment from a live side. It prefers
// the normal supply. It returns one that is stuck, or whose controller's disk has failed, only if no other can.
func (r *Releaser) FindProbeSwitch(segment grid.SegmentIndex, authority Authority) (grid.SwitchIndex, error) {
	z := zone.Find(r.Model, r.Draft.MayBeClosed, segment)
	switch record := r.Draft.Segment(segment); {
	case !r.Draft.HoldsKnownFault(segment) && record.Condition != statepb.Condition_CONDITION_DOUBTFUL:
		return grid.None, errors.New("the segment is not marked as faulted")
	case record.Probed:
		return grid.None, errors.New("the segment has already been tested in this outage")
	case slices.ContainsFunc(z.Boundary, func(t zone.Terminal) bool { return r.Draft.MayBeClosed(t.Switch) }):
		return grid.None, errors.New("the segment is not isolated")
	}
	refusals := []error{errors.New("no switch with a controller can test it")}
	var preferred, others, defective []grid.SwitchIndex
	for _, terminal := range z.Boundary {
		sw := terminal.Switch
		err := r.CheckSingleMove(sw, true, authority)
		if !r.Links.HasLineTest(sw) {
			err = errors.New("the switch has no line test")
		}
		switch {
		case err != nil:
			refusals = append(refusals, fmt.Errorf("%s: %w", r.Model.Switches[sw].ID, err))
		case r.Draft.HasDefect(sw, true):
			defective = append(defective, sw)
		case r.IsNormalClose(sw):
			preferred = append(preferred, sw)
		default:
			others = append(others, sw)
		}
	}
	if switches := slices.Concat(preferred, others, defective); len(switches) > 0 {
		return switches[0], nil
	}
	return grid.None, errors.Join(refusals[min(1, len(z.Boundary)):]...)
}

// StartAutomaticProbe starts the probe of segment, if it is possible now.
func (r *Releaser) StartAutomaticProbe(segment grid.SegmentIndex) {
	sw, err := r.FindProbeSwitch(segment, AutomaticProbe)
	if err != nil || !r.IsOperable(sw) {
		return
	}
	probe := r.newPlan(statepb.Purpose_PURPOSE_PROBE)
	probe.Automatic, probe.Steps = true, []*statepb.Step{r.newStep(plan.Step{Switch: sw, Close: true})}
	probe.Segments = state.ConvertIndexes[int32](zone.Find(r.Model, r.Draft.MayBeClosed, segment).Segments)
	r.putPlan(probe)
}

// checkProbe returns why sw may not probe segments, of which none has been probed yet, or nil.
func (v admissionView) checkProbe(sw grid.SwitchIndex, segments []grid.SegmentIndex) error {
	if v.authority == Probe {
		return nil
	}
	if !v.Draft.Feeder(v.Model.Segments[segments[0]].Feeder).ProbesAutomatically {
		return errors.New("its feeder is not probed automatically")
	}
	// A switch with no controller may be closed against its mark, so an earlier probe may have passed it.
	hasNoController := func(other grid.SwitchIndex) bool { return !v.Model.Switches[other].Remote }
	isProbed := func(member grid.SegmentIndex) bool { return v.Draft.Segment(member).Probed }
	if slices.ContainsFunc(v.Walker.WalkClosed(hasNoController, segments[0]).Segments, isProbed) {
		return errors.New("a segment that no controller separates from it has already been probed")
	}
	isNormallyClosed := func(other grid.SwitchIndex) bool { return !v.Model.Switches[other].NormallyOpen }
	above := append(v.Walker.FindSupplyPath(isNormallyClosed, segments[0]), sw)
	above = append(above, v.Walker.FindSupplyPath(v.IsClosed, v.Model.Switches[sw].Across(segments[0]))...)
	if slices.ContainsFunc(above, func(other grid.SwitchIndex) bool { return v.Model.Switches[other].HasReclosing() }) {
		return errors.New("a switch above it recloses, which already tests for a temporary fault")
	}
	return checkSegmentModes(v.Draft, segments, v.authority)
}
