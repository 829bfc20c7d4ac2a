package fuzz

import (
	"regexp"
	"strings"

	"fenmark.example/fenmark/internal/check/audit"
)

// The kinds of Failure that are not an audit.Kind.
const (
	KindStranded    = "stranded"
	KindOscillation = "oscillation"
	// KindUnconfirmed: the plant refutes a counterexample of the auditor.
	KindUnconfirmed = "unconfirmed_counterexample"
	// KindWrongEstimate: the leader's estimate excluded the state of the plant, although no promise broke.
	KindWrongEstimate = "wrong_estimate"
	// KindWrongAnswer: the trace refutes the report, an alarm or the effect of a write.
	KindWrongAnswer = "wrong_answer"
	// KindSilentOverload: a rating is exceeded at the end, and the leader has logged no overload.
	KindSilentOverload = "silent_overload"
	// KindUnprovedLowering: a leader tried to lower a verdict with no proof that covers it, which its draft refused.
	KindUnprovedLowering = "unproved_lowering"
	// KindMissedWake: at the quiet end, planning an area that nothing has woken changes the log.
	KindMissedWake = "missed_wake"
	// KindUnloggedState: a leader that resumed from a snapshot, with the same statuses, drew another conclusion.
	KindUnloggedState = "unlogged_state"
	// KindLostWrite: a leader lacked an acknowledged write.
	KindLostWrite = "lost_write"
	KindRunFailed = "run_failed"
)

// Failure is one thing that went wrong in a case.
type Failure struct {
	Kind    string
	Message string
}

type severity int

const (
	severityUntestedSuspect severity = iota
	// severityAvailability is a delay, a refusal or stranded load.
	severityAvailability
	// severityUnreported is a missing alarm, a false statement to operators, or a wrong excuse by the auditor.
	severityUnreported
	// severitySafety is unsafe switching, a lost write, a wrong answer or estimate, or a failed run.
	severitySafety
)

// getSeverity returns severitySafety for every kind that it does not list.
func (f *Failure) getSeverity() severity {
	switch kind := audit.Kind(f.Kind); {
	case kind == audit.UntestedSuspect:
		return severityUntestedSuspect
	case kind == KindStranded, kind == KindOscillation, kind == KindMissedWake,
		audit.Violation{Kind: kind, Message: f.Message}.IsDelayOrRefusal():
		return severityAvailability
	case kind == KindSilentOverload, kind == KindUnconfirmed, kind == KindWrongAnswer:
		return severityUnreported
	}
	return severitySafety
}

// particulars matches runs of numbers and of ids, all of which contain a digit in a drawn case.
var particulars = regexp.MustCompile(`(\S*\d\S* ?)+`)

// Classify returns a text that is equal for failures that differ only in ids and numbers.
func (f *Failure) Classify() string {
	line, _, _ := strings.Cut(f.Message, "\n")
	return f.Kind + ": " + particulars.ReplaceAllString(line, "_ ")
}
