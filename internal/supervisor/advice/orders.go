package advice

import (
	"fmt"
	"maps"
	"slices"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/util/wording"
)

// CauseOrder is the cause of a dead segment that an open switching order covers.
const CauseOrder = "switching_order"

// NameOrder returns, for instance, `switching order 7 of ana ("crew 3")`.
func NameOrder(order *statepb.Order) string {
	name := fmt.Sprintf("switching order %d of %s", order.Id, order.Holder)
	if order.Reason != "" {
		name += fmt.Sprintf(" (%q)", order.Reason)
	}
	return name
}

// NameOrderStep returns, for instance, "open s1".
func NameOrderStep(model *grid.Model, step *statepb.OrderStep) string {
	if step.Close {
		return "close " + model.Switches[step.Switch].ID
	}
	return "open " + model.Switches[step.Switch].ID
}

// AdviseOnOrder returns the action that hands the zones of order back to automation.
func AdviseOnOrder(order *statepb.Order) *fenmarkv1.NextAction {
	return &fenmarkv1.NextAction{
		Kind: fenmarkv1.NextAction_KIND_COMPLETE_ORDER, Id: order.Id,
		Text: fmt.Sprintf("Ask the crew for its switches' positions, then complete or cancel order %d.", order.Id),
	}
}

func explainOrder(order *statepb.Order) *Reason {
	return &Reason{Cause: CauseOrder, Detail: NameOrder(order) + " covers its zone", NextAction: AdviseOnOrder(order)}
}

// findInterruptedOrder returns an order whose zones lose supply if the closed switch sw opens, or nil.
func (a *Advisor) findInterruptedOrder(sw grid.SwitchIndex) *statepb.Order {
	if a.current.CountOrders() > 0 && a.current.IsClosed(sw) {
		for _, segment := range a.findUnsuppliedSide(sw) {
			if order := a.current.FindSegmentOrder(segment); order != nil {
				return order
			}
		}
	}
	return nil
}

// PredictOrder returns the effects of opening order. refusals has, for each step, why it would be unsafe, or nil.
func (a *Advisor) PredictOrder(order *statepb.Order, refusals []error) Effects {
	effects := buildWarning("Until the order ends, automation neither interrupts nor restores %s. It supplies "+
		"no further load through the switch of a step, unless its controller reports it closed and no step opens it.",
		a.nameLoad(state.ConvertIndexes[grid.SegmentIndex](order.Segments)))
	for index, refusal := range refusals {
		if refusal != nil {
			effects = append(effects, buildWarning("Step %d (%s) is UNSAFE as things stand: %v.",
				index+1, NameOrderStep(a.model, order.Steps[index]), refusal)...)
		}
	}
	effects = append(effects, a.warnOfTaggedSteps(order)...)
	return append(effects, buildNote("An order de-energizes nothing, and protects nobody. Tag each place of work.")...)
}

// warnOfTaggedSteps names the do-not-operate tags on the switches of order, and the live-line tags that one of its
// closes energizes after the earlier steps. Admission lets an operator pass the second kind.
func (a *Advisor) warnOfTaggedSteps(order *statepb.Order) (effects Effects) {
	positions := map[grid.SwitchIndex]bool{}
	isClosed := func(sw grid.SwitchIndex) bool {
		if position, isMoved := positions[sw]; isMoved {
			return position
		}
		return a.current.IsClosed(sw)
	}
	for index, step := range order.Steps {
		sw := grid.SwitchIndex(step.Switch)
		warnings := a.warnOfSwitchTags(sw)
		if step.Close && !isClosed(sw) {
			warnings = append(warnings, a.warnOfLiveLineTags(a.findUnsuppliedSideWith(sw, isClosed))...)
		}
		for _, warning := range warnings {
			effects = append(effects,
				buildWarning("Step %d (%s): %s", index+1, NameOrderStep(a.model, step), warning.Text)...)
		}
		positions[sw] = step.Close
	}
	return effects
}

