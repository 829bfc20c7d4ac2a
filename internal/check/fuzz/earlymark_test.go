package fuzz

import (
	"path/filepath"
	"slices"
	"testing"

	"fenmark.example/fenmark/internal/check/audit"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/sim/virtual"
)

func TestOnlyTheOverloadOfAnEarlyMarkIsExcused(t *testing.T) {
	directory := filepath.Join(regressionDirectory, "early-open-mark-overloads-backup")
	model, err := grid.Load(filepath.Join(directory, audit.NetworkFileName))
	if err != nil {
		t.Fatal(err)
	}
	played, err := scenario.Load(filepath.Join(directory, audit.ScenarioFileName), model)
	if err != nil {
		t.Fatal(err)
	}
	c := &Case{Model: model, Scenario: played, Options: virtual.Options{Seed: 1082}, ExcusesEarlyMarks: true}
	outcome, err := c.Run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if outcome.Failure != nil || outcome.Counters[earlyMarkCounter] == 0 {
		t.Fatalf("failure is %v, with %d excused overloads; expected none, and some",
			outcome.Failure, outcome.Counters[earlyMarkCounter])
	}
	for name, change := range map[string]func(*trace.Record){
		"refused mark": func(r *trace.Record) { r.Refused = r.Type == trace.TypeOperator },
		"mark after the close": func(r *trace.Record) {
			if r.Type == trace.TypeOperator {
				r.SentT, r.T = scenario.Seconds(20), scenario.Seconds(20)
			}
		},
	} {
		records := slices.Clone(outcome.Records)
		for i := range records {
			change(&records[i])
		}
		records = trace.Merge(records)
		if count := c.removeEarlyMarkOverloads(audit.Check(model, played, records), records); count != 0 {
			t.Errorf("%s: %d overloads are excused, expected none", name, count)
		}
	}
}
