package fuzz

import (
	"slices"

	"fenmark.example/fenmark/internal/audit"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/sim/scenario"
	"fenmark.example/fenmark/internal/sim/virtual"
	"fenmark.example/fenmark/internal/trace"
)

// findExcusedSegments returns the stranded segments that the supervisor leaves
// dead because of one of the limits in docs/simulation.md. The stated cause
// must be that of the segment, of a dead one on its path, or of one joined to
// those by closed switches, and the case must have the limit's precondition.
func (c *Case) findExcusedSegments(result *virtual.Result, stranded []audit.DeadSegment) map[string]bool {
	model := c.Model
	isClosed, isSilent := make([]bool, len(model.Switches)), make([]bool, len(model.Switches))
	lacksLineTest := false
	for index, s := range model.Switches {
		isClosed[index], isSilent[index], lacksLineTest = !s.NormallyOpen, !s.Remote, lacksLineTest || !s.LineTest
	}
	for i := range result.Records {
		if r := &result.Records[i]; r.Type == trace.TypeSwitch {
			isClosed[model.SwitchByID[r.Switch]] = r.Position == trace.Closed
		}
	}
	hasWrongIndicator := make([]bool, len(model.Switches))
	for _, e := range c.Scenario.Events {
		if e.Type == scenario.IndicatorFail {
			for _, index := range e.ResolveSwitches(model) {
				hasWrongIndicator[index] = true
			}
		}
		if silencesControllers(&e) && e.ForS == 0 {
			for _, index := range e.ResolveSwitches(model) {
				isSilent[index] = true
			}
		}
	}
	isAtLimit := func(segment grid.SegmentIndex) bool {
		switch result.Outages[model.SegmentID(segment)].Cause {
		case "unproved":
			return lacksLineTest
		case "faulted":
			return slices.ContainsFunc(model.Segments[segment].Switches, func(index grid.SwitchIndex) bool { return hasWrongIndicator[index] })
		case "close_refused":
			return result.Counters["replica.unproved_election"] > 0 && slices.Contains(isSilent, true)
		case "switch_in_doubt", "unheard", "fault_zone":
			return result.Counters["replica.unproved_election"] > 0 &&
				slices.ContainsFunc(model.Segments[segment].Switches, func(index grid.SwitchIndex) bool { return isSilent[index] })
		}
		return false
	}
	excused := map[string]bool{}
	for _, dead := range stranded {
		related := []grid.SegmentIndex{model.Buses[model.BusByID[dead.Segment]].Segment}
		for i := 0; i < len(related); i++ {
			for _, index := range model.Segments[related[i]].Switches {
				next := model.Switches[index].Across(related[i])
				_, isDead := result.Outages[model.SegmentID(next)]
				if isDead && (isClosed[index] || slices.Contains(dead.Path, model.Switches[index].ID)) && !slices.Contains(related, next) {
					related = append(related, next)
				}
			}
		}
		if slices.ContainsFunc(related, isAtLimit) {
			excused[dead.Segment] = true
		}
	}
	return excused
}
