package plant

import (
	"fmt"
	"math"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/powerflow"
)

func (t *transaction) addColdLoad(segment *regionSegment) {
	s := t.settings
	share := 1.0
	if deadTime := max(t.time-segment.DeadSince, 0); deadTime < s.ColdLoadRamp {
		share = float64(deadTime) / float64(s.ColdLoadRamp)
	}
	added := ColdLoad{Factor: 1 + (s.ColdLoadFactor-1)*share, Until: t.time + s.ColdLoadHold}
	segment.ColdLoads = append(slices.DeleteFunc(segment.ColdLoads, func(c ColdLoad) bool {
		return c.Until <= t.time || c.Factor <= added.Factor
	}), added)
	t.timers = append(t.timers, timer{added.Until, Operation{Kind: OperationRefresh, Target: segment.ref}})
}

// appendLoads appends the segment's buses, with their present gross load.
func (t *transaction) appendLoads(buses []grid.BusRecord, segment *regionSegment) []grid.BusRecord {
	coldFactor := 1.0
	for _, cold := range segment.ColdLoads {
		if cold.Until > t.time {
			coldFactor = max(coldFactor, cold.Factor)
		}
	}
	segmentScale := coldFactor * t.settings.getProfileScale(t.time)
	for _, bus := range segment.layout.Buses {
		scale := segmentScale
		for _, change := range segment.feeder.State.LoadChanges {
			if change.Bus == "" || change.Bus == bus.ID {
				scale *= change.Factor
			}
		}
		buses = append(buses, bus.ScaleLoad(scale))
	}
	return buses
}

// updateCurrents solves the load flow of what one breaker supplies. It builds a
// network of that tree alone, so a feeder process needs no model of the utility.
func (t *transaction) updateCurrents(tree []*regionSegment) {
	breaker := tree[0].supply
	source := breaker.feeder.Layout.Source
	source.Bus = breaker.layout.Buses[slices.Index(breaker.sides[:], nil)]
	network := grid.Network{
		Sources: []grid.SourceRecord{source},
		Feeders: []grid.FeederRecord{{ID: breaker.layout.ID, Breaker: breaker.layout.ID}},
		Buses:   []grid.BusRecord{{ID: source.Bus}},
	}
	for _, segment := range tree {
		s := segment.supply
		s.Flow = s.getDirectionInto(segment)
		network.Buses = t.appendLoads(network.Buses, segment)
		network.Lines = append(network.Lines, segment.layout.Lines...)
		network.Switches = append(network.Switches, grid.SwitchRecord{
			ID: s.layout.ID, From: s.layout.Buses[grid.From], To: s.layout.Buses[grid.To],
			Conductors: grid.Conductors{Phases: s.layout.Phases},
		})
	}
	network.Switches[0].Kind = grid.Breaker.String()
	model, err := network.Build()
	if err != nil { // A close has left a bus without one of its phases, which the audit reports.
		network.RemovePhases()
		model, err = network.Build()
	}
	if err != nil {
		panic(fmt.Sprintf("plant: the tree of breaker %q is not a valid network: %v", breaker.layout.ID, err))
	}
	state := powerflow.NormalState{Model: model, Scale: 1}
	result, err := powerflow.NewSolver(model).Solve(0, state, powerflow.Options{ExpectedTaps: true})
	if err != nil {
		estimateCurrents(tree, model)
		return
	}
	for index, segment := range tree {
		segment.supply.CurrentA = float32(result.SwitchAmps(grid.SwitchIndex(index)))
	}
}

// estimateCurrents sums the load at nominal voltage, for a tree that is loaded
// beyond voltage collapse. Segment i+1 of model is tree[i].
func estimateCurrents(tree []*regionSegment, model *grid.Model) {
	for index, segment := range tree {
		load := &model.Segments[index+1]
		amps := float32(math.Hypot(load.KW, load.KVAR) / (math.Sqrt(3) * model.Sources[0].KV))
		for ; segment != nil; segment = segment.parent {
			segment.supply.CurrentA += amps
		}
	}
}
