// Package evidence judges, from the counters of a zone's boundary switches, whether a trip has shown a fault in it.
//
// A Tracker folds one cabinet's events into Counters. Zone.Assess judges the losses of voltage that no proof has
// settled. It is pure, and what the reports do not prove is never Clear.
package evidence

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/switchio"
)

// HistoryLength is how many losses Counters holds for each side. Two whole reclosing sequences fit.
const HistoryLength = 12

// Never is a time before every other. It is far enough from the limit of its type that a margin can be subtracted.
const Never = time.Duration(-1 << 61)

// MaxPassageCount is how many passages a Loss holds.
const MaxPassageCount = 6

// overlapWindowCount is the age, in group windows before a loss, of the oldest passage that a judgement counts.
const overlapWindowCount = 7

// Counters is what one cabinet has sensed. Its times are on that cabinet's clock.
type Counters struct {
	// Cabinet and FirstSequence identify the gap-free run of events that the counters cover.
	Cabinet       uint32
	FirstSequence uint64
	// Sides is indexed like switchio.Event.Live.
	Sides [2]Side
	// RecentPassages holds the latest MaxPassageCount passages.
	RecentPassages []Passage
}

// Side is the voltage history of one side of a switch.
type Side struct {
	IsLive bool
	// SuppliedAt is the start of the latest supply.
	SuppliedAt time.Duration
	// LossCount is the number of the last element of Losses, modulo 2^32.
	LossCount uint32
	// Losses is in order and never empty. Losses[0] stands for all that preceded its LostAt, and has no other field.
	Losses []Loss
}

// Loss is one loss of voltage, and the passages that came with it.
type Loss struct {
	// SuppliedAt and LostAt bound the supply that it ended.
	SuppliedAt, LostAt time.Duration
	// Passages holds, in order, the latest MaxPassageCount of those since the previous loss, and of those within
	// overlapWindowCount group windows before LostAt. It includes that of the loss's own trip.
	Passages []Passage
	// HasTripped means that the switch's own protection opened within one group window of LostAt.
	HasTripped bool
	// WasClosed means that the switch was sensed closed at LostAt, or within one group window before it.
	WasClosed bool
	// HasMoved means that a move of the contacts, with any cause, was sensed within one group window of LostAt.
	HasMoved bool
	// HasSag means that a sag was sensed at LostAt, or within the sensing time before it.
	HasSag bool
	// HasFalseFlag means that the indicator flagged a passage with no sag, within one group window before LostAt.
	HasFalseFlag bool
}

// ListRecentFlags returns the flags among l.Passages that are recent enough to belong to a trip which overlaps l's own.
func (l *Loss) ListRecentFlags(settings Settings) []Passage {
	return slices.DeleteFunc(slices.Clone(l.Passages), func(p Passage) bool {
		return p.Direction == switchio.NoPassage || l.LostAt-p.SensedAt > overlapWindowCount*settings.getWindow()
	})
}

// ListExpiringFlags returns the flags that are too old for ListRecentFlags by at most two group windows. The sensing of
// a passage and that of the loss each differ by one window between switches.
func (l *Loss) ListExpiringFlags(settings Settings) []Passage {
	return slices.DeleteFunc(slices.Clone(l.Passages), func(p Passage) bool {
		excess := l.LostAt - p.SensedAt - overlapWindowCount*settings.getWindow()
		return p.Direction == switchio.NoPassage || excess <= 0 || excess > 2*settings.getWindow()
	})
}

// Passage is a flag of the indicator, or a trip of the switch itself.
type Passage struct {
	SensedAt time.Duration
	// Direction is switchio.NoPassage for a trip.
	Direction switchio.Direction
}

// Tracker derives Counters from the events of one switch.
type Tracker struct {
	window   time.Duration
	counters Counters
	last     switchio.Event
	// closedAt and movedAt are the latest times at which the switch was sensed closed, and sensed to move.
	closedAt, movedAt time.Duration
	// falseFlagAt is the time of the latest flag with no sag.
	falseFlagAt time.Duration
}

// NewTracker returns the Tracker of a switch that senses each change at most senseTime late.
func NewTracker(senseTime time.Duration) *Tracker {
	return &Tracker{window: switchio.GetGroupWindow(senseTime)}
}

