// Package eventorder orders readings of unsynchronized clocks, or says that it cannot.
//
// A constraint bounds the real time between two readings. A chain of constraints,
// joined by the time that each clock shows between them, bounds the real time between
// its ends. No point estimate is used, so every order that is reported is proved.
package eventorder

import (
	"math"
	"time"

	"fenmark.example/fenmark/internal/arena"
	"fenmark.example/fenmark/internal/fieldlink"
)

// Unbounded is the maxDelay of a constraint that has only a lower bound.
const Unbounded = time.Duration(math.MaxInt64)

// A chain is searched from both of its ends, for at most this many constraints from each. Every constraint
// loosens the bound, so a comparison gains little from a long chain. A duration may have no other.
const (
	comparisonRadius = 2
	durationRadius   = 6
)

// ClockID identifies a clock among those of one Clocks.
type ClockID int32

// Stamp is a reading of one clock.
type Stamp struct {
	Clock ClockID
	Time  time.Duration
}

// Order is the result of a comparison.
type Order uint8

// The orders.
const (
	Unknown Order = iota
	Before
	After
)

// direction selects which of a clock's constraints a search follows.
type direction uint8

const (
	forward direction = iota
	backward
)

// constraint states that the reading `other` follows (forward) or precedes (backward) its clock's reading `own` by at least minDelay.
type constraint struct {
	own      time.Duration
	other    Stamp
	minDelay time.Duration
}

type clock struct {
	canStop, isInstant bool
	constraints        [2][]constraint // by direction
	// isLazy means that Clocks.ExpandClock has yet to be called with owner.
	isLazy bool
	owner  int32
	// searchLevel is 1 once a search has followed its constraints to the clocks that can stop, and 2 once one has followed all.
	searchLevel uint8
	// lastBound is the index, plus 1, of the running search's latest bound on this clock, or 0.
	lastBound int32
}

// boundElapsed returns the least real time from one reading to another, which is negative if `to` is the earlier.
// Backward, the two readings change roles.
func (c *clock) boundElapsed(from, to time.Duration, d direction) (time.Duration, bool) {
	if d == backward {
		from, to = to, from
	}
	return to - from - fieldlink.GetMaxDrift((to - from).Abs()), to >= from || !c.canStop
}

// Clocks holds clocks and the constraints between their readings. The zero value is empty.
type Clocks struct {
	// Memory may be set before the first clock is added.
	Memory *Memory
	// ExpandClock adds the remaining constraints of the clock for which AddLazyClock was given owner.
	ExpandClock func(owner int32)

	clocks   []clock
	searches map[searchKey][]bound
}

// Memory backs any number of Clocks until Reset. The zero value is ready.
type Memory struct {
	clocks      arena.Arena[clock]
	constraints arena.Arena[constraint]
	bounds      arena.Arena[bound]
	// Work counts the constraints and bounds that have been added or visited. Reset keeps it.
	Work int
}

// Reset makes the memory of all Clocks so far available for the next.
func (m *Memory) Reset() {
	m.clocks.Reset()
	m.constraints.Reset()
	m.bounds.Reset()
}

type searchKey struct {
	time      time.Duration
	clock     ClockID
	direction direction
	radius    uint8
}

// AddClock adds a clock whose rate is within the drift allowance. One that can stop, as in a suspended
// machine, gives only lower bounds on elapsed time. A chain passes through at most one of those.
func (c *Clocks) AddClock(canStop bool) ClockID {
	if c.Memory == nil {
		c.Memory = new(Memory)
	}
	c.clocks = c.Memory.clocks.Append(c.clocks, clock{canStop: canStop})
	return ClockID(len(c.clocks) - 1)
}

// AddLazyClock adds a clock that cannot stop. Its constraints with other such clocks may wait for ExpandClock.
func (c *Clocks) AddLazyClock(owner int32) ClockID {
	id := c.AddClock(false)
	c.clocks[id].isLazy, c.clocks[id].owner = true, owner
	return id
}

