package httplimit

import (
	"context"
	"sync"
)

// Budget shares a quantity, such as bytes, among owners. An owner gets more only while it holds less than remains
// free, so one owner takes about half of Limit at most. The last amount that is granted may exceed Limit.
type Budget struct {
	Limit int
	// Reserve is what each owner may hold regardless of the others.
	Reserve int

	mutex   sync.Mutex
	total   int
	amounts map[string]int
}

// TryAcquire adds amount to the share of owner, and reports whether there was room.
func (b *Budget) TryAcquire(owner string, amount int) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if held := b.amounts[owner]; held >= b.Limit-b.total && held+amount > b.Reserve {
		return false
	}
	b.addAmount(owner, amount)
	return true
}

// Release returns an amount that owner has acquired.
func (b *Budget) Release(owner string, amount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.addAmount(owner, -amount)
}

func (b *Budget) addAmount(owner string, amount int) {
	if b.amounts == nil {
		b.amounts = map[string]int{}
	}
	b.total += amount
	if b.amounts[owner] += amount; b.amounts[owner] == 0 {
		delete(b.amounts, owner)
	}
}

// FairSemaphore gives its slots to the waiting owners in round-robin order.
type FairSemaphore struct {
	slots chan struct{}
	// gates maps an owner to a channel of capacity 1, which admits one of its requests to the queue of slots.
	gates sync.Map
}

// NewFairSemaphore returns a semaphore with slotCount free slots.
func NewFairSemaphore(slotCount int) *FairSemaphore {
	return &FairSemaphore{slots: make(chan struct{}, slotCount)}
}

// Acquire waits for a slot, and returns false if ctx ends first.
func (s *FairSemaphore) Acquire(ctx context.Context, owner string) bool {
	stored, _ := s.gates.LoadOrStore(owner, make(chan struct{}, 1))
	gate := stored.(chan struct{})
	if !sendToken(ctx, gate) {
		return false
	}
	defer func() { <-gate }()
	return sendToken(ctx, s.slots)
}

// Release frees a slot.
func (s *FairSemaphore) Release() { <-s.slots }

func sendToken(ctx context.Context, channel chan struct{}) bool {
	select {
	case channel <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}
