package fuzz

import (
	"fenmark.example/fenmark/internal/check/procedure"
	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/seeded"
)

var uplinkDirections = []string{scenario.DirectionBoth, scenario.DirectionUp, scenario.DirectionDown}

// addFailure adds a failure, and makes some of those of single devices permanent.
func (d *drawer) addFailure(e scenario.Event) {
	if e.Substation == "" && d.DrawBool(0.15) {
		e.ForS = 0
	}
	d.addEvent(e)
}

func (d *drawer) drawIndicatorFailures() {
	for range d.drawCount(2) {
		e := d.placeSwitchEvent(scenario.IndicatorFail, 2)
		e.AtS, e.After, e.ForS = 0, nil, 0
		e.Mode = seeded.DrawElement(d, scenario.ModeMiss, scenario.ModeFalse)
		d.addEvent(e)
	}
}

// drawStuckSwitches draws mechanisms that stay stuck.
func (d *drawer) drawStuckSwitches() {
	e := d.placeSwitchEvent(scenario.SwitchStuck, 3)
	e.ForS = 0
	if d.DrawBool(0.6) {
		e.AtS, e.After = 0, nil
	}
	d.addEvent(e)
}

// drawFreedSwitches draws mechanisms that are stuck for a while. No signal tells the supervisor that they are free again.
func (d *drawer) drawFreedSwitches() {
	e := d.placeSwitchEvent(scenario.SwitchStuck, 3)
	if e.After == nil && d.DrawBool(0.6) {
		e.AtS, e.ForS = 0, max(e.AtS, 0)+e.ForS
	}
	d.addEvent(e)
}

// drawSilentRestart restarts replicas while no controller is in contact, so that none is a witness.
func (d *drawer) drawSilentRestart() {
	restart, _ := d.placeEvent(scenario.ReplicaKill)
	restart.Replicas = d.drawReplicas(seeded.DrawElement(d, 1, d.scenario.Replicas/2+1, d.scenario.Replicas))
	restart.Disk = seeded.DrawElement(d, scenario.DiskKept, scenario.DiskTorn)
	d.addEvent(restart)
	leadS := d.drawUniform(0, 2)
	silence := scenario.Event{
		Type: seeded.DrawElement(d, scenario.RadioDown, scenario.UplinkDown, scenario.ControllerKill, scenario.ControllerPause),
		AtS:  restart.AtS - leadS, After: restart.After, ForS: leadS + restart.ForS + d.drawUniform(0.5, 10),
	}
	for _, substation := range d.model.Substations {
		silence.Substation = substation.ID
		d.addEvent(silence)
	}
}

// crewReportDelayS is how long a crew takes to report a move that no controller can.
const crewReportDelayS = 0.3

func (d *drawer) drawCrews() {
	for range d.drawCount(3) {
		if d.DrawBool(0.5) {
			d.addFailure(d.placeSwitchEvent(scenario.SwitchLocal, 2))
			continue
		}
		e := d.placeSwitchEvent(scenario.ManualSwitch, 1)
		e.ForS, e.Position = 0, seeded.DrawElement(d, scenario.PositionOpen, scenario.PositionOpen, scenario.PositionClosed)
		d.addMoveByHand(e, crewReportDelayS)
	}
}

// drawMarkTiming opens and closes a switch with no controller. Each mark may follow long after its move, and the closed one may precede it.
func (d *drawer) drawMarkTiming() {
	const maxMarkDelayS = 40
	for _, index := range d.Perm(len(d.model.Switches)) {
		if device := &d.model.Switches[index]; !device.Remote && !device.NormallyOpen {
			e := scenario.Event{AtS: d.drawUniform(0.5, 12), Type: scenario.ManualSwitch, Switches: []string{device.ID}, Position: scenario.PositionOpen}
			openDelayS, closeDelayS := d.DrawLogUniform(0.1, maxMarkDelayS), seeded.DrawElement(d, -1.0, 1)*d.DrawLogUniform(0.1, maxMarkDelayS)
			d.addMoveByHand(e, openDelayS)
			e.AtS, e.Position = e.AtS+openDelayS+d.drawUniform(1, 10)+max(-closeDelayS, 0), scenario.PositionClosed
			d.addMoveByHand(e, closeDelayS)
			return
		}
	}
}

func (d *drawer) addMoveByHand(move scenario.Event, markDelayS float64) {
	for _, e := range procedure.ListMoveByHandEvents(d.model, move, markDelayS) {
		d.addEvent(e)
	}
}

func (d *drawer) drawRadioOutages() {
	for range d.drawCount(4) {
		e := d.placeControllerEvent(seeded.DrawElement(d, scenario.RadioDown, scenario.UplinkDown, scenario.UplinkDown))
		if e.Type == scenario.UplinkDown {
			e.Direction = seeded.DrawElement(d, uplinkDirections...)
		}
		d.addFailure(e)
	}
}

// drawLostBackhaul cuts a substation's uplink, often for good, and adds a fault there once its routes may have formed.
func (d *drawer) drawLostBackhaul() {
	segment := d.drawSegment()
	breaker := d.model.Feeders[d.model.Segments[segment].Feeder].Breaker
	e := scenario.Event{
		AtS: d.drawUniform(0, 5), Type: scenario.UplinkDown,
		Substation: d.model.Substations[d.model.Switches[breaker].Substation].ID,
		Direction:  seeded.DrawElement(d, scenario.DirectionBoth, scenario.DirectionBoth, scenario.DirectionUp),
	}
	faultDelayS := d.drawUniform(4, 16)
	if d.DrawBool(0.5) {
		e.ForS = faultDelayS + d.DrawLogUniform(0.1, 20)
	}
	d.addEvent(e)
	d.addFault(e.AtS+faultDelayS, segment)
}

func (d *drawer) drawLateDatagrams() {
	for range d.drawCount(4) {
		e := d.placeControllerEvent(seeded.DrawElement(d, scenario.RadioDelay, scenario.RadioReplay))
		e.DelayS = seeded.DrawElement(d, d.drawUniform(0.3, 2.2), d.DrawLogUniform(1, 20))
		if e.Type == scenario.RadioDelay {
			e.Direction = seeded.DrawElement(d, uplinkDirections...)
		}
		d.addEvent(e)
	}
}

func (d *drawer) drawControllerFailures() {
	for range d.drawCount(4) {
		e := d.placeControllerEvent(seeded.DrawElement(d, scenario.ControllerKill, scenario.ControllerKill, scenario.ControllerPause))
		if e.Type == scenario.ControllerKill {
			e.Disk = seeded.DrawElement(d, scenario.DiskKept, scenario.DiskTorn, scenario.DiskTorn, scenario.DiskEmpty, scenario.DiskOld, scenario.DiskCorrupt)
		}
		d.addFailure(e)
	}
}

// drawClockSkew keeps every clock within half of the assumed bound on the difference between two.
func (d *drawer) drawClockSkew() {
	const limitPPM = fieldlink.MaxDriftPPM / 2
	for range d.drawCount(4) {
		e := d.placeSwitchEvent(scenario.ClockSkew, 8)
		if d.DrawBool(0.5) {
			e.Switches, e.Replicas = nil, d.drawReplicas(d.drawCount(2))
			e.JumpS = seeded.DrawElement(d, 0.0, -1, 1) * float64(int(d.DrawLogUniform(1, 100_000)))
		}
		e.DriftPPM = seeded.DrawElement(d, -limitPPM, limitPPM, d.drawUniform(-limitPPM, limitPPM))
		if d.DrawBool(0.5) {
			e.AtS, e.After, e.ForS = 0, nil, 0
		}
		d.addEvent(e)
	}
}
