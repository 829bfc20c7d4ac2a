package virtual

import (
	"reflect"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/check/audit"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
)

// The network has two shards. With -race, this also checks that the workers share nothing that they change.
func TestResultDoesNotDependOnTheWorkers(t *testing.T) {
	model, storm := generateStorm(t, 1100, 150, time.Second)
	storm.DurationS = 4
	options := Options{Seed: 1, BatchWindow: 50 * time.Millisecond}
	serial := runSimulation(t, model, storm, options)
	if options.Workers = 4; !reflect.DeepEqual(serial, runSimulation(t, model, storm, options)) {
		t.Error("the result with 4 workers differs from that with 1")
	}
	if serial.Counters["replica.decision_outdated"] == 0 || serial.Counters["replica.command_done"] == 0 {
		t.Errorf("counters are %v, expected commands, and decisions of one round that conflict", serial.Counters)
	}
}

func TestBacklogOfReportsIsSafeWithAnyNumberOfWorkers(t *testing.T) {
	model, storm := generateStorm(t, 300, 400, time.Second)
	storm.DurationS, storm.QueriesPerS = 6, 0
	options := Options{Seed: 1, BatchWindow: 200 * time.Millisecond}
	serial := runSimulation(t, model, storm, options)
	if serial.Counters["replica.flush_with_deferred_reports"] == 0 {
		t.Errorf("counters are %v, expected deferred reports", serial.Counters)
	}
	if summary := audit.Check(model, storm, serial.Records); len(summary.Violations) > 0 || summary.RestoredKW == 0 {
		t.Errorf("violations %v, %g kW restored", summary.Violations, summary.RestoredKW)
	}
	if options.Workers = 4; !reflect.DeepEqual(serial, runSimulation(t, model, storm, options)) {
		t.Error("the result with 4 workers differs from that with 1")
	}
}

// The leader repeats each check that a worker has made, and fails the run if the result differs.
func TestClosesThatWorkersHaveCheckedAreCheckedAgainstEachOther(t *testing.T) {
	model, storm := generateStorm(t, 150, 240, time.Second)
	storm.DurationS, storm.QueriesPerS = 8, 0
	options := Options{
		Seed: 1, BatchWindow: 100 * time.Millisecond,
		Thresholds: term.Thresholds{MinPlansPerWave: 1, VerifiesCloseChecks: true},
	}
	serial := runSimulation(t, model, storm, options)
	if serial.Counters["replica.close_check_prepared"] < 100 || serial.Counters["replica.close_check_outdated"] < 100 {
		t.Errorf("counters are %v, expected many checks that were used, and many that were outdated", serial.Counters)
	}
	if summary := audit.Check(model, storm, serial.Records); len(summary.Violations) > 0 || summary.RestoredKW == 0 {
		t.Errorf("violations %v, %g kW restored", summary.Violations, summary.RestoredKW)
	}
	if options.Workers = 4; !reflect.DeepEqual(serial, runSimulation(t, model, storm, options)) {
		t.Error("the result with 4 workers differs from that with 1")
	}
}
