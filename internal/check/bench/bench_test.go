package bench

import (
	"math"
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
		{T: at(20), Type: trace.TypeLineTestFailed, Switch: "s1"},
	}, log)

	sample := e.explainSample(audit.OutageSample{Segment: "b3", FaultT: 0.92, LossT: 1, Switch: "tie", CommandT: 1.5, EndT: 1.9, RestoreS: 0.9})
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
		if actual := e.explainSample(outage).Cause; actual != cause {
			t.Errorf("the cause of %+v is %q, expected %q", outage, actual, cause)
		}
	}
}

func TestEveryWorkloadCanBeGenerated(t *testing.T) {
	for _, workload := range ListWorkloads() {
		workload.FeederCount, workload.Storm.FaultCount = 200, min(workload.Storm.FaultCount, 50)
		_, played, err := workload.Generate(nil, 1)
		if err != nil || played.Duration() < workload.Storm.Duration {
			t.Errorf("%s: the error is %v, expected a scenario of at least %v", workload.Name, err, workload.Storm.Duration)
		}
	}
}

func TestLeaderTimingsReachTheReport(t *testing.T) {
	workload := ListWorkloads()[0]
	workload.FeederCount, workload.Storm.FaultCount, workload.Storm.Duration = 20, 8, 10*time.Second
	model, played, err := workload.Generate(nil, 1)
	check(t, err)
	log := &CommandLog{}
	simulated, err := virtual.Run(t.Context(), model, played, virtual.Options{Seed: 1, Log: log})
	check(t, err)
	result := Analyze(model, played, simulated.Records, audit.Check(model, played, simulated.Records), log)
	if m := result.Median; m.CommitS <= 0 || m.DownlinkS <= 0 || math.Abs(m.RadioS+m.QueueS+m.PlanS+m.CommitS+m.DownlinkS+m.MechanismS-m.RestoreS) > 1e-6 {
		t.Errorf("the median's parts are %+v, expected a commit and a downlink, and a sum of restore_s", m)
	}
	result.Metrics[metricStranded] = 1
	var report strings.Builder
	check(t, PrintReport(&report, &workload, []*Result{result}))
	for _, fragment := range []string{"floor of 0.56 s", "0 MISSED"} {
		if !strings.Contains(report.String(), fragment) {
			t.Errorf("the report lacks %q:\n%s", fragment, &report)
		}
	}
}
