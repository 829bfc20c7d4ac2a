// Package fuzz is the randomized simulation. Each seed draws a small network,
// a storm and a mix of failures, plays them on the production state machines in
// virtual time, and audits safety and progress.
package fuzz

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"fenmark.example/fenmark/internal/check/audit"
	"fenmark.example/fenmark/internal/check/successor"
	"fenmark.example/fenmark/internal/check/truth"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/sim/virtual"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/switchio"
)

// strandedLimitS is how long a segment may wait, neither blocked nor undecidable, and still be dead
// at the end. It is stricter than promise 6, and also applies on a slow radio.
const strandedLimitS = 25

// maxQuietCloses is how often one switch may be closed in the quiet end of a case.
const maxQuietCloses = 3

// undecidableCounterPrefix and a kind name the counter of the cases that have an undecidable segment of that kind.
const undecidableCounterPrefix = "audit.cases_undecidable."

// Case is all the input of one simulation.
type Case struct {
	Model    *grid.Model
	Scenario *scenario.Scenario
	Options  virtual.Options
}

// Outcome is the result of a case.
type Outcome struct {
	*virtual.Result
	// Failures lists all that went wrong, the most severe first.
	Failures []*Failure
	// Failure is the first of Failures, or nil if the case passed.
	Failure *Failure
	// summary is the audit. It is empty if the run has failed.
	summary *audit.Summary
}

// newOutcome sorts failures, and omits the nil ones.
func newOutcome(result *virtual.Result, summary *audit.Summary, failures ...*Failure) *Outcome {
	failures = slices.DeleteFunc(failures, func(f *Failure) bool { return f == nil })
	slices.SortStableFunc(failures, func(a, b *Failure) int { return cmp.Compare(b.getSeverity(), a.getSeverity()) })
	return &Outcome{result, failures, cmp.Or(failures...), summary}
}

// readingMonitors passes each reading to two monitors.
type readingMonitors [2]virtual.ReadingMonitor

// ObserveReading implements virtual.ReadingMonitor.
func (monitors readingMonitors) ObserveReading(now time.Duration, sw grid.SwitchIndex, reading switchio.Reading) {
	for _, monitor := range monitors {
		monitor.ObserveReading(now, sw, reading)
	}
}

// Run simulates and audits the case. If it ends with a wait for an attestation, the outcome also has the failures
// of its continuation. The error is that of ctx.
func (c *Case) Run(ctx context.Context) (*Outcome, error) {
	outcome, err := c.runOnce(ctx)
	if err != nil {
		return outcome, err
	}
	failures, err := c.followNextActions(ctx, outcome)
	return newOutcome(outcome.Result, outcome.summary, append(outcome.Failures, failures...)...), err
}

// runOnce simulates and audits the case until the end of its scenario.
func (c *Case) runOnce(ctx context.Context) (*Outcome, error) {
	monitor, options := &overloadMonitor{Monitor: truth.NewMonitor(c.Model)}, c.Options
	options.ReplayMonitor, options.ChecksWakes, options.RecordsLog = monitor, true, true
	successors := successor.NewMonitor(options.Seed)
	if options.ChecksSuccessors {
		options.LeaderMonitor = successors
	}
	sensed := newSensingLog()
	options.Monitor, options.ReadingMonitor = monitor, readingMonitors{sensed, monitor.Monitor}
	result, err := virtual.Run(ctx, c.Model, c.Scenario, options)
	if err != nil {
		return newOutcome(result, &audit.Summary{}, &Failure{KindRunFailed, err.Error()}), ctx.Err()
	}
	var failures []*Failure
	if result.LostWrite != "" {
		failures = append(failures, &Failure{KindLostWrite, result.LostWrite})
	}
	if count := result.Counters["replica."+term.CounterRefusedLowerings]; count > 0 {
		failures = append(failures, &Failure{KindUnprovedLowering, fmt.Sprintf("%d verdicts were lowered with no proof", count)})
	}
	if options.ChecksSuccessors {
		result.Counters["simulation.successors"] = successors.ComparisonCount
	}
	if successors.Err != nil {
		failures = append(failures, &Failure{KindUnloggedState, successors.Err.Error()})
	}
	if result.MissedWake != nil {
		failures = append(failures, &Failure{KindMissedWake, result.MissedWake.Error()})
	}
	summary := audit.Check(c.Model, c.Scenario, result.Records)
	result.Counters["audit.faults"] = uint64(summary.Faults)
	result.Counters["audit.switch_operations"] = uint64(summary.SwitchOperations)
	result.Counters["audit.segments_restored"] = uint64(summary.OutageS.Count)
	result.Counters["audit.transfers"] = uint64(summary.TransferS.Count)
	result.Counters["audit.line_tests_failed"] = uint64(summary.LineTestsFailed)
	result.Counters["audit.faults_energized"] = uint64(summary.FaultsEnergized)
	result.Counters["audit.searches_abandoned"] = uint64(summary.SearchesAbandoned)
	for _, undecidable := range summary.Undecidable {
		result.Counters[undecidableCounterPrefix+undecidable.Kind] = 1
	}
	quietFrom := scenario.Seconds(c.Scenario.DurationS - quietTailS)
	failures = append(failures, listAuditFailures(summary, result.Outages)...)
	evidence := audit.NewEvidence(c.Model, c.Scenario, result.Records)
	if err := monitor.Check(summary, evidence); err != nil {
		failures = append(failures, &Failure{KindWrongEstimate, err.Error()})
	}
	failures = append(failures, c.findWrongAnswer(result, summary, evidence))
	failures = append(failures, findOscillation(result.Records, quietFrom), c.findUnconfirmed(summary, result.Records), monitor.findSilentOverload(c, result.Records))
	failures = append(failures, c.findProvedOrder(summary, result.Records, sensed))
	failures = append(failures, findUnreleasedClose(summary, result.Outages))
	return newOutcome(result, summary, failures...), nil
}

