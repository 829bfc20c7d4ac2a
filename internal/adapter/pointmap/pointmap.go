// Package pointmap reads the file that says which DNP3 points of a device carry which signals and controls.
package pointmap

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"fenmark.example/fenmark/internal/dnp3/application"
	"fenmark.example/fenmark/internal/dnp3/link"
	"fenmark.example/fenmark/internal/switchio"
	"fenmark.example/fenmark/internal/util/input"
)

// Format identifies the file.
const Format = "fenmark-point-map/1"

const (
	maxSelectTimeoutMS = 1000
	maxTravelMS        = 120_000
	maxReportMS        = 1000
	maxClearingMS      = 60_000
)

const defaultClearingMS = float64(switchio.DefaultClearingTime / time.Millisecond)

// SignalName is a key of a map's inputs.
type SignalName string

// The signals.
const (
	Closed           SignalName = "closed"
	Open             SignalName = "open"
	FromVoltage      SignalName = "from_voltage"
	ToVoltage        SignalName = "to_voltage"
	Fault            SignalName = "fault"
	FaultForward     SignalName = "fault_forward"
	FaultReverse     SignalName = "fault_reverse"
	Tripped          SignalName = "tripped"
	Current          SignalName = "current"
	InSequence       SignalName = "in_sequence"
	Lockout          SignalName = "lockout"
	ReclosingBlocked SignalName = "reclosing_blocked"
	Local            SignalName = "local"
	HotLineTag       SignalName = "hot_line_tag"
	OnBattery        SignalName = "on_battery"
)

// EventSignals are those whose every change must arrive as a timed event.
var EventSignals = []SignalName{Closed, Open, FromVoltage, ToVoltage, Fault, FaultForward, FaultReverse, Tripped}

// SignalNames lists every signal.
var SignalNames = slices.Concat(EventSignals,
	[]SignalName{Current, InSequence, Lockout, ReclosingBlocked, Local, HotLineTag, OnBattery})

// ControlName is a key of a map's controls.
type ControlName string

// The controls.
const (
	OpenControl      ControlName = "open"
	CloseControl     ControlName = "close"
	ResetFault       ControlName = "reset_fault"
	BlockReclosing   ControlName = "block_reclosing"
	UnblockReclosing ControlName = "unblock_reclosing"
)

var controlNames = []ControlName{OpenControl, CloseControl, ResetFault, BlockReclosing, UnblockReclosing}

var kindsByName = map[string]application.Kind{
	"binary": application.Binary, "double_bit": application.DoubleBit,
	"binary_output": application.BinaryOutput, "analog": application.Analog,
}

var codesByName = map[string]application.ControlCode{
	"trip": application.PulseTrip, "close": application.PulseClose, "pulse": application.PulseOn,
	"latch_on": application.LatchOn, "latch_off": application.LatchOff,
}

type mapRecord struct {
	Format            string                   `json:"format" input:"required"`
	Switch            string                   `json:"switch" input:"required"`
	MasterAddress     uint16                   `json:"master_address" input:"required"`
	OutstationAddress uint16                   `json:"outstation_address" input:"required"`
	ReportMS          float64                  `json:"report_ms" input:"required,positive"`
	ClearingMS        float64                  `json:"clearing_ms" input:"positive"`
	SelectTimeoutMS   float64                  `json:"select_timeout_ms" input:"positive"`
	TravelMS          float64                  `json:"travel_ms" input:"positive"`
	Unsolicited       bool                     `json:"unsolicited"`
	RequestTimes      bool                     `json:"request_times"`
	Inputs            map[string]signalRecord  `json:"inputs" input:"required"`
	Controls          map[string]controlRecord `json:"controls"`
}

type signalRecord struct {
	Type     string   `json:"type" input:"required"`
	Indexes  []uint16 `json:"indexes" input:"required"`
	Inverted bool     `json:"inverted"`
	Scale    float64  `json:"scale" input:"positive"`
	OnAbove  float64  `json:"on_above" input:"positive"`
	OffBelow float64  `json:"off_below" input:"positive"`
}

type controlRecord struct {
	Index   uint16 `json:"index" input:"required"`
	Code    string `json:"code" input:"required"`
	PulseMS uint32 `json:"pulse_ms"`
}

// Map is a valid point map.
type Map struct {
	// Path is the file's, and Switch is the device's id in the network model.
	Path, Switch                     string
	MasterAddress, OutstationAddress uint16
	// ReportTime bounds the delay from a physical change until a poll returns it.
	ReportTime time.Duration
	// ClearingTime bounds the time for which a fault current passes the device, until protection clears it.
	ClearingTime time.Duration
	// SelectTimeout is the device's setting. TravelTime bounds the time from an operate until a move has ended.
	SelectTimeout, TravelTime time.Duration
	IsUnsolicited             bool
	Signals                   map[SignalName]Signal
	Controls                  map[ControlName]application.Control
	// RequestsTimes means that the device sends the time of an event only on request.
	RequestsTimes bool
}

// EncodeEventRead returns the headers of a read of all events.
func (m *Map) EncodeEventRead() []byte {
	var kinds []application.Kind
	for _, name := range EventSignals {
		if points := m.Signals[name].Points; m.RequestsTimes && len(points) > 0 && !slices.Contains(kinds, points[0].Kind) {
			kinds = append(kinds, points[0].Kind)
		}
	}
	return append(application.EncodeTimedEvents(kinds...), application.EncodeClasses(1, 2, 3)...)
}

