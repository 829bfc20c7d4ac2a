package soak

import (
	"path"
	"slices"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

func TestOrdinaryRunDrawsItsEquipmentAndEvents(t *testing.T) {
	options := Options{
		Duration: 20 * time.Minute, FeederCount: 60, ReplicaCount: 3, OperatorCount: 2, Seed: 1, IsOrdinary: true,
	}
	workload, err := BuildWorkload(options)
	if err != nil {
		t.Fatal(err)
	}
	isDrawn := map[string]bool{"slow radio": len(workload.Scenario.Radio.Substations) > 0}
	for _, event := range workload.Scenario.Events {
		isDrawn[path.Join(event.Type, event.Action)] = true
		isDrawn["temporary fault"] = isDrawn["temporary fault"] || event.ClearsAfter > 0
	}
	isDrawn["weak battery"] = slices.ContainsFunc(workload.Model.Switches,
		func(device grid.Switch) bool { return device.BatteryS > 0 && device.BatteryS <= 60 })
	for _, expected := range []string{
		"slow radio", "temporary fault", "weak battery", "source_loss", "protection_fail",
		"operator/open_order", "operator/set_allowance", "operator/set_probing",
	} {
		if !isDrawn[expected] {
			t.Errorf("%s is not drawn", expected)
		}
	}
	if end := getStormEnd(workload.Scenario); end != options.Duration {
		t.Errorf("the storm ends at %v, expected %v", end, options.Duration)
	}
}

func TestAuditorSeesTheKindOfATag(t *testing.T) {
	placement := &Call{Request: Request{Bus: "b", IsLiveLine: true}}
	tag := &tagHistory{placement: placement, placeVersion: 1, confirmedAt: 1, releaseSent: 2, absentAt: 3}
	events, records := describeTags([]*tagHistory{tag}, time.Minute)
	if events[0].Kind != scenario.TagLiveLine || len(records) != 2 || !records[0].LiveLine || !records[1].LiveLine {
		t.Errorf("events are %+v and records %+v, expected a live-line tag in each", events, records)
	}
}
