package pointmap

import (
	"fmt"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/dnp3/application"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/switchio"
	"fenmark.example/fenmark/internal/util/input"
)

// HasSignal reports whether a signal is mapped.
func (m *Map) HasSignal(name SignalName) bool {
	_, isMapped := m.Signals[name]
	return isMapped
}

// HasControl reports whether a control is mapped.
func (m *Map) HasControl(name ControlName) bool {
	_, isMapped := m.Controls[name]
	return isMapped
}

// HasBothVoltages reports whether the voltage of each terminal is mapped.
func (m *Map) HasBothVoltages() bool { return m.HasSignal(FromVoltage) && m.HasSignal(ToVoltage) }

// GetVoltage returns the state of FromVoltage or ToVoltage. An unmapped one is known only through closed contacts.
func (m *Map) GetVoltage(name SignalName, values Values) State {
	switch {
	case m.HasSignal(name):
		return m.GetCommonState(name, values)
	case m.GetPosition(values) != On:
		return Undetermined
	case name == FromVoltage:
		return m.GetCommonState(ToVoltage, values)
	}
	return m.GetCommonState(FromVoltage, values)
}

func (m *Map) checkCompleteness(problems *input.Error) {
	for _, name := range []SignalName{Closed, Current} {
		if !m.HasSignal(name) {
			problems.Addf("inputs: required signal %q is missing", name)
		}
	}
	if !m.HasSignal(FromVoltage) && !m.HasSignal(ToVoltage) {
		problems.Addf("inputs: expected %q, %q or both", FromVoltage, ToVoltage)
	}
	if m.HasSignal(FaultForward) != m.HasSignal(FaultReverse) || m.HasSignal(Fault) && m.HasSignal(FaultForward) {
		problems.Addf("inputs: expected either %q alone, or both %q and %q", Fault, FaultForward, FaultReverse)
	}
	m.checkSharedPoints(problems)
	if len(m.Controls) > 0 && (m.SelectTimeout == 0 || m.TravelTime == 0) {
		problems.Addf("controls need select_timeout_ms, as set in the device, and travel_ms")
	}
	for index, first := range controlNames {
		for _, second := range controlNames[:index] {
			a, b := m.Controls[first], m.Controls[second]
			if a.Code != 0 && a.Code == b.Code && a.Index == b.Index {
				problems.Addf("controls: %q and %q have the same code and the index %d", second, first, a.Index)
			}
		}
	}
	if m.Controls[OpenControl].Code == application.PulseClose ||
		m.Controls[CloseControl].Code == application.PulseTrip {
		problems.Addf("controls: \"open\" has the code \"close\", or \"close\" has the code \"trip\"")
	}
}

// checkSharedPoints refuses one point for two quantities that can differ. A fault flag may also serve as
// `tripped`.
func (m *Map) checkSharedPoints(problems *input.Error) {
	names := []SignalName{
		Closed,
		Open,
		FromVoltage,
		ToVoltage,
		Fault,
		FaultForward,
		FaultReverse,
		Current,
		InSequence,
		Lockout,
		ReclosingBlocked,
	}
	users := map[application.Point]SignalName{}
	for _, name := range names {
		for _, point := range m.Signals[name].Points {
			if user, isUsed := users[point]; isUsed {
				problems.Addf("inputs: %q and %q both use %v", user, name, point)
			}
			users[point] = name
		}
	}
}

// ListControlGaps names what the map lacks for moving the switch. With any gap, the device is monitored only.
func (m *Map) ListControlGaps() (gaps []string) {
	signals, controls := []SignalName{FromVoltage, ToVoltage, Local}, []ControlName{OpenControl, CloseControl}
	if !slices.ContainsFunc(m.Signals[Closed].Points, func(p application.Point) bool {
		return p.Kind == application.DoubleBit
	}) {
		signals = append(signals, Open)
	}
	if m.isReclosing() {
		signals = append(signals, InSequence, Lockout, ReclosingBlocked)
		controls = append(controls, BlockReclosing, UnblockReclosing)
	}
	for _, name := range signals {
		if !m.HasSignal(name) {
			gaps = append(gaps, fmt.Sprintf("input %q", name))
		}
	}
	for _, name := range controls {
		if !m.HasControl(name) {
			gaps = append(gaps, fmt.Sprintf("control %q", name))
		}
	}
	return gaps
}

func (m *Map) isReclosing() bool {
	return slices.ContainsFunc([]SignalName{InSequence, Lockout, ReclosingBlocked}, m.HasSignal) ||
		m.HasControl(BlockReclosing) || m.HasControl(UnblockReclosing)
}

// LacksSequenceInput reports that the device recloses, and that no point shows when it may.
func (m *Map) LacksSequenceInput() bool { return m.isReclosing() && !m.HasSignal(InSequence) }

func (m *Map) getIndicator() grid.Indicator {
	switch {
	case m.HasSignal(FaultForward):
		return grid.IndicatorDirectional
	case m.HasSignal(Fault):
		return grid.IndicatorUndirected
	}
	return grid.IndicatorNone
}

// GetLimitations returns what the controller reports of a device with this map.
func (m *Map) GetLimitations() switchio.Limitations {
	indicator := m.getIndicator()
	return switchio.CompletesMoves | switchio.LatchesFlags.If(indicator != grid.IndicatorNone) |
		switchio.LacksDirection.If(indicator != grid.IndicatorDirectional) |
		switchio.LacksIndicator.If(indicator == grid.IndicatorNone) |
		switchio.Trips.If(m.HasSignal(Tripped)) | switchio.Recloses.If(m.isReclosing())
}

// CheckModel returns an *input.Error with each capability on which the model and the map disagree.
func (m *Map) CheckModel(model *grid.Model) error {
	index := slices.IndexFunc(model.Switches, func(s grid.Switch) bool { return s.ID == m.Switch })
	if index < 0 {
		return input.Errorf(m.Path, "switch is %q, which the network does not have", m.Switch)
	}
	s, problems := &model.Switches[index], &input.Error{File: m.Path}
	require := func(isMet bool, format string, arguments ...any) {
		if !isMet {
			problems.Addf("switch %q: %s", m.Switch, fmt.Sprintf(format, arguments...))
		}
	}
	require(s.Remote, `the network has "remote": false`)
	require(!s.LineTest, `the network needs "line_test": false, since the adapter tests no line`)
	require(s.Interlock == grid.InterlockStart, `the network needs "interlock": "start", since no device aborts a move`)
	require(s.LatchedFlags, `the network needs "latched_flags": true, since a flag that is set shows no further passage`)
	require(s.Indicator == m.getIndicator(), "the network's indicator is %q, and the map's is %q",
		s.Indicator, m.getIndicator())
	require(s.HasReclosing() == m.isReclosing(), "only one of the network (reclose_s) and the map has reclosing")
	require((s.Kind != grid.Sectionalizer) == m.HasSignal(Tripped),
		"the network's kind is %q, and exactly the breakers and reclosers need the input %q", s.Kind, Tripped)
	if len(m.Controls) > 0 {
		// The supervisor waits close_ms for a close whose outcome it has not heard.
		require(s.CloseMS != nil && time.Duration(*s.CloseMS*float64(time.Millisecond)) >= m.TravelTime,
			"the network needs a close_ms of at least travel_ms, %d", m.TravelTime.Milliseconds())
	}
	return problems.Err()
}
