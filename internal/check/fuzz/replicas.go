package fuzz

import (
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/seeded"
)

// drawReplicas returns count distinct selectors.
func (d *drawer) drawReplicas(count int) []scenario.ReplicaSelector {
	selectors := make([]scenario.ReplicaSelector, count)
	byIndex := d.DrawBool(0.25)
	for i, index := range d.Perm(d.scenario.Replicas)[:count] {
		selectors[i] = scenario.Follower
		if byIndex {
			selectors[i] = scenario.ReplicaSelector(index)
		}
	}
	if !byIndex && (count == d.scenario.Replicas || d.DrawBool(0.7)) {
		selectors[0] = scenario.Leader
	}
	return selectors
}

// placeReplicaEvent returns a failure that loses no synced data.
func (d *drawer) placeReplicaEvent(count int) scenario.Event {
	e, _ := d.placeEvent(seeded.DrawElement(d,
		scenario.ReplicaKill, scenario.ReplicaKill, scenario.ReplicaKill, scenario.ReplicaPause,
		scenario.ReplicaPartition, scenario.ReplicaPartition, scenario.ReplicaDiskFull))
	e.Replicas = d.drawReplicas(count)
	switch e.Type {
	case scenario.ReplicaKill:
		e.Disk = seeded.DrawElement(d, scenario.DiskKept, scenario.DiskTorn, scenario.DiskTorn)
	case scenario.ReplicaPartition:
		e.Direction = seeded.DrawElement(d, scenario.DirectionBoth, scenario.DirectionBoth, scenario.DirectionOut, scenario.DirectionIn)
	}
	return e
}

// drawReplicaFailures fails a minority at a time, though the failures may overlap.
// It often partitions the leader just as it decides on a fault's first commands.
func (d *drawer) drawReplicaFailures() {
	if d.DrawBool(0.3) {
		d.addEvent(scenario.Event{
			AtS: seeded.DrawElement(d, d.faults...).atS + d.drawUniform(0.05, 0.25), ForS: d.drawUniform(1, 10),
			Type: scenario.ReplicaPartition, Replicas: []scenario.ReplicaSelector{scenario.Leader},
			Direction: seeded.DrawElement(d, scenario.DirectionBoth, scenario.DirectionOut),
		})
	}
	for range d.drawCount(5) {
		d.addEvent(d.placeReplicaEvent(d.drawCount(d.scenario.Replicas / 2)))
	}
}

// placePartialFailure returns an event on any number of replicas. It often lasts long enough to overlap other failures.
func (d *drawer) placePartialFailure(eventType string) scenario.Event {
	e, _ := d.placeEvent(eventType)
	e.Replicas = d.drawReplicas(seeded.DrawElement(d, 1, d.drawCount(d.scenario.Replicas), d.scenario.Replicas-1, d.scenario.Replicas))
	if d.DrawBool(0.4) {
		e.ForS = d.drawUniform(20, 70)
	}
	return e
}

func (d *drawer) drawReplicaFieldLoss() {
	for range d.drawCount(2) {
		e := d.placePartialFailure(scenario.ReplicaFieldDown)
		e.Direction = seeded.DrawElement(d, scenario.DirectionBoth, scenario.DirectionIn, scenario.DirectionOut)
		e.Loss = new(seeded.DrawElement(d, 1, 1, 0.8, d.drawUniform(0.05, 1)))
		d.addEvent(e)
	}
}

func (d *drawer) drawSlowDisks() {
	e := d.placePartialFailure(scenario.ReplicaDiskSlow)
	e.SyncMS = seeded.DrawElement(d, 200, 500, d.drawUniform(5, 500), d.drawUniform(500, 5000))
	d.addEvent(e)
}

func (d *drawer) drawReplicaDelay() {
	e := d.placePartialFailure(scenario.ReplicaDelay)
	e.DelayS = seeded.DrawElement(d, 0.04, 0.1, d.drawUniform(0.005, 0.1), d.drawUniform(0.1, 3))
	d.addEvent(e)
}

