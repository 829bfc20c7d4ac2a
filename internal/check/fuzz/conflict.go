package fuzz

import (
	"context"
	"slices"

	"fenmark.example/fenmark/internal/check/audit"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/sim/virtual"
)

// A command that goes unanswered may have been carried out. Promise 6 can then require a close that
// promise 1 forbids in a counterpart: a scenario in which the replicas receive the same bytes at the same times.

// hiddenFaultDelayS separates the fault of a counterpart from the loss of supply that hides it.
const hiddenFaultDelayS = 0.001

// haltDelaysS are the times for which a controller that halts runs on unheard in a counterpart.
var haltDelaysS = []float64{0, 0.25, 0.5, 1, 2}

// provesConflict reports that a counterpart forbids every close that could restore stranded.
// In it, segment holds a hidden fault, and one of its switches has carried out its last command.
func (c *Case) provesConflict(ctx context.Context, segment grid.SegmentIndex, stranded audit.DeadSegment) bool {
	options := c.Options
	options.DigestStatuses, options.Log = true, nil
	original, err := virtual.Run(ctx, c.Model, c.Scenario, options)
	if err != nil {
		return false
	}
	end := readEndState(c.Model, c.Scenario, original.Records)
	for _, sw := range c.Model.Segments[segment].Switches {
		for _, delayS := range haltDelaysS {
			counterpart := *c.Scenario
			counterpart.Events = append(c.buildCounterpartEvents(sw, delayS), scenario.Event{AtS: stranded.LossT + hiddenFaultDelayS, Type: scenario.Fault, Bus: c.Model.SegmentID(segment)})
			result, err := virtual.Run(ctx, c.Model, &counterpart, options)
			if err != nil || result.StatusDigest != original.StatusDigest {
				continue
			}
			if tested := c.findLastingFailedTest(result.Records, end, segment, stranded.LossT); tested != nil && !c.hasOtherSupply(original, end, stranded.Segment, tested) {
				return true
			}
		}
	}
	return false
}

// buildCounterpartEvents returns the events with sw never stuck. A lasting kill or pause of its controller comes delayS later, with the uplink down meanwhile.
func (c *Case) buildCounterpartEvents(sw grid.SwitchIndex, delayS float64) (events []scenario.Event) {
	id := c.Model.Switches[sw].ID
	for _, e := range c.Scenario.Events {
		isHalt := delayS > 0 && e.ForS == 0 && (e.Type == scenario.ControllerKill || e.Type == scenario.ControllerPause)
		if !slices.Contains(e.Switches, id) || !isHalt && e.Type != scenario.SwitchStuck {
			events = append(events, e)
			continue
		}
		if isHalt {
			delayed := e
			delayed.AtS, delayed.Switches = e.AtS+delayS, []string{id}
			events = append(events, delayed, scenario.Event{AtS: e.AtS, After: e.After, Type: scenario.UplinkDown, Switches: delayed.Switches, Direction: scenario.DirectionUp})
		}
		if e.Switches = slices.DeleteFunc(slices.Clone(e.Switches), func(other string) bool { return other == id }); len(e.Switches) > 0 {
			events = append(events, e)
		}
	}
	return events
}

// findLastingFailedTest returns the segments of a failed line test after lossS that any later close onto segment
// would repeat: no repair of them follows it, and no switch between them works or moves.
func (c *Case) findLastingFailedTest(records []trace.Record, end *endState, segment grid.SegmentIndex, lossS float64) []grid.SegmentIndex {
	isClosed := listNormalPositions(c.Model)
	var tested []grid.SegmentIndex
	isTested := func(side grid.SegmentIndex) bool { return slices.Contains(tested, side) }
	for i := range records {
		switch r := &records[i]; r.Type {
		case trace.TypeSwitch:
			sw := c.Model.SwitchByID[r.Switch]
			if isClosed[sw] = r.Position == trace.Closed; isTested(c.Model.Switches[sw].Segments[grid.From]) && isTested(c.Model.Switches[sw].Segments[grid.To]) {
				tested = nil
			}
		case trace.TypeLineTestFailed:
			joined, isDivisible := c.findJoinedSegments(segment, isClosed, end)
			sides := c.Model.Switches[c.Model.SwitchByID[r.Switch]].Segments
			isTestOfJoined := slices.Contains(joined, sides[grid.From]) || slices.Contains(joined, sides[grid.To])
			if r.T.Seconds() > lossS && !isDivisible && isTestOfJoined {
				tested = joined
			}
		case trace.TypeRepairReported:
			if isTested(c.Model.GetSegmentOfBus(r.Bus)) {
				tested = nil
			}
		}
	}
	return tested
}

// findJoinedSegments returns the segments that closed switches join to segment, and whether one of those switches can be opened at the end.
func (c *Case) findJoinedSegments(segment grid.SegmentIndex, isClosed []bool, end *endState) (joined []grid.SegmentIndex, isDivisible bool) {
	joined = []grid.SegmentIndex{segment}
	for i := 0; i < len(joined); i++ {
		for _, sw := range c.Model.Segments[joined[i]].Switches {
			if far := c.Model.Switches[sw].Across(joined[i]); isClosed[sw] && !slices.Contains(joined, far) {
				joined = append(joined, far)
				isDivisible = isDivisible || end.isOperable(sw)
			}
		}
	}
	return joined, isDivisible
}

// hasOtherSupply reports a path from a live segment to the dead one that avoids the tested segments and the faults. It ignores ratings.
func (c *Case) hasOtherSupply(result *virtual.Result, end *endState, deadID string, tested []grid.SegmentIndex) bool {
	reached := []grid.SegmentIndex{c.Model.GetSegmentOfBus(deadID)}
	for i := 0; i < len(reached); i++ {
		if _, isDead := result.Outages[c.Model.SegmentID(reached[i])]; !isDead {
			return true
		}
		for _, sw := range c.Model.Segments[reached[i]].Switches {
			far := c.Model.Switches[sw].Across(reached[i])
			if !slices.Contains(tested, reached[i]) && end.faultCounts[reached[i]] == 0 && !slices.Contains(reached, far) && (end.isOperable(sw) || end.isClosed[sw]) {
				reached = append(reached, far)
			}
		}
	}
	return false
}
