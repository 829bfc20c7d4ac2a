package fuzz

import (
	"context"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/sim/scenario"
	"fenmark.example/fenmark/internal/sim/virtual"
	"fenmark.example/fenmark/internal/trace"
)

// hiddenFaultDelayS separates the fault of a counterpart from the loss of supply that hides it.
const hiddenFaultDelayS = 0.001

// provesConflict reports that promise 1 forbids the close that promise 6 requires onto a segment, dead since lossS, beside a stuck switch.
// It plays a counterpart in which that switch works and the segment holds a hidden fault. The replicas
// must receive the same bytes at the same times in both, and the counterpart's line test must fail, with no repair after it.
func (c *Case) provesConflict(ctx context.Context, segment grid.SegmentIndex, lossS float64) bool {
	options := c.Options
	options.DigestStatuses, options.Log = true, nil
	original, err := virtual.Run(ctx, c.Model, c.Scenario, options)
	if err != nil {
		return false
	}
	return slices.ContainsFunc(c.Model.Segments[segment].Switches, func(sw grid.SwitchIndex) bool {
		counterpart, wasStuck := c.removeStuckEvents(sw)
		if !wasStuck {
			return false
		}
		counterpart.Events = append(counterpart.Events, scenario.Event{AtS: lossS + hiddenFaultDelayS, Type: scenario.Fault, Bus: c.Model.SegmentID(segment)})
		result, err := virtual.Run(ctx, c.Model, counterpart, options)
		return err == nil && result.StatusDigest == original.StatusDigest && c.endsWithFailedTest(result.Records, sw, segment)
	})
}

// removeStuckEvents returns the scenario in which sw is never stuck, and whether that differs.
func (c *Case) removeStuckEvents(sw grid.SwitchIndex) (_ *scenario.Scenario, wasStuck bool) {
	changed, id := *c.Scenario, c.Model.Switches[sw].ID
	changed.Events = nil
	for _, e := range c.Scenario.Events {
		if e.Type == scenario.SwitchStuck && slices.Contains(e.Switches, id) {
			wasStuck = true
			if e.Switches = slices.DeleteFunc(slices.Clone(e.Switches), func(other string) bool { return other == id }); len(e.Switches) == 0 {
				continue
			}
		}
		changed.Events = append(changed.Events, e)
	}
	return &changed, wasStuck
}

// endsWithFailedTest reports a failed line test of sw that no repair of segment follows.
func (c *Case) endsWithFailedTest(records []trace.Record, sw grid.SwitchIndex, segment grid.SegmentIndex) (hasFailed bool) {
	for i := range records {
		switch r := &records[i]; r.Type {
		case trace.TypeLineTestFailed:
			hasFailed = hasFailed || r.Switch == c.Model.Switches[sw].ID
		case trace.TypeRepairReported:
			hasFailed = hasFailed && c.Model.Buses[c.Model.BusByID[r.Bus]].Segment != segment
		}
	}
	return hasFailed
}
