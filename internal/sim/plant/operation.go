package plant

import (
	"slices"

	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/switchio"
)

// applyOperation changes the locked state. collectRegion must have succeeded.
func (t *transaction) applyOperation() {
	operation := &t.operation
	feeder, _ := t.findFeeder(operation.Target.Feeder)
	state := feeder.State
	switch operation.Kind {
	case OperationStartClose:
		t.startClose(t.switches[0])
	case OperationMove:
		t.moveSwitch(t.switches[0])
	case OperationFault:
		t.addFault(state)
		t.updateProtection(t.segments[0])
	case OperationEndFault, OperationRepair:
		t.removeFault(state)
	case OperationTrip:
		t.tripProtection(t.segments[0])
	case OperationLoadChange:
		state.LoadChanges = append(state.LoadChanges, LoadChange{Event: operation.Event, Bus: operation.Bus, Factor: operation.Factor})
	case OperationEndLoadChange:
		state.LoadChanges = slices.DeleteFunc(state.LoadChanges, func(c LoadChange) bool { return c.Event == operation.Event })
	}
	if !t.isLocal {
		t.updateSupply()
	}
}

func (t *transaction) addRecord(record trace.Record) {
	record.T = max(t.time, 0)
	t.records = append(t.records, record)
}

func findFault(state *State, bus string) int {
	return slices.IndexFunc(state.Faults, func(f Fault) bool { return f.Bus == bus })
}

func (t *transaction) addFault(state *State) {
	index := findFault(state, t.operation.Bus)
	if index < 0 {
		index = len(state.Faults)
		state.Faults = append(state.Faults, Fault{Bus: t.operation.Bus, Segment: t.operation.Target.Index})
		t.addRecord(trace.Record{Type: trace.TypeFault, Bus: t.operation.Bus})
	}
	state.Faults[index].Events = append(state.Faults[index].Events, t.operation.Event)
}

func (t *transaction) removeFault(state *State) {
	index := findFault(state, t.operation.Bus)
	if index < 0 {
		return
	}
	fault := &state.Faults[index]
	fault.Events = slices.DeleteFunc(fault.Events, func(event int) bool { return event == t.operation.Event })
	if len(fault.Events) == 0 || t.operation.Kind == OperationRepair {
		state.Faults = slices.Delete(state.Faults, index, index+1)
		t.addRecord(trace.Record{Type: trace.TypeFaultCleared, Bus: t.operation.Bus})
	}
}

// findDueFault returns the fault of an OperationTrip if it is live and its trip is due, or else nil.
func (t *transaction) findDueFault() *Fault {
	feeder, _ := t.findFeeder(t.operation.Target.Feeder)
	if index := findFault(feeder.State, t.operation.Bus); index >= 0 {
		if fault := &feeder.State.Faults[index]; fault.Energized && fault.TripAt <= t.time {
			return fault
		}
	}
	return nil
}

// tripProtection opens the nearest protective switch toward the source, unless
// the fault has gone or lost its supply since the timer was set.
func (t *transaction) tripProtection(faulted *regionSegment) {
	fault := t.findDueFault()
	if fault == nil {
		return
	}
	if fault.TripAt > 0 {
		t.tripDelay = t.time - fault.TripAt
	}
	t.traceSupply()
	protected := faulted
	for !protected.supply.layout.Protective {
		protected = protected.parent
	}
	for _, segment := range t.segments {
		if len(segment.listFaults()) > 0 && segment.isSuppliedThrough(protected) {
			segment.latchPassage()
		}
	}
	root := protected
	for root.parent != nil {
		root = root.parent
	}
	t.sagged = root.supply.feeder.Layout.Siblings
	for _, segment := range t.segments {
		if segment.supply != nil {
			segment.supply.sense.Sag = true
		}
	}
	t.moveContacts(protected.supply, switchio.CauseProtection, trace.Record{Switch: protected.supply.layout.ID})
	// A loop or a second source may still supply the fault.
	t.timers = append(t.timers, timer{t.time, t.operation})
}

func (s *regionSegment) isSuppliedThrough(ancestor *regionSegment) bool {
	for s != nil && s != ancestor {
		s = s.parent
	}
	return s != nil
}

// latchPassage flags fault current on every switch between the source and the segment.
func (s *regionSegment) latchPassage() {
	for ; s != nil; s = s.parent {
		s.supply.sense.Passage = s.supply.getDirectionInto(s)
	}
}

// updateProtection starts the trip timer of each of the segment's faults that has just become live.
func (t *transaction) updateProtection(segment *regionSegment) {
	for _, fault := range segment.listFaults() {
		if segment.Live && !fault.Energized {
			fault.TripAt = t.time + t.settings.TripTime
			t.timers = append(t.timers, timer{fault.TripAt, Operation{Kind: OperationTrip, Target: segment.ref, Bus: fault.Bus}})
		}
		fault.Energized = segment.Live
	}
}

// updateSupply recomputes voltages, cold load, protection timers and currents.
func (t *transaction) updateSupply() {
	trees := t.traceSupply()
	for _, segment := range t.segments {
		live := segment.supply != nil
		switch {
		case live && !segment.Live:
			t.addColdLoad(segment)
		case !live && segment.Live:
			segment.DeadSince = t.time
		}
		segment.Live = live
		t.updateProtection(segment)
	}
	for _, s := range t.switches {
		s.CurrentA, s.Flow = 0, switchio.NoPassage
		for side, segment := range s.sides {
			if segment != nil {
				s.Live[side] = segment.Live
			}
		}
		s.checkCloseSupply()
	}
	for _, tree := range trees {
		t.updateCurrents(tree)
	}
}
