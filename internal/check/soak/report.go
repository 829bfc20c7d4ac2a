package soak

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/check/audit"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/util/input"
)

const (
	// ReportFileName is the file that CheckDirectory writes the Report to.
	ReportFileName       = "soak.json"
	maxPrintedViolations = 20
	// minFaultsForApproval is the size from which a storm must include an approved move and a stop of closing.
	minFaultsForApproval = 200
)

// Kind names a check of the history.
type Kind string

// The kinds of violation.
const (
	NotLinearizable   Kind = "not_linearizable"
	NotSnapshot       Kind = "not_snapshot"
	VersionOrder      Kind = "version_order"
	NotIdempotent     Kind = "not_idempotent"
	TagLost           Kind = "tag_lost"
	TaggedSwitchMoved Kind = "tagged_switch_moved"
	UnexpectedRefusal Kind = "unexpected_refusal"
	EventsDiffer      Kind = "events_differ"
	AuditLogWrong     Kind = "audit_log_wrong"
	FinalStateWrong   Kind = "final_state_wrong"
	SettingsWrong     Kind = "settings_wrong"
	StaleApproval     Kind = "stale_approval"
	UnapprovedMove    Kind = "unapproved_move"
	// NoProgress: no leader answered after the last failure, or the history is too thin to show anything.
	NoProgress Kind = "no_progress"
)

// Violation is one failed check of the history. T is in seconds from time 0.
type Violation struct {
	Kind    Kind    `json:"kind"`
	T       float64 `json:"t"`
	Message string  `json:"message"`
}

// Report is the result of checking a history.
type Report struct {
	Violations     []Violation `json:"violations"`
	Calls          int         `json:"calls"`
	AcceptedWrites int         `json:"accepted_writes"`
	// UnknownWrites counts attempts with an unknown outcome, and RepeatedWrites answers to a key that was already accepted.
	UnknownWrites        int `json:"unknown_writes"`
	RepeatedWrites       int `json:"repeated_writes"`
	ReusedKeys           int `json:"reused_keys"`
	RefusedCloses        int `json:"refused_closes"`
	Lists                int `json:"lists"`
	ConfirmedTags        int `json:"confirmed_tags"`
	LinearizedOperations int `json:"linearized_operations"`
	CancelledWrites      int `json:"cancelled_writes"`
	// ModeChanges, ClosingStops and Approvals count accepted writes, and ApprovedMoves the commands that needed an approval.
	ModeChanges      int `json:"mode_changes"`
	ClosingStops     int `json:"closing_stops"`
	SettingsReads    int `json:"settings_reads"`
	Approvals        int `json:"approvals"`
	RefusedApprovals int `json:"refused_approvals"`
	ApprovedMoves    int `json:"approved_moves"`
	// SwitchingWrites counts the accepted moves, marks, releases of holds and returns to normal, by method.
	SwitchingWrites map[Method]int `json:"switching_writes"`
	// Events counts the distinct events that were streamed, and EventGaps the gaps that the resuming reader was told of.
	Events    int `json:"events"`
	EventGaps int `json:"event_gaps"`
	// FinalPositions counts the switches whose true position the final sweep reported.
	FinalPositions int `json:"final_positions"`
	// Failures counts the injected failures by type, disk and direction.
	Failures map[string]int `json:"failures"`
	// Audit covers the trace together with the operators' writes.
	Audit *audit.Summary `json:"-"`
}

func (r *Report) addViolation(kind Kind, t time.Duration, format string, arguments ...any) {
	r.Violations = append(r.Violations, Violation{kind, t.Seconds(), fmt.Sprintf(format, arguments...)})
}

// HasViolations reports whether the history or the trace breaks a promise.
func (r *Report) HasViolations() bool { return len(r.Violations)+len(r.Audit.Violations) > 0 }

