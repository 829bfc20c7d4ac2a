package driver

import (
	"cmp"
	"container/heap"
	"time"
)

type timer struct {
	due      time.Duration
	sequence uint64
	run      func()
}

// timerQueue is a heap of timers. Timers with equal due times run in the order of their creation.
type timerQueue struct {
	timers       []timer
	nextSequence uint64
}

func (q *timerQueue) Len() int      { return len(q.timers) }
func (q *timerQueue) Swap(i, j int) { q.timers[i], q.timers[j] = q.timers[j], q.timers[i] }
func (q *timerQueue) Push(t any)    { q.timers = append(q.timers, t.(timer)) }

func (q *timerQueue) Less(i, j int) bool {
	a, b := &q.timers[i], &q.timers[j]
	return cmp.Or(cmp.Compare(a.due, b.due), cmp.Compare(a.sequence, b.sequence)) < 0
}

func (q *timerQueue) Pop() any {
	last := q.timers[len(q.timers)-1]
	q.timers = q.timers[:len(q.timers)-1]
	return last
}

func (d *Driver) setTimer(due time.Duration, run func()) {
	d.timers.nextSequence++
	heap.Push(&d.timers, timer{due, d.timers.nextSequence, run})
}
