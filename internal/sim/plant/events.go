package plant

import (
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/switchio"
)

// Effects is what the start or the end of a scenario event does to the plant.
type Effects struct {
	Operations []Operation
	Conditions []ConditionChange
}

// Translator turns scenario events into their effects.
type Translator struct {
	index *Index
	// active numbers the events whose end must undo their own hold and no other.
	active     map[*scenario.Event]int
	eventCount int
}

// NewTranslator returns a translator for the events on the indexed model.
func NewTranslator(index *Index) *Translator {
	return &Translator{index: index, active: map[*scenario.Event]int{}}
}

// Translate returns the effects of the start or the end of a validated event,
// which both calls must pass as the same pointer. Events that do not concern
// the plant have none.
func (t *Translator) Translate(e *scenario.Event, begin bool) Effects {
	m := t.index.model
	switch e.Type {
	case scenario.Fault:
		kind := OperationEndFault
		if begin {
			kind = OperationFault
		}
		operation := Operation{Kind: kind, Event: t.getEventNumber(e, begin), ClearsAfter: e.ClearsAfter}
		return t.translateBusEvent(e.Bus, operation)
	case scenario.Repair:
		if begin {
			return t.translateBusEvent(e.Bus, Operation{Kind: OperationRepair})
		}
	case scenario.LoadChange:
		operation := Operation{Kind: OperationEndLoadChange, Event: t.getEventNumber(e, begin), Factor: e.Factor}
		if begin {
			operation.Kind = OperationLoadChange
		}
		if e.Bus != "" {
			return t.translateBusEvent(e.Bus, operation)
		}
		operation.Target.Feeder = m.FeederByID[e.Feeder]
		return Effects{Operations: []Operation{operation}}
	case scenario.ManualSwitch:
		if begin {
			return t.translateManualMoves(e.ResolveSwitches(m), e.Position == scenario.PositionClosed)
		}
	case scenario.SourceLoss:
		var buses []Ref
		for _, source := range e.ResolveSources(m) {
			buses = append(buses, t.index.segments[m.Sources[source].Segment])
		}
		return translateHold(OperationSourceLoss, buses, begin)
	case scenario.ProtectionFail:
		var switches []Ref
		for _, index := range e.ResolveSwitches(m) {
			switches = append(switches, t.index.switches[index])
		}
		return translateHold(OperationProtectionFail, switches, begin)
	case scenario.SwitchStuck:
		return translateCondition(e.ResolveSwitches(m), ConditionStuck, begin)
	case scenario.SwitchLocal:
		return translateCondition(e.ResolveSwitches(m), ConditionLocal, begin)
	case scenario.IndicatorFail:
		if e.Mode == scenario.ModeFalse {
			return translateCondition(e.ResolveSwitches(m), ConditionIndicatorFalse, begin)
		}
		return translateCondition(e.ResolveSwitches(m), ConditionIndicatorMiss, begin)
	}
	return Effects{}
}

func (t *Translator) getEventNumber(e *scenario.Event, begin bool) int {
	if begin {
		t.eventCount++
		t.active[e] = t.eventCount
		return t.eventCount
	}
	number := t.active[e]
	delete(t.active, e)
	return number
}

// translateBusEvent targets the bus's segment. An event on a source's bus has no effect.
func (t *Translator) translateBusEvent(bus string, operation Operation) Effects {
	m := t.index.model
	operation.Bus, operation.Target = bus, t.index.segments[m.GetSegmentOfBus(bus)]
	if operation.Target.isSource() {
		return Effects{}
	}
	return Effects{Operations: []Operation{operation}}
}

func (t *Translator) translateManualMoves(switches []grid.SwitchIndex, closed bool) (effects Effects) {
	for _, index := range switches {
		effects.Operations = append(effects.Operations, Operation{
			Kind: OperationMove, Target: t.index.switches[index], Request: switchio.Request{Close: closed, Cause: switchio.CauseManual},
		})
	}
	return effects
}

// translateHold begins or ends one hold of a failure on each of the targets that belongs to a feeder.
func translateHold(kind OperationKind, targets []Ref, begin bool) (effects Effects) {
	change := -1
	if begin {
		change = 1
	}
	for _, target := range targets {
		if target.Feeder != grid.None {
			effects.Operations = append(effects.Operations, Operation{Kind: kind, Target: target, HoldChange: change})
		}
	}
	return effects
}

func translateCondition(switches []grid.SwitchIndex, condition Condition, begin bool) (effects Effects) {
	for _, index := range switches {
		effects.Conditions = append(effects.Conditions, ConditionChange{Switch: index, Condition: condition, Begin: begin})
	}
	return effects
}
