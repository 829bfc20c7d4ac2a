package plant

import (
	"slices"

	"fenmark.example/fenmark/internal/switchio"
)

// FaultCurrentA is what a meter shows in addition to the load while a fault current flows.
const FaultCurrentA = 3000

// updateFaultFlows sets what the sensors of real devices show of each live fault until its trip. traceSupply must
// precede it.
func (t *transaction) updateFaultFlows() {
	behavior := &t.settings.Devices
	for _, s := range t.switches {
		s.FaultFlow = switchio.NoPassage
		for side, segment := range s.sides { // The far side of an open switch may belong to another region.
			s.IsCollapsed[side] = s.IsCollapsed[side] && segment == nil
		}
	}
	for _, faulted := range t.segments {
		if !behavior.SensesFaultCurrent() || !faulted.Live || len(faulted.listFaults()) == 0 {
			continue
		}
		for segment := faulted; segment != nil; segment = segment.parent {
			segment.supply.FaultFlow = segment.supply.getDirectionInto(segment)
		}
		if behavior.VoltageCollapse {
			t.collapseVoltage(faulted)
		}
	}
}

// collapseVoltage places a bolted fault just behind the supply of faulted. Only a source's bus keeps its voltage there.
func (t *transaction) collapseVoltage(faulted *regionSegment) {
	for _, s := range t.switches {
		for side, segment := range s.sides {
			if segment != nil && (segment.isSuppliedThrough(faulted) || s == faulted.supply) {
				s.IsCollapsed[side] = true
			}
		}
	}
}

// applyFaultFlow changes the state of sense to what the sensors show.
func applyFaultFlow(sense *Sense) {
	state := sense.State
	if state == nil || state.FaultFlow == switchio.NoPassage && !slices.Contains(state.IsCollapsed[:], true) {
		return
	}
	for side, isCollapsed := range state.IsCollapsed {
		state.Live[side] = state.Live[side] && !isCollapsed
	}
	if state.FaultFlow == switchio.NoPassage {
		state.CurrentA = 0
	} else {
		state.CurrentA += FaultCurrentA
	}
}
