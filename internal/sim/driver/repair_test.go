package driver

import (
	"slices"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
)

func TestCrewReportsTheFaultFreePartOfAManualZone(t *testing.T) {
	model, err := grid.Parse("network", []byte(`{"format": "fenmark-network/1",
		"sources": [{"id": "t", "bus": "source", "kv": 10}], "feeders": [{"id": "f", "breaker": "cb"}],
		"buses": [{"id": "source"}, {"id": "repaired"}, {"id": "healthy"}, {"id": "faulted"}, {"id": "opened"}, {"id": "automated"}],
		"switches": [{"id": "cb", "kind": "breaker", "from": "source", "to": "repaired"}, {"id": "s1", "from": "repaired", "to": "automated"},
			{"id": "s2", "from": "repaired", "to": "faulted", "remote": false}, {"id": "s3", "from": "faulted", "to": "healthy", "remote": false},
			{"id": "s4", "from": "repaired", "to": "opened", "remote": false}]}`))
	if err != nil {
		t.Fatal(err)
	}
	played := scenario.Default()
	played.Events = []scenario.Event{{AtS: 1, Type: scenario.Fault, Bus: "faulted"}, {AtS: 2, Type: scenario.Repair, Bus: "repaired"}}
	d := New(Config{Model: model, Scenario: played})
	d.ObserveRecord(0, trace.Record{Type: trace.TypeSwitch, Switch: "s4", Position: trace.Open})
	var buses []string
	for _, request := range d.Flush(2 * time.Second).Requests {
		if report, isReport := request.Message.(*fenmarkv1.ReportRepairRequest); isReport {
			buses = append(buses, report.Bus)
		}
	}
	if expected := []string{"repaired", "healthy"}; !slices.Equal(buses, expected) {
		t.Errorf("reported %v, expected %v", buses, expected)
	}
}
