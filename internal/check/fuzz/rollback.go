package fuzz

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/seeded"
	"fenmark.example/fenmark/internal/witnessset"
)

// drawUnseenRollback has a bare majority take writes, and then gives a minority of it old or damaged disks while the other
// holders are down. No peer remembers the lost writes, so only the witnesses show them, and different ones are cut off before and after.
func (d *drawer) drawUnseenRollback() {
	losesDisk := func(e scenario.Event) bool {
		return e.Disk == scenario.DiskEmpty || e.Disk == scenario.DiskOld || e.Disk == scenario.DiskCorrupt
	}
	if slices.ContainsFunc(d.scenario.Events, losesDisk) {
		return // The losses together could exceed the assumptions.
	}
	damaged, lagging, holders := d.drawReplicaRoles()
	lossS := d.faults[0].atS + d.drawUniform(-0.5, 4)
	outageS := d.drawUniform(2, 8)
	d.addEvent(scenario.Event{ForS: lossS + 0.01, Type: seeded.DrawElement(d, scenario.ReplicaKill, scenario.ReplicaPartition), Replicas: lagging})
	d.addEvent(scenario.Event{
		AtS: lossS, ForS: d.DrawLogUniform(0.05, 1), Type: scenario.ReplicaKill, Replicas: damaged,
		Disk: seeded.DrawElement(d, scenario.DiskOld, scenario.DiskOld, scenario.DiskOld, scenario.DiskOld, scenario.DiskEmpty, scenario.DiskCorrupt),
	})
	d.addEvent(scenario.Event{AtS: lossS, ForS: outageS, Type: seeded.DrawElement(d, scenario.ReplicaKill, scenario.ReplicaPartition), Replicas: holders})
	for range d.drawCount(4) {
		d.drawWriteAt(lossS - d.DrawLogUniform(0.01, 3))
	}
	d.drawWitnessFailures(lossS, outageS)
	// The loss of an unacknowledged write stops closing, until an operator resumes it.
	for _, delayS := range []float64{3, 8} {
		d.addEvent(scenario.Event{AtS: lossS + outageS + delayS, Type: scenario.Operator, Action: scenario.ActionResumeClosing})
	}
}

func (d *drawer) drawWriteAt(atS float64) {
	segment := d.faults[0].segment
	e := seeded.DrawElement(d,
		scenario.Event{Type: scenario.Tag, Bus: d.drawBus(d.drawSegment()), ForS: d.drawUniform(1, 15)},
		scenario.Event{Type: scenario.Operator, Action: scenario.ActionTagSwitch, Switches: []string{d.model.Switches[d.drawSwitchNear(segment)].ID}, ForS: d.drawUniform(1, 15)},
		scenario.Event{Type: scenario.Operator, Action: scenario.ActionSetMode, Mode: "automatic"})
	e.AtS = atS
	d.addEvent(e)
}

// drawWitnessFailures lets only some controllers hear the leader until lossS, and then cuts those off for up to outageS. One may lose its disk instead.
func (d *drawer) drawWitnessFailures(lossS, outageS float64) {
	members := witnessset.ChooseInitial(d.model)
	var informed, uninformed []string
	for _, index := range d.Perm(len(members))[:d.IntN(len(members)+1)] {
		informed = append(informed, d.model.Switches[d.model.FindSwitchAt(int(members[index]))].ID)
	}
	for index, device := range d.model.Switches {
		switch {
		case !device.Remote || slices.Contains(informed, device.ID):
		case !slices.Contains(members, uint32(d.model.GetAddress(grid.SwitchIndex(index)))) && device.Feeder == d.model.Segments[d.faults[0].segment].Feeder:
			informed = append(informed, device.ID)
		default:
			uninformed = append(uninformed, device.ID)
		}
	}
	if len(uninformed) > 0 {
		d.addEvent(scenario.Event{ForS: lossS + 0.5, Type: scenario.UplinkDown, Switches: uninformed})
	}
	if len(informed) > 0 && d.DrawBool(0.3) {
		d.addEvent(scenario.Event{AtS: lossS, ForS: 0.2, Type: scenario.ControllerKill, Switches: informed[:1], Disk: seeded.DrawElement(d, scenario.DiskEmpty, scenario.DiskOld)})
		informed = informed[1:]
	}
	if len(informed) > 0 {
		d.addEvent(scenario.Event{AtS: lossS, ForS: outageS * d.drawUniform(0.5, 1), Type: scenario.RadioDown, Switches: informed})
	}
}
