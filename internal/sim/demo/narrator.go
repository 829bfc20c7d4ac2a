package demo

import (
	"fmt"
	"strings"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// Narrator describes the records of a run, in their order.
type Narrator struct {
	model  *grid.Model
	closed []bool // by switch
	isLost []bool // by source
	// temporaryFaults holds the buses of the faults that a trip clears.
	temporaryFaults map[string]bool
	// customersOut is the number of customers without supply after the last move.
	customersOut int
}

// NewNarrator returns a narrator for a utility in its normal state.
func NewNarrator(model *grid.Model, script *scenario.Scenario) *Narrator {
	n := &Narrator{
		model: model, closed: make([]bool, len(model.Switches)), isLost: make([]bool, len(model.Sources)),
		temporaryFaults: map[string]bool{},
	}
	for _, event := range script.Events {
		if event.ClearsAfter > 0 {
			n.temporaryFaults[event.Bus] = true
		}
	}
	for index, s := range model.Switches {
		n.closed[index] = !s.NormallyOpen
	}
	return n
}

// DescribeRecord returns one sentence, or "" for a record that is not worth telling.
// event is that of a failure record.
func (n *Narrator) DescribeRecord(record trace.Record, event *scenario.Event) string {
	switch record.Type {
	case trace.TypeFault:
		feeder := n.model.Segments[n.model.GetSegmentOfBus(record.Bus)].Feeder
		return fmt.Sprintf("FAULT at bus %s on feeder %s", record.Bus, n.model.Feeders[feeder].ID)
	case trace.TypeFaultCleared:
		if n.temporaryFaults[record.Bus] {
			return "the fault at bus " + record.Bus + " was temporary, and is gone"
		}
		return "the fault at bus " + record.Bus + " is repaired"
	case trace.TypeLockout:
		return record.Switch + " locks out, and will not reclose"
	case trace.TypeSource:
		return n.describeSource(record)
	case trace.TypeSwitch:
		return n.describeMove(record)
	case trace.TypeLineTestFailed:
		return record.Switch + " stays open: its line test found a fault"
	case trace.TypeFailureStart, trace.TypeFailureEnd:
		return describeFailure(event, record)
	case trace.TypePlan:
		if record.State != trace.PlanRunning {
			return fmt.Sprintf("plan %s is %s", record.ID, record.State)
		}
	}
	return ""
}

func (n *Narrator) describeMove(record trace.Record) string {
	isClosed := record.Position == trace.Closed
	n.closed[n.model.SwitchByID[record.Switch]] = isClosed
	sentence := record.Switch + " opens"
	if isClosed {
		sentence = record.Switch + " closes"
	}
	switch record.Cause {
	case trace.CauseProtection:
		sentence = record.Switch + " trips"
		if n.model.Switches[n.model.SwitchByID[record.Switch]].Kind == grid.Fuse {
			sentence = record.Switch + " blows"
		}
	case trace.CauseReclose:
		sentence = record.Switch + " recloses by itself"
	case trace.CauseGrant:
		sentence += " to isolate the fault, on its controller's own decision"
	case trace.CauseCommand:
		sentence += fmt.Sprintf(" on the supervisor's command (plan %s, epoch %d)", record.Plan, record.Epoch)
	case trace.CauseManual:
		sentence += " by hand"
	}
	return n.appendCustomerChange(sentence)
}

func (n *Narrator) describeSource(record trace.Record) string {
	index := n.model.SourceByID[record.Source]
	substation := &n.model.Substations[n.model.Sources[index].Substation]
	name := fmt.Sprintf("source %s of substation %s", record.Source, substation.ID)
	if n.isLost[index] = !record.Live; record.Live {
		return n.appendCustomerChange(name + " returns")
	}
	return n.appendCustomerChange("LOSS of " + name)
}

// appendCustomerChange adds to sentence how many customers the last record has interrupted or supplied.
func (n *Narrator) appendCustomerChange(sentence string) string {
	before := n.customersOut
	switch n.customersOut = n.countCustomersOut(); {
	case n.customersOut > before:
		sentence += fmt.Sprintf(": %d customers lose supply", n.customersOut-before)
	case n.customersOut < before:
		sentence += fmt.Sprintf(": %d customers have supply again, %d are still out", before-n.customersOut, n.customersOut)
	}
	return sentence
}

func (n *Narrator) countCustomersOut() int {
	supplied := make([]bool, len(n.model.Segments))
	var supply func(grid.SegmentIndex)
	supply = func(segment grid.SegmentIndex) {
		supplied[segment] = true
		for _, index := range n.model.Segments[segment].Switches {
			if other := n.model.Switches[index].Across(segment); n.closed[index] && !supplied[other] {
				supply(other)
			}
		}
	}
	for index, source := range n.model.Sources {
		if !n.isLost[index] {
			supply(source.Segment)
		}
	}
	count := 0
	for index, segment := range n.model.Segments {
		if !supplied[index] {
			count += segment.Customers
		}
	}
	return count
}

func describeFailure(event *scenario.Event, record trace.Record) string {
	isStart := record.Type == trace.TypeFailureStart
	targets := event.Substation + strings.Join(event.Switches, ", ") + event.Bus + event.Feeder
	if len(record.Replicas) > 0 {
		targets = "replica " + strings.Trim(fmt.Sprint(record.Replicas), "[]")
	}
	switch {
	case event.Type == scenario.SourceLoss: // The source's own record tells it.
		return ""
	case event.Type == scenario.ReplicaKill && isStart && event.Replicas[0] == scenario.Leader:
		return "KILL of the supervisor's leader, " + targets
	case event.Type == scenario.ReplicaKill && !isStart:
		return targets + " restarts and catches up"
	case isStart:
		return event.Type + " begins: " + targets
	}
	return event.Type + " ends: " + targets
}
