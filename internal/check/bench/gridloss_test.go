package bench

import (
	"maps"
	"testing"

	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
)

func TestGridLossCountsBreakersAndRefusals(t *testing.T) {
	workload, err := FindWorkload("grid-return")
	check(t, err)
	workload.Network.FeederCount = 24
	model, _, err := workload.Generate(nil, 1)
	check(t, err)
	getBreaker := func(feeder int) string { return model.Switches[model.Feeders[feeder].Breaker].ID }
	run := Run{Model: model, Scenario: &scenario.Scenario{
		Events: []scenario.Event{{Type: scenario.SwitchStuck, Switches: []string{getBreaker(3)}}},
	}}
	addRecord := func(seconds float64, record trace.Record) {
		record.T, record.SentT = scenario.Seconds(seconds), scenario.Seconds(seconds)
		run.Records = trace.Merge(run.Records, []trace.Record{record})
	}
	for _, source := range model.Sources[1:] {
		addRecord(6, trace.Record{Type: trace.TypeSource, Source: source.ID})
		addRecord(100, trace.Record{Type: trace.TypeSource, Source: source.ID, Live: true})
	}
	metrics := map[string]float64{}
	if run.measureGridLoss(metrics); len(metrics) > 0 {
		t.Errorf("metrics with one live source = %v, expected none", metrics)
	}
	addRecord(6, trace.Record{Type: trace.TypeSource, Source: model.Sources[0].ID})
	addRecord(100, trace.Record{Type: trace.TypeSource, Source: model.Sources[0].ID, Live: true})
	for seconds, feeder := range map[float64]int{12: 0, 30: 0, 26: 1, 101: 2} {
		addRecord(seconds, trace.Record{Type: trace.TypeSwitch, Switch: getBreaker(feeder), Position: trace.Open})
	}
	for seconds, isRefused := range map[float64]bool{5: true, 7: true, 8: false, 9: false, 65: false, 66: true} {
		addRecord(seconds, trace.Record{Type: trace.TypeQuery, Refused: isRefused})
	}
	expected := map[string]float64{
		metricBreakerOpenP50: 6, metricBreakerOpenP99: 20, metricBreakerOpenMax: 20,
		metricBreakersStuck: 1, metricBreakersUnopened: 21, metricFirstMinuteRefused: 25,
	}
	if run.measureGridLoss(metrics); !maps.Equal(metrics, expected) {
		t.Errorf("metrics = %v, expected %v", metrics, expected)
	}
}
