package bench

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/check/audit"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/sim/virtual"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestSplitAndCause(t *testing.T) {
	model, err := grid.Load("../../grid/testdata/two_feeders.json")
	check(t, err)
	played := scenario.Default()
	played.Events = []scenario.Event{
		{Type: scenario.ReplicaKill, Replicas: []scenario.ReplicaSelector{scenario.Leader}},
		{Type: scenario.RadioDown, Switches: []string{"s1"}, ForS: 2},
	}
	at := scenario.Seconds
	log := &CommandLog{}
	for _, line := range []string{
		`t=1.3900s level=INFO msg="command released" node=1 switch=tie epoch=7 close=true plan=2 queue_us=2000`,
		`t=1.4000s level=INFO msg="command sent" node=1 switch=tie epoch=7`,
	} {
		_, err := log.Write([]byte(line))
		check(t, err)
	}
	e := newExplainer(model, played, []trace.Record{
		{T: at(1.1), Type: trace.TypeFailureStart, Event: 0},
		{T: at(1.15), Type: trace.TypeSwitch, Switch: "cb1", Position: trace.Open, Cause: trace.CauseGrant}, // overlaps the next
		{T: at(1.2), Type: trace.TypeSwitch, Switch: "s1", Position: trace.Open, Cause: trace.CauseGrant},
		{T: at(1.9), Type: trace.TypeSwitch, Switch: "tie", Position: trace.Closed, Cause: trace.CauseCommand, Epoch: 7, CommandT: at(1.5)},
		{T: at(10), Type: trace.TypeFailureStart, Event: 1},
		{T: at(20), Type: trace.TypeLineTestFailed, Switch: "s1", CommandT: at(19.6)},
	}, log)

	sample := e.explainSample(Sample{OutageSample: audit.OutageSample{Segment: "b3", FaultT: 0.92, LossT: 1, Switch: "tie", CommandT: 1.5, EndT: 1.9, RestoreS: 0.9}})
	expected := Breakdown{RestoreS: 0.9, TripS: 0.08, RadioS: 0.288, QueueS: 0.002, CommitS: 0.01, DownlinkS: 0.1, MechanismS: 0.5}
	for i, part := range sample.Parts.listParts() {
		if math.Abs(*part-*expected.listParts()[i]) > 1e-9 {
			t.Fatalf("the parts are %+v, expected %+v", sample.Parts, expected)
		}
	}
	if firstCloseS, _ := e.measureFirstClose(); math.Abs(firstCloseS-0.4) > 1e-9 {
		t.Errorf("the first close starts %g s after the kill, expected 0.4", firstCloseS)
	}
	for cause, outage := range map[Cause]audit.OutageSample{
		CauseFailover:         sample.OutageSample,
		CauseSilentController: {Segment: "b3", LossT: 11, EndT: 12},
		CauseBlocked:          {Segment: "b3", LossT: 11, EndT: 15, BlockedS: 3},
		CauseHiddenFault:      {Segment: "b3", LossT: 19, EndT: 21},
		CauseOther:            {Segment: "b4", LossT: 10, EndT: 21},
	} {
		if actual := e.explainSample(Sample{OutageSample: outage}).Cause; actual != cause {
			t.Errorf("the cause of %+v is %q, expected %q", outage, actual, cause)
		}
	}
}