// PredictOrderEnd returns the effects of ending order, which records moves.
func (a *Advisor) PredictOrderEnd(order *statepb.Order, moves []*statepb.OrderStep) (effects Effects) {
	positions := map[int32]bool{}
	for _, move := range moves {
		positions[move.Switch] = move.Close
	}
	isClosed := func(sw grid.SwitchIndex) bool {
		if position, isMoved := positions[int32(sw)]; isMoved {
			return position
		}
		return a.current.IsClosed(sw)
	}
	isNamed := map[int32]bool{}
	for _, step := range order.Steps {
		device := &a.model.Switches[step.Switch]
		if !device.Remote && !isNamed[step.Switch] {
			position := map[bool]string{true: "CLOSED", false: "OPEN"}[isClosed(grid.SwitchIndex(step.Switch))]
			effects = append(effects, buildWarning("This states that switch %s is %s.", device.ID, position)...)
		}
		isNamed[step.Switch] = true
	}
	for _, move := range moves {
		sw := grid.SwitchIndex(move.Switch)
		if mark := a.current.Switch(sw).Inferred; move.Close != a.current.IsClosed(sw) &&
			(!a.current.IsUnsettled(sw) || mark.GetByPerson() && mark.LogTimeMs >= order.OpenedMs) {
			effects = append(effects, buildWarning("It OVERRIDES the latest mark of %s, which says the opposite. "+
				"Ask the crew which is newer.", a.model.Switches[sw].ID)...)
		}
		if move.Close && !a.current.IsClosed(sw) {
			effects = append(effects, a.warnOfStatedClose(sw, isClosed)...)
		}
	}
	effects = append(effects, buildWarning("Automation may then switch %s at once, where no tag, hold or other order "+
		"prevents that.", a.NameSegments(state.ConvertIndexes[grid.SegmentIndex](order.Segments)))...)
	return append(effects, a.PredictStatedPositions(positions)...)
}

// PredictStatedPositions returns the load that a write cuts off from its source by recording positions, in which true
// means closed.
func (a *Advisor) PredictStatedPositions(positions map[int32]bool) Effects {
	isClosed := func(sw grid.SwitchIndex) bool {
		position, isStated := positions[int32(sw)]
		return position || !isStated && a.current.IsClosed(sw)
	}
	var cutOff []grid.SegmentIndex
	for _, sw := range slices.Sorted(maps.Keys(positions)) {
		for _, side := range a.model.Switches[sw].Segments {
			if positions[sw] || slices.Contains(cutOff, side) || a.walker.FindSupplyPath(a.current.IsClosed, side) == nil {
				continue
			}
			if component := a.walker.WalkClosed(isClosed, side); !component.IsSupplied() {
				cutOff = append(cutOff, component.Segments...)
			}
		}
	}
	if len(cutOff) == 0 {
		return nil
	}
	return buildWarning("By the recorded positions, that leaves %s with no source.", a.nameLoad(cutOff))
}

// warnOfStatedClose returns the dangers of a close of sw, if all switches end in the positions that isClosed gives.
func (a *Advisor) warnOfStatedClose(sw grid.SwitchIndex, isClosed func(grid.SwitchIndex) bool) (effects Effects) {
	device := &a.model.Switches[sw]
	isOtherClosed := func(other grid.SwitchIndex) bool { return other != sw && isClosed(other) }
	var names []string
	supplyCount := 0
	for _, side := range device.Segments {
		component := a.walker.WalkClosed(isOtherClosed, side)
		if component.IsSupplied() || slices.Contains(component.Segments, device.Across(side)) {
			supplyCount++
			continue
		}
		names = append(names, a.nameBarriers(slices.Clone(component.Segments))...)
	}
	if supplyCount == len(device.Segments) {
		effects = buildWarning("Closing %s joins two supplies, or makes a loop.", device.ID)
	} else if len(names) > 0 {
		effects = buildWarning("DANGER: any supply through %s reaches %s.", device.ID, wording.JoinNames(names))
	}
	return append(effects, a.warnOfSwitchTags(sw)...)
}

// WarnOfCoveringOrders names each of orders that covers the tagged segment with that id.
func WarnOfCoveringOrders(segment string, orders []*fenmarkv1.Order) (effects Effects) {
	for _, order := range orders {
		if slices.Contains(order.Segments, segment) {
			effects = append(effects, buildWarning("The crew of switching order %d of %s may energize segment %s "+
				"by hand, which the tag cannot stop. Tell that crew.", order.Id, order.Holder, segment)...)
		}
	}
	return effects
}
