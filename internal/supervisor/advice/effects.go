package advice

import (
	"fmt"
	"slices"
	"strings"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/util/wording"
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

// PredictTag returns the effects of a do-not-energize tag on segment. It never calls the segment dead: only a confirmed tag's state does.
func (a *Advisor) PredictTag(segment grid.SegmentIndex) Effects {
	switch id := a.model.SegmentID(segment); {
	case a.current.IsDead(segment) && a.explainLostSource(segment) != nil:
		return buildWarning("Segment %s is joined to a lost source, which may return at any time. Treat it as LIVE. "+
			"The tag is confirmed only once an open switch separates them.", id)
	case a.MayBeLive(segment):
		return append(buildWarning("Segment %s %s. %s", id, a.describeLiveness(segment), liveTagAdvice),
			buildNote("No automatic close draws its supply through it while the tag stands.")...)
	case a.findSupplyingOrder(segment) != nil:
		return buildWarning("Segment %s may be LIVE: %s closes a switch onto it, which the tag cannot stop. %s",
			id, NameOrder(a.findSupplyingOrder(segment)), liveTagAdvice)
	case a.MayGainSupply(segment) && a.walker.FindSupplyPath(a.current.MayBeClosed, segment) == nil:
		return buildWarning("Segment %s may be LIVE: only an open mark that nothing has confirmed "+
			"separates it from a source. %s",
			id, liveTagAdvice)
	case a.MayGainSupply(segment):
		return buildWarning("Segment %s may be LIVE: a close onto it is under way, which the tag cannot stop. %s", id, liveTagAdvice)
	case !a.Supply.IsCoveredByReadings(segment, a.isReporting):
		return buildWarning(unknownSupplyFormat, id)
	default:
		return buildNote("No further close energizes segment %s. Send no crew until the tag is listed as confirmed, and the segment as dead.", id)
	}
}

const (
	liveTagAdvice       = "A tag does not de-energize it: open its switches before anyone works on it."
	unknownSupplyFormat = "The voltage of segment %s is unknown, since no fresh reading proves it dead. Treat it as live."
)

// DescribeProtection says what a confirmed tag means to its crew.
func DescribeProtection(tag *fenmarkv1.Tag) Effects {
	switch {
	case tag.Switch != "":
		return buildNote("No command moves switch %s. Protection may still trip it.", tag.Switch)
	case tag.LiveLine:
		return buildWarning("Treat segment %s as LIVE. After a trip, no reclose or automatic close energizes it.",
			tag.Segment)
	case tag.SupplyUnknown:
		return buildWarning(unknownSupplyFormat, tag.Segment)
	case tag.Live:
		return buildWarning("Segment %s is LIVE. %s", tag.Segment, liveTagAdvice)
	}
	return buildNote("Segment %s is dead.", tag.Segment)
}

// PredictRelease returns the effects of releasing tag.
func (a *Advisor) PredictRelease(tag *statepb.Tag) Effects {
	tags, outcome := a.current.ListSwitchTags(grid.SwitchIndex(tag.Switch)), "operated"
	if tag.Bus != grid.None {
		tags, outcome = a.current.ListSegmentTags(a.model.Buses[tag.Bus].Segment), "energized"
	}
	element, effects := NameTaggedElement(a.model, tag), buildNote("This releases %s.", NameTag(tag))
	others := slices.DeleteFunc(slices.Clone(tags), func(other *statepb.Tag) bool { return other.Id == tag.Id })
	if len(others) == 0 {
		return append(effects, buildWarning("It is the LAST tag on %s, which may be %s at once. Everyone must be clear.", element, outcome)...)
	}
	return append(effects, buildNote("The %s still carries %s.", element, nameTags(others))...)
}

// findUnsuppliedSide returns the segments on the side of sw that reaches no source without it, or nil.
func (a *Advisor) findUnsuppliedSide(sw grid.SwitchIndex) []grid.SegmentIndex {
	return a.findUnsuppliedSideWith(sw, a.current.IsClosed)
}

// findUnsuppliedSideWith is findUnsuppliedSide with the positions of isClosed.
func (a *Advisor) findUnsuppliedSideWith(
	sw grid.SwitchIndex, isClosed func(grid.SwitchIndex) bool,
) (segments []grid.SegmentIndex) {
	for _, side := range a.model.Switches[sw].Segments {
		component := a.walker.WalkToSource(func(other grid.SwitchIndex, _ grid.SegmentIndex) bool {
			return other != sw && isClosed(other)
		}, side)
		if !component.IsSupplied() && !slices.Contains(segments, side) {
			segments = append(segments, component.Segments...)
		}
	}
	return segments
}

// PredictMove returns the effects of an operator's admitted open or close.
func (a *Advisor) PredictMove(sw grid.SwitchIndex, closing bool) Effects {
	if closing {
		id, segments := a.model.Switches[sw].ID, a.findUnsuppliedSide(sw)
		return slices.Concat(buildNote("Closing %s energizes %s.", id, a.nameLoad(segments)),
			a.warnOfLiveLineTags(segments), a.warnOfSupplyTag(sw))
	}
	return a.describeOpen(sw, slices.DeleteFunc(a.listCutOff(sw), a.current.IsDead))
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

// PredictCancellation returns the effects of rejecting or aborting a plan, which holds the segments held.
func (a *Advisor) PredictCancellation(active *statepb.Plan, held []grid.SegmentIndex, heldSwitch grid.SwitchIndex) Effects {
	effects := append(buildNote("Plan %d releases no further close.", active.Id), a.warnOfReleasedSteps(active)...)
	if held = slices.DeleteFunc(slices.Clone(held), a.MayGainSupply); len(held) > 0 {
		effects = append(effects, buildWarning("This holds %s out of supply until the hold is released.", a.nameLoad(held))...)
	}
	if heldSwitch != grid.None {
		effects = append(effects, buildWarning("This holds switch %s open. Automation may supply the load that the plan interrupts through another switch at once.", a.model.Switches[heldSwitch].ID)...)
	}
	return effects
}

// warnOfReleasedSteps names the steps of a plan that no write can stop any more, and what they may energize.
func (a *Advisor) warnOfReleasedSteps(active *statepb.Plan) (effects Effects) {
	var steps []string
	var sides []grid.SegmentIndex
	for _, step := range active.Steps {
		if step.State == statepb.StepState_STEP_STATE_RELEASED {
			if steps = append(steps, NameStep(a.model, step)); step.Close {
				sides = append(sides, a.model.Switches[step.Switch].Segments[:]...)
			}
		}
	}
	if len(steps) > 0 {
		effects = buildWarning("Already released, and may still complete: %s.", wording.JoinNames(steps))
	}
	sides = slices.DeleteFunc(sides, func(side grid.SegmentIndex) bool { return !a.current.IsDead(side) || !a.MayGainSupply(side) })
	energized := a.walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		return a.current.MayBeClosed(sw) && a.current.IsDead(far)
	}, sides...)
	if len(sides) > 0 {
		effects = append(effects, buildWarning("That may still energize %s. Treat them as LIVE.", a.nameLoad(energized.Segments))...)
	}
	return effects
}

