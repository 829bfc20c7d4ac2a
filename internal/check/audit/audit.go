// Package audit checks a trace against the system's eight promises and computes
// the run's measures. It reads only the network, the scenario and the trace,
// and shares no logic with the supervisor. docs/audit.md states each rule.
package audit

import (
	"cmp"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/util/input"
)

// Check audits records, which it does not modify. The scenario must have been
// validated against model. A trace that names unknown elements or has no end
// record gives only violations of kind InvalidTrace.
func Check(model *grid.Model, s *scenario.Scenario, records []trace.Record) *Summary {
	return CheckHistory(model, s, records, nil)
}

// CheckHistory is Check for the trace of a Counterexample with the given Positions. People have
// announced the moves of those switches, so they exempt no close.
func CheckHistory(
	model *grid.Model, s *scenario.Scenario, records []trace.Record, announced []SwitchPositionFrom,
) *Summary {
	summary := &Summary{Violations: []Violation{}}
	problems := validateRecords(model, s, records)
	for _, problem := range problems.Problems {
		summary.addViolation(InvalidTrace, 0, nil, "%s", problem)
	}
	if problems.Err() != nil {
		return summary
	}
	run := newRunData(model, s, records, summary)
	run.announced = announced
	return checkRun(run)
}

// checkRun fills in and returns the run's summary.
func checkRun(run *runData) *Summary {
	summary := run.summary
	countRecords(run)
	r := playShards(run, countShards(run))
	r.finishFaults()
	r.finishOutages()
	r.countMomentaryEvents()
	checkSequencesEnd(run)
	checkPlans(run)
	checkTagConfirmations(run)
	r.checkBlocksEnd()
	checkQueries(run)
	slices.SortStableFunc(summary.Violations, func(a, b Violation) int { return cmp.Compare(a.T, b.T) })
	return summary
}

// Directory audits the files in a run's output directory, and writes
// summary.json there. A missing or malformed file gives an *input.Error.
func Directory(directory string) (*Summary, error) {
	model, err := grid.Load(filepath.Join(directory, runfile.NetworkFileName))
	if err != nil {
		return nil, err
	}
	s, err := scenario.Load(filepath.Join(directory, runfile.ScenarioFileName), model)
	if err != nil {
		return nil, err
	}
	tracePath := filepath.Join(directory, trace.FileName)
	records, err := trace.ReadFile(tracePath)
	if formatError, ok := errors.AsType[*trace.FormatError](err); ok {
		return nil, &input.Error{File: tracePath, Problems: formatError.Problems}
	}
	if pathError, ok := errors.AsType[*fs.PathError](err); ok {
		return nil, input.Errorf(tracePath, "%v", pathError.Err)
	}
	if err != nil {
		return nil, err
	}
	if problems := validateRecords(model, s, records); problems.Err() != nil {
		problems.File = tracePath
		return nil, problems
	}
	summary := Check(model, s, records)
	return summary, summary.WriteFile(directory)
}

// runData is the input of every check, with what is derived from it up front.
type runData struct {
	model     *grid.Model
	scenario  *scenario.Scenario
	records   []trace.Record // sorted by T
	end       time.Duration
	history   history
	timeline  *timeline
	sequences map[grid.SwitchIndex][]sequence
	summary   *Summary
	// hasLineTest is what each switch has in the plant, which can differ from the model.
	hasLineTest []bool
	// hasWorseRadio marks the substations with a radio setting that is worse than its default.
	hasWorseRadio          []bool
	hasFuses, hasReclosing bool
	// isWidespreadLoss selects the bounded evaluations of widespread.go.
	isWidespreadLoss bool
	// announced is the argument of CheckHistory.
	announced []SwitchPositionFrom
	// skipsPathCache is set by the tests that compare an audit with and without pathCache.
	skipsPathCache bool
}

func newRunData(model *grid.Model, s *scenario.Scenario, records []trace.Record, summary *Summary) *runData {
	isSorted := slices.IsSortedFunc(records, func(a, b trace.Record) int { return cmp.Compare(a.T, b.T) })
	if !isSorted || records[len(records)-1].Type != trace.TypeEnd {
		records = trace.Merge(records)
	}
	run := &runData{model: model, scenario: s, records: records, end: records[len(records)-1].T, summary: summary, hasLineTest: s.ResolveLineTests(model)}
	run.hasWorseRadio = findWorseRadios(model, s)
	run.hasFuses = slices.ContainsFunc(model.Switches, func(s grid.Switch) bool { return s.Kind == grid.Fuse })
	run.hasReclosing = slices.ContainsFunc(model.Switches, func(s grid.Switch) bool { return s.HasReclosing() })
	run.history = buildHistory(model, records)
	run.sequences = collectSequences(run)
	run.timeline = buildTimeline(run)
	run.isWidespreadLoss = hasWidespreadLoss(model, run.timeline.sourceLosses)
	return run
}

func countRecords(d *runData) {
	for i := range d.records {
		switch record := &d.records[i]; record.Type {
		case trace.TypeFault:
			d.summary.Faults++
		case trace.TypeSwitch:
			d.summary.SwitchOperations++
		case trace.TypeLineTestFailed:
			d.summary.LineTestsFailed++
		case trace.TypeCloseRefused:
			d.summary.ClosesRefused++
		case trace.TypeReports:
			d.summary.Reports += record.Count
		case trace.TypeProcesses:
			d.summary.ProcessCount += record.Count
		}
	}
	d.summary.ProcessCount = max(d.summary.ProcessCount, 1)
	d.summary.DurationS = d.end.Seconds()
}
