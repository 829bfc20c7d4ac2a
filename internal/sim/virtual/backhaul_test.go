package virtual

import (
	"fmt"
	"testing"

	"fenmark.example/fenmark/internal/check/audit"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

// chainLength is the number of segments of the long feeder of buildChain.
const chainLength = 8

// buildChain returns a long feeder of the substation "near", whose last segment has the only tie to "far".
func buildChain(t *testing.T) *grid.Model {
	network := &grid.Network{
		Format:  grid.Format,
		Sources: []grid.SourceRecord{{ID: "near", Bus: "a0", KV: 12}, {ID: "far", Bus: "b0", KV: 12}},
		Feeders: []grid.FeederRecord{{ID: "a", Breaker: "s1"}, {ID: "b", Breaker: "cb"}},
		Buses:   []grid.BusRecord{{ID: "a0"}, {ID: "b0"}, {ID: "b1"}},
		Switches: []grid.SwitchRecord{
			{ID: "cb", Kind: "breaker", From: "b0", To: "b1"},
			{ID: "tie", From: "b1", To: fmt.Sprint("a", chainLength), NormallyOpen: true},
		},
	}
	for index := 1; index <= chainLength; index++ {
		record := grid.SwitchRecord{
			ID: fmt.Sprint("s", index), From: fmt.Sprint("a", index-1), To: fmt.Sprint("a", index),
		}
		if index == 1 {
			record.Kind = "breaker"
		}
		network.Buses = append(network.Buses, grid.BusRecord{ID: record.To, KW: 100})
		network.Switches = append(network.Switches, record)
	}
	model, err := network.Build()
	if err != nil {
		t.Fatal(err)
	}
	return model
}

func playChain(t *testing.T, durationS float64, events ...scenario.Event) (*Result, *audit.Summary) {
	model, played := buildChain(t), scenario.Default()
	played.DurationS, played.Events = durationS, events
	if err := played.Validate(model); err != nil {
		t.Fatal(err)
	}
	result := runSimulation(t, model, played, Options{Seed: 1})
	summary := audit.Check(model, played, result.Records)
	if len(summary.Violations) > 0 {
		t.Errorf("violations %v, expected none", summary.Violations)
	}
	return result, summary
}

func TestFaultIsRestoredOverEightHopsWithNoBackhaul(t *testing.T) {
	const faultS = 40
	leader := []scenario.ReplicaSelector{scenario.Leader}
	for name, c := range map[string]struct {
		direction string
		events    []scenario.Event
	}{
		"both directions":     {},
		"toward the replicas": {direction: scenario.DirectionUp},
		"new leader":          {events: []scenario.Event{{AtS: faultS, Type: scenario.ReplicaKill, Replicas: leader}}},
		"hop with an empty disk": {events: []scenario.Event{{
			AtS: faultS - 10, ForS: 1, Type: scenario.ControllerKill, Switches: []string{"s6"}, Disk: scenario.DiskEmpty,
		}}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, summary := playChain(t, faultS+30, append(c.events,
				scenario.Event{AtS: 1, Type: scenario.UplinkDown, Substation: "near", Direction: c.direction},
				scenario.Event{AtS: faultS, Type: scenario.Fault, Bus: "a2"})...)
			if expectedKW := 100.0 * (chainLength - 1); summary.RestoredKW != expectedKW {
				t.Errorf("%g kW are restored, expected %g", summary.RestoredKW, expectedKW)
			}
		})
	}
}

func TestRoutesEndWhenTheBackhaulReturns(t *testing.T) {
	countForwards := func(durationS float64, events ...scenario.Event) int {
		result, _ := playChain(t, durationS, events...)
		return int(result.Counters["controller.datagrams_forwarded"])
	}
	loss := scenario.Event{AtS: 1, ForS: 59, Type: scenario.UplinkDown, Substation: "near"}
	during := countForwards(70, loss)
	if after, usual := countForwards(190, loss)-during, countForwards(120); during < 10*usual || after > 2*usual+10 {
		t.Errorf("%d forwards in the loss and %d in 2 min after it, expected many and then about the usual %d",
			during, after, usual)
	}
}
