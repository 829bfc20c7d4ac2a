package plant

import (
	"time"

	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/switchio"
)

// rechargeTime is how long a side must have supply to fill the battery.
const rechargeTime = 10 * time.Second

// Battery is the state of a cabinet's battery. It drains only while both sides are dead.
type Battery struct {
	IsDraining, IsEmpty bool
	// ChangedAt is when IsDraining last changed, and Remaining the charge at that time.
	ChangedAt, Remaining time.Duration
}

// getDeadline returns when the battery will be empty or, if it has supply, full.
func (b *Battery) getDeadline() time.Duration {
	if b.IsDraining {
		return b.ChangedAt + b.Remaining
	}
	return b.ChangedAt + rechargeTime
}

// updateBattery follows a change of the voltages of s.
func (t *transaction) updateBattery(s *regionSwitch) {
	b, isDead, now := &s.Battery, s.Live == [2]bool{}, max(t.time, 0)
	if s.layout.BatteryTime == 0 || b.IsDraining == isDead {
		return
	}
	if b.IsDraining {
		b.Remaining = max(b.getDeadline()-now, 0)
	}
	b.IsDraining, b.ChangedAt = isDead, now
	t.timers = append(t.timers, timer{b.getDeadline(), Operation{Kind: OperationBattery, Target: s.ref}})
}

// fireBatteryTimer empties or fills the battery of s, if that is due.
func (t *transaction) fireBatteryTimer(s *regionSwitch) {
	b := &s.Battery
	if t.time < b.getDeadline() {
		return
	}
	if !b.IsDraining {
		b.Remaining = s.layout.BatteryTime
	}
	if b.IsEmpty != b.IsDraining {
		b.IsEmpty = b.IsDraining
		t.addRecord(trace.Record{Type: trace.TypeBattery, Switch: s.layout.ID, Empty: b.IsEmpty})
	}
}

// followBattery stops or restarts the cabinet of h as its battery takes the state next. The runtime stops and
// starts the controller on the `battery` record. Until it has, that controller still gets true readings.
func (s *Switches) followBattery(now time.Duration, h *hostedSwitch, next Battery) {
	previous, r := h.actual.Battery, &h.Reading
	if next.IsDraining && !previous.IsDraining {
		h.batteryEmptyAt = now + next.Remaining
	}
	switch {
	case next.IsEmpty == previous.IsEmpty:
	case next.IsEmpty && r.Moving:
		h.isDecided, r.Moving, r.Outcome = true, false, switchio.OutcomeCancelled
	case !next.IsEmpty:
		s.restartEventLog(now, h)
		if h.isAttachDeferred {
			h.isAttachDeferred = false
			s.advanceReading(h)
		}
	}
}

// senseBattery follows each change of the sensed voltages.
func (h *hostedSwitch) senseBattery() {
	r := &h.Reading
	r.OnBattery, r.BatteryEmptyAt = h.HasBattery && r.Event.Live == [2]bool{}, 0
	if r.OnBattery {
		r.BatteryEmptyAt = h.batteryEmptyAt
	}
}
