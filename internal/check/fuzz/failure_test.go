package fuzz

import (
	"slices"
	"testing"

	"fenmark.example/fenmark/internal/check/audit"
	"fenmark.example/fenmark/internal/sim/virtual"
)

func TestEarlierFailureHidesNoSafetyFailure(t *testing.T) {
	summary := &audit.Summary{Violations: []audit.Violation{
		{Kind: audit.TimeLimit, Label: audit.UntestedSuspect},
		{Kind: audit.AppliedMeansDone, Message: "it was not seen as applied within 5 s"},
		{Kind: audit.TimeLimit},
		{Kind: audit.CloseOntoFault},
		{Kind: audit.CloseOntoFault},
	}}
	outcome := newOutcome(&virtual.Result{}, nil, append(listAuditFailures(summary, nil), nil, &Failure{Kind: KindSilentOverload}, &Failure{Kind: KindWrongEstimate})...)
	var kinds []string
	for _, failure := range outcome.Failures {
		kinds = append(kinds, failure.Kind)
	}
	expected := []string{"close_onto_fault", "close_onto_fault", "wrong_estimate", "silent_overload", "applied_means_done", "time_limit", "untested_suspect"}
	if !slices.Equal(kinds, expected) || outcome.Failure != outcome.Failures[0] {
		t.Errorf("kinds = %v with Failure %v, expected %v", kinds, outcome.Failure, expected)
	}
	var report Report
	report.addOutcome(1, outcome)
	if counts := report.CountFailures(); len(counts) != 6 || counts["promise 1 (close_onto_fault)"] != 1 || counts[KindWrongEstimate] != 1 {
		t.Errorf("counts = %v, expected 1 for each of 6 kinds", counts)
	}
}
