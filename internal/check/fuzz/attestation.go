package fuzz

import (
	"context"
	"fmt"
	"reflect"
	"slices"
	"strconv"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/audit"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// The operator attests only after the end of a case. An earlier attestation would also end a needless wait, and
// hide it.

// maxAttestationRounds is how many successive next actions a wait may need.
const maxAttestationRounds = 4

// followNextActions continues a case that ends with waits beside unproved positions. In each round, the
// operator carries out their next actions, and another quiet end follows. It returns the failures of those rounds.
func (c *Case) followNextActions(ctx context.Context, outcome *Outcome) (failures []*Failure, err error) {
	for round := 0; ; round++ {
		next, hasAction := c.extendScenario(), false
		for _, dead := range outcome.summary.Stranded {
			outage := outcome.Outages[dead.Segment]
			switch {
			case !audit.AwaitsOperator(dead.Undecidable):
			case outage.NextAction.GetText() != "" && dead.AwaitsTagHolder:
			case round < maxAttestationRounds &&
				next.addNextAction(outage.NextAction, c.Scenario.DurationS, outcome.Records):
				hasAction = true
			default:
				failures = append(failures, &Failure{KindStranded, fmt.Sprintf(
					"segment %s waits for an attestation, and no next action gives it; stated cause: %s\n"+
						"  %s\n  next action after %d rounds: %s",
					dead.Segment, outage.Cause, outage.Detail, round, outage.NextAction.GetText())})
			}
		}
		if !hasAction {
			return failures, nil
		}
		if outcome, err = next.runOnce(ctx); err != nil {
			return failures, err
		}
		for _, failure := range outcome.Failures {
			message := fmt.Sprintf("%s\n  after the next actions at %g s", failure.Message, c.Scenario.DurationS)
			failures = append(failures, &Failure{failure.Kind, message})
		}
		c = next
	}
}

// extendScenario returns a copy of the case with one more quiet end.
func (c *Case) extendScenario() *Case {
	longer := *c.Scenario
	longer.Events = slices.Clone(longer.Events)
	longer.DurationS += (&drawer{model: c.Model, scenario: c.Scenario}).getQuietDuration()
	return &Case{Model: c.Model, Scenario: &longer, Options: c.Options}
}

// addNextAction makes the operator carry out action at atS, after the run in records. It returns false if action is
// no release, mark or completion. A crew looks at the switch that it names, and marks it closed if it is.
func (c *Case) addNextAction(action *fenmarkv1.NextAction, atS float64, records []trace.Record) bool {
	e := scenario.Event{AtS: atS, Type: scenario.Operator}
	switch action.GetKind() {
	case fenmarkv1.NextAction_KIND_COMPLETE_ORDER:
		return c.completeOrder(strconv.FormatUint(action.Id, 10), atS, records)
	case fenmarkv1.NextAction_KIND_RELEASE_HOLD:
		e.Action, e.Bus = scenario.ActionReleaseHold, action.Bus
	case fenmarkv1.NextAction_KIND_MARK_OPEN, fenmarkv1.NextAction_KIND_MARK_CLOSED:
		e.Action, e.Switches, e.Mode = scenario.ActionMarkSwitch, []string{action.Switch}, scenario.PositionOpen
	default:
		return false
	}
	if c.isClosedAfter(action.Switch, records) {
		e.Action, e.Bus, e.Switches, e.Mode = scenario.ActionMarkSwitch, "", []string{action.Switch},
			scenario.PositionClosed
	}
	if !slices.ContainsFunc(c.Scenario.Events, func(other scenario.Event) bool { return reflect.DeepEqual(other, e) }) {
		c.Scenario.Events = append(c.Scenario.Events, e)
	}
	return true
}

// completeOrder ends the order with that id at atS. It returns false if records have no such order.
func (c *Case) completeOrder(id string, atS float64, records []trace.Record) bool {
	var answer *trace.Record // The answer to an opening precedes its order records.
	for i := range records {
		if r := &records[i]; r.Type == trace.TypeOperator {
			answer = r
		} else if r.Type == trace.TypeOrder && r.ID == id {
			c.Scenario.Events[answer.Event].ForS = atS - answer.SentT.Seconds()
			return true
		}
	}
	return false
}

// isClosedAfter reports a switch with that id that records leave closed.
func (c *Case) isClosedAfter(id string, records []trace.Record) bool {
	index, exists := c.Model.SwitchByID[id]
	isClosed := exists && !c.Model.Switches[index].NormallyOpen
	for i := range records {
		if r := &records[i]; r.Type == trace.TypeSwitch && r.Switch == id {
			isClosed = r.Position == trace.Closed
		}
	}
	return isClosed
}
