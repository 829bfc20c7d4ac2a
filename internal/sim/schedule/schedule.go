// Package schedule provides the deterministic timer queue of the simulator's
// state machines.
package schedule

import (
	"math"
	"time"
)

// Never is the deadline of an empty queue.
const Never = time.Duration(math.MaxInt64)

// Queue orders values by time, and values with equal times by insertion. The
// zero value is an empty queue.
type Queue[T any] struct {
	heap     []entry[T]
	sequence uint64
}

type entry[T any] struct {
	at       time.Duration
	sequence uint64
	value    T
}

func (q *Queue[T]) isBefore(i, j int) bool {
	a, b := &q.heap[i], &q.heap[j]
	return a.at < b.at || a.at == b.at && a.sequence < b.sequence
}

// Push adds a value that is due at the given time.
func (q *Queue[T]) Push(at time.Duration, value T) {
	q.sequence++
	q.heap = append(q.heap, entry[T]{at, q.sequence, value})
	for child := len(q.heap) - 1; child > 0; {
		parent := (child - 1) / 2
		if !q.isBefore(child, parent) {
			break
		}
		q.heap[child], q.heap[parent] = q.heap[parent], q.heap[child]
		child = parent
	}
}

// NextDeadline returns the time of the first value, or Never.
func (q *Queue[T]) NextDeadline() time.Duration {
	if len(q.heap) == 0 {
		return Never
	}
	return q.heap[0].at
}

// PopDue removes and returns the first value, if it is due at or before now.
func (q *Queue[T]) PopDue(now time.Duration) (value T, ok bool) {
	if len(q.heap) == 0 || q.heap[0].at > now {
		return value, false
	}
	value = q.heap[0].value
	last := len(q.heap) - 1
	q.heap[0], q.heap[last] = q.heap[last], entry[T]{}
	q.heap = q.heap[:last]
	for parent := 0; ; {
		child := 2*parent + 1
		if child+1 < last && q.isBefore(child+1, child) {
			child++
		}
		if child >= last || !q.isBefore(child, parent) {
			return value, true
		}
		q.heap[child], q.heap[parent] = q.heap[parent], q.heap[child]
		parent = child
	}
}

// Peek returns the first value, or nil. It is valid until the queue changes.
func (q *Queue[T]) Peek() *T {
	if len(q.heap) == 0 {
		return nil
	}
	return &q.heap[0].value
}
