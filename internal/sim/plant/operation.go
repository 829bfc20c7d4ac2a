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
	case OperationStartMove:
		t.startMove(t.switches[0])
	case OperationMove:
		t.moveSwitch(t.switches[0])
	case OperationFault:
		t.addFault(t.segments[0])
		t.updateProtection(t.segments[0])
	case OperationEndFault, OperationRepair:
		t.removeFault(state)
	case OperationTrip:
		t.tripProtection(t.segments[0])
	case OperationStartReclose, OperationReclose, OperationEndSequence:
		t.fireRecloseTimer(t.switches[0])
	case OperationBlock:
		t.writeBlock(t.switches[0])
	case OperationBattery:
		t.fireBatteryTimer(t.switches[0])
	case OperationProtectionFail:
		t.switches[0].ProtectionFailureCount += operation.HoldChange
	case OperationSourceLoss:
		t.changeSource(t.segments[0])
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

// updateSupply recomputes voltages, cold load, interlocks, timers and currents.
func (t *transaction) updateSupply() {
	trees := t.traceSupply()
	for _, segment := range t.segments {
		live := segment.supply != nil
		switch {
		case live && !segment.Live && !segment.ref.isSource():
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
		t.checkRecloseSupply(s)
		t.updateBattery(s)
	}
	for _, tree := range trees {
		t.updateCurrents(tree)
	}
	t.updateFaultFlows()
}
