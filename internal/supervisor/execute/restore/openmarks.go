package restore

import (
	"fmt"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/plan"
)

// Admission lets a switch whose open mark is unproved be in either position, so plans must allow for that too.

// findMarkBefore is state.State.FindUnprovedOpenBefore, unless the view ignores the marks.
func (v *planView) findMarkBefore(segment grid.SegmentIndex, isMatch func(*segmentView) bool) grid.SwitchIndex {
	if v.ignoresMarks || !v.Draft.HasUnprovedOpens() {
		return grid.None
	}
	return v.Draft.FindUnprovedOpenBefore(v.Walker, segment, func(far grid.SegmentIndex) bool {
		if v.contains(far) {
			return isMatch(v.getSegment(far))
		}
		verdict := v.estimate.GetVerdict(far)
		return isMatch(&segmentView{verdict: verdict, holdsFault: v.Draft.HoldsKnownFault(far),
			needsLineTest: v.estimate.NeedsLineTest(far)})
	})
}

func forbidsLineTest(s *segmentView) bool { return s.holdsFault || !s.verdict.AllowsLineTest() }

func needsLineTest(s *segmentView) bool { return s.needsLineTest }

// listRefusingMarks returns the marks for which admission has refused a close into the area.
func (v *planView) listRefusingMarks() (marks []grid.SwitchIndex) {
	if v.ignoresMarks || !v.Draft.HasUnprovedOpens() {
		return nil
	}
	for _, segment := range v.area {
		for _, sw := range v.listOuterSwitches(segment) {
			if mark := v.releaser.FindRefusingMark(sw); mark != grid.None {
				marks = append(marks, mark)
			}
		}
	}
	return marks
}

// joinedView counts as closed the marked switches for which admission has refused a close. The planner would otherwise
// repeat that close.
type joinedView struct {
	plan.View
	marks []grid.SwitchIndex
}

func (v joinedView) IsClosed(sw grid.SwitchIndex) bool {
	return v.View.IsClosed(sw) || slices.Contains(v.marks, sw)
}

// joinRefusingMarks returns view with the marks of listRefusingMarks closed, if both of their sides are dead.
func (v *planView) joinRefusingMarks(view plan.View) plan.View {
	marks := slices.DeleteFunc(v.listRefusingMarks(), func(sw grid.SwitchIndex) bool { return !v.IsDeadSwitch(sw) })
	if len(marks) == 0 {
		return view
	}
	return joinedView{view, marks}
}

// blameMarks returns the reason of each segment that a plan would restore if every open mark were proved, and that
// none restores now.
func (v *planView) blameMarks(reasons map[grid.SegmentIndex]plan.Reason) map[grid.SegmentIndex]plan.Reason {
	if !v.Draft.HasUnprovedOpens() {
		return nil
	}
	var waiting []grid.SegmentIndex
	marks := v.listRefusingMarks()
	for _, segment := range v.area {
		if _, isUnrestored := reasons[segment]; isUnrestored || !v.CanEnergize(segment) {
			waiting = append(waiting, segment)
		}
	}
	for _, isMatch := range []func(*segmentView) bool{forbidsLineTest, needsLineTest} {
		for _, segment := range waiting {
			marks = append(marks, v.findMarkBefore(segment, isMatch))
		}
	}
	marks = append(slices.DeleteFunc(marks, func(sw grid.SwitchIndex) bool { return sw == grid.None }),
		v.listReservedMarks()...)
	if len(waiting) == 0 || len(marks) == 0 {
		return nil
	}
	v.ignoresMarks = true
	defer func() { v.ignoresMarks = false }()
	blamed := map[grid.SegmentIndex]plan.Reason{}
	for _, segments := range v.iteratePickups(v.planPickups(plan.Options{}).Steps) {
		// A mark beside the pickup is the likeliest to matter.
		adjacent := v.Draft.ListUnprovedOpens(segments)
		mark := marks[max(0, slices.IndexFunc(marks,
			func(sw grid.SwitchIndex) bool { return slices.Contains(adjacent, sw) }))]
		for _, segment := range segments {
			if slices.Contains(waiting, segment) {
				blamed[segment] = v.describeMarkWait(segment, mark)
			}
		}
	}
	return blamed
}

func (v *planView) describeMarkWait(segment grid.SegmentIndex, mark grid.SwitchIndex) plan.Reason {
	id := v.Model.Switches[mark].ID
	return plan.Reason{Segment: segment, Cause: causeOpenMark, MarkedSwitch: id,
		Detail: fmt.Sprintf("its supply is safe only if %s is open, and no reading or person has confirmed that mark", id)}
}

// listReservedMarks returns the marks behind which the feeders around the area reserve load.
func (v *planView) listReservedMarks() (marks []grid.SwitchIndex) {
	if reserved, isReserved := v.reserveOrderedLoad(v).(orderView); isReserved {
		for sw, isClosed := range reserved.positions {
			if isClosed && v.Draft.IsOpenUnproved(sw) {
				marks = append(marks, sw)
			}
		}
	}
	slices.Sort(marks)
	return marks
}
