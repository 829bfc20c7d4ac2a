// Package fuzz is the randomized simulation. Each seed draws a small network,
// a storm and a mix of failures, plays them on the production state machines in
// virtual time, and audits safety and progress.
package fuzz

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"fenmark.example/fenmark/internal/check/audit"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/sim/virtual"
)

// strandedLimitS is how long a segment may wait, unblocked, and still be dead
// at the end. It is stricter than promise 6, and also applies on a slow radio.
const strandedLimitS = 25

// maxQuietCloses is how often one switch may be closed in the quiet end of a case.
const maxQuietCloses = 3

// The kinds of Failure that are not an audit.Kind.
const (
	KindStranded    = "stranded"
	KindOscillation = "oscillation"
	KindRunFailed   = "run_failed"
)

var restorationMeasure = regexp.MustCompile(`\b(restore|transfer)_s\b`)

// Case is all the input of one simulation.
type Case struct {
	Model    *grid.Model
	Scenario *scenario.Scenario
	Options  virtual.Options
}

// Failure is the first thing that went wrong in a case.
type Failure struct {
	Kind    string
	Message string
}

// Outcome is the result of a case.
type Outcome struct {
	*virtual.Result
	// Failure is nil if the case passed.
	Failure *Failure
}

// Run simulates and audits the case. The error is that of ctx.
func (c *Case) Run(ctx context.Context) (*Outcome, error) {
	result, err := virtual.Run(ctx, c.Model, c.Scenario, c.Options)
	if err != nil {
		return &Outcome{result, &Failure{KindRunFailed, err.Error()}}, ctx.Err()
	}
	summary := audit.Check(c.Model, c.Scenario, result.Records)
	result.Counters["audit.faults"] = uint64(summary.Faults)
	result.Counters["audit.switch_operations"] = uint64(summary.SwitchOperations)
	result.Counters["audit.segments_restored"] = uint64(summary.OutageS.Count)
	result.Counters["audit.transfers"] = uint64(summary.TransferS.Count)
	result.Counters["audit.line_tests_failed"] = uint64(summary.LineTestsFailed)
	excused := c.findExcusedSegments(ctx, result, summary.Stranded)
	if len(excused) > 0 {
		result.Counters["audit.cases_with_excused_segments"] = 1
	}
	isChecked := func(segment string) bool { return !excused[segment] }
	quietFrom := scenario.Seconds(c.Scenario.DurationS - quietTailS)
	return &Outcome{result, cmp.Or(findFailure(summary, result.Outages, isChecked), findOscillation(result.Records, quietFrom))}, nil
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

// findFailure prefers a safety violation to a late isolation or restoration.
// isChecked selects the segments whose restoration counts.
func findFailure(summary *audit.Summary, outages map[string]virtual.Outage, isChecked func(segment string) bool) *Failure {
	for _, violation := range summary.Violations {
		if violation.Kind != audit.TimeLimit {
			return describeViolation(violation)
		}
	}
	for _, violation := range summary.Violations {
		if !restorationMeasure.MatchString(violation.Message) || slices.ContainsFunc(violation.Elements, isChecked) {
			return describeViolation(violation)
		}
	}
	for _, dead := range summary.Stranded {
		for _, sample := range summary.OutageSamples {
			if sample.Segment == dead.Segment && sample.Switch == "" && sample.RestoreS > strandedLimitS && isChecked(dead.Segment) {
				outage := outages[dead.Segment]
				return &Failure{KindStranded, fmt.Sprintf("segment %s is dead at the end after %.1f s unblocked; path: %s; stated cause: %s\n  %s",
					dead.Segment, sample.RestoreS, strings.Join(dead.Path, " "), outage.Cause, outage.Detail)}
			}
		}
	}
	return nil
}

func describeViolation(violation audit.Violation) *Failure {
	return &Failure{string(violation.Kind), fmt.Sprintf("at %.3f s: %s", violation.T, violation.Message)}
}

// particulars matches runs of numbers and of ids, all of which contain a digit in a drawn case.
var particulars = regexp.MustCompile(`(\S*\d\S* ?)+`)

// Classify returns a text that is equal for failures that differ only in ids and numbers.
func (f *Failure) Classify() string {
	line, _, _ := strings.Cut(f.Message, "\n")
	return f.Kind + ": " + particulars.ReplaceAllString(line, "_ ")
}
