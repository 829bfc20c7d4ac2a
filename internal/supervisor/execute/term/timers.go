package term

import (
	"math"
	"time"

	"fenmark.example/fenmark/internal/util/memory"
)

// NoDeadline is later than every event.
const NoDeadline = time.Duration(math.MaxInt64)

type timerKey interface{ ~int32 | ~uint64 }

// Timers keeps the earliest due time of each key. Ties fire in scheduling order.
type Timers[K timerKey] struct {
	queue timerQueue[K]
	due   map[K]time.Duration
	// denseDue, if not nil, replaces due. It holds each time less notDue.
	denseDue []time.Duration
	sequence uint64
}

// notDue is the due time of a key that has none.
const notDue = NoDeadline

// NewDenseTimers returns Timers for the keys below keyCount, which are faster than the zero value when many are in use.
func NewDenseTimers[K timerKey](tables *memory.Recycler, keyCount int) Timers[K] {
	return Timers[K]{denseDue: memory.MakeSlice[time.Duration](tables, keyCount)}
}

func (t *Timers[K]) getDue(key K) time.Duration {
	if t.denseDue != nil {
		return t.denseDue[key] + notDue
	}
	if due, exists := t.due[key]; exists {
		return due
	}
	return notDue
}

func (t *Timers[K]) setDue(key K, due time.Duration) {
	switch {
	case t.denseDue != nil:
		t.denseDue[key] = due - notDue
	case due == notDue:
		delete(t.due, key)
	case t.due == nil:
		t.due = map[K]time.Duration{key: due}
	default:
		t.due[key] = due
	}
}

// Schedule makes key due at a time, unless it is due earlier.
func (t *Timers[K]) Schedule(key K, due time.Duration) {
	if t.getDue(key) <= due {
		return
	}
	t.setDue(key, due)
	t.sequence++
	t.queue.pushTimer(timer[K]{due, t.sequence, key})
}

// Cancel removes key.
func (t *Timers[K]) Cancel(key K) { t.setDue(key, notDue) }

// IsScheduled reports that key has a timer.
func (t *Timers[K]) IsScheduled(key K) bool { return t.getDue(key) != notDue }

// GetDeadline returns the earliest due time, or NoDeadline.
func (t *Timers[K]) GetDeadline() time.Duration {
	for first := t.queue.peekTimer(); first != nil; first = t.queue.peekTimer() {
		if t.getDue(first.key) == first.due {
			return first.due
		}
		t.queue.popTimer()
	}
	return NoDeadline
}

// RunDue calls handle for each key that is due, for as long as hasBudget, if not nil, allows.
func (t *Timers[K]) RunDue(now time.Duration, hasBudget func() bool, handle func(K)) {
	for t.GetDeadline() <= now && (hasBudget == nil || hasBudget()) {
		key := t.queue.popTimer().key
		t.Cancel(key)
		handle(key)
	}
}