// Print writes a short report for a person.
func (r *Report) Print(w io.Writer) {
	r.Audit.Print(w)
	fmt.Fprintf(w, "failures: %v\n", r.Failures)
	fmt.Fprintf(w, "history: %d calls, %d lists, %d accepted writes, %d with unknown outcome, %d repeated, %d reused keys, %d closes refused, %d tags confirmed\n",
		r.Calls, r.Lists, r.AcceptedWrites, r.UnknownWrites, r.RepeatedWrites, r.ReusedKeys, r.RefusedCloses, r.ConfirmedTags)
	fmt.Fprintf(w, "settings: %d mode changes, %d stops of closing, %d reads\napprovals: %d accepted, %d refused, %d moves\ncancelled writes: %d\n",
		r.ModeChanges, r.ClosingStops, r.SettingsReads, r.Approvals, r.RefusedApprovals, r.ApprovedMoves, r.CancelledWrites)
	fmt.Fprintf(w, "switching: %v\n", r.SwitchingWrites)
	fmt.Fprintf(w, "streams: %d events, %d gaps\nfinal sweep: %d positions match the plant\n", r.Events, r.EventGaps, r.FinalPositions)
	fmt.Fprintf(w, "history violations: %d\n", len(r.Violations))
	for _, v := range r.Violations[:min(len(r.Violations), maxPrintedViolations)] {
		fmt.Fprintf(w, "  t=%.3f %s: %s\n", v.T, v.Kind, v.Message)
	}
}

// Recording is all that a soak test recorded.
type Recording struct {
	Model    *grid.Model
	Scenario *scenario.Scenario
	Records  []trace.Record
	Calls    []*Call
	Batches  []*EventBatch
}

// readRecording reads the output of Run or Merge.
func readRecording(directory string) (r *Recording, err error) {
	r, run := new(Recording), filepath.Join(directory, RunDirectoryName)
	if r.Model, err = grid.Load(filepath.Join(run, runfile.NetworkFileName)); err != nil {
		return nil, err
	}
	if r.Scenario, err = scenario.Load(filepath.Join(run, runfile.ScenarioFileName), r.Model); err != nil {
		return nil, err
	}
	if r.Records, err = trace.ReadFile(filepath.Join(run, trace.FileName)); err != nil {
		return nil, err
	}
	if r.Calls, err = readLines[Call](filepath.Join(directory, HistoryFileName)); err != nil {
		return nil, err
	}
	r.Batches, err = readLines[EventBatch](filepath.Join(directory, EventsFileName))
	return r, err
}

// CheckDirectory checks the output of Run or Merge. It writes the report, and the files
// of a run that include the operators' writes, for `fenmark audit`.
func CheckDirectory(directory string) (*Report, error) {
	recording, err := readRecording(directory)
	if err != nil {
		return nil, err
	}
	report, merged := recording.Check()
	return report, errors.Join(
		os.WriteFile(filepath.Join(directory, ReportFileName), input.EncodeJSON(report), 0o644),
		os.WriteFile(filepath.Join(directory, runfile.NetworkFileName), merged.Model.Network().Marshal(), 0o644),
		os.WriteFile(filepath.Join(directory, runfile.ScenarioFileName), merged.Scenario.Marshal(), 0o644),
		trace.WriteFile(filepath.Join(directory, trace.FileName), merged.Records),
		report.Audit.WriteFile(directory))
}

