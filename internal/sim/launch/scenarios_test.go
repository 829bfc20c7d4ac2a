package launch_test

import (
	"slices"
	"testing"

	"fenmark.example/fenmark/internal/runfile/trace"
)

func runNamedScenario(t *testing.T, name string) result {
	t.Helper()
	return runScenario(t, getScenarioPath(name, "network.json"), getScenarioPath(name, "scenario.json"), "process")
}

// It is not parallel, because it runs 370 processes.
func TestReportStormRestoresEveryHealthySegment(t *testing.T) {
	r := runNamedScenario(t, "report-storm")
	if r.Reports < 20*r.Faults || r.Faults != 8 {
		t.Errorf("%d reports for %d faults, expected at least 20 for each of 8", r.Reports, r.Faults)
	}
	if r.RestoredKW != 8*20*100 || r.UnrestoredKW != 0 {
		t.Errorf("restored_kw = %g and unrestored_kw = %g, expected 16000 and 0", r.RestoredKW, r.UnrestoredKW)
	}
	if minimum := 2*177 + 9 + 3; r.ProcessCount < minimum {
		t.Errorf("process_count = %d, expected at least %d", r.ProcessCount, minimum)
	}
}

func TestSharedBackupPicksUpExactlyOneOutage(t *testing.T) {
	t.Parallel()
	r := runNamedScenario(t, "shared-backup")
	if closes := r.listTieCloses(); len(closes) != 1 || r.RestoredKW != 4000 || r.UnrestoredKW != 4000 {
		t.Errorf("%d ties closed, restored_kw = %g and unrestored_kw = %g; expected 1, 4000 and 4000", len(closes), r.RestoredKW, r.UnrestoredKW)
	}
}

func TestFailoverMidPlanNeverCarriesOutTheDelayedClose(t *testing.T) {
	t.Parallel()
	r := runNamedScenario(t, "failover-mid-plan")
	kill := r.findFailure(t, trace.TypeFailureStart, 2)
	plannedCloses := r.filterRecords(func(record trace.Record) bool {
		return record.T < kill.T && slices.Contains(record.Steps, trace.SwitchPosition{Switch: "b-tie", Position: trace.Closed})
	})
	if len(plannedCloses) == 0 {
		t.Fatal("no plan with a close of b-tie was seen before the kill, so the scenario missed its path")
	}
	closes := r.listTieCloses()
	if len(closes) != 1 || closes[0].Switch != "c-tie" {
		t.Fatalf("tie closes = %+v, expected one, of c-tie", closes)
	}
	// The old close was released at most close_ms and a round trip before the kill, and could act for 2 s plus close_ms.
	if delay := (closes[0].CommandT - kill.T).Seconds(); delay < 1.5 {
		t.Errorf("c-tie began to close %.2f s after the kill, while the close of b-tie could still act", delay)
	}
	if r.RestoredKW != 2300 || r.UnrestoredKW != 0 {
		t.Errorf("restored_kw = %g and unrestored_kw = %g, expected 2300 and 0", r.RestoredKW, r.UnrestoredKW)
	}
}
