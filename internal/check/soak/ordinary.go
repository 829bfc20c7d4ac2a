package soak

import (
	"errors"
	"math"
	"slices"

	"fenmark.example/fenmark/internal/check/procedure"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/generate"
	"fenmark.example/fenmark/internal/sim/seeded"
)

const (
	ordinaryRestoreLimitS = 180
	// weakBatteryShare of the cabinets run out of power within an outage of the storm.
	weakBatteryShare = 0.1
	// These are the shares of the storm's faults that come with each further event.
	temporaryFaultShare, protectionFailureShare, orderShare, sourceLossShare, allowanceShare = 0.75, 0.1, 0.2, 0.06, 0.04
	liveLineTagShare                                                                         = 0.3
)

func buildOrdinaryNetwork(options Options) (*grid.Network, error) {
	if options.LineTests != "" && options.LineTests != generate.LineTestsAll {
		return nil, errors.New("an ordinary network draws its own line tests, so they cannot be selected")
	}
	networkOptions := generate.NetworkOptions{
		Family: generate.FamilyOrdinary, FeederCount: options.FeederCount, Seed: options.Seed,
	}
	networkOptions.SwitchCount = networkOptions.GetDefaultSwitchCount()
	network, err := generate.Network(networkOptions)
	if err != nil {
		return nil, err
	}
	random := seeded.NewRandom(options.Seed, batteryStream)
	for index := range network.Switches {
		if record := &network.Switches[index]; record.BatteryS > 0 && random.DrawBool(weakBatteryShare) {
			record.BatteryS = math.Round(random.DrawLogUniform(3, 60))
		}
	}
	return network, nil
}

// addOrdinaryEvents adds the ordinary fleet's events around the faults so far, and gives one substation a slow radio.
// The run's own client makes their writes.
func (b *scenarioBuilder) addOrdinaryEvents(seed uint64, s *scenario.Scenario) {
	b.Random = seeded.NewRandom(seed, ordinaryEventStream)
	slow := scenario.RadioOverride{
		UplinkMS: scenario.DelayOverride{Median: new(300.0), P99: new(1500.0)}, CommandLifetimeS: 6, Peers: new(false),
	}
	s.Radio.Substations = map[string]scenario.RadioOverride{seeded.DrawElement(b, b.model.Substations...).ID: slow}
	b.addEvent(scenario.Event{Type: scenario.Operator, Action: scenario.ActionSetProbing, Mode: scenario.ModeOn})
	for _, fault := range listFaults(&scenario.Scenario{Events: b.events}) {
		feeder := &b.model.Feeders[b.model.Segments[b.model.GetSegmentOfBus(fault.Bus)].Feeder]
		for _, companion := range []struct {
			share float64
			add   func(atS float64, feeder *grid.Feeder)
		}{
			{temporaryFaultShare, b.addTemporaryFault}, {protectionFailureShare, b.addProtectionFailure},
			{orderShare, b.addOrder}, {sourceLossShare, b.addSourceLoss}, {allowanceShare, b.addAllowance},
		} {
			if b.DrawBool(companion.share) {
				companion.add(fault.AtS+b.DrawUniform(-20, 20), feeder)
			}
		}
	}
}

// addTemporaryFault adds a fault on feeder or, more often, elsewhere. A crew follows, since it may blow a fuse.
func (b *scenarioBuilder) addTemporaryFault(atS float64, feeder *grid.Feeder) {
	if b.DrawBool(0.7) {
		feeder = &b.model.Feeders[b.IntN(len(b.model.Feeders))]
	}
	segment := seeded.DrawElement(b, feeder.Segments...)
	if b.freeAtS[segment] > 0 {
		return
	}
	bus := b.model.SegmentID(segment)
	b.addEvent(scenario.Event{AtS: atS, Type: scenario.Fault, Bus: bus, ClearsAfter: seeded.DrawElement(b, 1, 1, 2, 3)})
	b.freeAtS[segment] = b.addEvent(scenario.Event{AtS: atS + b.DrawUniform(40, 100), Type: scenario.Repair, Bus: bus})
}

func (b *scenarioBuilder) addProtectionFailure(atS float64, feeder *grid.Feeder) {
	event := scenario.Event{AtS: atS - 20, ForS: b.DrawUniform(30, 60), Type: scenario.ProtectionFail}
	for _, index := range feeder.Switches {
		if device := &b.model.Switches[index]; device.Kind == grid.Fuse || device.Kind == grid.Recloser {
			event.Switches = append(event.Switches, device.ID)
		}
	}
	b.addEvent(event)
}

// addOrder adds a job on a manual switch of feeder, if the job ends within the storm.
func (b *scenarioBuilder) addOrder(atS float64, feeder *grid.Feeder) {
	manual := slices.DeleteFunc(slices.Clone(feeder.Switches), func(index grid.SwitchIndex) bool {
		return b.model.Switches[index].Remote || b.model.Switches[index].Kind == grid.Fuse
	})
	events := procedure.DrawOrder(b.Random, b.model, max(atS, startDelayS), seeded.DrawElement(b, manual...))
	if !slices.ContainsFunc(events, func(event scenario.Event) bool { return event.AtS+event.ForS >= b.endS }) {
		for _, event := range events {
			b.addEvent(event)
		}
	}
}

// addSourceLoss takes the feeder's source for less or more than the time after which its breakers must be open.
func (b *scenarioBuilder) addSourceLoss(atS float64, feeder *grid.Feeder) {
	sources := []string{b.model.Sources[feeder.Source].ID}
	b.addEvent(scenario.Event{AtS: atS, ForS: b.DrawLogUniform(2, 90), Type: scenario.SourceLoss, Sources: sources})
}

// addAllowance limits the feeder's source to about its normal load, and clears that within the storm.
func (b *scenarioBuilder) addAllowance(atS float64, feeder *grid.Feeder) {
	source, normalKW := &b.model.Sources[feeder.Source], 0.0
	for _, index := range source.Feeders {
		for _, segment := range b.model.Feeders[index].Segments {
			normalKW += b.model.Segments[segment].KW
		}
	}
	event := scenario.Event{
		AtS: min(atS, b.endS-1), Type: scenario.Operator, Action: scenario.ActionSetAllowance,
		Sources: []string{source.ID}, KW: new(math.Round(normalKW * b.DrawUniform(0.9, 1.2))),
	}
	b.addEvent(event)
	event.AtS, event.KW = min(max(atS, startDelayS)+b.DrawUniform(5, 60), b.endS), nil
	b.addEvent(event)
}

// isBehindFuse reports a segment that a fuse supplies in the normal state. Operators tag none, because they cannot
// see which fuses are open, and the auditor assumes that a tag's crew attests those.
func isBehindFuse(model *grid.Model, segment grid.SegmentIndex) bool {
	return slices.ContainsFunc(model.Segments[segment].Switches, func(index grid.SwitchIndex) bool {
		return model.Switches[index].Kind == grid.Fuse && model.Switches[index].Segments[grid.To] == segment
	})
}
