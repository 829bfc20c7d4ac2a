package audit

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/util/input"
)

// validateRecords checks every reference to the network and the scenario, so
// that the checks can index without testing.
func validateRecords(model *grid.Model, s *scenario.Scenario, records []trace.Record) *input.Error {
	problems := &input.Error{}
	var record *trace.Record
	addProblem := func(format string, value any) {
		problems.Addf("%s record at t=%g: "+format, record.Type, record.T.Seconds(), value)
	}
	checkSwitch := func(id string) {
		if _, exists := model.SwitchByID[id]; !exists {
			addProblem("switch %q is not in the network", id)
		}
	}
	checkReplica := func(replica int) {
		if replica < 0 || replica >= s.Replicas {
			addProblem("replica %d is not in the scenario", replica)
		}
	}
	for i := range records {
		switch record = &records[i]; record.Type {
		case trace.TypeFault, trace.TypeFaultCleared, trace.TypeTagConfirmed, trace.TypeTagReleased,
			trace.TypeTagLost, trace.TypeRepairReported,
			trace.TypeOrder, trace.TypeAttested:
			if _, exists := model.BusByID[record.Bus]; !exists {
				addProblem("bus %q is not in the network", record.Bus)
			}
		case trace.TypeSwitch, trace.TypeLineTestFailed, trace.TypeCloseRefused,
			trace.TypeLockout, trace.TypeRecloseBlock, trace.TypeBattery, trace.TypeReportDelayed:
			checkSwitch(record.Switch)
		case trace.TypeSource:
			if _, exists := model.SourceByID[record.Source]; !exists {
				addProblem("source %q is not in the network", record.Source)
			}
		case trace.TypeFailureStart, trace.TypeFailureEnd, trace.TypeOperator:
			if record.Event < 0 || record.Event >= len(s.Events) {
				addProblem("event %d is not in the scenario", record.Event)
			}
			for _, replica := range record.Replicas {
				checkReplica(replica)
			}
		case trace.TypeQuery:
			checkReplica(record.Replica)
			for _, entry := range record.Switches {
				checkSwitch(entry.Switch)
			}
		case trace.TypePlan:
			for _, step := range record.Steps {
				checkSwitch(step.Switch)
			}
		}
	}
	if !slices.ContainsFunc(records, func(r trace.Record) bool { return r.Type == trace.TypeEnd }) {
		problems.Addf("no end record: the trace is incomplete")
	}
	return problems
}
