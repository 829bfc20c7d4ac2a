package term

import "time"

type timer[K timerKey] struct {
	due      time.Duration
	sequence uint64
	key      K
}

func (t *timer[K]) precedes(other *timer[K]) bool {
	return t.due < other.due || t.due == other.due && t.sequence < other.sequence
}

// heapArity keeps the children of a node in two cache lines.
const heapArity = 4

// timerQueue is a priority queue. Most timers are pushed in the order in which they fire, and those take constant time.
type timerQueue[K timerKey] struct {
	// run is ascending from runStart on, and heap holds the timers that a later push has preceded.
	run, heap []timer[K]
	runStart  int
}

func (q *timerQueue[K]) pushTimer(added timer[K]) {
	for last := len(q.run) - 1; last >= q.runStart && added.precedes(&q.run[last]); last-- {
		q.pushToHeap(q.run[last])
		q.run = q.run[:last]
	}
	if q.runStart > 0 && q.runStart >= len(q.run)-q.runStart {
		q.run, q.runStart = q.run[:copy(q.run, q.run[q.runStart:])], 0
	}
	q.run = append(q.run, added)
}

func (q *timerQueue[K]) isRunFirst() bool {
	return q.runStart < len(q.run) && (len(q.heap) == 0 || q.run[q.runStart].precedes(&q.heap[0]))
}

// peekTimer returns the first timer, or nil. It is valid until the next change.
func (q *timerQueue[K]) peekTimer() *timer[K] {
	switch {
	case q.isRunFirst():
		return &q.run[q.runStart]
	case len(q.heap) > 0:
		return &q.heap[0]
	}
	return nil
}

// popTimer removes the first timer, which must exist.
func (q *timerQueue[K]) popTimer() timer[K] {
	if q.isRunFirst() {
		q.runStart++
		return q.run[q.runStart-1]
	}
	return q.popFromHeap()
}

func (q *timerQueue[K]) pushToHeap(added timer[K]) {
	index := len(q.heap)
	q.heap = append(q.heap, added)
	for ; index > 0 && added.precedes(&q.heap[(index-1)/heapArity]); index = (index - 1) / heapArity {
		q.heap[index] = q.heap[(index-1)/heapArity]
	}
	q.heap[index] = added
}

func (q *timerQueue[K]) popFromHeap() timer[K] {
	heap, count := q.heap, len(q.heap)-1
	first, moved, index := heap[0], heap[count], 0
	for start := 1; start < count; start = heapArity*index + 1 {
		least := start
		for child := start + 1; child < min(start+heapArity, count); child++ {
			if heap[child].precedes(&heap[least]) {
				least = child
			}
		}
		if !heap[least].precedes(&moved) {
			break
		}
		heap[index], index = heap[least], least
	}
	heap[index], q.heap = moved, heap[:count]
	return first
}
