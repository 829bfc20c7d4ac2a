package repair

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/plan"
)

// area holds the unranked faults, ascending, of one connected set of dead segments.
type area struct {
	*projection
	faults []int
	// parts starts with the segments of each of faults, in order. The connected sets of
	// healthy dead segments follow.
	parts []part
	// partOf holds the index in parts of each segment.
	partOf map[grid.SegmentIndex]int
	// gains caches the weight that the planner restores for a candidate.
	gains map[candidateKey]float64
	// limitedKeys lists the gains that a limit has reduced.
	limitedKeys []candidateKey
	best        candidate
	heapIndex   int
}

type part struct {
	segments []grid.SegmentIndex
	weight   float64
	// supplyCount is the number of switches to live segments.
	supplyCount int
	// neighbors indexes area.parts.
	neighbors []int
}

// candidateKey changes when an earlier repair changes the candidate's outage or its supplies.
type candidateKey struct {
	fault, partner            int
	segmentCount, supplyCount int
}

// candidate is the repair of one fault, or of two.
type candidate struct {
	candidateKey
	// parts indexes area.parts, and lists all that the repair could restore.
	parts []int
	// gain is the restored weight if isPlanned, and otherwise an upper bound of it.
	gain      float64
	isPlanned bool
}

// getRate returns the gain per repair.
func (c *candidate) getRate() float64 {
	if c.partner == grid.None {
		return c.gain
	}
	return c.gain / 2
}

// findParts sets parts for the present projection.
func (a *area) findParts() {
	partOf := map[grid.SegmentIndex]int{}
	a.parts, a.partOf = nil, partOf
	addPart := func(segments []grid.SegmentIndex) {
		for _, segment := range segments {
			partOf[segment] = len(a.parts)
		}
		a.parts = append(a.parts, part{segments: segments})
	}
	for _, fault := range a.faults {
		addPart(a.state.Faults[fault])
	}
	for i := 0; i < len(a.parts); i++ {
		for _, segment := range a.parts[i].segments {
			a.parts[i].weight += max(0, a.model.Segments[segment].Weight)
			for _, index := range a.model.Segments[segment].Switches {
				across := a.model.Switches[index].Across(segment)
				if _, exists := partOf[across]; !exists && a.isRestorable(index, across) {
					addPart(a.walker.Walk(a.isRestorable, across).Segments)
				}
				if other, exists := partOf[across]; exists && other != i {
					a.parts[i].neighbors = append(a.parts[i].neighbors, other)
				} else if a.live[across] {
					a.parts[i].supplyCount++
				}
			}
		}
	}
}

// applyPendingRestoration restores what needs no repair, so that no repair is credited with it.
func (a *area) applyPendingRestoration() {
	a.findParts()
	for _, healthy := range a.parts[len(a.faults):] {
		if healthy.supplyCount > 0 {
			a.applyPlan(a.planOutage(healthy.segments))
		}
	}
}

// listCandidates returns each fault, and each pair that is adjacent or borders one healthy part.
func (a *area) listCandidates() (candidates []candidate) {
	for first := range a.faults {
		candidates = append(candidates, a.makeCandidate(first))
		partners := slices.Clone(a.parts[first].neighbors)
		for _, neighbor := range a.parts[first].neighbors {
			if neighbor >= len(a.faults) {
				partners = append(partners, a.parts[neighbor].neighbors...)
			}
		}
		slices.Sort(partners)
		for _, second := range slices.Compact(partners) {
			if first < second && second < len(a.faults) {
				candidates = append(candidates, a.makeCandidate(first, second))
			}
		}
	}
	return candidates
}

// makeCandidate takes one or two indexes into faults.
func (a *area) makeCandidate(repaired ...int) candidate {
	c := candidate{candidateKey: candidateKey{fault: a.faults[repaired[0]], partner: grid.None}}
	if len(repaired) > 1 {
		c.partner = a.faults[repaired[1]]
	}
	for _, index := range repaired {
		c.parts = append(c.parts, index)
		for _, neighbor := range a.parts[index].neighbors {
			if neighbor >= len(a.faults) && !slices.Contains(c.parts, neighbor) {
				c.parts = append(c.parts, neighbor)
			}
		}
	}
	for _, index := range c.parts {
		c.gain += a.parts[index].weight
		c.segmentCount += len(a.parts[index].segments)
		c.supplyCount += a.parts[index].supplyCount
	}
	if gain, isCached := a.gains[c.candidateKey]; isCached || c.supplyCount == 0 {
		c.gain, c.isPlanned = gain, true
	}
	return c
}

func (a *area) listOutage(c *candidate) (outage []grid.SegmentIndex) {
	for _, index := range c.parts {
		outage = append(outage, a.parts[index].segments...)
	}
	return outage
}

// countFaults adds delta to the faultCounts of the candidate's faults.
func (a *area) countFaults(c *candidate, delta int32) {
	a.countFault(c.fault, delta)
	a.countFault(c.partner, delta)
}

// planCandidate returns the plan that follows the repair of c, and caches its gain.
func (a *area) planCandidate(c *candidate) plan.Result {
	a.countFaults(c, -1)
	result := a.planOutage(a.listOutage(c))
	a.countFaults(c, 1)
	a.gains[c.candidateKey] = result.RestoredWeight
	if result.Limited {
		a.limitedKeys = append(a.limitedKeys, c.candidateKey)
	}
	return result
}

// discardLimitedGains removes the cached gains that more room on a backup could raise.
func (a *area) discardLimitedGains() {
	for _, key := range a.limitedKeys {
		delete(a.gains, key)
	}
	a.limitedKeys = nil
}

// selectCandidate sets best. It runs the planner only for candidates whose upper bound could win.
func (a *area) selectCandidate() {
	a.findParts()
	candidates := a.listCandidates()
	slices.SortFunc(candidates, compareCandidates)
	for i, c := range candidates {
		if i > 0 && compareCandidates(a.best, c) < 0 {
			return
		}
		if !c.isPlanned {
			c.gain = a.planCandidate(&c).RestoredWeight
		}
		if i == 0 || compareCandidates(c, a.best) < 0 {
			a.best = c
		}
	}
}

// applyCandidate applies the repair of best and its plan, result, to the projection, and returns its entries and the result of listAffected.
// Of a pair, the fault that can restore more by itself comes first.
func (a *area) applyCandidate(result plan.Result) ([]Entry, []grid.SegmentIndex) {
	c := &a.best
	a.countFaults(c, -1)
	own := a.applyPlan(result)
	affected := a.listAffected(a.listOutage(c))
	other := a.restoreHealthy(affected)
	entries := []Entry{{Fault: c.fault, Partner: c.partner, Weight: own.Weight + other.Weight, KW: own.KW + other.KW, Customers: own.Customers + other.Customers}}
	if c.partner != grid.None {
		entries = append(entries, entries[0])
		entries[1].Fault, entries[1].Partner = c.partner, c.fault
		if a.makeCandidate(slices.Index(a.faults, c.partner)).gain > a.makeCandidate(slices.Index(a.faults, c.fault)).gain {
			slices.Reverse(entries)
		}
	}
	a.faults = slices.DeleteFunc(a.faults, func(fault int) bool { return fault == c.fault || fault == c.partner })
	return entries, affected
}
