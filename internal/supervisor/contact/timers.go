package contact

import (
	"container/heap"
	"time"

	"fenmark.example/fenmark/internal/grid"
)

type timer struct {
	dueAt time.Duration
	sw    grid.SwitchIndex
}

type timerHeap []timer

func (h timerHeap) Len() int           { return len(h) }
func (h timerHeap) Less(i, j int) bool { return h[i].dueAt < h[j].dueAt }
func (h timerHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *timerHeap) Push(x any)        { *h = append(*h, x.(timer)) }
func (h *timerHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

func (h timerHeap) getDeadline() time.Duration {
	if len(h) == 0 {
		return noDeadline
	}
	return h[0].dueAt
}

// scheduleContact has the contact of sw serviced at dueAt, or earlier.
func (m *Manager) scheduleContact(sw grid.SwitchIndex, dueAt time.Duration) {
	if c := &m.contacts[sw]; dueAt < c.timerAt {
		c.timerAt = dueAt
		heap.Push(&m.getShard(sw).timers, timer{dueAt, sw})
	}
}

func (m *Manager) runTimers(s *shard) {
	for s.timers.getDeadline() <= m.now {
		if due := heap.Pop(&s.timers).(timer); due.dueAt == m.contacts[due.sw].timerAt {
			m.contacts[due.sw].timerAt = noDeadline
			if m.now >= m.getSilenceDeadline(due.sw) {
				m.setSilent(due.sw, true)
			}
			m.markDue(due.sw)
		}
	}
}
