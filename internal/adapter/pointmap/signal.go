package pointmap

import (
	"math"

	"fenmark.example/fenmark/internal/dnp3/application"
)

// State is the value of a signal.
type State uint8

// The states. Undetermined covers contacts between positions, a voltage between
// its thresholds, phases that disagree, and bad quality.
const (
	Undetermined State = iota
	Off
	On
)

func (s State) String() string { return [...]string{"undetermined", "off", "on"}[s] }

// Signal is one quantity of a device, with a point for each phase or pole.
type Signal struct {
	Points     []application.Point
	IsInverted bool
	// Scale multiplies an analog point's number. The thresholds apply to the product.
	Scale, OnAbove, OffBelow float64
}

// GetMagnitude returns an analog point's scaled value.
func (s Signal) GetMagnitude(value application.Value) float64 {
	return math.Abs(value.Number * s.Scale)
}

// ClassifyValue returns the state that one of the signal's points shows.
func (s Signal) ClassifyValue(value application.Value) State {
	isOn, isOff := value.Number == 1, value.Number == 0
	switch value.Kind {
	case application.DoubleBit:
		isOn, isOff = value.Number == application.DoubleBitOn, value.Number == application.DoubleBitOff
	case application.Analog:
		isOn, isOff = s.GetMagnitude(value) >= s.OnAbove, s.GetMagnitude(value) < s.OffBelow
	}
	switch {
	case isOn == isOff || value.ListDefects() != nil:
		return Undetermined
	case isOn != s.IsInverted:
		return On
	}
	return Off
}

// Values holds the latest value of each mapped point.
type Values map[application.Point]application.Value

// GetCommonState returns the state on which all the points of a signal agree.
func (m *Map) GetCommonState(name SignalName, values Values) State {
	common := Undetermined
	for index, point := range m.Signals[name].Points {
		state := m.Signals[name].ClassifyValue(values[point])
		if index > 0 && state != common {
			return Undetermined
		}
		common = state
	}
	return common
}

// MayBeOn reports whether any point of a signal is not off. It is false for a signal that is not mapped.
func (m *Map) MayBeOn(name SignalName, values Values) bool {
	return m.HasSignal(name) && m.GetCommonState(name, values) != Off
}

// GetPosition returns On for closed contacts, and Off for open ones.
func (m *Map) GetPosition(values Values) State {
	closed, open := m.GetCommonState(Closed, values), m.GetCommonState(Open, values)
	if m.HasSignal(Open) && (open == Undetermined || open == closed) {
		return Undetermined
	}
	return closed
}

// GetCurrentA returns the current of the most loaded phase.
func (m *Map) GetCurrentA(values Values) (highest float64) {
	for _, point := range m.Signals[Current].Points {
		highest = max(highest, m.Signals[Current].GetMagnitude(values[point]))
	}
	return highest
}
