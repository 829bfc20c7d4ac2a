package plant

import (
	"cmp"
	"math/rand/v2"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/switchio"
)

// startEventLog makes the state in r event 0, with random loss counts, and draws a cabinet id if r has none.
func startEventLog(r *switchio.Reading, seed uint64, index grid.SwitchIndex) {
	random := rand.NewPCG(seed, 0x6361_6269<<32|uint64(index))
	r.Cabinet = cmp.Or(r.Cabinet, uint32(random.Uint64()), 1)
	r.Event = switchio.Event{Closed: r.Closed, Cause: r.Cause}
	for side, terminal := range r.Terminals {
		r.Event.Live[side], r.Event.LossCounts[side] = terminal.Live, uint32(random.Uint64())
	}
}

// recordEvent adds the event, if any, of a change that the switch's reading already shows.
func (s *Switches) recordEvent(now time.Duration, c change) {
	h := c.hosted
	r, previous := &h.Reading, h.Reading.Event
	event := switchio.Event{
		Sequence: previous.Sequence + 1, Time: now, Closed: r.Closed, Cause: r.Cause, LossCounts: previous.LossCounts,
		HasSag:     r.SagNumber != 0 && now-r.SagTime <= s.settings.SenseTime,
		TestFailed: c.quantities[quantityContacts] && c.sense.Outcome == switchio.OutcomeLineTestFailed,
	}
	for side, terminal := range r.Terminals {
		if event.Live[side] = terminal.Live; previous.Live[side] && !terminal.Live {
			event.LossCounts[side]++
		}
	}
	if c.quantities[quantityIndicators] {
		event.Passage = c.sense.Passage
	}
	hasMoved := event.Closed != previous.Closed
	if !hasMoved && event.Live == previous.Live && event.Passage == switchio.NoPassage && !event.TestFailed {
		return
	}
	if event.TestFailed || hasMoved && event.Cause == switchio.CauseCommand {
		event.Epoch = h.request.Epoch
	}
	if h.events == nil {
		h.events = []switchio.Event{previous}
	}
	r.Event, h.events = event, switchio.RetainEvent(h.events, event)
}

// Attach connects a controller that has just booted. It cancels a close that waits for supply, and replays the retained events.
func (s *Switches) Attach(index grid.SwitchIndex) {
	h := s.hosted[index]
	if h.isWaiting() {
		h.Reading.Outcome, h.Reading.Moving = switchio.OutcomeCancelled, false
	}
	for _, event := range h.events[:max(len(h.events)-1, 0)] {
		s.output.Readings = append(s.output.Readings, SwitchReading{index, switchio.Reading{Cabinet: h.Reading.Cabinet, Event: event, IsReplay: true}})
	}
	s.advanceReading(h)
}