func TestFloorCountsClosesInSeries(t *testing.T) {
	// s1 -cb1- a1 -sw1- a2 -sw2- a3 -tie1- b2 -sw3- b1 -cb2- s2, and b2 -tie2- c1 -cb3- s2.
	model, err := grid.Parse("test", []byte(`{"format": "fenmark-network/1",
	 "sources": [{"id": "t1", "bus": "s1", "kv": 10}, {"id": "t2", "bus": "s2", "kv": 10}],
	 "feeders": [{"id": "f1", "breaker": "cb1"}, {"id": "f2", "breaker": "cb2"}, {"id": "f3", "breaker": "cb3"}],
	 "buses": [{"id": "s1"}, {"id": "s2"}, {"id": "a1"}, {"id": "a2"}, {"id": "a3"}, {"id": "b1"}, {"id": "b2"}, {"id": "c1"}],
	 "switches": [{"id": "cb1", "kind": "breaker", "from": "s1", "to": "a1"}, {"id": "cb2", "kind": "breaker", "from": "s2", "to": "b1"},
	  {"id": "cb3", "kind": "breaker", "from": "s2", "to": "c1"}, {"id": "sw1", "from": "a1", "to": "a2", "open_ms": 1100},
	  {"id": "sw2", "from": "a2", "to": "a3"}, {"id": "sw3", "from": "b1", "to": "b2"},
	  {"id": "tie1", "from": "a3", "to": "b2", "normally_open": true}, {"id": "tie2", "from": "b2", "to": "c1", "normally_open": true}]}`))
	check(t, err)
	records := []trace.Record{{Type: trace.TypeFault, Bus: "a1"}, {Type: trace.TypeFault, Bus: "b1"}}
	addMoves := func(atS float64, position trace.Position, ids ...string) {
		for _, id := range ids {
			records = append(records, trace.Record{T: scenario.Seconds(atS), Type: trace.TypeSwitch, Switch: id, Position: position})
		}
	}
	addMoves(1, trace.Open, "cb1", "cb2")
	addMoves(3, trace.Open, "sw1", "sw2", "sw3")
	addMoves(9, trace.Closed, "tie2", "tie1", "sw2")
	for segment, expected := range map[string]Floor{"b2": {0.6, 1, 1}, "a3": {1.02, 2, 2}, "a2": {2.02, 2, 3}} {
		samples := []Sample{{OutageSample: audit.OutageSample{Segment: segment, LossT: 1, EndT: 9, RestoreS: 8,
			RestoreFromLockoutS: 8}}}
		assignFloors(model, scenario.Default(), records, samples)
		actual := samples[0].Floor
		if actual.RestoreS = math.Round(actual.RestoreS*1000) / 1000; actual != expected {
			t.Errorf("the floor of %s is %+v, expected %+v", segment, actual, expected)
		}
	}
}

func TestPoolRanksTheSamplesOfAllRuns(t *testing.T) {
	newResult := func(sampleCount int, restoreS float64, cause Cause) *Result {
		sample := Sample{OutageSample: audit.OutageSample{RestoreS: restoreS}, Floor: Floor{RestoreS: 0.5}, Cause: cause}
		return &Result{
			Metrics:      map[string]float64{metricRestoreP50: restoreS, metricFaultsEnergized: restoreS, metricLeaderMemory: restoreS},
			Distribution: Distribution{Samples: slices.Repeat([]Sample{sample}, sampleCount)},
		}
	}
	pool := PoolResults([]*Result{newResult(2, 9, CauseFailover), newResult(980, 3, CauseOther), newResult(18, 6, CauseHiddenFault)})
	for name, expected := range map[string]float64{
		metricRestoreP50: 3, metricRestoreP99: 6, metricRestoreP999: 9, metricFaultsEnergized: 6, metricLeaderMemory: 9,
	} {
		if actual := pool.Metrics[name]; actual != expected {
			t.Errorf("pooled %s is %g, expected %g", name, actual, expected)
		}
	}
	expected := CauseTotals{Cause: CauseHiddenFault, SampleCount: 18, SlowestCount: 9, FloorS: 0.5, ExcessS: 5.5, P99AtFloorS: 3}
	if pool.Causes[0] != expected {
		t.Errorf("the first cause is %+v, expected %+v", pool.Causes[0], expected)
	}
}

func TestEveryWorkloadCanBeGenerated(t *testing.T) {
	for _, workload := range ListWorkloads() {
		workload.Network.FeederCount, workload.Storm.FaultCount = 200, min(workload.Storm.FaultCount, 50)
		_, played, err := workload.Generate(nil, 1)
		if err != nil || played.Duration() < cmp.Or(workload.Storm.Window, workload.Storm.Duration) {
			t.Errorf("%s: the error is %v, expected a scenario of at least %v", workload.Name, err, workload.Storm.Duration)
		}
	}
}

