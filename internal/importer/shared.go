package importer

import (
	"fmt"
	"math/cmplx"
	"slices"
)

// A network has no limit on the sum of several sources or feeders. An element that they share is therefore divided
// among them, so that it keeps its rating while each of them keeps its own.

const (
	sharedRatingNote = "assumed: sources or feeders that share a rating have fixed parts of it, by their loads and own ratings"
	// minRatingKVA replaces a rating that nothing is left of, since 0 is unlimited.
	minRatingKVA = 1
)

// claim is one user of a shared rating. The shared element carries share times its flow.
type claim struct {
	share, loadKVA, ratingKVA float64
}

// divideRating lowers the ratings of claims until they fit capacityKVA together, and reports whether any fell. Each
// keeps its load and the same fraction of its headroom. If the loads alone do not fit, those are scaled down.
func divideRating(capacityKVA float64, claims []claim) (isLowered bool) {
	const roundingError = 1e-5
	loadKVA, ratingKVA := 0.0, 0.0
	for i := range claims {
		c := &claims[i]
		c.loadKVA = min(c.loadKVA, c.ratingKVA)
		loadKVA, ratingKVA = loadKVA+c.share*c.loadKVA, ratingKVA+c.share*c.ratingKVA
	}
	if capacityKVA = max(capacityKVA, 0); ratingKVA <= capacityKVA*(1+roundingError) {
		return false
	}
	for i := range claims {
		if c := &claims[i]; loadKVA > capacityKVA {
			c.ratingKVA = c.loadKVA * capacityKVA / loadKVA
		} else {
			c.ratingKVA = c.loadKVA + (c.ratingKVA-c.loadKVA)*(capacityKVA-loadKVA)/(ratingKVA-loadKVA)
		}
		claims[i].ratingKVA = max(claims[i].ratingKVA, minRatingKVA)
	}
	return true
}

// sumSuppliedLoads returns, by bus, its gross load and that of all the buses that it supplies in the normal state.
func (c *circuit) sumSuppliedLoads() []complex128 {
	loads := make([]complex128, len(c.buses))
	var sumLoads func(index int) complex128
	sumLoads = func(index int) complex128 {
		loads[index] = c.buses[index].load
		for _, b := range c.buses[index].branches {
			if child := b.getOppositeBus(index); child != index && c.buses[child].parent == b {
				loads[index] += sumLoads(child)
			}
		}
		return loads[index]
	}
	for _, s := range c.sources {
		sumLoads(s.bus)
	}
	return loads
}

// sharedCoupler is a merged busbar coupler that carries share times the load of one busbar section.
type sharedCoupler struct {
	id               string
	ratingKVA, share float64
	// busLoad is that of the section's own buses, and feeders are the branches that leave it.
	busLoad complex128
	feeders []*branch
}

// shareCoupler records that coupler, which is about to be merged, carries share of the load on its side at index.
func (c *circuit) shareCoupler(coupler *branch, index int, share float64) {
	shared := sharedCoupler{id: coupler.id, ratingKVA: c.getSeriesRatingKVA(coupler), share: share}
	sections := []int{index}
	for next := 0; next < len(sections); next++ {
		shared.busLoad += c.buses[sections[next]].load
		for _, b := range c.listOtherBranches(sections[next], coupler,
			func(b *branch) bool { return !c.isUpstreamBranch(b) }) {
			if far := b.getOppositeBus(sections[next]); !c.leadsToSection(b, far) {
				shared.feeders = append(shared.feeders, b)
			} else if !slices.Contains(sections, far) && !slices.Contains(coupler.ends[:], far) {
				sections = append(sections, far)
			}
		}
	}
	c.sharedCouplers = append(c.sharedCouplers, shared)
}

// divideCouplerRatings lowers the ratings of the feeders behind each of sharedCouplers.
func (c *circuit) divideCouplerRatings() {
	loads, isKept := c.sumSuppliedLoads(), map[*branch]bool{}
	for _, b := range c.branches {
		isKept[b] = true
	}
	for _, coupler := range c.sharedCouplers {
		feeders := slices.DeleteFunc(coupler.feeders, func(b *branch) bool { return !isKept[b] })
		claims := make([]claim, len(feeders))
		for i, b := range feeders {
			// A feeder with no rating claims more than the whole.
			unlimitedKVA := 2 * coupler.ratingKVA / coupler.share
			claims[i] = claim{share: coupler.share, ratingKVA: selectTighterRating(c.getSeriesRatingKVA(b), unlimitedKVA)}
			for _, end := range b.ends {
				if c.buses[end].parent == b {
					claims[i].loadKVA = cmplx.Abs(loads[end])
				}
			}
		}
		if divideRating(coupler.ratingKVA-coupler.share*cmplx.Abs(coupler.busLoad), claims) {
			for i, b := range feeders {
				c.limitBranch(b, claims[i].ratingKVA)
			}
			c.noteSharedRating(coupler.id, coupler.ratingKVA)
		}
	}
}

func (c *circuit) noteSharedRating(id string, ratingKVA float64) {
	c.addNote(sharedRatingNote, fmt.Sprintf("%s (%.0f kVA)", id, ratingKVA)).isListedInFull = true
}
