package restore

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// An auction ends once every area that could outbid one of its blocks has been planned since it began. It then awards
// the blocks in descending order of priority, as far as they fit. An award only permits a pickup: the planner and
// admission still check the allowances.

// auction collects the bids for the allowance of one source or, if that is grid.None, of the whole utility.
type auction struct {
	source grid.SourceIndex
	// firstRound is the round of its first bid.
	firstRound uint64
	// A rival that a limit has held since the round limitedSince can use none of the present headroom.
	limitedSince uint64
	bids         []*bid
	// lowestPriority is that of all blocks so far. awaited holds the rivals of awaitedPriority that have yet to be planned.
	lowestPriority, awaitedPriority float64
	awaited                         []grid.SegmentIndex
}

// auctionResult is what the last auction of a source has left.
type auctionResult struct {
	limitedSince uint64
	headroomKW   float64
}

// recordAwards keeps the awards of the segments that the steps of d pick up, and enters its bid.
func (r *Restorer) recordAwards(d *decision) {
	for _, segment := range d.area {
		r.marks[segment].isAwarded, r.marks[segment].appliedRound = false, r.marks[segment].round
	}
	if len(r.Draft.Policy().Allowances) == 0 {
		return
	}
	for _, segment := range listPickups(d.termServices, d.LoadView, d.steps[:d.approvalFrom]) {
		r.marks[segment].isAwarded = d.contains(segment)
	}
	r.wakeLosers(d)
	if d.bid == nil {
		return
	}
	d.bid.round = r.marks[d.area[0]].round
	for _, block := range d.bid.blocks {
		a := r.openAuction(block.source, d.bid)
		if len(a.bids) == 0 || a.bids[len(a.bids)-1] != d.bid {
			a.bids = append(a.bids, d.bid)
		}
		a.lowestPriority = min(a.lowestPriority, block.getPriority())
	}
}

// wakeLosers has the losers of an auction planned again if one of its winners is dead, and neither a step of d nor a
// released close picks it up.
func (r *Restorer) wakeLosers(d *decision) {
	for _, segment := range d.area {
		losers := r.losersByWinner[segment]
		if losers == nil || r.marks[segment].isAwarded || r.Walker.FindSupplyPath(r.Draft.MayBeClosed, segment) != nil {
			continue
		}
		r.recheckArea(*losers)
		r.isUtilityLoadOutdated, *losers = r.isUtilityLoadOutdated || len(*losers) > 0, nil
		delete(r.losersByWinner, segment)
	}
}

// openAuction returns the auction for load on source, which begins with first unless it is open.
func (r *Restorer) openAuction(source grid.SourceIndex, first *bid) *auction {
	if r.Draft.HasUtilityAllowance() {
		source = grid.None
	}
	if r.auctions[source] == nil {
		a := &auction{source: source, firstRound: first.round, limitedSince: first.round,
			lowestPriority: math.Inf(1), awaitedPriority: math.Inf(1)}
		if last, exists := r.auctionResults[source]; exists && first.headroomKW[source] <= last.headroomKW+minNominalKW {
			a.limitedSince = last.limitedSince
		}
		r.auctions[source] = a
	}
	return r.auctions[source]
}

// closeAuctions ends the auctions that await no area.
func (r *Restorer) closeAuctions() {
	for _, source := range slices.Sorted(maps.Keys(r.auctions)) {
		if a := r.auctions[source]; !r.awaitsRivals(a) {
			delete(r.auctions, source)
			r.awardBlocks(a)
			r.Counters["allowance_auction"]++
		}
	}
}

// awaitsRivals reports that an area which could outbid a block of a has yet to be planned, and has that done.
func (r *Restorer) awaitsRivals(a *auction) bool {
	isSettled := func(segment grid.SegmentIndex) bool {
		mark := &r.marks[segment]
		return mark.appliedRound >= a.firstRound || !r.Draft.IsDead(segment) ||
			!r.IsStale(segment) && (!mark.isLimited || mark.appliedRound >= a.limitedSince)
	}
	for len(a.awaited) > 0 && isSettled(a.awaited[0]) {
		a.awaited = a.awaited[1:]
	}
	if len(a.awaited) == 0 && a.lowestPriority < a.awaitedPriority {
		a.awaitedPriority = a.lowestPriority
		a.awaited = slices.DeleteFunc(r.listRivals(a.source, a.lowestPriority), isSettled)
		r.recheckArea(a.awaited)
	}
	return len(a.awaited) > 0
}

// awardBlocks awards the blocks of a, and has the areas planned again that have won, or for which room is left.
func (r *Restorer) awardBlocks(a *auction) {
	r.refreshReservations()
	utilityKW := r.Draft.GetAllowanceKW(grid.None) - r.UtilityLoad.KW - r.reservations.totalKW
	headroomKW := map[grid.SourceIndex]float64{}
	var blocks []*pickupBlock
	for _, offer := range a.bids {
		for _, block := range offer.blocks {
			isReplaced := r.marks[block.segments[0]].appliedRound != offer.round
			if isReplaced || a.source != grid.None && block.source != a.source {
				continue
			}
			if kw, exists := headroomKW[block.source]; !exists || offer.headroomKW[block.source] < kw {
				headroomKW[block.source] = offer.headroomKW[block.source]
			}
			blocks = append(blocks, block)
		}
	}
	slices.SortStableFunc(blocks, func(a, b *pickupBlock) int { return cmp.Compare(b.getPriority(), a.getPriority()) })
	for index, block := range blocks {
		// The first one has fitted its plan. Its award ends the bidding even if headroomKW is out of date.
		if block.parent != nil && !block.parent.isAwarded ||
			index > 0 && (block.utilityKW > utilityKW || block.kw > headroomKW[block.source]) {
			continue
		}
		block.isAwarded, utilityKW = true, utilityKW-block.utilityKW
		headroomKW[block.source] -= block.kw
		for _, segment := range block.segments {
			r.marks[segment].isAwarded = true
		}
	}
	if kw, exists := headroomKW[a.source]; exists && a.source != grid.None {
		r.auctionResults[a.source] = auctionResult{a.limitedSince, kw}
	}
	view, losers := r.NewLoadView(r.Now), new([]grid.SegmentIndex)
	for _, block := range blocks {
		if block.isAwarded {
			r.losersByWinner[block.segments[0]] = losers
		} else if block.parent == nil || block.parent.isAwarded {
			*losers = append(*losers, block.segments[0])
		}
		// A part of a block may still fit, or all of it on another source.
		if block.isAwarded || block.parent == nil && view.SumAddedKW(block.segments[:1]) <= utilityKW {
			r.RecheckSegment(block.segments[0])
		}
	}
}
