package restore

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/release"
	"fenmark.example/fenmark/internal/supervisor/plan"
	"fenmark.example/fenmark/internal/supervisor/state"
)

// A cut that is released at the first report of an outage is read back about when the fault has been
// isolated, so it adds little delay. journal/early-cuts.md has the measurements.

// minExpectedFaults is the number of hidden faults below which a region is not worth planning in advance.
const minExpectedFaults = 0.02

// maxEarlyCloseTime bounds what a cut costs if the fault's location makes it useless. A slower switch waits for the evidence.
const maxEarlyCloseTime = time.Second

// maxEarlySegments excludes an area whose own reports fill the collector.
const maxEarlySegments = 64

// unsettledView may energize only the segments that await evidence.
type unsettledView struct{ *planView }

func (v unsettledView) CanEnergize(segment grid.SegmentIndex) bool {
	s := v.getSegment(segment)
	return s.awaitsEvidence && !s.holdsFault && v.Draft.SegmentMode(segment) == state.Automatic &&
		v.releaser.FindObstacle(segment, release.Automatic) == nil
}

// CanClose permits only closes that have a supply now. A cut for any other would put closes in series.
func (v unsettledView) CanClose(sw grid.SwitchIndex) bool {
	return !v.IsDeadSwitch(sw) && v.planView.CanClose(sw)
}

// cutUnsettled plans the regions that await evidence as if they were healthy, and decides only
// the opens between parts that this plan supplies in parallel.
func (v *planView) cutUnsettled() {
	view, segmentCount, expectedFaults := unsettledView{v}, 0, 0.0
	for _, segment := range v.area {
		if view.CanEnergize(segment) {
			segmentCount++
			expectedFaults += v.getFaultProbability(segment)
		}
	}
	if expectedFaults < minExpectedFaults || segmentCount > maxEarlySegments || v.returnDeadline != 0 {
		return
	}
	conditions := v.buildConditions()
	conditions.NeedsLineTest = nil
	// No close can precede the isolation, which takes about as long as a cut.
	conditions.GetRemainingTime = func(sw grid.SwitchIndex) time.Duration {
		if v.IsDeadSwitch(sw) && v.Draft.IsClosed(sw) {
			return v.Model.Switches[sw].GetOpenTime(conditions.OpenTime) + conditions.RoundTrip
		}
		return 0
	}
	result := v.Planner.Plan(view, v.area, plan.Options{PeakScale: v.PeakScale, Conditions: conditions, WorkLimit: plan.DefaultWorkLimit / 4})
	v.work, v.plannerRunCount = v.work+result.Work, v.plannerRunCount+1
	if result.Limited {
		return // What fits depends on where the fault is.
	}
	for _, step := range result.Steps {
		device := &v.Model.Switches[step.Switch]
		if !slices.Contains(result.Steps, plan.Step{Switch: step.Switch, Close: true}) && device.GetCloseTime(v.Settings.CloseTime) <= maxEarlyCloseTime &&
			view.CanEnergize(device.Segments[grid.From]) && view.CanEnergize(device.Segments[grid.To]) {
			v.addSteps(step)
		}
	}
}
