package bench

import (
	"math"
	"testing"

	"fenmark.example/fenmark/internal/check/audit"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
)

func TestFloorUsesTheDeadTimeOnlyOffThePathOfTheFault(t *testing.T) {
	model, err := grid.Parse("network", []byte(`{"format": "fenmark-network/1",
	 "sources": [{"id": "t1", "bus": "s1", "kv": 10}, {"id": "t2", "bus": "s2", "kv": 10}],
	 "feeders": [{"id": "f1", "breaker": "cb1"}, {"id": "f2", "breaker": "cb2"}],
	 "buses": [{"id": "s1"}, {"id": "s2"}, {"id": "a1"}, {"id": "a2"}, {"id": "a3"}, {"id": "b"}],
	 "switches": [{"id": "cb1", "kind": "breaker", "from": "s1", "to": "a1", "reclose_s": [1, 5, 15]},
	  {"id": "sw1", "from": "a1", "to": "a2"}, {"id": "sw2", "from": "a2", "to": "a3"},
	  {"id": "cb2", "kind": "breaker", "from": "s2", "to": "b"},
	  {"id": "tie1", "from": "a1", "to": "b", "normally_open": true},
	  {"id": "tie2", "from": "a3", "to": "b", "normally_open": true}]}`))
	check(t, err)
	records := []trace.Record{{Type: trace.TypeFault, Bus: "a2"}}
	for _, atS := range []float64{1, 2, 7, 22} {
		records = append(records, trace.Record{T: scenario.Seconds(atS), Type: trace.TypeSwitch, Switch: "cb1",
			Position: trace.Open, Cause: trace.CauseProtection})
	}
	for segment, expectedS := range map[string]float64{"a1": 21.6, "a3": 6.6} {
		outage := audit.OutageSample{Segment: segment, LossT: 1, EndT: 31, RestoreS: 30, RestoreFromLockoutS: 9}
		samples := []Sample{{OutageSample: outage}}
		assignFloors(model, scenario.Default(), records, samples)
		if actualS := samples[0].Floor.RestoreS; math.Abs(actualS-expectedS) > 1e-9 {
			t.Errorf("the floor of %s is %g s, expected %g s", segment, actualS, expectedS)
		}
	}
}

func TestSharesArePooledOverTheTotalsOfAllRuns(t *testing.T) {
	newResult := func(avoidable, minutes float64, needlessCount, momentaryCount int) *Result {
		return &Result{Metrics: map[string]float64{metricAvoidable: avoidable, metricCustomerMinutes: minutes},
			Distribution: Distribution{needlessCount: needlessCount, momentaryCount: momentaryCount}}
	}
	metrics := PoolResults([]*Result{newResult(10, 100, 4, 4), newResult(0, 400, 0, 12)}).Metrics
	if metrics[metricAvoidableShare] != 2 || metrics[metricNeedless] != 0.25 {
		t.Errorf("the pooled metrics are %v, expected 2%% avoidable and 0.25 needless operations", metrics)
	}
}
