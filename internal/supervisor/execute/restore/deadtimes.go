package restore

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/plan"
)

// A segment that carries no fault current gains nothing from a reclose that fails. So it is cut off and picked up in a
// dead time, while the fault keeps all of its shots. journal/dead-times.md has the measurements.

// minFailedShotCount is the number of recloses after which a fault is probably permanent.
const minFailedShotCount = 2

// faultRelation is where a segment that awaits a lockout lies. A pass of the planner that may energize the segments
// with one relation may also energize those with a lower one.
type faultRelation uint8

const (
	// outsideSequence: it awaits no lockout.
	outsideSequence faultRelation = iota
	// beyondFault: its own feeder can supply it only through the fault.
	beyondFault
	// besideFault: it branches off before the fault, and its own feeder can supply it only after a slow open.
	besideFault
	// onFaultPath: it may carry the next shot, or the fault may well be temporary.
	onFaultPath
)

// deferToReclosing sets the faultRelation of the segments that await a lockout.
func (d *decision) deferToReclosing() {
	var reclosers []grid.SwitchIndex
	for _, segment := range d.survey.AwaitingLockout {
		s := d.getSegment(segment)
		s.relation, s.awaitsEvidence = onFaultPath, false
		for _, sw := range d.Model.Segments[segment].Switches {
			if d.Draft.MayReclose(sw) && !slices.Contains(reclosers, sw) {
				reclosers = append(reclosers, sw)
			}
		}
	}
	for _, sw := range reclosers {
		if shotCount, _ := d.CountFailedShots(sw); shotCount >= minFailedShotCount {
			d.relateToFaults(sw)
		}
	}
}

// relateToFaults lowers the faultRelation of the segments behind recloser that no known fault draws current through.
// Each zone at which contradictory indications point counts as faulted.
func (v *planView) relateToFaults(recloser grid.SwitchIndex) {
	isJoined := func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		return v.Draft.IsClosed(sw) && v.Draft.IsDead(far)
	}
	listZones := func(seeds []grid.SegmentIndex) []grid.SegmentIndex {
		return v.Walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
			return isJoined(sw, far) && !v.Model.Switches[sw].Remote
		}, seeds...).Segments
	}
	tree := v.Walker.Walk(isJoined, v.listDeadSides(recloser)...)
	faultZones := listZones(slices.DeleteFunc(slices.Clone(tree.Segments), func(segment grid.SegmentIndex) bool {
		s := v.getSegment(segment)
		return !s.holdsFault && s.verdict != estimate.Doubtful || v.Draft.Laterals.Contains(segment)
	}))
	path, hasSlowIsolation := slices.Clone(faultZones), false
	for index, segment := range slices.Backward(tree.Segments) {
		if entry := tree.Parents[index]; entry != grid.None && slices.Contains(path, segment) {
			path = append(path, v.Model.Switches[entry].Across(segment))
			hasSlowIsolation = hasSlowIsolation || slices.Contains(faultZones, segment) &&
				v.Model.Switches[entry].Remote && v.getOpenTime(entry) > includedOpenTime
		}
	}
	path = listZones(path)
	for index, segment := range tree.Segments {
		if tree.Parents[index] == grid.None || slices.Contains(path, segment) {
			continue
		}
		switch parent := v.Model.Switches[tree.Parents[index]].Across(segment); {
		case slices.Contains(faultZones, parent) || v.getSegment(parent).relation == beyondFault:
			v.getSegment(segment).relation = beyondFault
		case hasSlowIsolation:
			v.getSegment(segment).relation = besideFault
		}
	}
}

// planInDeadTimes is planWithinHorizon with the segments beyond a fault included, and with those beside it unless they
// take capacity from others. Only such a plain pickup uses a dead time, since a transfer or a retest would interrupt
// live customers for a fault that may yet vanish.
func (v *planView) planInDeadTimes() plan.Result {
	defer func() { v.maxRelation = outsideSequence }()
	v.maxRelation = beyondFault
	result := v.planWithinHorizon()
	if !slices.ContainsFunc(v.segments, func(s segmentView) bool { return s.relation == besideFault }) {
		return result
	}
	v.maxRelation = besideFault
	wider, otherWeight := v.planWithFewNewCuts(), 0.0
	for _, segments := range v.iteratePickups(wider.Steps) {
		for _, segment := range segments {
			if v.getSegment(segment).relation != besideFault {
				otherWeight += v.Model.Segments[segment].Weight
			}
		}
	}
	if len(wider.Steps) == 0 || otherWeight < result.RestoredWeight*(1-1e-9) {
		return result
	}
	wider.Limited = result.Limited
	return wider
}

// awaitsLockout reports that the present pass may not energize segment before the end of a reclosing sequence.
func (v *planView) awaitsLockout(segment grid.SegmentIndex) bool {
	return v.getSegment(segment).relation > v.maxRelation
}

// isKeptByReclosing reports that the present pass may not open sw before the end of a reclosing sequence.
func (v *planView) isKeptByReclosing(sw grid.SwitchIndex) bool {
	sides := v.Model.Switches[sw].Segments
	from, to := v.getSegment(sides[grid.From]).relation, v.getSegment(sides[grid.To]).relation
	return max(from, to) != outsideSequence && (min(from, to) == outsideSequence || min(from, to) > v.maxRelation ||
		!v.releaser.CanOpenBeforeShot(sw))
}
