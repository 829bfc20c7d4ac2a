// Package schedule provides the deterministic timer queue of the simulator's
// state machines.
package schedule

import (
	"math"
	"time"
)

// Never is the deadline of an empty queue.
const Never = time.Duration(math.MaxInt64)

// minWheelEntries is the length from which a queue uses its wheel.
const minWheelEntries = 128

// Queue orders values by time, and values with equal times by insertion. The
// zero value is an empty queue.
type Queue[T any] struct {
	// heap holds the entries that wheel does not accept, and all those of a short queue.
	heap     heap[T]
	wheel    wheel[T]
	sequence uint64
}

// priority is the position of an entry in a queue's order.
type priority struct {
	at       time.Duration
	sequence uint64
}

func (p priority) isBefore(other priority) bool {
	return p.at < other.at || p.at == other.at && p.sequence < other.sequence
}

type entry[T any] struct {
	priority
	value T
}

// Push adds a value that is due at the given time.
func (q *Queue[T]) Push(at time.Duration, value T) {
	q.sequence++
	added := entry[T]{priority{at, q.sequence}, value}
	if len(q.heap)+q.wheel.entryCount < minWheelEntries || !q.wheel.pushEntry(&added, q.NextDeadline()) {
		q.heap.pushEntry(&added)
	}
}

// NextDeadline returns the time of the first value, or Never.
func (q *Queue[T]) NextDeadline() time.Duration {
	deadline := Never
	if len(q.heap) > 0 {
		deadline = q.heap[0].at
	}
	if q.wheel.entryCount > 0 {
		deadline = min(deadline, q.wheel.sorted[q.wheel.head].at)
	}
	return deadline
}

// PopDue removes and returns the first value, if it is due at or before now.
func (q *Queue[T]) PopDue(now time.Duration) (value T, ok bool) {
	if first := q.wheel.peekEntry(0); first != nil && (len(q.heap) == 0 || first.isBefore(q.heap[0].priority)) {
		if first.at <= now {
			return q.wheel.popValue(), true
		}
	} else if len(q.heap) > 0 && q.heap[0].at <= now {
		return q.heap.popValue(), true
	}
	return value, false
}

// PredictValue returns the value that PopDue is likely to return after skipCount
// others, for prefetching. It returns nil in a short queue, and may for a skipCount
// above MaxSkipCount. The pointer is valid until the queue changes.
func (q *Queue[T]) PredictValue(skipCount int) *T {
	if predicted := q.wheel.peekEntry(skipCount); predicted != nil {
		return &predicted.value
	}
	return nil
}
