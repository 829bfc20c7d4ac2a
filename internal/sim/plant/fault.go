package plant

import (
	"slices"

	"fenmark.example/fenmark/internal/runfile/trace"
)

func findFault(state *State, bus string) int {
	return slices.IndexFunc(state.Faults, func(f Fault) bool { return f.Bus == bus })
}

// addFault adds one hold of a fault. A temporary fault needs voltage to arise.
func (t *transaction) addFault(segment *regionSegment) {
	operation, state := &t.operation, segment.feeder.State
	if operation.ClearsAfter > 0 && !segment.Live {
		return
	}
	index := findFault(state, operation.Bus)
	if index < 0 {
		index = len(state.Faults)
		state.Faults = append(state.Faults, Fault{Bus: operation.Bus, Segment: operation.Target.Index})
		t.addRecord(trace.Record{Type: trace.TypeFault, Bus: operation.Bus})
	}
	state.Faults[index].Holds = append(state.Faults[index].Holds, FaultHold{operation.Event, operation.ClearsAfter})
}

// removeFault ends the hold of the operation's event or, in a repair, every hold.
func (t *transaction) removeFault(state *State) {
	if index := findFault(state, t.operation.Bus); index >= 0 {
		state.Faults[index].Holds = slices.DeleteFunc(state.Faults[index].Holds, func(hold FaultHold) bool {
			return hold.Event == t.operation.Event || t.operation.Kind == OperationRepair
		})
		t.clearUnheldFaults(state)
	}
}

// ageTemporaryFaults subtracts count from the ClearsAfter of each temporary fault in segments, and ends it at 0.
func (t *transaction) ageTemporaryFaults(segments []*regionSegment, count int) {
	for _, segment := range segments {
		for _, fault := range segment.listFaults() {
			holds := fault.Holds[:0]
			for _, hold := range fault.Holds {
				if hold.ClearsAfter == 0 || hold.ClearsAfter > count {
					holds = append(holds, FaultHold{hold.Event, max(hold.ClearsAfter-count, 0)})
				}
			}
			fault.Holds = holds
		}
		t.clearUnheldFaults(segment.feeder.State)
	}
}

func (t *transaction) clearUnheldFaults(state *State) {
	state.Faults = slices.DeleteFunc(state.Faults, func(fault Fault) bool {
		if len(fault.Holds) == 0 {
			t.addRecord(trace.Record{Type: trace.TypeFaultCleared, Bus: fault.Bus})
		}
		return len(fault.Holds) == 0
	})
}
