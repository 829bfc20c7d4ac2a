package importer

import (
	"fmt"
	"math/cmplx"
	"slices"

	"fenmark.example/fenmark/internal/importer/sharing"
)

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
		claims := make([]sharing.Claim, len(feeders))
		for i, b := range feeders {
			// A feeder with no rating claims more than the whole.
			unlimitedKVA := 2 * coupler.ratingKVA / coupler.share
			claims[i] = sharing.Claim{
				Share: coupler.share, RatingKVA: selectTighterRating(c.getSeriesRatingKVA(b), unlimitedKVA),
			}
			for _, end := range b.ends {
				if c.buses[end].parent == b {
					claims[i].LoadKVA = cmplx.Abs(loads[end])
				}
			}
		}
		if sharing.DivideRating(coupler.ratingKVA-coupler.share*cmplx.Abs(coupler.busLoad), claims) {
			for i, b := range feeders {
				c.limitBranch(b, claims[i].RatingKVA)
			}
			c.noteSharedRating(coupler.id, coupler.ratingKVA)
		}
	}
}

func (c *circuit) noteSharedRating(id string, ratingKVA float64) {
	c.addNote(sharing.Note, fmt.Sprintf("%s (%.0f kVA)", id, ratingKVA))
}
