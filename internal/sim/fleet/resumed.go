package fleet

import "fenmark.example/fenmark/internal/grid"

// ListResumedFaults returns the buses that held a fault when a persistent fleet was last saved.
func (f *Fleet) ListResumedFaults() (buses []grid.BusIndex) {
	for id := range f.saved.Faults {
		if bus, ok := f.config.Model.BusByID[id]; ok {
			buses = append(buses, bus)
		}
	}
	return buses
}
