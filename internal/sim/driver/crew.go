package driver

import (
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// AddFault notes a fault that the plant held before time 0.
func (d *Driver) AddFault(bus grid.BusIndex) { d.repairs.faulted[bus] = true }

// AddMove notes the latest move that a switch made before time 0.
func (d *Driver) AddMove(move trace.Record) {
	d.observeMove(d.Model.SwitchByID[move.Switch], move.Position, move.Cause)
}

// ListRepairs returns the repair event of each fault in segment. It schedules none of them.
func (d *Driver) ListRepairs(segment grid.SegmentIndex) (events []*scenario.Event) {
	for _, bus := range d.Model.Segments[segment].Buses {
		if d.repairs.faulted[bus] {
			events = append(events, &scenario.Event{Type: scenario.Repair, Bus: d.Model.Buses[bus].ID})
		}
	}
	return events
}
