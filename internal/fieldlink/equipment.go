package fieldlink

import (
	"time"

	"fenmark.example/fenmark/internal/switchio"
)

// Equipment is the state of a switch's reclosing and battery. Its fields are those of switchio.Reading.
type Equipment struct {
	Reclose                   switchio.RecloseState
	RecloseBlocked, OnBattery bool
	BatteryEmptyAt            time.Duration
}

// SampleEquipment returns the Equipment of reading.
func SampleEquipment(reading *switchio.Reading) Equipment {
	emptyAt := FromMilliseconds(ToMilliseconds(reading.BatteryEmptyAt))
	return Equipment{reading.Reclose, reading.RecloseBlocked, reading.OnBattery, emptyAt}
}

const recloseBits = 2

// packFields returns 0 only for the zero value.
func (e Equipment) packFields() uint64 {
	return (ToMilliseconds(e.BatteryEmptyAt)<<2|packBits(e.RecloseBlocked, e.OnBattery))<<recloseBits | uint64(
		e.Reclose,
	)
}

func (d *decoder) readEquipment() (e Equipment) {
	packed := d.readUvarint()
	e.Reclose = switchio.RecloseState(d.checkLimit(packed%(1<<recloseBits), uint64(switchio.RecloseLockedOut)))
	e.BatteryEmptyAt = FromMilliseconds(unpackBits(packed>>recloseBits, &e.RecloseBlocked, &e.OnBattery))
	return e
}
