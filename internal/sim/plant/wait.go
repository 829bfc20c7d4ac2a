package plant

import (
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/switchio"
)

func getSupplySide(request *switchio.Request) grid.Side { return grid.Side(min(request.SupplySide, 1)) }

// isWaiting reports whether h.request is a close that waits for supply.
func (h *hostedSwitch) isWaiting() bool { return h.Reading.Outcome == switchio.OutcomeWaiting }

// resumeWait decides a waiting close again once the switch senses its supply, or closed contacts.
func (s *Switches) resumeWait(now time.Duration, h *hostedSwitch) {
	if sensed := &h.Reading.Event; h.isWaiting() && (sensed.Closed || sensed.Live[getSupplySide(&h.request)]) {
		s.startRequest(now, h, h.request)
	}
}

// expireWaits ends the waits whose deadline has come.
func (s *Switches) expireWaits(now time.Duration) {
	for h, ok := s.expiries.PopDue(now); ok; h, ok = s.expiries.PopDue(now) {
		if h.isWaiting() && h.request.Deadline <= now {
			s.endWait(h, switchio.OutcomeExpired)
		}
	}
}

func (s *Switches) endWait(h *hostedSwitch, outcome switchio.Outcome) {
	h.Reading.Outcome, h.Reading.Moving = outcome, false
	s.advanceReading(h)
}
