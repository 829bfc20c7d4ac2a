package fuzz

import (
	"context"
	"slices"
	"strings"

	"fenmark.example/fenmark/internal/check/audit"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/virtual"
)

// findExcusedSegments returns the stranded segments that the supervisor leaves
// dead because of one of the limits in docs/simulation.md. The stated cause
// must be that of the segment, of a dead one on its path, or of one joined to
// those by closed switches, and the case must have the limit's precondition.
func (c *Case) findExcusedSegments(ctx context.Context, result *virtual.Result, stranded []audit.DeadSegment) map[string]bool {
	model, end := c.Model, readEndState(c.Model, c.Scenario, result.Records)
	lacksLineTest := slices.ContainsFunc(model.Switches, func(s grid.Switch) bool { return !s.LineTest })
	hasWrongIndicator := make([]bool, len(model.Switches))
	for _, e := range c.Scenario.Events {
		if e.Type == scenario.IndicatorFail {
			for _, index := range e.ResolveSwitches(model) {
				hasWrongIndicator[index] = true
			}
		}
	}
	isAtLimit := func(segment grid.SegmentIndex) bool {
		switch cause, detail := result.Outages[model.SegmentID(segment)].Cause, result.Outages[model.SegmentID(segment)].Detail; cause {
		case "unproved":
			return lacksLineTest
		case "held":
			return slices.ContainsFunc(c.Scenario.Events, holdsSegments)
		case "faulted":
			return end.faultCounts[segment] == 0 && slices.ContainsFunc(model.Segments[segment].Switches, func(index grid.SwitchIndex) bool { return hasWrongIndicator[index] })
		case "close_refused":
			return result.Counters["replica.unproved_election"] > 0 && slices.Contains(end.isSilent, true) &&
				(strings.Contains(detail, "could form a loop") || strings.Contains(detail, "could join two") || strings.Contains(detail, "may have been lost"))
		case "switch_in_doubt", "unheard", "fault_zone":
			return result.Counters["replica.unproved_election"] > 0 &&
				slices.ContainsFunc(model.Segments[segment].Switches, func(index grid.SwitchIndex) bool { return end.isSilent[index] })
		}
		return false
	}
	excused := map[string]bool{}
	for _, dead := range stranded {
		related := []grid.SegmentIndex{model.GetSegmentOfBus(dead.Segment)}
		for i := 0; i < len(related); i++ {
			for _, index := range model.Segments[related[i]].Switches {
				next := model.Switches[index].Across(related[i])
				_, isDead := result.Outages[model.SegmentID(next)]
				if isDead && (end.isClosed[index] || slices.Contains(dead.Path, model.Switches[index].ID)) && !slices.Contains(related, next) {
					related = append(related, next)
				}
			}
		}
		if index := slices.IndexFunc(related, isAtLimit); index >= 0 {
			excused[dead.Segment], result.Counters["audit.cases_excused_as_"+result.Outages[model.SegmentID(related[index])].Cause] = true, 1
		} else if slices.ContainsFunc(related, func(segment grid.SegmentIndex) bool {
			cause := result.Outages[model.SegmentID(segment)].Cause
			return (cause == "failed_line_test" || cause == "unreported_line_test") && c.provesConflict(ctx, segment, dead)
		}) {
			excused[dead.Segment], result.Counters["audit.cases_with_proved_conflict"] = true, 1
		}
	}
	return excused
}

// holdsSegments reports whether a person's action in the event can leave
// segments dead until an operator releases them.
func holdsSegments(e scenario.Event) bool {
	return e.Type == scenario.ManualSwitch || e.Action == scenario.ActionRejectPlan || e.Action == scenario.ActionAbortPlan ||
		e.Action == scenario.ActionOperateSwitch && e.Position == scenario.PositionOpen
}
