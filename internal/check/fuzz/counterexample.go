package fuzz

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"fenmark.example/fenmark/internal/check/audit"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
)

const (
	// stepInterval separates the steps of a counterexample. It is short, so that nothing else happens between them.
	stepInterval = 10 * time.Microsecond
	// minInoperableDelayS is the uplink delay from which a switch is not operable.
	minInoperableDelayS = 0.5
)

// confirmCounterexample plays the real history in records and the auditor's other one on
// the plant. It returns an error unless every operable switch senses the
// same in both, and the counterexample's steps then break its promise.
func (c *Case) confirmCounterexample(records []trace.Record, example *audit.Counterexample) error {
	end := scenario.Seconds(example.T)
	records = listRecordsUntil(records, end)
	actual, actualErr := c.newPlantReplay(records)
	reorderErr := c.reorderRecords(records, example)
	other, otherErr := c.newPlantReplay(c.replaceSourceLoss(replacePositions(records, example.Positions), example.OpenedSource))
	if err := cmp.Or(actualErr, reorderErr, otherErr); err != nil {
		return err
	}
	other.scheduleDifferences(example)
	// The plant separates simultaneous faults by a microsecond, so the added one may trip just after end.
	actual.playUntil(end + stepInterval)
	other.playUntil(end + stepInterval)
	if err := c.compareSensing(actual, other, records, example); err != nil {
		return err
	}
	for _, step := range example.Steps {
		other.scheduleAction(other.now, func() { other.repeatMove(trace.Record{Switch: step.Switch, Position: step.Position}) })
		other.playUntil(other.now + stepInterval)
	}
	last := trace.Record{T: other.now, Type: trace.TypeEnd}
	if profile := c.Scenario.Load.Profile; example.Promise == audit.Ratings.GetPromise() {
		last.T = max(last.T, scenario.Seconds(profile[len(profile)-1].AtS))
	}
	summary := audit.CheckHistory(other.model, &other.scenario, append(other.records, last), example.Positions)
	isBreach := func(v audit.Violation) bool { return v.Promise == example.Promise && v.T >= example.T }
	if !slices.ContainsFunc(summary.Violations, isBreach) {
		return fmt.Errorf("its steps do not break promise %d", example.Promise)
	}
	return nil
}

// replacePositions returns records in which each switch of positions is moved by hand at its time, and never again.
func replacePositions(records []trace.Record, positions []audit.SwitchPositionFrom) []trace.Record {
	records = slices.Clone(records)
	for _, p := range positions {
		start := scenario.Seconds(p.T)
		records = slices.DeleteFunc(records, func(r trace.Record) bool {
			return r.Cause == trace.CauseManual && r.Switch == p.Switch && r.T >= start
		})
		records = append(records, trace.Record{
			T: start, Type: trace.TypeSwitch, Switch: p.Switch, Position: p.Position, Cause: trace.CauseManual,
		})
	}
	// Among simultaneous changes, a close precedes an open, so that a transfer interrupts nothing.
	slices.SortStableFunc(records[len(records)-len(positions):], func(a, b trace.Record) int {
		return cmp.Compare(a.Position, b.Position)
	})
	return trace.Merge(records)
}

// replaceSourceLoss returns records in which a crew opens and closes the source's closed breakers, in place
// of its losses and returns from that time on.
func (c *Case) replaceSourceLoss(records []trace.Record, loss audit.SourceTime) (replaced []trace.Record) {
	var opened []string
	for _, r := range records {
		if r.Type != trace.TypeSource || r.Source != loss.Source || r.T < scenario.Seconds(loss.T) {
			replaced = append(replaced, r)
			continue
		}
		if !r.Live {
			opened = nil
			for _, feeder := range c.Model.Sources[c.Model.SourceByID[r.Source]].Feeders {
				if id := c.Model.Switches[c.Model.Feeders[feeder].Breaker].ID; c.isClosedAfter(id, replaced) {
					opened = append(opened, id)
				}
			}
		}
		for _, id := range opened {
			replaced = append(replaced, trace.Record{
				T: r.T, Type: trace.TypeSwitch, Switch: id, Position: trace.PositionOf(r.Live), Cause: trace.CauseManual,
			})
		}
	}
	return replaced
}

// listRecordsUntil returns a copy of the records up to time end.
func listRecordsUntil(records []trace.Record, end time.Duration) []trace.Record {
	return slices.DeleteFunc(slices.Clone(records), func(r trace.Record) bool { return r.T > end })
}

// mayBeReordered reports whether fact may give another time to move.
func (c *Case) mayBeReordered(move trace.Record, fact audit.SwitchFact) bool {
	return move.Type == trace.TypeSwitch && move.Switch == fact.Switch && move.Cause != trace.CauseCommand &&
		(move.T-scenario.Seconds(fact.T)).Abs() <= audit.GetOrderingWindow(c.Scenario)+audit.TripWindow
}

