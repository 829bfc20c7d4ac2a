package advice

import (
	"fmt"
	"slices"
	"strings"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/wording"
)

// Effects says what a write does to customers and crews.
type Effects []*fenmarkv1.Effect

func buildNote(format string, arguments ...any) Effects {
	return Effects{{Text: fmt.Sprintf(format, arguments...)}}
}

func buildWarning(format string, arguments ...any) Effects {
	return Effects{{Text: fmt.Sprintf(format, arguments...), Warning: true}}
}

// nameLoad returns, for instance, "300 customers on f1 (b2 and b3)".
func (a *Advisor) nameLoad(segments []grid.SegmentIndex) string {
	return fmt.Sprintf("%s (%s)", NameCustomers(a.CountCustomers(segments)), a.NameSegments(slices.Sorted(slices.Values(segments))))
}

// PredictTag returns the effects of a do-not-energize tag on segment.
func (a *Advisor) PredictTag(segment grid.SegmentIndex) Effects {
	switch id := a.model.SegmentID(segment); {
	case a.MayBeLive(segment):
		return buildWarning("Segment %s %s. A tag does not de-energize it: open its switches before anyone works on it.", id, a.describeLiveness(segment))
	case !a.IsObserved(segment, a.isReporting):
		return buildWarning("Segment %s was last known to be dead, but no controller reports its voltage. Treat it as live.", id)
	default:
		return buildNote("Segment %s is dead.", id)
	}
}

// PredictRelease returns the effects of releasing tag.
func (a *Advisor) PredictRelease(tag *statepb.Tag) Effects {
	tags, outcome := a.listSwitchTags(grid.SwitchIndex(tag.Switch)), "operated"
	if tag.Bus != grid.None {
		tags, outcome = a.listSegmentTags(a.model.Buses[tag.Bus].Segment), "energized"
	}
	element, effects := NameTaggedElement(a.model, tag), buildNote("This releases %s.", NameTag(tag))
	others := slices.DeleteFunc(slices.Clone(tags), func(other *statepb.Tag) bool { return other.Id == tag.Id })
	if len(others) == 0 {
		return append(effects, buildWarning("It is the LAST tag on %s, which may be %s at once. Everyone must be clear.", element, outcome)...)
	}
	return append(effects, buildNote("The %s still carries %s.", element, nameTags(others))...)
}

// findUnsuppliedSide returns the segments on the side of sw that reaches no source without it, or nil.
func (a *Advisor) findUnsuppliedSide(sw grid.SwitchIndex) (segments []grid.SegmentIndex) {
	for _, side := range a.model.Switches[sw].Segments {
		component := a.walker.WalkToSource(func(other grid.SwitchIndex, _ grid.SegmentIndex) bool {
			return other != sw && a.current.IsClosed(other)
		}, side)
		if !component.IsSupplied() && !slices.Contains(segments, side) {
			segments = append(segments, component.Segments...)
		}
	}
	return segments
}

// PredictMove returns the effects of an operator's admitted open or close.
func (a *Advisor) PredictMove(sw grid.SwitchIndex, closing bool) Effects {
	id, segments := a.model.Switches[sw].ID, a.findUnsuppliedSide(sw)
	if closing {
		return buildNote("Closing %s energizes %s.", id, a.nameLoad(segments))
	}
	effects := buildNote("Opening %s drops no customers.", id)
	if dropped := slices.DeleteFunc(segments, a.current.IsDead); len(dropped) > 0 {
		effects = buildWarning("Opening %s drops %s.", id, a.nameLoad(dropped))
	}
	return append(effects, buildNote("Automation does not undo this until you release the hold.")...)
}

// PredictApproval returns the effects of approving a proposed plan.
func (a *Advisor) PredictApproval(proposed *statepb.Plan) Effects {
	var steps []string
	for _, step := range proposed.Steps {
		if step.State == statepb.StepState_STEP_STATE_WAITING {
			steps = append(steps, NameStep(a.model, step))
		}
	}
	effects := buildNote("Plan %d restores no customers.", proposed.Id)
	if restored := a.ListRestored(proposed); len(restored) > 0 {
		effects = buildNote("Plan %d restores %s.", proposed.Id, a.nameLoad(restored))
	}
	return append(effects, buildNote("Its steps are: %s.", strings.Join(steps, ", "))...)
}

// PredictCancellation returns the effects of rejecting or aborting a plan.
func (a *Advisor) PredictCancellation(active *statepb.Plan) Effects {
	held := slices.DeleteFunc(state.ConvertIndexes[grid.SegmentIndex](active.Segments), func(segment grid.SegmentIndex) bool { return !a.current.IsDead(segment) })
	if len(held) == 0 {
		return buildNote("The waiting steps of plan %d are cancelled.", active.Id)
	}
	return buildWarning("This holds %s out of supply until the hold is released.", a.nameLoad(held))
}

// PredictRepair returns the effects of a repair report.
func (a *Advisor) PredictRepair(segments ...grid.SegmentIndex) (effects Effects) {
	left := slices.DeleteFunc(slices.Clone(a.FindFault(segments[0])), func(member grid.SegmentIndex) bool { return slices.Contains(segments, member) })
	if len(left) > 0 {
		effects = buildNote("The fault may also lie in %s, which this report does not cover.", a.NameSegments(left))
	}
	for _, segment := range segments {
		effects = append(effects, a.predictSupply(segment)...)
	}
	return effects
}

// predictSupply says what happens to a segment that holds no fault any more.
func (a *Advisor) predictSupply(segment grid.SegmentIndex) Effects {
	switch id := a.model.SegmentID(segment); {
	case !a.current.IsDead(segment):
		return buildNote("Segment %s has supply, and no fault is known in it.", id)
	case a.current.IsSegmentTagged(segment):
		return buildNote("Segment %s stays dead under %s.", id, nameTags(a.listSegmentTags(segment)))
	case a.current.Segment(segment).Held:
		return buildNote("Segment %s stays dead until its hold is released.", id)
	default:
		return buildWarning("Segment %s has no tag, and may be energized at once. Everyone must be clear.", id)
	}
}

// PredictHoldRelease returns the effects of releasing the hold on segment, which also frees its switches.
func (a *Advisor) PredictHoldRelease(segment grid.SegmentIndex) (effects Effects) {
	released := a.walker.Walk(func(_ grid.SwitchIndex, far grid.SegmentIndex) bool { return a.current.Segment(far).Held }, segment).Segments
	var switches []string
	for _, member := range released {
		for _, sw := range a.model.Segments[member].Switches {
			if id := a.model.Switches[sw].ID; a.current.Switch(sw).Held && !slices.Contains(switches, id) {
				switches = append(switches, id)
			}
		}
	}
	if held := slices.DeleteFunc(released, func(member grid.SegmentIndex) bool { return !a.current.Segment(member).Held }); len(held) > 0 {
		effects = buildWarning("This ends the hold on %s. What has no fault or tag may be energized at once.", a.nameLoad(held))
	}
	if len(switches) > 0 {
		effects = append(effects, buildWarning("Automation may then close %s.", wording.JoinNames(switches))...)
	}
	if effects == nil {
		return buildNote("Nothing is held at segment %s.", a.model.SegmentID(segment))
	}
	return effects
}
