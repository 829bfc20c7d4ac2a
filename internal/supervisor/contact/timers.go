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

// Pop returns nil, which saves an allocation.
func (h *timerHeap) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}

func (h timerHeap) getDeadline() time.Duration {
	if len(h) == 0 {
		return noDeadline
	}
	return h[0].dueAt
}

// scheduleContact has the contact of sw serviced at dueAt, or earlier.
func (m *Manager) scheduleContact(sw grid.SwitchIndex, dueAt time.Duration) {
	dueAt = max(dueAt, m.now+1) // The timers of this instant have run.
	if c := m.getContact(sw); dueAt < c.timerAt {
		c.timerAt = dueAt
		timers := &m.getShard(sw).timers
		*timers = append(*timers, timer{dueAt, sw})
		heap.Fix(timers, len(*timers)-1)
	}
}

func (m *Manager) runTimers(s *shard) {
	for s.timers.getDeadline() <= m.now {
		due := s.timers[0]
		if heap.Pop(&s.timers); due.dueAt == m.getContact(due.sw).timerAt {
			m.getContact(due.sw).timerAt = noDeadline
			if m.now >= m.getSilenceDeadline(due.sw) {
				m.setSilent(due.sw, true)
			}
			m.markDue(due.sw)
		}
	}
}