// Check runs every check. merged has the operators' writes in its scenario and its trace.
func (r *Recording) Check() (report *Report, merged *Recording) {
	calls := slices.SortedStableFunc(slices.Values(r.Calls), func(a, b *Call) int { return cmp.Compare(a.Sent, b.Sent) })
	lists := slices.DeleteFunc(slices.Clone(calls), func(c *Call) bool { return !c.isAcceptedList() })
	report = &Report{Violations: []Violation{}, Calls: len(calls), Lists: len(lists), Failures: r.countFailures()}
	calls = report.checkReusedKeys(calls)
	report.applyCancellations(calls)
	tags, writes := collectTags(calls), collectWrites(calls)
	report.SwitchingWrites = countSwitchingWrites(writes)
	report.checkOutcomes(calls)
	takeovers := slices.DeleteFunc(slices.Clone(calls), func(c *Call) bool { return !c.IsTakeover })
	report.checkLinearizability(tags, lists, takeovers)
	report.checkSnapshots(tags, lists)
	report.checkVersions(calls)
	report.checkRepeats(calls)
	report.checkLostTags(tags, calls)
	report.checkTaggedSwitches(tags, r.Records)
	report.checkSettings(writes, calls)
	report.checkApprovals(writes, calls, r.Records)
	report.checkEvents(r.Batches, calls, r.Scenario)
	report.checkFinalState(r.Model, r.Records, r.Scenario.Duration())
	report.checkProgress(lists, r.Scenario)
	slices.SortStableFunc(report.Violations, func(a, b Violation) int { return cmp.Compare(a.T, b.T) })

	events, records := describeTags(tags, r.Scenario.Duration())
	extended := *r.Scenario
	writeEvents, writeRecords := describeWrites(writes, len(extended.Events)+len(events), r.Scenario.Duration())
	extended.Events = slices.Concat(extended.Events, events, writeEvents)
	merged = &Recording{Model: r.Model, Scenario: &extended, Records: trace.Merge(r.Records, records, writeRecords)}
	report.Audit = audit.Check(merged.Model, merged.Scenario, merged.Records)
	return report, merged
}

func (r *Recording) countFailures() map[string]int {
	counts := map[string]int{}
	for _, record := range r.Records {
		if record.Type == trace.TypeFailureStart {
			event := &r.Scenario.Events[record.Event]
			counts[path.Join(event.Type, event.Disk, event.Direction)]++
		}
	}
	return counts
}

// checkOutcomes counts the writes, and reports refusals that no valid request can earn.
func (r *Report) checkOutcomes(calls []*Call) {
	for _, call := range calls {
		switch {
		case call.Outcome == NotLeader, !call.isWrite() && (call.Outcome == Accepted || call.Outcome == Unknown):
		case call.isStaleRead() && call.Outcome == Stale:
		case call.Outcome == Accepted:
			r.AcceptedWrites++
		case call.Outcome == Unknown:
			r.UnknownWrites++
		case call.Method == OperateSwitch && call.Outcome == Unsafe && call.IsOpen:
		case call.Method == OperateSwitch && call.Outcome == Unsafe:
			r.RefusedCloses++
		case call.Method == DecidePlan && (call.Outcome == Unsafe || call.Outcome == NotFound):
			r.RefusedApprovals++
		case call.Method != ReleaseTag: // The model of a tag checks the refusals of its release.
			r.addViolation(UnexpectedRefusal, call.Returned, "%s with key %q: %s", call.Method, call.Key, call.Error)
		}
	}
}

func (r *Report) checkProgress(lists []*Call, s *scenario.Scenario) {
	if recoveredAt := getStormEnd(s) + finishDuration/2; len(lists) == 0 || lists[len(lists)-1].Sent < recoveredAt {
		r.addViolation(NoProgress, recoveredAt, "no ListTags was answered after the last failure")
	}
	if r.ConfirmedTags == 0 || r.UnknownWrites == 0 || r.RepeatedWrites == 0 || r.ModeChanges == 0 || r.SettingsReads == 0 {
		r.addViolation(NoProgress, s.Duration(),
			"the history has %d confirmed tags, %d unknown outcomes, %d repeated writes, %d mode changes and %d reads of settings; expected some of each",
			r.ConfirmedTags, r.UnknownWrites, r.RepeatedWrites, r.ModeChanges, r.SettingsReads)
	}
	if faultCount := len(listFaults(s)); faultCount >= minFaultsForApproval && (r.ApprovedMoves == 0 || r.ClosingStops == 0) {
		r.addViolation(NoProgress, s.Duration(), "a storm of %d faults has %d approved moves and %d stops of closing; expected some of each",
			faultCount, r.ApprovedMoves, r.ClosingStops)
	}
}
