// Package adaptertest simulates the device behind any point map.
package adaptertest

import (
	"math"
	"time"

	"fenmark.example/fenmark/internal/adapter/pointmap"
	"fenmark.example/fenmark/internal/dnp3/application"
	"fenmark.example/fenmark/internal/dnp3/outstation"
)

// MaxEventCount is the capacity of a Device's event buffer.
const MaxEventCount = 40

const never = time.Duration(math.MaxInt64)

// Operation is a control that a Device has carried out.
type Operation struct {
	Control pointmap.ControlName
	At      time.Duration
}

// Device is an outstation with a mechanism that checks nothing, and always completes its move.
type Device struct {
	*outstation.Outstation
	Operations []Operation
	IsStuck    bool
	// OnChange, if set, is called when a signal changes.
	OnChange func(now time.Duration, name pointmap.SignalName, state pointmap.State)

	points *pointmap.Map
	values []application.Value
	states map[pointmap.SignalName]pointmap.State
	// The contacts reach target at arrivalAt.
	target    pointmap.State
	arrivalAt time.Duration
}

// NewDevice returns an open switch with only its `from` side live, and 100 A in each phase.
func NewDevice(points *pointmap.Map) *Device {
	d := &Device{points: points, arrivalAt: never, states: map[pointmap.SignalName]pointmap.State{}}
	for _, name := range pointmap.SignalNames {
		d.states[name] = pointmap.Off
		if name == pointmap.Open || name == pointmap.FromVoltage {
			d.states[name] = pointmap.On
		}
		d.values = append(d.values, d.encodeState(name, application.Online)...)
	}
	d.Restart()
	return d
}

// Restart discards the outstation's events and its selection.
func (d *Device) Restart() {
	d.Outstation = outstation.New(outstation.Config{
		Address:        d.points.OutstationAddress,
		MasterAddress:  d.points.MasterAddress,
		SelectTimeout:  d.points.SelectTimeout,
		ConfirmTimeout: time.Second,
		MaxEventCount:  MaxEventCount,
		HandleControl:  d.handleControl,
	}, d.values)
}

func (d *Device) encodeState(name pointmap.SignalName, quality application.Quality) (values []application.Value) {
	signal, state := d.points.Signals[name], d.states[name]
	for _, point := range signal.Points {
		value := application.Value{Point: point, Quality: application.Online}
		for _, value.Number = range []float64{0, 1, 2, signal.OnAbove * 1.2 / signal.Scale} {
			if signal.ClassifyValue(value) == state {
				break
			}
			value.Number = 0
		}
		if value.Quality = quality; name == pointmap.Current {
			value.Number = 100 / signal.Scale
		}
		values = append(values, value)
	}
	return values
}

// GetState returns a signal's true state.
func (d *Device) GetState(name pointmap.SignalName) pointmap.State { return d.states[name] }

// SetSignal changes a signal, with events.
func (d *Device) SetSignal(now time.Duration, name pointmap.SignalName, state pointmap.State) {
	if d.states[name] != state && d.OnChange != nil {
		d.OnChange(now, name, state)
	}
	d.states[name] = state
	d.SetQuality(now, name, application.Online)
}

// SetQuality changes the quality of a signal's points, with events.
func (d *Device) SetQuality(now time.Duration, name pointmap.SignalName, quality application.Quality) {
	for _, value := range d.encodeState(name, quality) {
		for index := range d.values {
			if d.values[index].Point == value.Point {
				d.values[index] = value
			}
		}
		value.IsEvent = true
		d.SetValue(now, value)
	}
}

// SetPosition moves the contacts at once. On is closed.
func (d *Device) SetPosition(now time.Duration, position pointmap.State) {
	d.SetSignal(now, pointmap.Closed, position)
	open := pointmap.Off
	if position == pointmap.Off {
		open = pointmap.On
	}
	d.SetSignal(now, pointmap.Open, open)
}

func (d *Device) handleControl(
	now time.Duration,
	control application.Control,
	isOperate bool,
) application.ControlStatus {
	for name, mapped := range d.points.Controls {
		if mapped.Index == control.Index && mapped.Code == control.Code {
			if isOperate {
				d.operateControl(now, name)
			}
			return application.StatusSuccess
		}
	}
	return application.StatusNotSupported
}

func (d *Device) operateControl(now time.Duration, name pointmap.ControlName) {
	d.Operations = append(d.Operations, Operation{name, now})
	switch name {
	case pointmap.ResetFault:
		for _, flag := range []pointmap.SignalName{
			pointmap.Fault, pointmap.FaultForward, pointmap.FaultReverse, pointmap.Tripped,
		} {
			d.SetSignal(now, flag, pointmap.Off)
		}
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
	if !d.IsStuck && d.states[pointmap.Closed] != target {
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
	return d.Outstation.Flush(now)
}
