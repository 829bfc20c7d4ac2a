package dnp3cabinet

import (
	"time"

	"fenmark.example/fenmark/internal/adapter/pointmap"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/plant"
	"fenmark.example/fenmark/internal/switchio"
)

// indicator sets a flag while the fault current flows, and not only at its trip.
type indicator struct {
	flow switchio.Direction
	// riseAt is when the flag of flow rises, or never.
	riseAt time.Duration
	// coveredUntil is the latest time at which the plant can report the passage of a current that has had its flag.
	coveredUntil time.Duration
}

// delayedBytes is a response on its way to the master.
type delayedBytes struct {
	arrivalAt time.Duration
	data      []byte
}

// getFlagDelay returns the time from the start of a fault current, or from a reset under it, until its flag.
func (s *Switch) getFlagDelay() time.Duration { return s.behavior.GetReportTime() / 2 }

// followFaultFlow takes the present direction of fault current.
func (s *Switch) followFaultFlow(now time.Duration, flow switchio.Direction) {
	i := &s.indicator
	if flow == i.flow {
		return
	}
	if i.coveredUntil == never {
		i.coveredUntil = now + s.behavior.GetReportTime()
	}
	if i.flow, i.riseAt = flow, never; flow != switchio.NoPassage {
		i.riseAt = now + s.getFlagDelay()
	}
}

func (s *Switch) resetFlags(now time.Duration) {
	if s.ResetFlags(now); s.behavior.Relatches && s.indicator.flow != switchio.NoPassage {
		s.indicator.riseAt = min(s.indicator.riseAt, now+s.getFlagDelay())
	}
}

// showPosition sets the position points from the plant's latest reading. A move by hand parts or makes the contacts
// at the start of its travel, and any other at the end.
func (s *Switch) showPosition(now time.Duration) {
	if s.isTravelling || s.handTravelEnd != never {
		s.SetPosition(now, pointmap.Undetermined)
	} else {
		s.SetPosition(now, convertState(s.plantEvent.Closed))
	}
}

// followTravel precedes showPosition. previous is the plant's event before reading.
func (s *Switch) followTravel(now time.Duration, reading *plant.SwitchReading, previous *switchio.Event) {
	r := &reading.Reading
	s.isTravelling = s.behavior.ShowsTravel && r.Moving && r.Event.Closed != s.lastMove.Close
	if r.Event.Closed != previous.Closed {
		if s.handTravelEnd = never; r.Event.Cause == switchio.CauseManual && s.behavior.HandTravelMS > 0 {
			s.handTravelEnd = now + scenario.Milliseconds(s.behavior.HandTravelMS)
		}
	}
}

// ResetStream discards what belongs to a stream that has ended.
func (s *Switch) ResetStream() {
	s.responses = nil
	s.Device.ResetStream()
}

// NextDeadline returns when Flush must next be called.
func (s *Switch) NextDeadline() time.Duration {
	deadline := min(s.Device.NextDeadline(), s.indicator.riseAt, s.handTravelEnd)
	if len(s.responses) > 0 {
		deadline = min(deadline, s.responses[0].arrivalAt)
	}
	return deadline
}

// Flush runs the timers that are due, and returns the bytes that reach the master now.
func (s *Switch) Flush(now time.Duration) (arrived []byte) {
	if i := &s.indicator; now >= i.riseAt {
		i.riseAt, i.coveredUntil = never, never
		s.SetSignal(now, flagsByPassage[i.flow], pointmap.On)
	}
	if now >= s.handTravelEnd {
		s.handTravelEnd = never
		s.showPosition(now)
	}
	if data := s.Device.Flush(now); len(data) > 0 {
		s.responses = append(s.responses, delayedBytes{now + scenario.Milliseconds(s.behavior.RoundTripMS), data})
	}
	for ; len(s.responses) > 0 && s.responses[0].arrivalAt <= now; s.responses = s.responses[1:] {
		arrived = append(arrived, s.responses[0].data...)
	}
	return arrived
}
