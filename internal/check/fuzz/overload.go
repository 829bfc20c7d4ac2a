package fuzz

import (
	"fmt"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/check/truth"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/powerflow"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
)

// maxSilentLoading is the share of a rating above which an overload must be logged. It allows for the meters' tolerance.
const maxSilentLoading = 1.05

// overloadMonitor also keeps the last leader.
type overloadMonitor struct {
	*truth.Monitor
	leader *term.Term
}

// ObserveLeader implements virtual.Monitor.
func (m *overloadMonitor) ObserveLeader(now time.Duration, leader *term.Term) {
	m.leader = leader
	m.Monitor.ObserveLeader(now, leader)
}

// finalState is the plant at the end of a case. It has no load change of a single bus.
type finalState struct {
	powerflow.NormalState
	positions map[grid.SwitchIndex]bool
	// loadChanges is indexed like the scenario's events, and holds those that have not ended.
	loadChanges []*scenario.Event
	// isSourceLost is keyed by id.
	isSourceLost map[string]bool
	// coldFactors is indexed by segment.
	coldFactors []float64
}

func (m *overloadMonitor) buildFinalState(c *Case, records []trace.Record) finalState {
	s := finalState{
		powerflow.NormalState{Model: c.Model, Scale: c.Scenario.Load.ScaleAt(c.Scenario.Duration())},
		map[grid.SwitchIndex]bool{}, make([]*scenario.Event, len(c.Scenario.Events)), map[string]bool{},
		make([]float64, len(c.Model.Segments)),
	}
	for segment := range s.coldFactors {
		s.coldFactors[segment] = m.GetColdFactor(grid.SegmentIndex(segment), c.Scenario.Load.ColdLoad, c.Scenario.Duration())
	}
	for i := range records {
		switch record := &records[i]; {
		case record.Type == trace.TypeSwitch:
			s.positions[c.Model.SwitchByID[record.Switch]] = record.Position == trace.Closed
		case record.Type == trace.TypeFailureStart && c.Scenario.Events[record.Event].Type == scenario.LoadChange:
			s.loadChanges[record.Event] = &c.Scenario.Events[record.Event]
		case record.Type == trace.TypeSource:
			s.isSourceLost[record.Source] = !record.Live
		case record.Type == trace.TypeFailureEnd:
			s.loadChanges[record.Event] = nil
		}
	}
	return s
}

// IsClosed implements powerflow.State.
func (s finalState) IsClosed(sw grid.SwitchIndex) bool {
	if isClosed, hasMoved := s.positions[sw]; hasMoved {
		return isClosed
	}
	return s.NormalState.IsClosed(sw)
}

// LoadScale implements powerflow.State.
func (s finalState) LoadScale(segment grid.SegmentIndex) float64 {
	scale, feeder := s.Scale*s.coldFactors[segment], s.Model.Segments[segment].Feeder
	for _, change := range s.loadChanges {
		if change != nil && feeder != grid.None && change.Feeder == s.Model.Feeders[feeder].ID {
			scale *= change.Factor
		}
	}
	return scale
}

// hasLostBackhaul reports an uplink_down of substation that has no end. No measurement need arrive from there.
func (c *Case) hasLostBackhaul(substation grid.SubstationIndex) bool {
	return slices.ContainsFunc(c.Scenario.Events, func(e scenario.Event) bool {
		return e.Type == scenario.UplinkDown && e.Substation == c.Model.Substations[substation].ID && e.ForS == 0
	})
}

// findSilentOverload returns a feeder or source that ends above its rating with no overload in the leader's log.
func (m *overloadMonitor) findSilentOverload(c *Case, records []trace.Record) *Failure {
	// measurementTime is how long the leader has to notice a forecast step.
	const measurementTime = 10 * time.Second
	if m.leader == nil || len(c.Scenario.Load.ListScalesFrom(c.Scenario.Duration()-measurementTime)) > 1 {
		return nil
	}
	isLogged := func(feeder grid.FeederIndex) bool {
		return m.leader.Draft.Feeder(m.leader.Model.FeederByID[c.Model.Feeders[feeder].ID]).Overload != nil
	}
	describeOverload := func(noun, id string, kva, ratingKVA float64) *Failure {
		return &Failure{KindSilentOverload, fmt.Sprintf("%s %s ends at %.0f kVA, above its rating of %.0f kVA, with no alarm", noun, id, kva, ratingKVA)}
	}
	final, solver := m.buildFinalState(c, records), powerflow.NewSolver(c.Model)
	for index, source := range c.Model.Sources {
		result, err := solver.Solve(grid.SourceIndex(index), final, powerflow.Options{})
		if err != nil || final.isSourceLost[source.ID] || c.hasLostBackhaul(source.Substation) {
			continue
		}
		if result.SourceKVA > maxSilentLoading*source.RatingKVA && !slices.ContainsFunc(source.Feeders, isLogged) {
			return describeOverload("source", source.ID, result.SourceKVA, source.RatingKVA)
		}
		for _, load := range result.Feeders {
			if feeder := &c.Model.Feeders[load.Feeder]; load.KVA > maxSilentLoading*feeder.RatingKVA && !isLogged(load.Feeder) {
				return describeOverload("feeder", feeder.ID, load.KVA, feeder.RatingKVA)
			}
		}
	}
	return nil
}