// Load reads a point map. Its error is an *input.Error with every problem of the file.
func Load(path string) (*Map, error) {
	data, err := input.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return Parse(path, data)
}

// Parse is Load for a file's content.
func Parse(path string, data []byte) (*Map, error) {
	problems := &input.Error{File: path}
	var record mapRecord
	if !problems.DecodeJSON(data, &record) {
		return nil, problems
	}
	if record.Format != "" && input.NormalizeKeyword(record.Format) != Format {
		problems.Addf("format is %q, expected %q", record.Format, Format)
	}
	if master, outstation := record.MasterAddress, record.OutstationAddress; max(master, outstation) > link.MaxAddress {
		problems.Addf("master_address is %d and outstation_address is %d, expected at most %d",
			master, outstation, link.MaxAddress)
	}
	if record.RequestTimes && record.Unsolicited {
		problems.Addf("request_times and unsolicited are both true, but only a poll can request times")
	}
	convertTime := func(field string, milliseconds, limit float64) time.Duration {
		if milliseconds > limit {
			problems.Addf("%s is %g, expected at most %g", field, milliseconds, limit)
		}
		return time.Duration(math.Ceil(milliseconds * float64(time.Millisecond)))
	}
	m := &Map{
		Path: path, Switch: record.Switch, IsUnsolicited: record.Unsolicited, RequestsTimes: record.RequestTimes,
		MasterAddress: record.MasterAddress, OutstationAddress: record.OutstationAddress,
		ReportTime:    convertTime("report_ms", record.ReportMS, maxReportMS),
		ClearingTime:  convertTime("clearing_ms", cmp.Or(record.ClearingMS, defaultClearingMS), maxClearingMS),
		SelectTimeout: convertTime("select_timeout_ms", record.SelectTimeoutMS, maxSelectTimeoutMS),
		TravelTime:    convertTime("travel_ms", record.TravelMS, maxTravelMS),
		Signals:       convertEntries(problems, "inputs", record.Inputs, SignalNames, convertSignal),
		Controls:      convertEntries(problems, "controls", record.Controls, controlNames, convertControl),
	}
	m.checkCompleteness(problems)
	if err := problems.Err(); err != nil {
		return nil, err
	}
	return m, nil
}

func convertEntries[Name ~string, Record, Entry any](
	problems *input.Error, section string, records map[string]Record, names []Name,
	convert func(Name, Record) (Entry, error),
) map[Name]Entry {
	entries := map[Name]Entry{}
	for _, key := range slices.Sorted(maps.Keys(records)) {
		name := Name(input.NormalizeKeyword(key))
		entry, err := convert(name, records[key])
		switch _, isDuplicate := entries[name]; {
		case !slices.Contains(names, name):
			problems.Addf("%s: unknown name %.80q, expected one of %q", section, key, names)
		case isDuplicate:
			problems.Addf("%s: %q is given twice", section, name)
		case err != nil:
			problems.Addf("%s.%s: %v", section, name, err)
		}
		entries[name] = entry
	}
	return entries
}

func findKeyword[Value any](field, keyword string, values map[string]Value) (Value, error) {
	value, isKnown := values[input.NormalizeKeyword(keyword)]
	if !isKnown {
		known := strings.Join(slices.Sorted(maps.Keys(values)), ", ")
		return value, fmt.Errorf("%s is %.80q, expected one of: %s", field, keyword, known)
	}
	return value, nil
}

func convertSignal(name SignalName, record signalRecord) (Signal, error) {
	kind, err := findKeyword("type", record.Type, kindsByName)
	isAnalog, hasThreshold := kind == application.Analog, record.OnAbove != 0 || record.OffBelow != 0
	switch {
	case err != nil:
	case len(record.Indexes) == 0:
		err = fmt.Errorf("indexes is empty, expected the index of each %v point", kind)
	case name == Current && (!isAnalog || record.OffBelow != 0 || record.Inverted):
		err = fmt.Errorf("type is %q, expected \"analog\" with no off_below or inverted", record.Type)
	case name != Current && isAnalog && (record.OffBelow == 0 || record.OffBelow > record.OnAbove):
		err = fmt.Errorf("off_below is %g and on_above is %g, expected 0 < off_below <= on_above",
			record.OffBelow, record.OnAbove)
	case !isAnalog && (hasThreshold || record.Scale != 0):
		err = fmt.Errorf("scale, on_above and off_below need the type \"analog\", found %q", record.Type)
	}
	signal := Signal{
		IsInverted: record.Inverted, Scale: cmp.Or(record.Scale, 1), OnAbove: record.OnAbove, OffBelow: record.OffBelow,
	}
	for _, index := range record.Indexes {
		signal.Points = append(signal.Points, application.Point{Kind: kind, Index: index})
	}
	return signal, err
}

func convertControl(_ ControlName, record controlRecord) (application.Control, error) {
	code, err := findKeyword("code", record.Code, codesByName)
	return application.Control{Index: record.Index, Code: code, Count: 1, OnMS: record.PulseMS}, err
}
