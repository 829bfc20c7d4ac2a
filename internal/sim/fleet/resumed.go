package fleet

import (
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/sim/plant"
)

// ListResumedFaults returns the buses that held a fault when a persistent fleet was last saved.
func (f *Fleet) ListResumedFaults() (buses []grid.BusIndex) {
	for id := range f.saved.Faults {
		if bus, ok := f.config.Model.BusByID[id]; ok {
			buses = append(buses, bus)
		}
	}
	return buses
}

// ListResumedMoves returns, in no order, the latest move of each switch when a persistent fleet was last saved.
func (f *Fleet) ListResumedMoves() (moves []trace.Record) {
	for id, saved := range f.saved.Switches {
		if _, ok := f.config.Model.SwitchByID[id]; ok {
			moves = append(moves, trace.Record{
				Type: trace.TypeSwitch, Switch: id, Position: trace.PositionOf(saved.Closed),
				Cause: plant.TraceCauses[saved.Cause],
			})
		}
	}
	return moves
}
