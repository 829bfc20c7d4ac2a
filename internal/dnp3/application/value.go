package application

import "fmt"

// Kind is the type of a point.
type Kind uint8

// The kinds of point. Objects of any other kind are parsed and dropped.
const (
	kindIgnored Kind = iota
	Binary
	DoubleBit
	BinaryOutput
	Counter
	Analog
	// Indication is one bit of the internal indications, as a master writes it.
	Indication
)

var kindNames = [...]string{"ignored", "binary", "double_bit", "binary_output", "counter", "analog", "indication"}

func (k Kind) String() string { return kindNames[k] }

// Point names one point of an outstation.
type Point struct {
	Kind  Kind
	Index uint16
}

func (p Point) String() string { return fmt.Sprintf("%v %d", p.Kind, p.Index) }

// The states of a DoubleBit point.
const (
	DoubleBitIntermediate  = 0
	DoubleBitOff           = 1
	DoubleBitOn            = 2
	DoubleBitIndeterminate = 3
)

// Quality holds a value's flags, without the bits of its state.
type Quality uint8

// The quality flags that every kind shares.
const (
	Online            Quality = 0x01
	Restart           Quality = 0x02
	CommunicationLost Quality = 0x04
	RemoteForced      Quality = 0x08
	LocalForced       Quality = 0x10
)

// Value is the static value of a point, or one of its events.
type Value struct {
	Point
	// Number is 0 or 1 for a binary point.
	Number float64
	// Quality is Online for a variation with no flags.
	Quality Quality
	IsEvent bool
	// TimeMS is the outstation's clock, in milliseconds since 1970, if HasTime is set.
	TimeMS  uint64
	HasTime bool
}

// ListDefects names each flag that keeps v from being a true measurement.
func (v Value) ListDefects() (defects []string) {
	names := [...]string{"offline", "restart", "communication lost", "remote forced", "local forced", "", ""}
	switch v.Kind {
	case Binary, DoubleBit:
		names[5] = "chatter"
	case Analog:
		names[5], names[6] = "over range", "reference error"
	case Counter:
		names[6] = "discontinuity"
	}
	for bit, name := range names {
		if (v.Quality^Online)>>bit&1 != 0 && name != "" {
			defects = append(defects, name)
		}
	}
	return defects
}

// ControlCode is the operation of a Control.
type ControlCode uint8

// The control codes.
const (
	PulseOn    ControlCode = 0x01
	LatchOn    ControlCode = 0x03
	LatchOff   ControlCode = 0x04
	PulseClose ControlCode = 0x41
	PulseTrip  ControlCode = 0x81
)

// ControlStatus is an outstation's answer to a Control.
type ControlStatus uint8

// The control statuses.
const (
	StatusSuccess      ControlStatus = 0
	StatusTimeout      ControlStatus = 1
	StatusNoSelect     ControlStatus = 2
	StatusNotSupported ControlStatus = 4
	StatusLocal        ControlStatus = 7
)

// Control is a control relay output block (group 12, variation 1).
type Control struct {
	Index       uint16
	Code        ControlCode
	Count       uint8
	OnMS, OffMS uint32
	Status      ControlStatus
}