// findOscillation detects plans that undo each other, which breaks no promise
// but interrupts customers without end.
func findOscillation(records []trace.Record, quietFrom time.Duration) *Failure {
	closeCounts, resetBudget := map[string]int{}, 0
	for i := range records {
		r := &records[i]
		if r.Type == trace.TypeFault {
			resetBudget++
		}
		// Without line tests, each hidden fault takes one close to find. Further trips are a loop of closes onto a fault.
		if r.Cause == trace.CauseProtection && r.T >= quietFrom && resetBudget > 0 {
			resetBudget--
			clear(closeCounts)
		}
		if r.T < quietFrom || r.Type != trace.TypeSwitch || r.Position != trace.Closed {
			continue
		}
		if closeCounts[r.Switch]++; closeCounts[r.Switch] > maxQuietCloses {
			return &Failure{KindOscillation, fmt.Sprintf("at %.3f s: switch %q has closed %d times since the last event", r.T.Seconds(), r.Switch, closeCounts[r.Switch])}
		}
	}
	return nil
}

// listAuditFailures returns the violations and the stranded segments. outages only explain a failure.
func listAuditFailures(summary *audit.Summary, outages map[string]virtual.Outage) (failures []*Failure) {
	for _, violation := range summary.Violations {
		failures = append(failures, describeViolation(violation))
	}
	for _, dead := range summary.Stranded {
		if outage := outages[dead.Segment]; dead.Undecidable == "" && dead.RestorableS > strandedLimitS {
			failures = append(failures, &Failure{cmp.Or(dead.Label, KindStranded), fmt.Sprintf("segment %s is dead at the end after %.1f s unblocked; path: %s; stated cause: %s\n  %s",
				dead.Segment, dead.RestorableS, strings.Join(dead.Path, " "), outage.Cause, outage.Detail)})
		}
	}
	return failures
}

// findUnreleasedClose returns a failure for a segment that only an erased line test keeps from being stranded, if the leader knows of no unanswered
// close. The trace does not show every release, so the auditor may assume one. A stated cause can deny that excuse, but never grant it.
func findUnreleasedClose(summary *audit.Summary, outages map[string]virtual.Outage) *Failure {
	for _, outage := range outages {
		if outage.Cause == audit.UnreportedLineTest {
			return nil
		}
	}
	for _, dead := range summary.Undecidable {
		if outage, isDead := outages[dead.Segment]; isDead && dead.Kind == audit.ReplacedCabinet && dead.UndecidableS > strandedLimitS {
			return &Failure{KindStranded, fmt.Sprintf("segment %s is dead at the end after a new cabinet, with no unanswered close; stated cause: %s\n  %s", dead.Segment, outage.Cause, outage.Detail)}
		}
	}
	return nil
}

func (c *Case) findUnconfirmed(summary *audit.Summary, records []trace.Record) *Failure {
	for _, example := range summary.Counterexamples {
		if err := c.confirmCounterexample(records, &example); err != nil {
			return &Failure{KindUnconfirmed, fmt.Sprintf("a counterexample of kind %s is wrong: %v\n  %+v", example.Kind, err, example)}
		}
	}
	return nil
}

func describeViolation(violation audit.Violation) *Failure {
	return &Failure{cmp.Or(violation.Label, string(violation.Kind)), fmt.Sprintf("at %.3f s: %s", violation.T, violation.Message)}
}
