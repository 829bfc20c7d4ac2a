package fuzz

import (
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/seeded"
)

func (d *drawer) removeTieController(network *grid.Network) {
	for _, index := range d.Perm(len(network.Switches)) {
		if record := &network.Switches[index]; record.NormallyOpen {
			record.Remote = new(false)
			return
		}
	}
}

// drawManualBackup faults the parent of a manual tie's segment, has a crew close and mark
// the tie, and faults its backup up to 70 s later, so that the mark may have been compacted.
func (d *drawer) drawManualBackup() {
	for _, index := range d.Perm(len(d.model.Switches)) {
		tie := &d.model.Switches[index]
		if tie.Remote || !tie.NormallyOpen {
			continue
		}
		for _, sw := range d.model.Segments[tie.Segments[grid.From]].Switches {
			supply := &d.model.Switches[sw]
			parent := supply.Segments[grid.From]
			if supply.NormallyOpen || parent == tie.Segments[grid.From] || d.model.Segments[parent].Source != grid.None {
				continue
			}
			faultS := d.drawUniform(1, 8)
			closeS := faultS + d.drawUniform(4, 10)
			d.addFault(faultS, parent)
			d.addMoveByHand(scenario.Event{AtS: closeS, Type: scenario.ManualSwitch, Switches: []string{tie.ID}, Position: scenario.PositionClosed}, crewReportDelayS)
			d.addFault(closeS+d.drawUniform(10, 70), seeded.DrawElement(d, tie.Segments[:]...))
			return
		}
	}
}
