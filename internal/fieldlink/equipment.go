package fieldlink

import (
	"time"

	"fenmark.example/fenmark/internal/switchio"
)

// StartEvidenceTimeout is how long after a loss of voltage a switch with a start interlock
// waits for its peers' evidence. After that its grant does not open it.
const StartEvidenceTimeout = 3 * time.Second

// StartRenewalTimeout is how long after a lockout such a switch waits for the answer of a leader that it has asked.
const StartRenewalTimeout = 1200 * time.Millisecond

// Equipment is the state of a switch's reclosing, battery and interlock, and its device's limitations.
type Equipment struct {
	// These fields are those of switchio.Reading.
	Reclose                   switchio.RecloseState
	RecloseBlocked, OnBattery bool
	BatteryEmptyAt            time.Duration
	Limitations               switchio.Limitations
	// MayStartOpen means that the switch has a start interlock, and that its grant may yet open it in this outage.
	MayStartOpen bool
}

// SampleEquipment returns the Equipment of reading.
func SampleEquipment(reading *switchio.Reading, mayStartOpen bool) Equipment {
	emptyAt := FromMilliseconds(ToMilliseconds(reading.BatteryEmptyAt))
	return Equipment{
		reading.Reclose, reading.RecloseBlocked, reading.OnBattery, emptyAt, reading.Limitations, mayStartOpen,
	}
}

const recloseBits, equipmentFlagBits = 2, 3

// packFields returns 0 only for the zero value.
func (e Equipment) packFields() uint64 {
	flags := packBits(e.RecloseBlocked, e.OnBattery, e.MayStartOpen)
	packed := ToMilliseconds(e.BatteryEmptyAt)<<switchio.LimitationBits | uint64(e.Limitations)
	return (packed<<equipmentFlagBits|flags)<<recloseBits | uint64(e.Reclose)
}

func (d *decoder) readEquipment() (e Equipment) {
	packed := d.readUvarint()
	e.Reclose = switchio.RecloseState(d.checkLimit(packed%(1<<recloseBits), uint64(switchio.RecloseLockedOut)))
	packed = unpackBits(packed>>recloseBits, &e.RecloseBlocked, &e.OnBattery, &e.MayStartOpen)
	e.Limitations = switchio.Limitations(packed % (1 << switchio.LimitationBits))
	e.BatteryEmptyAt = FromMilliseconds(packed >> switchio.LimitationBits)
	return e
}
