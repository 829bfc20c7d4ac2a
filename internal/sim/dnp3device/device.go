// Package dnp3device simulates the DNP3 side of the device behind any point map. It has no mechanism.
package dnp3device

import (
	"time"

	"fenmark.example/fenmark/internal/adapter/pointmap"
	"fenmark.example/fenmark/internal/dnp3/application"
	"fenmark.example/fenmark/internal/dnp3/outstation"
)

// MaxEventCount is the capacity of a Device's event buffer.
const MaxEventCount = 40

// Device is an outstation whose points carry the signals of a map.
type Device struct {
	*outstation.Outstation
	// OnChange, if set, is called when a signal changes.
	OnChange func(now time.Duration, name pointmap.SignalName, state pointmap.State)

	points   *pointmap.Map
	operate  func(now time.Duration, name pointmap.ControlName)
	values   []application.Value
	states   map[pointmap.SignalName]pointmap.State
	currentA float64
}

// New returns an open switch with no voltage and no current. It calls operate for each control that it carries out.
func New(points *pointmap.Map, operate func(now time.Duration, name pointmap.ControlName)) *Device {
	d := &Device{points: points, operate: operate, states: map[pointmap.SignalName]pointmap.State{}}
	for _, name := range pointmap.SignalNames {
		if d.states[name] = pointmap.Off; name == pointmap.Open {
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
			value.Number = d.currentA / signal.Scale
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
		value.IsEvent = name != pointmap.Current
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

// SetCurrent sets the current of each phase, with no event.
func (d *Device) SetCurrent(now time.Duration, currentA float64) {
	d.currentA = currentA
	d.SetQuality(now, pointmap.Current, application.Online)
}

// ResetFlags clears the latched flags.
func (d *Device) ResetFlags(now time.Duration) {
	for _, flag := range []pointmap.SignalName{
		pointmap.Fault, pointmap.FaultForward, pointmap.FaultReverse, pointmap.Tripped,
	} {
		d.SetSignal(now, flag, pointmap.Off)
	}
}

func (d *Device) handleControl(
	now time.Duration,
	control application.Control,
	isOperate bool,
) application.ControlStatus {
	for name, mapped := range d.points.Controls {
		if mapped.Index == control.Index && mapped.Code == control.Code {
			if isOperate {
				d.operate(now, name)
			}
			return application.StatusSuccess
		}
	}
	return application.StatusNotSupported
}
