package application

import (
	"errors"
	"fmt"
	"math"
)

// The range codes, in the low 4 bits of a qualifier. The high 4 bits hold the size of an index prefix.
const (
	rangeBounds8  = 0
	rangeBounds16 = 1
	rangeAll      = 6
	rangeCount8   = 7
	rangeCount16  = 8
)

// ErrUnknownObject means that an object's size is unknown, so that nothing after it can be parsed.
var ErrUnknownObject = errors.New("unsupported object")

// Objects is the content of a fragment.
type Objects struct {
	// Types has an element for each object header.
	Types    []ObjectType
	Values   []Value
	Controls []Control
}

type header struct {
	ObjectType
	firstIndex, count, prefixSize int
	hasBounds                     bool
}

type parser struct {
	reader
	objects       Objects
	commonTimeMS  uint64
	hasCommonTime bool
}

// ParseObjects parses the objects of f. With an error it returns none.
func (f *Fragment) ParseObjects() (Objects, error) {
	p := parser{reader: reader{data: f.Objects}}
	hasOnlyHeaders := f.Function == Read || f.Function == EnableUnsolicited || f.Function == DisableUnsolicited
	for len(p.data) > 0 {
		h, err := p.readHeader()
		switch {
		case err != nil:
		case hasOnlyHeaders:
			p.readBytes(h.count * h.prefixSize)
		default:
			err = p.readObjects(h)
		}
		if p.isTruncated {
			err = errors.New("the fragment ends within the object")
		}
		if err != nil {
			return Objects{}, fmt.Errorf("group %d, variation %d: %w", h.Group, h.Variation, err)
		}
		p.objects.Types = append(p.objects.Types, h.ObjectType)
	}
	return p.objects, nil
}

func (p *parser) readHeader() (header, error) {
	h := header{ObjectType: ObjectType{uint8(p.readUint(1)), uint8(p.readUint(1))}}
	qualifier := int(p.readUint(1))
	h.prefixSize = qualifier >> 4
	switch code := qualifier & 0x0f; {
	case qualifier == rangeAll:
	case qualifier == rangeBounds8 || qualifier == rangeBounds16:
		size := 1 + code - rangeBounds8
		first, last := int(p.readUint(size)), int(p.readUint(size))
		if last < first {
			return h, fmt.Errorf("the range's last index %d is below its first index %d", last, first)
		}
		h.firstIndex, h.count, h.hasBounds = first, last-first+1, true
	case (code == rangeCount8 || code == rangeCount16) && h.prefixSize <= 2:
		h.count = int(p.readUint(1 + code - rangeCount8))
	default:
		return h, fmt.Errorf("unsupported qualifier %#02x", qualifier)
	}
	return h, nil
}

func (p *parser) readObjects(h header) error {
	l, isKnown := layouts[h.ObjectType]
	switch {
	case h.Group == groupOctetString || h.Group == groupOctetStringEvent:
		p.readBytes(h.count * (h.prefixSize + int(h.Variation)))
		return nil
	case !isKnown && h.ObjectType != ObjectType{groupControl, 1}:
		return ErrUnknownObject
	case l.packedBits > 0:
		return p.readPackedStates(h, l)
	case l.isEvent && h.count > 0 && h.prefixSize == 0 && !h.hasBounds:
		return errors.New("an event has no index")
	}
	for offset := 0; offset < h.count && !p.isTruncated; offset++ {
		index := uint16(h.firstIndex + offset)
		if h.prefixSize > 0 {
			index = uint16(p.readUint(h.prefixSize))
		}
		if h.Group == groupControl {
			p.objects.Controls = append(p.objects.Controls, Control{
				index, ControlCode(p.readUint(1)), uint8(p.readUint(1)), uint32(p.readUint(4)), uint32(p.readUint(4)),
				ControlStatus(p.readUint(1)),
			})
		} else if value := p.readValue(index, l); h.Group == groupCommonTime {
			p.commonTimeMS, p.hasCommonTime = value.TimeMS, value.HasTime
		} else if l.kind != kindIgnored {
			p.objects.Values = append(p.objects.Values, value)
		}
	}
	return nil
}

func (p *parser) readPackedStates(h header, l layout) error {
	if h.prefixSize > 0 {
		return errors.New("a packed state has an index prefix")
	}
	packed := p.readBytes((h.count*l.packedBits + 7) / 8)
	for offset := 0; offset < h.count && !p.isTruncated; offset++ {
		bit := offset * l.packedBits
		state := packed[bit/8] >> (bit % 8) & (1<<l.packedBits - 1)
		point := Point{l.kind, uint16(h.firstIndex + offset)}
		p.objects.Values = append(p.objects.Values, Value{Point: point, Number: float64(state), Quality: Online})
	}
	return nil
}

func (p *parser) readValue(index uint16, l layout) Value {
	value := Value{Point: Point{l.kind, index}, Quality: Online, IsEvent: l.isEvent}
	if l.hasFlags {
		flags, shift := p.readUint(1), getStateShift(l.kind)
		value.Quality, value.Number = Quality(flags&(1<<shift-1)), float64(flags>>shift)
	}
	switch bits := p.readUint(l.numberSize); {
	case l.numberSize == 0:
	case l.isFloat && l.numberSize == 4:
		value.Number = float64(math.Float32frombits(uint32(bits)))
	case l.isFloat:
		value.Number = math.Float64frombits(bits)
	case l.kind == Counter:
		value.Number = float64(bits)
	case l.numberSize == 2:
		value.Number = float64(int16(bits))
	default:
		value.Number = float64(int32(bits))
	}
	// A timed variation cannot omit its time, so 0 counts as none. Such events would otherwise pass for duplicates.
	value.TimeMS = p.readUint(l.timeSize)
	value.HasTime = value.TimeMS != 0
	if l.timeSize == relativeTimeSize {
		value.TimeMS, value.HasTime = value.TimeMS+p.commonTimeMS, p.hasCommonTime
	}
	return value
}
