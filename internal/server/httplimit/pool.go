package httplimit

import (
	"container/list"
	"net"
	"sync"
)

// pool holds at most limit slots. When it is full, a new slot evicts the least recently used
// slot of the owner that has the most, so no owner can keep another from getting one.
type pool struct {
	limit   int
	onEvict func()

	mutex sync.Mutex
	// slots holds *slot, least recently used first.
	slots      list.List
	slotCounts map[string]int
}

// slot is a connection's or a request's entry in one pool. Its eviction closes connection.
type slot struct {
	connection net.Conn
	owner      string
	element    *list.Element
}

// useSlot adds s for owner, or marks it as the most recently used.
func (p *pool) useSlot(s *slot, owner string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.removeSlot(s)
	if p.slotCounts == nil {
		p.slotCounts = map[string]int{}
	}
	s.owner, s.element = owner, p.slots.PushBack(s)
	p.slotCounts[owner]++
	if p.slots.Len() <= p.limit {
		return
	}
	maxCount := 0
	for _, count := range p.slotCounts {
		maxCount = max(maxCount, count)
	}
	element := p.slots.Front()
	for p.slotCounts[element.Value.(*slot).owner] < maxCount {
		element = element.Next()
	}
	evicted := element.Value.(*slot)
	p.removeSlot(evicted)
	_ = evicted.connection.Close()
	p.onEvict()
}

// releaseSlot does nothing if s is not in the pool.
func (p *pool) releaseSlot(s *slot) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.removeSlot(s)
}

func (p *pool) removeSlot(s *slot) {
	if s.element == nil {
		return
	}
	p.slots.Remove(s.element)
	s.element = nil
	if p.slotCounts[s.owner]--; p.slotCounts[s.owner] == 0 {
		delete(p.slotCounts, s.owner)
	}
}
