package runreport_test

import (
	"math"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/check/audit"
	"fenmark.example/fenmark/internal/cluster/clustertest"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/sim/demo"
	"fenmark.example/fenmark/internal/sim/runreport"
	"fenmark.example/fenmark/internal/sim/virtual"
)

func TestReportAgreesWithTheAuditor(t *testing.T) {
	model, played, err := demo.Build(time.Minute)
	clustertest.Check(t, err)
	result, err := virtual.Run(t.Context(), model, played, virtual.Options{Seed: 1})
	clustertest.Check(t, err)
	r, expected := runreport.Build(model, result.Records), audit.Check(model, played, result.Records).CustomerMinutesInterrupted
	if math.Abs(r.CustomerMinutes-expected) > 0.01 {
		t.Errorf("CustomerMinutes is %v, expected %v", r.CustomerMinutes, expected)
	}
	if r.AvoidedMinutes == 0 || r.MomentaryCustomers == 0 {
		t.Errorf("AvoidedMinutes is %v and MomentaryCustomers %v, expected both above 0", r.AvoidedMinutes, r.MomentaryCustomers)
	}
}

func TestTransferIsAnIncidentOnlyIfAFaultBeginsInIt(t *testing.T) {
	model, _, err := demo.Build(time.Minute)
	clustertest.Check(t, err)
	feeder := &model.Feeders[0]
	records := []trace.Record{
		{Type: trace.TypeSwitch, Switch: model.Switches[feeder.Breaker].ID, Position: trace.Open, Cause: trace.CauseCommand},
		{T: time.Second, Type: trace.TypeFault, Bus: model.SegmentID(feeder.Segments[0])},
	}
	for expectedCount := range records {
		played := append(records[:expectedCount+1:expectedCount+1], trace.Record{T: time.Minute, Type: trace.TypeEnd})
		if count := len(runreport.Build(model, played).Incidents); count != expectedCount {
			t.Errorf("with %d faults, the report has %d incidents, expected as many", expectedCount, count)
		}
	}
}

func TestFaultThatATransferCutsOffBeforeItsTripIsAnIncident(t *testing.T) {
	model, _, err := demo.Build(time.Minute)
	clustertest.Check(t, err)
	feeder := &model.Feeders[0]
	built := runreport.Build(model, []trace.Record{
		{Type: trace.TypeFault, Bus: model.SegmentID(feeder.Segments[0])},
		{T: 40 * time.Millisecond, Type: trace.TypeSwitch, Switch: model.Switches[feeder.Breaker].ID,
			Position: trace.Open,
			Cause:    trace.CauseCommand},
		{T: time.Minute, Type: trace.TypeEnd},
	})
	if len(built.Incidents) != 1 {
		t.Errorf("the report has %d incidents, expected 1", len(built.Incidents))
	}
}
