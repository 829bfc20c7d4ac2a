// Package application encodes and parses the fragments and objects of DNP3's application layer
// (IEEE 1815): subset level 2, with double-bit inputs, floating point and timed events.
package application

import (
	"encoding/binary"
	"fmt"
)

// Function is the function code of a fragment.
type Function uint8

// The function codes.
const (
	Confirm             Function = 0
	Read                Function = 1
	Write               Function = 2
	Select              Function = 3
	Operate             Function = 4
	DirectOperate       Function = 5
	EnableUnsolicited   Function = 20
	DisableUnsolicited  Function = 21
	Response            Function = 129
	UnsolicitedResponse Function = 130
)

// Indications are the internal indications of a response, with IIN1 in the low byte.
type Indications uint16

// The internal indications.
const (
	EventsPending        Indications = 0x000e // of any class
	LocalControl         Indications = 0x0020
	DeviceTrouble        Indications = 0x0040
	DeviceRestart        Indications = 0x0080
	FunctionNotSupported Indications = 0x0100
	ObjectUnknown        Indications = 0x0200
	ParameterError       Indications = 0x0400
	EventOverflow        Indications = 0x0800
	ConfigurationCorrupt Indications = 0x2000
	RequestErrors                    = FunctionNotSupported | ObjectUnknown | ParameterError
)

// The bits of a fragment's control byte.
const (
	bitFirst        = 0x80
	bitFinal        = 0x40
	bitNeedsConfirm = 0x20
	bitUnsolicited  = 0x10
	sequenceMask    = 0x0f
)

// Sequence is the 4-bit sequence number of a fragment.
type Sequence uint8

// Next returns the sequence number that follows s.
func (s Sequence) Next() Sequence { return (s + 1) & sequenceMask }

// Fragment is one request, response or confirmation.
type Fragment struct {
	IsFirst, IsFinal, NeedsConfirm, IsUnsolicited bool
	Sequence                                      Sequence
	Function                                      Function
	// Indications are present only in a response.
	Indications Indications
	Objects     []byte
}

func (f *Fragment) isResponse() bool { return f.Function >= Response }

func selectBit(bit byte, isSet bool) byte {
	if isSet {
		return bit
	}
	return 0
}

// Encode returns the bytes of the fragment.
func (f Fragment) Encode() []byte {
	control := selectBit(bitFirst, f.IsFirst) | selectBit(bitFinal, f.IsFinal) |
		selectBit(bitNeedsConfirm, f.NeedsConfirm) | selectBit(bitUnsolicited, f.IsUnsolicited)
	data := []byte{control | byte(f.Sequence), byte(f.Function)}
	if f.isResponse() {
		data = binary.LittleEndian.AppendUint16(data, uint16(f.Indications))
	}
	return append(data, f.Objects...)
}

// ParseFragment parses the header of a fragment. Its Objects alias data.
func ParseFragment(data []byte) (Fragment, error) {
	r := reader{data: data}
	control := byte(r.readUint(1))
	f := Fragment{
		IsFirst: control&bitFirst != 0, IsFinal: control&bitFinal != 0,
		NeedsConfirm: control&bitNeedsConfirm != 0, IsUnsolicited: control&bitUnsolicited != 0,
		Sequence: Sequence(control & sequenceMask), Function: Function(r.readUint(1)),
	}
	if f.isResponse() {
		f.Indications = Indications(r.readUint(2))
	}
	if r.isTruncated {
		return Fragment{}, fmt.Errorf("fragment of %d bytes ends within its header", len(data))
	}
	f.Objects = r.data
	return f, nil
}

// reader consumes little-endian fields. Past the end of data it sets isTruncated.
type reader struct {
	data        []byte
	isTruncated bool
}

func (r *reader) readBytes(size int) []byte {
	if size > len(r.data) {
		r.data, r.isTruncated = nil, true
		return nil
	}
	field := r.data[:size]
	r.data = r.data[size:]
	return field
}

func (r *reader) readUint(size int) uint64 {
	var field [8]byte
	copy(field[:], r.readBytes(size))
	return binary.LittleEndian.Uint64(field[:])
}

func appendUint(data []byte, value uint64, size int) []byte {
	return binary.LittleEndian.AppendUint64(data, value)[:len(data)+size]
}