// GetCounters returns the counters after the latest event. Later events do not modify the result.
func (t *Tracker) GetCounters() Counters { return t.counters }

// AddEvent counts event, unless it is a repetition. A new cabinet or a gap in the sequence restarts the counters.
func (t *Tracker) AddEvent(cabinet uint32, event switchio.Event) {
	switch {
	case cabinet != t.counters.Cabinet || event.Sequence > t.last.Sequence+1:
		t.restartCounters(cabinet, event)
	case event.Sequence <= t.last.Sequence:
		return
	default:
		if t.last.Closed || event.Closed {
			t.closedAt = event.Time
		}
		if t.last.Closed != event.Closed {
			t.movedAt = event.Time
			t.updateRecentLosses(event.Time, func(loss *Loss) { loss.HasMoved = true })
		}
		t.countPassages(event)
		for side := range t.counters.Sides {
			t.countVoltageChange(&t.counters.Sides[side], event.Live[side], &event)
		}
	}
	t.last = event
}

func (t *Tracker) restartCounters(cabinet uint32, event switchio.Event) {
	*t = Tracker{window: t.window, closedAt: Never, falseFlagAt: Never, movedAt: event.Time}
	t.counters = Counters{Cabinet: cabinet, FirstSequence: event.Sequence}
	for side := range t.counters.Sides {
		t.counters.Sides[side] = Side{
			event.Live[side],
			event.Time,
			event.LossCounts[side],
			[]Loss{{LostAt: event.Time}},
		}
	}
}

func (t *Tracker) countPassages(event switchio.Event) {
	// A flag with no sag comes from a defective indicator.
	if event.Passage != switchio.NoPassage && event.HasSag {
		t.addPassage(Passage{event.Time, event.Passage})
	} else if event.Passage != switchio.NoPassage {
		t.falseFlagAt = event.Time
	}
	if !t.last.Closed || event.Closed || event.Cause != switchio.CauseProtection {
		return
	}
	t.addPassage(Passage{SensedAt: event.Time})
	t.updateRecentLosses(event.Time, func(loss *Loss) { loss.HasTripped = true })
}

func (t *Tracker) addPassage(p Passage) {
	recent := t.counters.RecentPassages
	t.counters.RecentPassages = append(slices.Clip(recent[max(len(recent)-MaxPassageCount+1, 0):]), p)
}

// updateRecentLosses applies update to a copy of each side's last loss, if that is at most one group window old.
func (t *Tracker) updateRecentLosses(now time.Duration, update func(*Loss)) {
	for index := range t.counters.Sides {
		side := &t.counters.Sides[index]
		if last := len(side.Losses) - 1; last > 0 && now-side.Losses[last].LostAt <= t.window {
			side.Losses = slices.Clone(side.Losses)
			update(&side.Losses[last])
		}
	}
}

func (t *Tracker) countVoltageChange(side *Side, isLive bool, event *switchio.Event) {
	now := event.Time
	if isLive == side.IsLive {
		return
	}
	if side.IsLive = isLive; isLive {
		side.SuppliedAt = now
		return
	}
	loss := Loss{
		SuppliedAt:   side.SuppliedAt,
		LostAt:       now,
		WasClosed:    now-t.closedAt <= t.window,
		HasMoved:     now-t.movedAt <= t.window,
		HasSag:       event.HasSag,
		HasFalseFlag: now-t.falseFlagAt <= t.window,
	}
	since := side.Losses[len(side.Losses)-1].LostAt
	if len(side.Losses) > 1 {
		since++ // A passage in the same reading as the previous loss came with that loss.
	}
	since = min(since, now-overlapWindowCount*t.window)
	for _, p := range t.counters.RecentPassages {
		if p.SensedAt >= since {
			loss.Passages = append(loss.Passages, p)
			loss.HasTripped = loss.HasTripped || p.Direction == switchio.NoPassage && now-p.SensedAt <= t.window
		}
	}
	side.LossCount, side.Losses = side.LossCount+1, append(slices.Clip(side.Losses), loss)
	if len(side.Losses) > HistoryLength {
		side.Losses = side.Losses[1:]
		side.Losses[0] = Loss{LostAt: side.Losses[0].LostAt}
	}
}
