// Package demo holds the script of `fenmark demo`, and puts trace records into words.
package demo

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/generate"
)

// OperatorName is the caller of the script's writes, so that none is attributed to the user.
const OperatorName = "demo script"

const (
	feederCount = 12
	switchCount = 96
	networkSeed = 1

	firstFaultS  = 3
	faultPeriodS = 12
	// A fault is repaired before the one after the next begins.
	repairDelayS = 18
	// The leader dies after the trip and before the reports reach it.
	killDelayS    = 0.12
	killDurationS = 6
	// settleS is the quiet time before the end.
	settleS = 5
)

// Build returns a small network, and a scenario with a fault every few seconds.
// The second fault, and every third one after it, also kills the leader.
// Two further feeders show a reclose, a blown fuse and a lost substation.
func Build(duration time.Duration) (*grid.Model, *scenario.Scenario, error) {
	network, err := generate.Network(generate.NetworkOptions{FeederCount: feederCount, SwitchCount: switchCount, Seed: networkSeed})
	if err != nil {
		return nil, nil, err
	}
	addEquipment(network)
	model, err := network.Build()
	if err != nil {
		return nil, nil, err
	}
	s := scenario.Default()
	s.Name, s.DurationS = "demo", duration.Seconds()
	buses := listFaultBuses(model)
	addEvent := func(event scenario.Event) {
		if event.AtS <= s.DurationS-settleS {
			s.Events = append(s.Events, event)
		}
	}
	for ordinal := 0; float64(ordinal*faultPeriodS) < s.DurationS; ordinal++ {
		atS, bus := float64(firstFaultS+ordinal*faultPeriodS), buses[ordinal%len(buses)]
		addEvent(scenario.Event{AtS: atS, Type: scenario.Fault, Bus: bus})
		if ordinal%3 == 1 {
			addEvent(scenario.Event{AtS: atS + killDelayS, Type: scenario.ReplicaKill, Replicas: []scenario.ReplicaSelector{scenario.Leader}, ForS: killDurationS})
		}
		addEvent(scenario.Event{AtS: atS + repairDelayS, Type: scenario.Repair, Bus: bus})
	}
	for startS := 0.0; startS < s.DurationS; startS += equipmentPeriodS {
		for _, event := range listEquipmentEvents(startS) {
			addEvent(event)
		}
	}
	return model, s, s.Validate(model)
}

// listFaultBuses returns, for each feeder that has one, a bus just upstream of
// a segment with a tie, so that a fault there leads to a pickup over that tie.
func listFaultBuses(model *grid.Model) []string {
	var buses []string
	for _, feeder := range model.Feeders {
		if slices.Contains(equipmentFeederIDs, feeder.ID) {
			continue
		}
		for position, segment := range slices.Backward(feeder.Segments) {
			hasTie, parent := false, grid.SegmentIndex(grid.None)
			for _, index := range model.Segments[segment].Switches {
				s := &model.Switches[index]
				if other := s.Across(segment); s.NormallyOpen {
					hasTie = hasTie || model.Segments[other].Feeder != model.Segments[segment].Feeder
				} else if slices.Contains(feeder.Segments[:position], other) {
					parent = other
				}
			}
			if hasTie && parent != grid.None {
				buses = append(buses, model.SegmentID(parent))
				break
			}
		}
	}
	return buses
}
