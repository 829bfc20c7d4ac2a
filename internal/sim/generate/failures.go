package generate

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/seeded"
)

const (
	// minRepairDelayS lets restoration finish before the return to normal begins.
	minRepairDelayS = 20
	// maxOverrunS is how long after the storm a failure may end.
	maxOverrunS = 5
	// maxReplicaOutageS plus replicaRecoveryS separates replica failures, so
	// that only one replica is ever down or catching up.
	maxReplicaOutageS = 12
	replicaRecoveryS  = 13
)

// drawRepairs skips segments with several faults, because a repair is reported
// for a whole segment, and repairs that would end after the storm.
func drawRepairs(model *grid.Model, faults []fault, options *StormOptions) []scenario.Event {
	r, durationS := seeded.NewRandom(options.Seed, repairStream), options.Duration.Seconds()
	countBySegment := map[grid.SegmentIndex]int{}
	for _, f := range faults {
		countBySegment[model.Buses[f.bus].Segment]++
	}
	var events []scenario.Event
	for _, f := range faults {
		bus := &model.Buses[f.bus]
		atS := f.atS + max(minRepairDelayS, durationS*r.DrawUniform(0.1, 0.35))
		if r.DrawBool(options.RepairShare) && atS <= durationS && countBySegment[bus.Segment] == 1 {
			events = append(events, scenario.Event{AtS: atS, Type: scenario.Repair, Bus: bus.ID})
		}
	}
	return events
}

// drawFieldFailure returns an untyped event that begins around a random fault,
// on up to maxSwitchCount controllers of that fault's feeder.
func drawFieldFailure(r seeded.Random, model *grid.Model, faults []fault, options *StormOptions, maxSwitchCount int) (scenario.Event, *grid.Feeder) {
	f, durationS := seeded.DrawElement(r, faults...), options.Duration.Seconds()
	event := scenario.Event{AtS: min(durationS, max(0, f.atS+r.DrawUniform(-10, 2)))}
	event.ForS = min(r.DrawUniform(5, 30), durationS+maxOverrunS-event.AtS)
	feeder, switchCount := &model.Feeders[f.feeder], r.DrawInteger(1, maxSwitchCount)
	for _, offset := range r.Perm(len(feeder.Switches)) {
		if s := &model.Switches[feeder.Switches[offset]]; s.Remote && len(event.Switches) < switchCount {
			event.Switches = append(event.Switches, s.ID)
		}
	}
	return event, feeder
}

// drawRadioOutages mostly drops a few radios, and sometimes a substation's collector.
func drawRadioOutages(model *grid.Model, faults []fault, options *StormOptions) []scenario.Event {
	r := seeded.NewRandom(options.Seed, radioStream)
	var events []scenario.Event
	for range r.DrawRounded(options.RadioOutageRate * float64(len(faults))) {
		event, feeder := drawFieldFailure(r, model, faults, options, 3)
		direction := seeded.DrawElement(r, scenario.DirectionBoth, scenario.DirectionBoth, scenario.DirectionUp, scenario.DirectionDown)
		switch draw := r.Float64(); {
		case draw < 0.08 || len(event.Switches) == 0:
			event.Type, event.Switches = scenario.UplinkDown, nil
			event.Substation = model.Substations[model.Sources[feeder.Source].Substation].ID
		case draw < 0.6:
			event.Type = scenario.RadioDown
		case draw < 0.88:
			event.Type, event.Direction = scenario.UplinkDown, direction
		default:
			event.Type, event.Direction, event.DelayS = scenario.RadioDelay, direction, r.DrawUniform(1, 5)
		}
		events = append(events, event)
	}
	return events
}

func drawDeviceFailures(model *grid.Model, faults []fault, options *StormOptions) []scenario.Event {
	r := seeded.NewRandom(options.Seed, deviceStream)
	var events []scenario.Event
	for range r.DrawRounded(options.DeviceFailureRate * float64(len(faults))) {
		event, _ := drawFieldFailure(r, model, faults, options, 1)
		switch event.Type = seeded.DrawElement(r, scenario.ControllerKill, scenario.SwitchStuck, scenario.IndicatorFail); event.Type {
		case scenario.ControllerKill:
			event.Disk = seeded.DrawElement(r, scenario.DiskKept, scenario.DiskEmpty, scenario.DiskOld)
		case scenario.IndicatorFail:
			event.Mode = seeded.DrawElement(r, scenario.ModeMiss, scenario.ModeFalse)
		}
		if len(event.Switches) > 0 {
			events = append(events, event)
		}
	}
	return events
}

// drawReplicaFailures fails one replica at a time, each just after a fault. The
// first failure drawn is a leader kill.
func drawReplicaFailures(faults []fault, options *StormOptions) []scenario.Event {
	if len(faults) == 0 {
		return nil
	}
	r, durationS := seeded.NewRandom(options.Seed, replicaStream), options.Duration.Seconds()
	leader, follower := []scenario.ReplicaSelector{scenario.Leader}, []scenario.ReplicaSelector{scenario.Follower}
	templates := []scenario.Event{
		{Type: scenario.ReplicaKill, Replicas: leader},
		{Type: scenario.ReplicaKill, Replicas: follower, Disk: scenario.DiskEmpty},
		{Type: scenario.ReplicaPartition, Replicas: leader},
		{Type: scenario.ReplicaPause, Replicas: leader},
		{Type: scenario.ReplicaKill, Replicas: follower},
	}
	var events []scenario.Event
	addFailure := func(atS float64) {
		event := templates[len(events)%len(templates)]
		event.AtS = min(atS, durationS)
		event.ForS = min(r.DrawUniform(5, maxReplicaOutageS), durationS+maxOverrunS-event.AtS)
		events = append(events, event)
	}
	count := options.ReplicaFailureCount
	if count == AutomaticCount && options.ReplicaCount >= 3 {
		count = 1 + int(durationS/600)
	}
	if options.KillLeaderAtPeak {
		addFailure(findBusiestWindow(faults, 1) + 0.5)
		count++
	}
	for _, index := range r.Perm(len(faults)) {
		atS := faults[index].atS + r.DrawUniform(0.1, 0.6)
		overlaps := func(e scenario.Event) bool { return max(atS-e.AtS, e.AtS-atS) < maxReplicaOutageS+replicaRecoveryS }
		if len(events) < count && !slices.ContainsFunc(events, overlaps) {
			addFailure(atS)
		}
	}
	return events
}

// findBusiestWindow returns the start of the window of lengthS with the most faults.
func findBusiestWindow(faults []fault, lengthS float64) float64 {
	best, bestCount, end := 0, 0, 0
	for start := range faults {
		for end < len(faults) && faults[end].atS < faults[start].atS+lengthS {
			end++
		}
		if end-start > bestCount {
			best, bestCount = start, end-start
		}
	}
	return faults[best].atS
}
