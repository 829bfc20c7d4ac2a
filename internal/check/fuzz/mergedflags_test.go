package fuzz

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"fenmark.example/fenmark/internal/check/audit"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// createTwoTrips trips the recloser a34, and the breaker for a fault in a1 that begins delayS later.
func createTwoTrips(delayS float64) adaptedRun {
	return adaptedRun{
		kinds: map[string]string{"a34": "recloser"}, switching: `"dnp3": {"early_flags": true}`,
		events: fmt.Sprintf(`{"at_s": 1, "type": "fault", "bus": "a4"}, {"at_s": %g, "type": "fault", "bus": "a1"},
			{"at_s": 5, "type": "repair", "bus": "a1"}`, 1+delayS),
	}
}

func isMergedFlag(example audit.Counterexample) bool { return example.Kind == audit.MergedFlag }

func TestMergedFlagIsUndecidableOnlyBetweenTwoOverlappingTrips(t *testing.T) {
	c, outcome := createTwoTrips(0.03).playSeed(t, 1)
	index := slices.IndexFunc(outcome.summary.Counterexamples, isMergedFlag)
	if outcome.Failure != nil || index < 0 {
		t.Fatalf("the failure is %+v with %+v, expected only a merged flag", outcome.Failure, outcome.summary.Counterexamples)
	}
	offPath := outcome.summary.Counterexamples[index]
	offPath.AddedFault.Bus = "a6"
	if err := c.confirmCounterexample(outcome.Records, &offPath); err == nil || !strings.Contains(err.Error(), "senses") {
		t.Errorf("a fault behind a switch with no flag gives %v, expected a difference in sensing", err)
	}
	// The same wait is needless if the devices count each passage, or if the trips are further apart than sense_ms.
	network := c.Model.Network()
	for index := range network.Switches {
		network.Switches[index].LatchedFlags = false
	}
	counting, err := network.Build()
	checkNoError(t, err)
	expectStranded(t, counting, c.Scenario, outcome.Records)
	prompt := *c.Scenario
	prompt.Switching.SenseMS = 20
	expectStranded(t, c.Model, &prompt, outcome.Records)
}

func expectStranded(t *testing.T, model *grid.Model, played *scenario.Scenario, records []trace.Record) {
	t.Helper()
	summary := audit.Check(model, played, records)
	if slices.ContainsFunc(summary.Counterexamples, isMergedFlag) || len(listAuditFailures(summary, nil)) == 0 {
		t.Errorf("with %+v, the audit excuses the wait: %+v", played.Switching, summary.Counterexamples)
	}
}
