package fuzz

import (
	"slices"

	"fenmark.example/fenmark/internal/check/audit"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// An open mark frees the capacity of the load behind it, so one that precedes its open can cause an overload.
// That breaks promise 3, and docs/guarantees.md states it as a limit. A search counts it, and reports no failure.

const earlyMarkCounter = "audit.overloads_by_early_marks"

// removeEarlyMarkOverloads deletes from summary each violation of promise 3 that it would
// lack if the opens by hand had happened at their earlier marks. It returns their number.
func (c *Case) removeEarlyMarkOverloads(summary *audit.Summary, records []trace.Record) int {
	isOverload := func(v audit.Violation) bool { return v.Kind == audit.Ratings }
	if !slices.ContainsFunc(summary.Violations, isOverload) {
		return 0
	}
	punctual, hasEarlyMark := c.moveOpensToMarks(records)
	if !hasEarlyMark {
		return 0
	}
	remaining, count := audit.Check(c.Model, c.Scenario, punctual).Violations, len(summary.Violations)
	summary.Violations = slices.DeleteFunc(summary.Violations, func(v audit.Violation) bool {
		return isOverload(v) &&
			!slices.ContainsFunc(
				remaining,
				func(other audit.Violation) bool { return isOverload(other) && other.T == v.T },
			)
	})
	return count - len(summary.Violations)
}

// moveOpensToMarks returns records with each open by hand at the sending of the accepted open mark, if that is the
// latest mark or move of its switch.
func (c *Case) moveOpensToMarks(records []trace.Record) (moved []trace.Record, hasEarlyMark bool) {
	var opens []trace.Record
	openMarks := map[string]trace.Record{}
	for _, record := range records {
		if record.Type == trace.TypeOperator && !record.Refused {
			for _, id := range c.Scenario.Events[record.Event].Switches {
				switch c.Scenario.Events[record.Event].Mode {
				case scenario.PositionOpen:
					openMarks[id] = record
				case scenario.PositionClosed:
					delete(openMarks, id)
				}
			}
		}
		mark, isMarked := openMarks[record.Switch]
		if record.Type == trace.TypeSwitch {
			delete(openMarks, record.Switch)
		}
		if isMarked && record.Cause == trace.CauseManual && record.Position == trace.Open {
			record.T = mark.SentT
			opens = append(opens, record)
		} else {
			moved = append(moved, record)
		}
	}
	return trace.Merge(moved, opens), len(opens) > 0
}