// reorderRecords gives moves and repair reports their times in example. A move may shift only by as much as no sensor resolves.
func (c *Case) reorderRecords(records []trace.Record, example *audit.Counterexample) error {
	for _, fact := range example.SwitchFacts {
		if fact.Fact != audit.FactMoveTime {
			continue
		}
		i := slices.IndexFunc(records, func(r trace.Record) bool { return c.mayBeReordered(r, fact) })
		if i < 0 {
			return fmt.Errorf("switch %q has no move near t=%g", fact.Switch, fact.T)
		}
		records[i].T = scenario.Seconds(fact.T)
	}
	for i := range records {
		switch r, latest := &records[i], scenario.Seconds(example.AddedFault.T)-audit.TripWindow; {
		case r.Type == trace.TypeRepairReported && isRepairedEarlier(c.Model, example, r.Bus):
			r.T, r.SentT = min(r.T, latest), 0
		case r.Type == trace.TypeOperator && c.Scenario.Events[r.Event].Action == scenario.ActionReportRepair && isRepairedEarlier(c.Model, example, c.Scenario.Events[r.Event].Bus):
			r.T, r.SentT = min(r.T, latest), min(r.SentT, latest)
		}
	}
	return nil
}

func isRepairedEarlier(model *grid.Model, example *audit.Counterexample, bus string) bool {
	return slices.Contains(example.EarlierRepairs, model.SegmentID(model.GetSegmentOfBus(bus)))
}

func (p *plantReplay) scheduleDifferences(example *audit.Counterexample) {
	for i := range p.scenario.Events {
		if e := &p.scenario.Events[i]; (e.Type == scenario.Repair || e.Action == scenario.ActionReportRepair) && isRepairedEarlier(p.model, example, e.Bus) {
			e.AtS, e.After = 0, nil // The repair precedes the real fault too, which then goes by itself.
		}
	}
	if tag := example.AddedTag; tag.Bus != "" {
		p.records = append(p.records, trace.Record{T: scenario.Seconds(tag.T), Type: trace.TypeTagConfirmed, Bus: tag.Bus})
	} else if example.AddedFault.Bus != "" {
		p.scheduleAction(scenario.Seconds(example.AddedFault.T), func() { p.countCondition(conditionKey{bus: example.AddedFault.Bus}, +1) })
	}
	for _, absent := range example.AbsentFaults {
		p.scheduleOverride(conditionKey{bus: absent.Bus}, scenario.Seconds(absent.T), false)
	}
	for _, fact := range example.SwitchFacts {
		switch t := scenario.Seconds(fact.T); fact.Fact {
		case audit.FactTrip:
		case audit.FactOperable:
			p.removeFailures(p.model.SwitchByID[fact.Switch])
		case audit.FactOpen, audit.FactLineTestFailed:
			move := trace.Record{Switch: fact.Switch, Position: trace.PositionOf(fact.Fact == audit.FactLineTestFailed)}
			p.scheduleAction(t, func() { p.repeatMove(move) })
		default:
			p.scheduleOverride(conditionKey{switchID: fact.Switch, mode: scenario.ModeMiss}, t, fact.Fact == audit.FactIndicatorMiss)
			p.scheduleOverride(conditionKey{switchID: fact.Switch, mode: scenario.ModeFalse}, t, fact.Fact == audit.FactIndicatorFalse)
		}
	}
}

// removeFailures takes the switch out of every event that would make it inoperable, and makes every mode automatic.
func (p *plantReplay) removeFailures(index grid.SwitchIndex) {
	for i := range p.scenario.Events {
		switch e := &p.scenario.Events[i]; {
		case e.Action == scenario.ActionSetMode:
			e.Mode = "automatic"
		case makesInoperable(e), e.Action == scenario.ActionTagSwitch:
			var others []string
			for _, target := range e.ResolveSwitches(p.model) {
				if target != index {
					others = append(others, p.model.Switches[target].ID)
				}
			}
			e.Switches, e.Substation = others, ""
		}
	}
}

