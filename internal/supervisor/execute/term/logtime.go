package term

import (
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/telemetry"
)

// Log time stops while there is no leader. The cabinet clocks do not, so a later leader catches up by them.
// Running ahead would end a cold load early, and prove orders that do not hold. So every entry that holds a
// log time renews the anchor, and log time gains only what both a cabinet and the wall clock have measured since.

// minLogTimeJump is the smallest gain that is worth voiding the stamps sent before it.
const minLogTimeJump = 500 * time.Millisecond

// StampLogTime returns the present log time, for use in a record.
func (t *Term) StampLogTime() time.Duration {
	t.Draft.PutTimeAnchor(func() []*statepb.ClockReading { return t.readClocks(t.Contacts.ChooseWitnesses()) })
	return t.Draft.LogTime(t.Now)
}

// readClocks returns upper bounds on the present times of those cabinets of switches that have one.
func (t *Term) readClocks(switches []grid.SwitchIndex) (clocks []*statepb.ClockReading) {
	for _, sw := range switches {
		if link := t.Links.Link(sw); t.isAgeBounded(link) {
			reading := link.Status.Time + telemetry.Lengthen(t.Now-link.SampledAfter) + time.Millisecond
			clocks = append(clocks, &statepb.ClockReading{
				Address: uint32(t.Model.GetAddress(sw)), Cabinet: link.Status.Cabinet, TimeMs: RoundUpMS(reading),
			})
		}
	}
	return clocks
}

// proveLogTime returns the log time of anchor plus the time that has provably passed since, or 0 if none of its clocks
// is heard.
func (t *Term) proveLogTime(anchor *statepb.TimeAnchor) (proved time.Duration) {
	for _, clock := range anchor.GetClocks() {
		if link := t.findClockLink(clock); link != nil {
			wallElapsed := time.Duration(t.Draft.WallMS()-anchor.WallMs) * time.Millisecond
			elapsed := min(link.GetClockBound(t.Now)-FromMS(clock.TimeMs), wallElapsed)
			proved = max(proved, FromMS(anchor.LogTimeMs)+telemetry.Shorten(max(0, elapsed)))
		}
	}
	return proved
}

// catchUpLogTime adds to log time whatever it has provably missed since its anchor.
func (t *Term) catchUpLogTime() {
	if proved := t.proveLogTime(t.Draft.TimeAnchor()); proved > t.Draft.LogTime(t.Now)+minLogTimeJump {
		t.Draft.AdvanceLogTime(proved)
		t.steadySince = t.Now
	}
}

// SkipLocalTime keeps log time from following a jump of the local clock.
func (t *Term) SkipLocalTime(jump time.Duration) {
	t.Draft.SkipLocalTime(jump)
	t.Now += jump
	t.steadySince = t.Now
}

// ToLocalTime returns the local time at which log time reaches logTimeMS.
func (t *Term) ToLocalTime(logTimeMS uint64) time.Duration {
	return t.Now + FromMS(logTimeMS) - t.Draft.LogTime(t.Now)
}

// BoundLocalTime returns a local time before the moment that a record holds as logTimeMS. It returns state.Never if log
// time may have stood still since then.
func (t *Term) BoundLocalTime(logTimeMS uint64) time.Duration {
	if at := t.ToLocalTime(logTimeMS) - time.Millisecond; at > t.steadySince && logTimeMS != 0 {
		return at
	}
	return state.Never
}

// RoundUpMS converts a time for a record.
func RoundUpMS(at time.Duration) uint64 { return uint64((at + time.Millisecond - 1).Milliseconds()) }

// FromMS converts a record's time.
func FromMS(milliseconds uint64) time.Duration { return fieldlink.FromMilliseconds(milliseconds) }