// PredictRepair returns the effects of a repair report of segments, which ends the holds on released.
func (a *Advisor) PredictRepair(released []grid.SegmentIndex, segments ...grid.SegmentIndex) (effects Effects) {
	var left, uncertain, live, joined, tagged, held, free []grid.SegmentIndex
	for _, segment := range segments {
		left = append(left, a.FindFault(segment)...)
	}
	isReported := func(segment grid.SegmentIndex) bool { return slices.Contains(segments, segment) }
	for _, segment := range slices.Concat(segments, slices.DeleteFunc(slices.Clone(released), isReported)) {
		if a.current.IsDead(segment) && a.MayBeLive(segment) {
			joined = append(joined, segment)
		}
		switch {
		case !a.current.IsDead(segment) && a.isBehindCandidate(segment):
			uncertain = append(uncertain, segment)
		case !a.current.IsDead(segment):
			live = append(live, segment)
		case a.current.IsSegmentTagged(segment):
			tagged = append(tagged, segment)
		case a.current.Segment(segment).Held && !slices.Contains(released, segment):
			held = append(held, segment)
		default:
			free = append(free, segment)
		}
	}
	slices.Sort(left)
	left = slices.DeleteFunc(slices.Compact(left), isReported)
	addEffect := func(build func(string, ...any) Effects, group []grid.SegmentIndex, format string) {
		if len(group) > 0 {
			effects = append(effects, build(format, a.NameSegments(group))...)
		}
	}
	addEffect(buildNote, left, "The fault may also lie in %s, which this report does not cover.")
	addEffect(buildNote, uncertain, "There may be supply in %s, behind a switch that may have tripped.")
	addEffect(buildNote, live, "There is supply, and no known fault, in %s.")
	addEffect(buildWarning, joined, "Closed switches join %s to a source. Treat that as LIVE.")
	addEffect(buildNote, slices.DeleteFunc(held, a.MayBeLive), "Automation leaves %s dead until the hold is released.")
	addEffect(buildWarning, released, "This ends the hold on %s.")
	addEffect(buildWarning, free, "No tag protects %s, which may be energized at once. Everyone must be clear.")
	if len(tagged) > 0 {
		var tags []*statepb.Tag
		for _, segment := range tagged {
			tags = append(tags, a.current.ListSegmentTags(segment)...)
		}
		effects = append(effects, buildNote("No close energizes %s under %s.", a.NameSegments(tagged), nameTags(tags))...)
	}
	return effects
}

// PredictHoldRelease returns the effects of a release at segment, which ends the holds on held and heldSwitches.
func (a *Advisor) PredictHoldRelease(segment grid.SegmentIndex, held []grid.SegmentIndex, heldSwitches []grid.SwitchIndex) (effects Effects) {
	var switches, manualSwitches []string
	for _, sw := range heldSwitches {
		if device := &a.model.Switches[sw]; device.Remote {
			switches = append(switches, device.ID)
		} else {
			manualSwitches = append(manualSwitches, device.ID)
		}
	}
	if len(held) > 0 {
		effects = buildWarning("This ends the hold on %s. What has no fault or tag may be energized at once.",
			a.nameLoad(a.listSuppliedWith(held)))
	}
	if len(switches) > 0 {
		effects = append(effects, buildWarning("Automation may then close %s.", wording.JoinNames(switches))...)
	}
	if len(manualSwitches) > 0 {
		effects = append(effects, buildNote("This ends the hold on %s, which only a crew can close.", wording.JoinNames(manualSwitches))...)
	}
	effects = append(effects, a.warnOfRemainingHolds(append(slices.Clone(held), segment), heldSwitches)...)
	if effects == nil {
		return buildNote("Nothing is held at segment %s.", a.model.SegmentID(segment))
	}
	return effects
}
