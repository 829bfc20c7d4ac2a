package fieldlink

import (
	"encoding/binary"
	"time"
)

// usualPayloadBytes holds any payload but one with a grant or with many events.
const usualPayloadBytes = 160

// FromMilliseconds converts a wire time. It saturates at about 35 years, so sums cannot overflow.
func FromMilliseconds(milliseconds uint64) time.Duration {
	return time.Duration(min(milliseconds, 1<<40)) * time.Millisecond
}

// ToMilliseconds truncates d to a wire time. A negative d gives 0.
func ToMilliseconds(d time.Duration) uint64 { return uint64(max(d, 0) / time.Millisecond) }

func appendUvarints(data []byte, values ...uint64) []byte {
	for _, value := range values {
		data = binary.AppendUvarint(data, value)
	}
	return data
}

func appendUint32s(data []byte, values ...uint32) []byte {
	for _, value := range values {
		data = binary.LittleEndian.AppendUint32(data, value)
	}
	return data
}

// packBits returns a number whose bit i is bits[i].
func packBits(bits ...bool) (packed uint64) {
	for i, isSet := range bits {
		if isSet {
			packed |= 1 << i
		}
	}
	return packed
}

// unpackBits is the inverse of packBits. It returns the higher bits.
func unpackBits(packed uint64, bits ...*bool) uint64 {
	for _, bit := range bits {
		*bit, packed = packed&1 != 0, packed>>1
	}
	return packed
}

// decoder reads the fields of a payload. Past the end it returns zeros, and finish fails.
type decoder struct {
	data      []byte
	isInvalid bool
}

func (d *decoder) readUvarint() uint64 {
	value, size := binary.Uvarint(d.data)
	if size <= 0 {
		d.isInvalid = true
		return 0
	}
	d.data = d.data[size:]
	return value
}

// readFixed reads a little-endian number of byteCount bytes, at most 4.
func (d *decoder) readFixed(byteCount int) (value uint32) {
	if len(d.data) < byteCount {
		d.isInvalid = true
		return 0
	}
	for i, b := range d.data[:byteCount] {
		value |= uint32(b) << (8 * i)
	}
	d.data = d.data[byteCount:]
	return value
}

func (d *decoder) readDuration() time.Duration { return FromMilliseconds(d.readUvarint()) }

// checkLimit returns value if it is at most limit, and otherwise invalidates the payload.
func (d *decoder) checkLimit(value, limit uint64) uint64 {
	if value > limit {
		d.isInvalid = true
		return 0
	}
	return value
}

// finish returns ErrMalformed unless the fields were valid and filled the payload exactly.
func (d *decoder) finish() error {
	if d.isInvalid || len(d.data) > 0 {
		return ErrMalformed
	}
	return nil
}

func (d *decoder) readVarint() int64 {
	zigzag := d.readUvarint()
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}
