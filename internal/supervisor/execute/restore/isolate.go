package restore

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/plan"
)

// isolateFaults opens the nearest operable switches around every fault in the area, and around every segment
// at which contradictory indications point, so that each of those is tested by itself.
func (v *planView) isolateFaults() {
	var faults, doubtful []grid.SegmentIndex
	for index, segment := range v.area {
		if v.segments[index].holdsFault || v.segments[index].verdict == estimate.Pending && !v.isUnsettled(segment) {
			faults = append(faults, segment)
		} else if v.segments[index].verdict == estimate.Doubtful {
			doubtful = append(doubtful, segment)
		}
	}
	for _, segment := range v.encloseSegments(faults) {
		v.getSegment(segment).isExcluded = true
	}
	v.encloseSegments(doubtful)
}

// encloseSegments opens the nearest operable switches around seeds, and returns the enclosed segments.
func (v *planView) encloseSegments(seeds []grid.SegmentIndex) []grid.SegmentIndex {
	zone := v.Walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		return v.Draft.IsDead(far) && v.IsClosed(sw) && !v.CanOpen(sw)
	}, seeds...).Segments
	for _, segment := range zone {
		for _, sw := range v.Model.Segments[segment].Switches {
			if v.IsClosed(sw) && v.CanOpen(sw) {
				v.addSteps(plan.Step{Switch: sw})
			}
		}
	}
	return zone
}

// encloseUnknownSwitches opens the operable switches around each silent one that may have opened by itself.
// A line test through it would reach an unknown set of segments. If that test failed, no division of
// the far side could be tested without perhaps repeating it.
func (v *planView) encloseUnknownSwitches() {
	var unknown []grid.SegmentIndex
	for index, segment := range v.area {
		if !v.segments[index].isExcluded && !v.Draft.Segment(segment).Held && slices.ContainsFunc(v.Model.Segments[segment].Switches, func(sw grid.SwitchIndex) bool {
			return v.Model.Switches[sw].Remote && v.Contacts.IsSilent(sw) && v.IsDeadSwitch(sw) && v.IsClosed(sw) && v.estimate.GetPosition(sw) == estimate.Unknown
		}) {
			unknown = append(unknown, segment)
		}
	}
	v.encloseSegments(unknown)
}