// AddInstant returns the stamp of a moment that no clock has read.
func (c *Clocks) AddInstant() Stamp {
	id := c.AddClock(false)
	c.clocks[id].isInstant = true
	return Stamp{Clock: id}
}

// AddConstraint records that b follows a by minDelay to maxDelay of real time. Either may be negative.
func (c *Clocks) AddConstraint(a, b Stamp, minDelay, maxDelay time.Duration) {
	c.addDirected(a.Clock, forward, constraint{a.Time, b, minDelay})
	c.addDirected(b.Clock, backward, constraint{b.Time, a, minDelay})
	if maxDelay != Unbounded {
		c.AddConstraint(b, a, -maxDelay, Unbounded)
	}
}

func (c *Clocks) addDirected(id ClockID, d direction, added constraint) {
	own := &c.clocks[id]
	if own.canStop {
		return // Every chain ends here.
	}
	c.Memory.Work++
	own.constraints[d] = c.Memory.constraints.Append(own.constraints[d], added)
	if own.searchLevel == 2 || own.searchLevel == 1 && c.clocks[added.other.Clock].canStop {
		clear(c.searches)
	}
}

// CompareStamps returns Before if a provably is not later than b, After if b provably is earlier, and otherwise Unknown.
func (c *Clocks) CompareStamps(a, b Stamp) Order {
	switch {
	case c.IsBefore(a, b, 0):
		return Before
	case c.IsBefore(b, a, 0):
		return After
	}
	return Unknown
}

// IsBefore reports that b provably follows a by at least minDelay.
func (c *Clocks) IsBefore(a, b Stamp, minDelay time.Duration) bool {
	// Most pairs are so far apart that the shortest chains decide, one way or the other.
	if c.isDirectlyBefore(a, b, minDelay) {
		return true
	}
	if c.isDirectlyBefore(b, a, 1-minDelay) {
		return false
	}
	delay, isBounded := c.joinSearches(a, b, comparisonRadius)
	return isBounded && delay >= minDelay
}

// isDirectlyBefore is IsBefore for the chains that lead straight to a clock that can stop, and straight on from it.
// From an instant they may take one more step.
func (c *Clocks) isDirectlyBefore(a, b Stamp, minDelay time.Duration) bool {
	var buffers [2][20]bound
	ends := c.listDirectBounds(buffers[0][:0], b, backward)
	for _, start := range c.listDirectBounds(buffers[1][:0], a, forward) {
		if delay, ok := c.extendBounds(ends, start.stamp, backward); ok && start.delay+delay >= minDelay {
			return true
		}
	}
	return false
}

func (c *Clocks) listDirectBounds(bounds []bound, origin Stamp, d direction) []bound {
	source := &c.clocks[origin.Clock]
	if source.canStop {
		return append(bounds, bound{stamp: origin})
	}
	if source.isInstant {
		return c.searchFrom(origin, d, 1)
	}
	c.Memory.Work += len(source.constraints[d])
	for _, next := range source.constraints[d] {
		if c.clocks[next.other.Clock].canStop {
			elapsed, _ := source.boundElapsed(origin.Time, next.own, d)
			bounds = append(bounds, bound{stamp: next.other, delay: elapsed + next.minDelay})
		}
	}
	return bounds
}

// GetMinDelay returns the least real time from a to b, or false if it finds no such bound. It searches further than IsBefore.
func (c *Clocks) GetMinDelay(a, b Stamp) (time.Duration, bool) {
	return c.joinSearches(a, b, durationRadius)
}

func (c *Clocks) joinSearches(a, b Stamp, radius uint8) (best time.Duration, isBounded bool) {
	ends := c.searchFrom(b, backward, radius)
	for _, start := range c.searchFrom(a, forward, radius) {
		if delay, ok := c.extendBounds(ends, start.stamp, backward); ok && (!isBounded || start.delay+delay > best) {
			best, isBounded = start.delay+delay, true
		}
	}
	return best, isBounded
}

