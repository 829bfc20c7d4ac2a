// Package eventorder orders readings of unsynchronized clocks, or says that it cannot.
//
// A constraint bounds the real time between two readings. A chain of constraints,
// joined by the time that each clock shows between them, bounds the real time between
// its ends. No point estimate is used, so every order that is reported is proved.
package eventorder

import (
	"math"
	"time"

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
	canStop     bool
	constraints [2][]constraint // by direction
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
	clocks   []clock
	searches map[searchKey][]bound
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
	c.clocks = append(c.clocks, clock{canStop: canStop})
	return ClockID(len(c.clocks) - 1)
}

// AddInstant returns the stamp of a moment that no clock has read.
func (c *Clocks) AddInstant() Stamp { return Stamp{Clock: c.AddClock(false)} }

// AddConstraint records that b follows a by minDelay to maxDelay of real time. Either may be negative.
func (c *Clocks) AddConstraint(a, b Stamp, minDelay, maxDelay time.Duration) {
	c.clocks[a.Clock].addConstraint(forward, constraint{a.Time, b, minDelay})
	c.clocks[b.Clock].addConstraint(backward, constraint{b.Time, a, minDelay})
	if len(c.searches) > 0 {
		clear(c.searches)
	}
	if maxDelay != Unbounded {
		c.AddConstraint(b, a, -maxDelay, Unbounded)
	}
}

func (c *clock) addConstraint(d direction, added constraint) {
	const initialCapacity = 6
	if c.constraints[d] == nil {
		c.constraints[d] = make([]constraint, 0, initialCapacity)
	}
	c.constraints[d] = append(c.constraints[d], added)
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
	delay, isBounded := c.joinSearches(a, b, comparisonRadius)
	return isBounded && delay >= minDelay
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
}

// extendBounds returns the best bound on stamp that those on its own clock give.
func (c *Clocks) extendBounds(bounds []bound, stamp Stamp, d direction) (best time.Duration, isBounded bool) {
	for i := range bounds {
		if b := &bounds[i]; b.stamp.Clock == stamp.Clock {
			if elapsed, ok := c.clocks[stamp.Clock].boundElapsed(b.stamp.Time, stamp.Time, d); ok && (!isBounded || b.delay+elapsed > best) {
				best, isBounded = b.delay+elapsed, true
			}
		}
	}
	return best, isBounded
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
	bounds = append(make([]bound, 0, 16), bound{stamp: origin, parent: -1})
	for index := int32(0); int(index) < len(bounds); index++ {
		reached := bounds[index]
		source := &c.clocks[reached.stamp.Clock]
		if source.canStop {
			continue
		}
		for _, next := range source.constraints[d] {
			if reached.depth >= radius && !c.clocks[next.other.Clock].canStop {
				continue
			}
			elapsed, _ := source.boundElapsed(reached.stamp.Time, next.own, d)
			delay := reached.delay + elapsed + next.minDelay
			if known, ok := c.extendBounds(bounds, next.other, d); (!ok || delay > known) && !hasVisited(bounds, index, next.other.Clock) {
				bounds = append(bounds, bound{next.other, delay, index, reached.depth + 1})
			}
		}
	}
	if c.searches == nil {
		c.searches = map[searchKey][]bound{}
	}
	c.searches[key] = bounds
	return bounds
}
