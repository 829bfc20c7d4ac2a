package term

import (
	"container/heap"
	"math"
	"time"
)

// NoDeadline is later than every event.
const NoDeadline = time.Duration(math.MaxInt64)

type timer[K comparable] struct {
	due      time.Duration
	sequence uint64
	key      K
}

type timerHeap[K comparable] []timer[K]

func (h timerHeap[K]) Len() int { return len(h) }
func (h timerHeap[K]) Less(i, j int) bool {
	return h[i].due < h[j].due || h[i].due == h[j].due && h[i].sequence < h[j].sequence
}
func (h timerHeap[K]) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *timerHeap[K]) Push(x any)   { *h = append(*h, x.(timer[K])) }

// Pop returns nil, which saves an allocation.
func (h *timerHeap[K]) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}

// Timers keeps the earliest due time of each key. Ties fire in scheduling order.
type Timers[K comparable] struct {
	heap     timerHeap[K]
	due      map[K]time.Duration
	sequence uint64
}

// Schedule makes key due at a time, unless it is due earlier.
func (t *Timers[K]) Schedule(key K, due time.Duration) {
	if earlier, ok := t.due[key]; ok && earlier <= due {
		return
	}
	if t.due == nil {
		t.due = map[K]time.Duration{}
	}
	t.due[key] = due
	t.sequence++
	t.heap = append(t.heap, timer[K]{due, t.sequence, key})
	heap.Fix(&t.heap, len(t.heap)-1)
}

// Cancel removes key.
func (t *Timers[K]) Cancel(key K) { delete(t.due, key) }

// GetDeadline returns the earliest due time, or NoDeadline.
func (t *Timers[K]) GetDeadline() time.Duration {
	for len(t.heap) > 0 {
		if due, ok := t.due[t.heap[0].key]; ok && due == t.heap[0].due {
			return due
		}
		heap.Pop(&t.heap)
	}
	return NoDeadline
}

// RunDue calls handle for each key that is due, for as long as hasBudget, if not nil, allows.
func (t *Timers[K]) RunDue(now time.Duration, hasBudget func() bool, handle func(K)) {
	for t.GetDeadline() <= now && (hasBudget == nil || hasBudget()) {
		key := t.heap[0].key
		heap.Pop(&t.heap)
		delete(t.due, key)
		handle(key)
	}
}