// bound states that stamp follows (forward) or precedes (backward) the origin of a search by at least delay.
type bound struct {
	stamp Stamp
	delay time.Duration
	// parent is the index of the bound from which this one follows, and depth the number of constraints in its chain.
	parent int32
	depth  uint8
	// previous is the lastBound of its clock before this one was found.
	previous int32
}

// extendBounds returns the best bound on stamp that those on its own clock give.
func (c *Clocks) extendBounds(bounds []bound, stamp Stamp, d direction) (best time.Duration, isBounded bool) {
	c.Memory.Work += len(bounds)
	for i := range bounds {
		if b := &bounds[i]; b.stamp.Clock == stamp.Clock {
			if elapsed, ok := c.clocks[stamp.Clock].boundElapsed(b.stamp.Time, stamp.Time, d); ok && (!isBounded || b.delay+elapsed > best) {
				best, isBounded = b.delay+elapsed, true
			}
		}
	}
	return best, isBounded
}

// isImplied reports whether the running search's bounds on this clock already prove delay for one of its readings.
func (c *clock) isImplied(bounds []bound, reading, delay time.Duration, d direction) bool {
	for link := c.lastBound; link != 0; link = bounds[link-1].previous {
		b := &bounds[link-1]
		if elapsed, ok := c.boundElapsed(b.stamp.Time, reading, d); ok && b.delay+elapsed >= delay {
			return true
		}
	}
	return false
}

// hasVisited reports whether the chain that ends at a bound passes through a clock.
func hasVisited(bounds []bound, index int32, id ClockID) bool {
	for index >= 0 && bounds[index].stamp.Clock != id {
		index = bounds[index].parent
	}
	return index >= 0
}

// searchFrom follows the chains from origin, shortest first. Each ends at a clock that can stop, which many constraints
// share, and may take one more step for that. A chain uses each clock once, so a sensor that
// is later than specified distorts a bound by no more than its own excess.
func (c *Clocks) searchFrom(origin Stamp, d direction, radius uint8) []bound {
	key := searchKey{origin.Time, origin.Clock, d, radius}
	bounds, isKnown := c.searches[key]
	if isKnown {
		return bounds
	}
	bounds = append(c.Memory.bounds.MakeSlice(0, 16), bound{stamp: origin, parent: -1})
	for index := int32(0); int(index) < len(bounds); index++ {
		reached := bounds[index]
		source := c.prepareClock(reached.stamp.Clock, reached.depth < radius)
		c.Memory.Work += len(source.constraints[d])
		for _, next := range source.constraints[d] {
			if reached.depth >= radius && !c.clocks[next.other.Clock].canStop {
				continue
			}
			elapsed, _ := source.boundElapsed(reached.stamp.Time, next.own, d)
			delay := reached.delay + elapsed + next.minDelay
			target := &c.clocks[next.other.Clock]
			if !target.isImplied(bounds, next.other.Time, delay, d) && !hasVisited(bounds, index, next.other.Clock) {
				bounds = c.Memory.bounds.Append(bounds, bound{next.other, delay, index, reached.depth + 1, target.lastBound})
				target.lastBound = int32(len(bounds))
			}
		}
	}
	for i := range bounds {
		c.clocks[bounds[i].stamp.Clock].lastBound = 0
	}
	if c.searches == nil {
		c.searches = map[searchKey][]bound{}
	}
	c.searches[key] = bounds
	return bounds
}

// prepareClock returns a clock for a search that follows all of its constraints, or only those to clocks that can stop.
func (c *Clocks) prepareClock(id ClockID, followsAll bool) *clock {
	if followsAll && c.clocks[id].isLazy {
		c.clocks[id].isLazy = false
		c.ExpandClock(c.clocks[id].owner)
	}
	prepared := &c.clocks[id]
	if prepared.searchLevel = max(prepared.searchLevel, 1); followsAll {
		prepared.searchLevel = 2
	}
	return prepared
}
