// Package eventorder orders readings of unsynchronized clocks, or says that it cannot.
//
// A constraint bounds the real time between two readings. A chain of constraints,
// joined by the time that each clock shows between them, bounds the real time between
// its ends. No point estimate is used, so every order that is reported is proved.
package eventorder

import (
	"math"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
)

// Unbounded is the maxDelay of a constraint that has only a lower bound.
const Unbounded = time.Duration(math.MaxInt64)

// maxBoundsPerConstraint limits a search among constraints that contradict each other.
const maxBoundsPerConstraint = 16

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

// constraint states that the reading `to` follows the owning clock's reading `from` by at least minDelay.
type constraint struct {
	from     time.Duration
	to       Stamp
	minDelay time.Duration
}

type clock struct {
	canStop     bool
	constraints []constraint
}

// boundElapsed returns the least real time from one reading to another, which is negative if `to` is the earlier.
func (c *clock) boundElapsed(from, to time.Duration) (time.Duration, bool) {
	return to - from - fieldlink.GetMaxDrift((to - from).Abs()), to >= from || !c.canStop
}

// Clocks holds clocks and the constraints between their readings. The zero value is empty.
type Clocks struct {
	clocks          []clock
	constraintCount int
	searches        map[Stamp]*search
}

// AddClock adds a clock whose rate is within the drift allowance. One that can stop, as in a suspended
// machine, gives only lower bounds on elapsed time.
func (c *Clocks) AddClock(canStop bool) ClockID {
	c.clocks = append(c.clocks, clock{canStop: canStop})
	return ClockID(len(c.clocks) - 1)
}

// AddInstant returns the stamp of a moment that no clock has read.
func (c *Clocks) AddInstant() Stamp { return Stamp{Clock: c.AddClock(false)} }

// AddConstraint records that b follows a by minDelay to maxDelay of real time. Either may be negative.
func (c *Clocks) AddConstraint(a, b Stamp, minDelay, maxDelay time.Duration) {
	c.clocks[a.Clock].constraints = append(c.clocks[a.Clock].constraints, constraint{a.Time, b, minDelay})
	c.constraintCount++
	c.searches = nil
	if maxDelay != Unbounded {
		c.AddConstraint(b, a, -maxDelay, Unbounded)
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
	delay, isBounded := c.GetMinDelay(a, b)
	return isBounded && delay >= minDelay
}

// GetMinDelay returns the least real time from a to b, or false if there is no such bound.
func (c *Clocks) GetMinDelay(a, b Stamp) (time.Duration, bool) {
	s := c.searches[a]
	if s == nil {
		if s = c.searchFrom(a); c.searches == nil {
			c.searches = map[Stamp]*search{}
		}
		c.searches[a] = s
	}
	return s.getMinDelay(&c.clocks[b.Clock], b)
}

// bound states that stamp follows the origin of a search by at least delay.
type bound struct {
	stamp Stamp
	delay time.Duration
	// parent is the bound from which this one follows, and previous the last one found for the same clock. 0 is none.
	parent, previous int32
}

// search holds the bounds that follow from one origin.
type search struct {
	bounds []bound // from index 1
	latest []int32 // by clock
}

func (s *search) getMinDelay(c *clock, stamp Stamp) (best time.Duration, isBounded bool) {
	if int(stamp.Clock) >= len(s.latest) {
		return 0, false
	}
	for index := s.latest[stamp.Clock]; index != 0; index = s.bounds[index].previous {
		b := &s.bounds[index]
		if elapsed, ok := c.boundElapsed(b.stamp.Time, stamp.Time); ok && (!isBounded || b.delay+elapsed > best) {
			best, isBounded = b.delay+elapsed, true
		}
	}
	return best, isBounded
}

// hasVisited reports whether the chain that ends at a bound passes through a clock.
func (s *search) hasVisited(index int32, id ClockID) bool {
	for index != 0 && s.bounds[index].stamp.Clock != id {
		index = s.bounds[index].parent
	}
	return index != 0
}

// searchFrom follows every chain from origin, shortest first. A chain uses each clock once, so
// a sensor that is later than specified distorts a bound by no more than its own excess.
func (c *Clocks) searchFrom(origin Stamp) *search {
	s := &search{bounds: append(make([]bound, 1, 2*len(c.clocks)), bound{stamp: origin}), latest: make([]int32, len(c.clocks))}
	s.latest[origin.Clock] = 1
	for index := int32(1); int(index) < min(len(s.bounds), maxBoundsPerConstraint*c.constraintCount); index++ {
		reached := s.bounds[index]
		source := &c.clocks[reached.stamp.Clock]
		for _, next := range slices.Backward(source.constraints) {
			elapsed, ok := source.boundElapsed(reached.stamp.Time, next.from)
			if !ok {
				continue
			}
			delay := reached.delay + elapsed + next.minDelay
			if known, ok := s.getMinDelay(&c.clocks[next.to.Clock], next.to); (!ok || delay > known) && !s.hasVisited(index, next.to.Clock) {
				s.bounds = append(s.bounds, bound{next.to, delay, index, s.latest[next.to.Clock]})
				s.latest[next.to.Clock] = int32(len(s.bounds) - 1)
			}
		}
	}
	return s
}