func TestLeaderTimingsReachTheReport(t *testing.T) {
	workload := ListWorkloads()[0]
	workload.Network.FeederCount, workload.Storm.FaultCount, workload.Storm.Duration = 20, 8, 10*time.Second
	model, played, err := workload.Generate(nil, 1)
	check(t, err)
	run := Run{Model: model, Scenario: played}
	simulated, err := virtual.Run(t.Context(), model, played,
		virtual.Options{Seed: 1, Log: &run.Log, OmitDebugLog: true, RecordsLog: true})
	check(t, err)
	run.Records, run.Radio, run.Committed = simulated.Records, simulated.Radio, simulated.Log
	result, summary := run.AnalyzeTrace()
	if percent, isMeasured := result.Metrics[metricReportError]; !isMeasured || percent > 1 {
		t.Errorf("the metrics are %v, expected a %s of at most 1", result.Metrics, metricReportError)
	}
	for name, expected := range map[string]float64{
		metricRestoreP50: summary.RestoreS.P50, metricRestoreP99: summary.RestoreS.P99,
		metricOutageP50: summary.OutageS.P50, metricIsolateP99: summary.IsolateLocatedS.P99,
	} {
		if actual := result.Metrics[name]; actual != expected || actual == 0 {
			t.Errorf("%s is %g, expected the auditor's %g", name, actual, expected)
		}
	}
	if rate := result.Metrics[metricCollectorUp]; rate <= 0 || rate > played.Radio.CollectorKbitS {
		t.Errorf("a collector carries %g kbit/s up, expected 0 to %g", rate, played.Radio.CollectorKbitS)
	}
	if m := result.Median; m.CommitS <= 0 || m.DownlinkS <= 0 || math.Abs(m.RadioS+m.QueueS+m.PlanS+m.CommitS+m.DownlinkS+m.MechanismS-m.RestoreS) > 1e-6 {
		t.Errorf("the median's parts are %+v, expected a commit and a downlink, and a sum of restore_s", m)
	}
	result.Metrics[metricStranded] = 1
	var report strings.Builder
	check(t, PrintReport(&report, &workload, []*Result{result}, PoolResults([]*Result{result})))
	for _, fragment := range []string{"p99 if at floor", "0 MISSED", "PASS", "Up to 1 kW"} {
		if !strings.Contains(report.String(), fragment) {
			t.Errorf("the report lacks %q:\n%s", fragment, &report)
		}
	}
}

func TestFloorAddsTheSequenceAndAvoidsALostSource(t *testing.T) {
	model, err := grid.Parse("network", []byte(`{"format": "fenmark-network/1",
	 "sources": [{"id": "t1", "bus": "s1", "kv": 10}, {"id": "t2", "bus": "s2", "kv": 10}],
	 "feeders": [{"id": "f1", "breaker": "cb1"}, {"id": "f2", "breaker": "cb2"}],
	 "buses": [{"id": "s1"}, {"id": "s2"}, {"id": "a"}, {"id": "b"}],
	 "switches": [{"id": "cb1", "kind": "breaker", "from": "s1", "to": "a"},
	  {"id": "cb2", "kind": "breaker", "from": "s2", "to": "b"}, {"id": "tie", "from": "a", "to": "b", "normally_open": true}]}`))
	check(t, err)
	samples := []Sample{{OutageSample: audit.OutageSample{Segment: "a", EndT: 9, RestoreS: 9, RestoreFromLockoutS: 7}}}
	assignFloors(model, scenario.Default(), []trace.Record{{Type: trace.TypeSource, Source: "t1"}}, samples)
	if floor := samples[0].Floor; math.Abs(floor.RestoreS-2.6) > 1e-9 || floor.LeastCloseCount != 1 {
		t.Errorf("the floor is %+v, expected 2.6 s with one close", floor)
	}
}