// drawSuspend stops a minority of the replicas together with their clocks.
func (d *drawer) drawSuspend() { d.addSuspend(0) }

// drawMajoritySuspend stops a majority of the replicas, or all, together with their clocks.
func (d *drawer) drawMajoritySuspend() { d.addSuspend(d.scenario.Replicas/2 + d.IntN(2)) }

// addSuspend suspends a minority of the replicas, and extraCount more.
func (d *drawer) addSuspend(extraCount int) {
	e, _ := d.placeEvent(scenario.ReplicaPause)
	e.Replicas, e.ClockStopped = d.drawReplicas(extraCount+d.drawCount(d.scenario.Replicas/2)), true
	if d.DrawBool(0.5) {
		e.ForS = d.drawUniform(5, 30)
	}
	d.addEvent(e)
}

// drawMajorityLoss fails a majority or all at once, often while a command is held up in the radio.
func (d *drawer) drawMajorityLoss() {
	e := d.placeReplicaEvent(seeded.DrawElement(d, d.scenario.Replicas/2+1, d.scenario.Replicas))
	if e.After == nil && d.DrawBool(0.5) {
		f := seeded.DrawElement(d, d.faults...)
		e.AtS, e.ForS = f.atS+d.drawUniform(0.3, 0.8), d.drawUniform(3, 10)
		delay := scenario.Event{
			AtS: f.atS + d.drawUniform(0.1, 0.3), ForS: d.drawUniform(0.5, 3), Type: scenario.RadioDelay,
			Direction: scenario.DirectionDown, DelayS: d.drawUniform(1, 5),
		}
		switches, _ := d.listFeederSwitches(f.segment)
		for _, index := range switches {
			delay.Switches = append(delay.Switches, d.model.Switches[index].ID)
		}
		d.addEvent(delay)
	}
	d.addEvent(e)
}

// drawReplicaRoles returns two disjoint minorities, and the remaining replicas.
func (d *drawer) drawReplicaRoles() (damaged, lagging, holders []scenario.ReplicaSelector) {
	var order []scenario.ReplicaSelector
	for _, index := range d.Perm(d.scenario.Replicas) {
		order = append(order, scenario.ReplicaSelector(index))
	}
	minority := d.scenario.Replicas / 2
	return order[:minority], order[minority : 2*minority], order[2*minority:]
}

// drawDiskLoss damages the disks of one fixed minority, which is what recovery
// covers (docs/replication.md). Half of the time, the entries that those disks
// lose are otherwise held only by replicas that then fail too.
func (d *drawer) drawDiskLoss() {
	damaged, lagging, holders := d.drawReplicaRoles()
	drawDisk := func() string {
		return seeded.DrawElement(d, scenario.DiskEmpty, scenario.DiskOld, scenario.DiskCorrupt)
	}
	if d.DrawBool(0.5) {
		for range d.drawCount(3) {
			e, _ := d.placeEvent(scenario.ReplicaKill)
			e.Replicas, e.Disk = []scenario.ReplicaSelector{seeded.DrawElement(d, damaged...)}, drawDisk()
			d.addEvent(e)
		}
		return
	}
	faultS := seeded.DrawElement(d, d.faults...).atS
	startS, lossS := max(faultS-d.drawUniform(0, 1), 0.5), faultS+d.drawUniform(0.3, 4)
	d.addEvent(scenario.Event{AtS: startS, ForS: lossS - startS + 0.01, Type: scenario.ReplicaPartition, Replicas: lagging})
	d.addEvent(scenario.Event{AtS: lossS, ForS: d.DrawLogUniform(0.05, 2), Type: scenario.ReplicaKill, Replicas: damaged, Disk: drawDisk()})
	d.addEvent(scenario.Event{AtS: lossS, ForS: d.drawUniform(2, 15), Type: seeded.DrawElement(d, scenario.ReplicaKill, scenario.ReplicaPartition), Replicas: holders})
}
