// Package adaptertest simulates a switch with no grid around it, behind any point map.
package adaptertest

import (
	"math"
	"time"

	"fenmark.example/fenmark/internal/adapter/pointmap"
	"fenmark.example/fenmark/internal/sim/dnp3device"
)

// MaxEventCount is the capacity of a Device's event buffer.
const MaxEventCount = dnp3device.MaxEventCount

// RelatchTime is the delay of a fault flag.
const RelatchTime = 10 * time.Millisecond

const never = time.Duration(math.MaxInt64)

// Operation is a control that a Device has carried out.
type Operation struct {
	Control pointmap.ControlName
	At      time.Duration
}

// Device is an outstation with a mechanism that checks nothing, and always completes its move.
type Device struct {
	*dnp3device.Device
	Operations []Operation
	IsStuck    bool
	// FaultFlag, unless empty, is the flag of a current that still flows. It rises again RelatchTime after a reset.
	FaultFlag pointmap.SignalName

	points *pointmap.Map
	// The contacts reach target at arrivalAt.
	target               pointmap.State
	arrivalAt, relatchAt time.Duration
}

// NewDevice returns an open switch with only its `from` side live, and 100 A in each phase.
func NewDevice(points *pointmap.Map) *Device {
	d := &Device{points: points, arrivalAt: never, relatchAt: never}
	d.Device = dnp3device.New(points, d.operateControl)
	d.SetSignal(0, pointmap.FromVoltage, pointmap.On)
	d.SetCurrent(0, 100)
	d.Restart()
	return d
}

func (d *Device) operateControl(now time.Duration, name pointmap.ControlName) {
	d.Operations = append(d.Operations, Operation{name, now})
	switch name {
	case pointmap.ResetFault:
		d.ResetFlags(now)
		d.relatchAt = now + RelatchTime
	case pointmap.BlockReclosing:
		d.SetSignal(now, pointmap.ReclosingBlocked, pointmap.On)
	case pointmap.UnblockReclosing:
		d.SetSignal(now, pointmap.ReclosingBlocked, pointmap.Off)
	case pointmap.OpenControl:
		d.SetSignal(now, pointmap.InSequence, pointmap.Off)
		d.startMove(now, pointmap.Off)
	case pointmap.CloseControl:
		d.startMove(now, pointmap.On)
	}
}

func (d *Device) startMove(now time.Duration, target pointmap.State) {
	if !d.IsStuck && d.GetState(pointmap.Closed) != target {
		d.target, d.arrivalAt = target, now+d.points.TravelTime/2
		d.SetPosition(now, pointmap.Undetermined)
	}
}

// IsMoving reports whether the mechanism runs.
func (d *Device) IsMoving() bool { return d.arrivalAt != never }

// Flush ends a move that is due, and returns the bytes to write.
func (d *Device) Flush(now time.Duration) []byte {
	if now >= d.arrivalAt {
		d.arrivalAt = never
		d.SetPosition(now, d.target)
	}
	if now >= d.relatchAt {
		if d.relatchAt = never; d.FaultFlag != "" {
			d.SetSignal(now, d.FaultFlag, pointmap.On)
		}
	}
	return d.Outstation.Flush(now)
}
