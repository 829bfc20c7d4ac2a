package plant

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/switchio"
)

// startEventLog gives event 0 of r random loss counts, and draws a cabinet id if r has none.
func startEventLog(r *switchio.Reading, seed uint64, index grid.SwitchIndex) {
	random := rand.NewPCG(seed, 0x6361_6269<<32|uint64(index))
	r.Cabinet = cmp.Or(r.Cabinet, uint32(random.Uint64()), 1)
	r.Event.LossCounts = [2]uint32{uint32(random.Uint64()), uint32(random.Uint64())}
}

// recordEvent adds the event, if any, that a change amounts to.
func (s *Switches) recordEvent(now time.Duration, c change) {
	h, sense := c.hosted, c.sense
	r, previous := &h.Reading, h.Reading.Event
	event := switchio.Event{
		Sequence: previous.Sequence + 1, Time: now, Closed: previous.Closed, Cause: previous.Cause, Live: previous.Live, LossCounts: previous.LossCounts,
		HasSag:     r.SagCount != 0 && now-h.saggedAt <= s.settings.SenseTime,
		TestFailed: c.quantities[quantityContacts] && sense.Outcome == switchio.OutcomeLineTestFailed,
	}
	for side, q := range voltageQuantities {
		if c.quantities[q] {
			event.Live[side] = sense.State.Live[side]
		}
		if previous.Live[side] && !event.Live[side] {
			event.LossCounts[side]++
		}
	}
	if c.quantities[quantityIndicators] {
		event.Passage = sense.Passage
	}
	if c.quantities[quantityContacts] && sense.Moved != switchio.CauseNone {
		event.Closed, event.Cause = sense.State.Closed, sense.Moved
	}
	hasMoved := event.Closed != previous.Closed
	hasFailedRecloseTest := c.quantities[quantityContacts] && sense.HasFailedRecloseTest
	hasFailedTest := event.TestFailed || hasFailedRecloseTest
	if !hasMoved && event.Live == previous.Live && event.Passage == switchio.NoPassage && !hasFailedTest {
		return
	}
	if event.TestFailed || hasMoved && event.Cause == switchio.CauseCommand {
		event.Epoch = h.request.Epoch
	}
	event.TestFailed = hasFailedTest
	if h.Events == nil {
		h.Events = []switchio.Event{previous}
	}
	r.Event, h.Events = event, switchio.RetainEvent(h.Events, event)
}

// Attach connects a controller that has just booted. It cancels a close that waits for supply, and replays the retained events.
func (s *Switches) Attach(index grid.SwitchIndex) {
	h := s.hosted[index]
	if h.actual.Battery.IsEmpty {
		h.isAttachDeferred = true
		return
	}
	if h.isWaiting() {
		h.Reading.Outcome, h.Reading.Moving = switchio.OutcomeCancelled, false
	}
	for _, event := range h.Events[:max(len(h.Events)-1, 0)] {
		replay := switchio.Reading{Cabinet: h.Reading.Cabinet, Event: event, IsReplay: true}
		s.output.Readings = append(s.output.Readings, SwitchReading{Switch: index, Reading: replay})
	}
	s.advanceReading(h)
}

// ReplaceCabinet gives a switch new electronics, with no retained events. It does nothing, and returns false, unless the
// mechanism is idle, the sensors are settled, and the latest event has the given sequence and precedes idleSince.
func (p *Plant) ReplaceCabinet(now time.Duration, index grid.SwitchIndex, sequence uint64, idleSince time.Duration) bool {
	h := p.switches.hosted[index]
	r, last := &h.Reading, h.Reading.Event
	if r.Moving || slices.Max(h.sensedAt[:]) >= now || last.Sequence != sequence || last.Time > idleSince {
		return false
	}
	p.switches.restartEventLog(now, h)
	return true
}

// restartEventLog makes h a new cabinet, whose initial state is what it has sensed.
func (s *Switches) restartEventLog(now time.Duration, h *hostedSwitch) {
	r := &h.Reading
	r.Cabinet, r.Event, h.Events = 0, switchio.Event{Time: now, Closed: r.Event.Closed, Live: r.Event.Live}, nil
	startEventLog(r, s.settings.Seed+uint64(now), h.Index)
}