// compareSensing returns an error for a difference in what an operable switch has
// sensed. Times within audit.TripWindow count as one, and for a move that example reorders, those that no sensor orders.
func (c *Case) compareSensing(actual, other *plantReplay, records []trace.Record, example *audit.Counterexample) error {
	isInoperable := c.findInoperableSwitches(records)
	changes := slices.AppendSeq(slices.Collect(maps.Keys(actual.sensed)), maps.Keys(other.sensed))
	slices.SortFunc(changes, func(a, b sensedChange) int {
		return cmp.Or(cmp.Compare(a.index, b.index), cmp.Compare(a.description, b.description))
	})
	for _, change := range slices.Compact(changes) {
		tolerance := audit.TripWindow
		isReordered := func(fact audit.SwitchFact) bool {
			return fact.Fact == audit.FactMoveTime && fact.Switch == actual.model.Switches[change.index].ID
		}
		if strings.HasPrefix(change.description, "contacts") && slices.ContainsFunc(example.SwitchFacts, isReordered) {
			tolerance += audit.GetOrderingWindow(c.Scenario)
		}
		isSimultaneous := func(a, b time.Duration) bool { return (a - b).Abs() <= tolerance }
		actualTimes := slices.CompactFunc(slices.Clone(actual.sensed[change]), isSimultaneous)
		otherTimes := slices.CompactFunc(slices.Clone(other.sensed[change]), isSimultaneous)
		if strings.HasPrefix(change.description, "passage") && example.Kind == audit.MergedFlag &&
			c.Model.Switches[change.index].LatchedFlags {
			isMerged := func(a, b time.Duration) bool { return (a - b).Abs() <= audit.GetMergeWindow(c.Scenario) }
			actualTimes, otherTimes = slices.CompactFunc(actualTimes, isMerged), slices.CompactFunc(otherTimes, isMerged)
		}
		if change.description == failedTestDescription {
			otherTimes = slices.DeleteFunc(otherTimes, func(t time.Duration) bool { return c.isErased(example, records, change.index, t) })
		}
		if !isInoperable[change.index] && !slices.EqualFunc(actualTimes, otherTimes, isSimultaneous) {
			return fmt.Errorf("switch %q senses %q in it at %v, but in the trace at %v", actual.model.Switches[change.index].ID, change.description, otherTimes, actualTimes)
		}
	}
	return nil
}

// isErased reports that example adds a failed line test of the switch at time t, which the replacement of its cabinet may follow before any report.
func (c *Case) isErased(example *audit.Counterexample, records []trace.Record, index grid.SwitchIndex, t time.Duration) bool {
	return slices.ContainsFunc(example.SwitchFacts, func(fact audit.SwitchFact) bool {
		return fact.Fact == audit.FactLineTestFailed && fact.Switch == c.Model.Switches[index].ID && (scenario.Seconds(fact.T)-t).Abs() <= stepInterval
	}) && slices.ContainsFunc(records, func(r trace.Record) bool {
		return r.Type == trace.TypeFailureStart && c.Scenario.Events[r.Event].Type == scenario.CabinetReplace &&
			slices.Contains(c.Scenario.Events[r.Event].ResolveSwitches(c.Model), index) && t <= r.T+audit.ReplacementWindow && c.isInoperableThroughout(records, index, t+2*audit.TripWindow, r.T)
	})
}

// isInoperableThroughout reports that the switch is inoperable at every time from start to end.
func (c *Case) isInoperableThroughout(records []trace.Record, index grid.SwitchIndex, start, end time.Duration) bool {
	isOperableAt := func(t time.Duration) bool {
		return t >= start && t <= end && !c.findInoperableSwitches(listRecordsUntil(records, t))[index]
	}
	return !isOperableAt(start) && !slices.ContainsFunc(records, func(r trace.Record) bool { return r.Type == trace.TypeFailureEnd && isOperableAt(r.T) })
}

// findInoperableSwitches marks, by index, the switches that have no controller, or that a failure leaves inoperable after records.
func (c *Case) findInoperableSwitches(records []trace.Record) []bool {
	isInForce, isInoperable := make([]bool, len(c.Scenario.Events)), make([]bool, len(c.Model.Switches))
	for index := range isInoperable {
		isInoperable[index] = !c.Model.Switches[index].Remote
	}
	for i := range records {
		if r := &records[i]; r.Type == trace.TypeFailureStart || r.Type == trace.TypeFailureEnd {
			isInForce[r.Event] = r.Type == trace.TypeFailureStart
		} else if r.Type == trace.TypeBattery {
			isInoperable[c.Model.SwitchByID[r.Switch]] = r.Empty
		}
	}
	for i := range c.Scenario.Events {
		if e := &c.Scenario.Events[i]; isInForce[i] && makesInoperable(e) {
			for _, index := range e.ResolveSwitches(c.Model) {
				isInoperable[index] = true
			}
		}
	}
	return isInoperable
}

func makesInoperable(e *scenario.Event) bool {
	types := []string{scenario.RadioDown, scenario.UplinkDown, scenario.ControllerKill, scenario.ControllerPause, scenario.SwitchStuck, scenario.SwitchLocal}
	return slices.Contains(types, e.Type) || (e.Type == scenario.RadioDelay && e.DelayS >= minInoperableDelayS)
}
