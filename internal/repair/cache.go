package repair

import (
	"math"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/plan"
)

// planCache keeps the plans of the last two rankings, since searches are nearly all of a ranking's cost. A plan is
// reused only while every unit that its search read has the same digest. A unit is a feeder, or a source's own segment.
type planCache struct {
	unitOfSwitch, unitOfSegment []int32
	// current and previous are by the hash of the search's arguments.
	current, previous map[uint64][]*cachedPlan
	// readUnits lists the units for which isRead holds.
	readUnits []int32
	isRead    []bool
	// searchCount counts the plans that were not cached.
	searchCount int
}

type cachedPlan struct {
	units []int32
	// digest is the sum of those of units.
	digest uint64
	result plan.Result
}

func newPlanCache(model *grid.Model) planCache {
	c := planCache{
		unitOfSwitch: make([]int32, len(model.Switches)), unitOfSegment: make([]int32, len(model.Segments)),
		isRead: make([]bool, len(model.Feeders)+len(model.Sources)),
	}
	for index := range model.Switches {
		c.unitOfSwitch[index] = int32(model.Switches[index].Feeder)
	}
	for index := range model.Segments {
		if c.unitOfSegment[index] = int32(model.Segments[index].Feeder); model.Segments[index].Source != grid.None {
			c.unitOfSegment[index] = int32(len(model.Feeders)) + int32(model.Segments[index].Source)
		}
	}
	return c
}

func (c *planCache) noteUnit(unit int32) {
	if !c.isRead[unit] {
		c.isRead[unit], c.readUnits = true, append(c.readUnits, unit)
	}
}

func (c *planCache) noteSwitch(index grid.SwitchIndex)   { c.noteUnit(c.unitOfSwitch[index]) }
func (c *planCache) noteSegment(index grid.SegmentIndex) { c.noteUnit(c.unitOfSegment[index]) }

// getPlan returns the result of search, which must note each element that it reads. digests is by unit.
func (c *planCache) getPlan(key uint64, digests []uint64, search func() plan.Result) plan.Result {
	sumDigests := func(units []int32) (sum uint64) {
		for _, unit := range units {
			sum += digests[unit]
		}
		return sum
	}
	isValid := func(cached *cachedPlan) bool { return cached.digest == sumDigests(cached.units) }
	if index := slices.IndexFunc(c.current[key], isValid); index >= 0 {
		return c.current[key][index].result
	}
	var cached *cachedPlan
	if index := slices.IndexFunc(c.previous[key], isValid); index >= 0 {
		cached = c.previous[key][index]
	} else {
		for _, unit := range c.readUnits {
			c.isRead[unit] = false
		}
		c.readUnits = c.readUnits[:0]
		result := search()
		cached = &cachedPlan{slices.Clone(c.readUnits), sumDigests(c.readUnits), result}
		c.searchCount++
	}
	c.current[key] = append(c.current[key], cached)
	return cached.result
}

// fact is something that the planner may read of an element. A unit's digest is the sum of the hashes of its facts.
type fact uint64

const (
	factClosed fact = iota + 1
	factInoperable
	factLive
	factFaulted
	factWasFaulted
	factTagged
	factNeedsLineTest
	factRestricted
	factMeasuredScale
	factColdFactor
	factAllowance
)

// mixHash is a bijection of hash for each value, in which each input bit changes about half of the output.
func mixHash(hash, value uint64) uint64 {
	const multiplier = 0x9e3779b97f4a7c15
	for range 2 {
		hash = (hash ^ value) * multiplier
		hash ^= hash >> 32
	}
	return hash
}

func hashFact[Index ~int32](kind fact, element Index) uint64 {
	return mixHash(uint64(kind)<<32|uint64(element), math.MaxUint32)
}

// addSegmentFact adds a fact of segment count times to its unit's digest. A negative count removes it.
func (p *projection) addSegmentFact(kind fact, segment grid.SegmentIndex, count int32) {
	p.digests[p.unitOfSegment[segment]] += uint64(int64(count)) * hashFact(kind, segment)
}

// setClosed records a position that differs from the present one.
func (p *projection) setClosed(index grid.SwitchIndex, isClosed bool) {
	hash := hashFact(factClosed, index)
	if p.closed[index] = isClosed; !isClosed {
		hash = -hash
	}
	p.digests[p.unitOfSwitch[index]] += hash
}

// digestFixedFacts adds the facts that no repair changes.
func (p *projection) digestFixedFacts() {
	for index := range grid.SwitchIndex(len(p.model.Switches)) {
		if !p.state.IsOperable(index) {
			p.digests[p.unitOfSwitch[index]] += hashFact(factInoperable, index)
		}
	}
	for segment := range grid.SegmentIndex(len(p.model.Segments)) {
		if p.wasFaulted[segment] {
			p.addSegmentFact(factWasFaulted, segment, 1)
		}
		if p.state.IsTagged(segment) {
			p.addSegmentFact(factTagged, segment, 1)
		}
	}
	for segment, needsLineTest := range p.state.NeedsLineTest {
		if needsLineTest {
			p.addSegmentFact(factNeedsLineTest, segment, 1)
		}
	}
	for feeder, isRestricted := range p.state.RestrictedFeeders {
		if isRestricted {
			p.digests[feeder] += hashFact(factRestricted, feeder)
		}
	}
	addValues := func(kind fact, values map[grid.SegmentIndex]float64) {
		for segment, value := range values {
			p.digests[p.unitOfSegment[segment]] += mixHash(hashFact(kind, segment), math.Float64bits(value))
		}
	}
	addValues(factMeasuredScale, p.state.MeasuredScales)
	addValues(factColdFactor, p.state.ColdFactors)
	for source, kw := range p.state.AllowancesKW {
		if source != grid.None {
			addValues(factAllowance, map[grid.SegmentIndex]float64{p.model.Sources[source].Segment: kw})
		}
	}
}

// planOutage returns the plan for outage in the present projection.
func (p *projection) planOutage(outage []grid.SegmentIndex) plan.Result {
	key := mixHash(mixHash(1, math.Float64bits(p.state.LoadScale)), math.Float64bits(p.state.TransferColdFactor))
	key = mixHash(key, math.Float64bits(p.state.RecloseFactor))
	if len(p.state.RestrictedFeeders) > 0 { // Only then does a search call isReturning.
		key = mixHash(key, 1+uint64(len(p.liveBeforeRepairs)))
	}
	if len(p.state.AllowancesKW) > 0 {
		key = mixHash(key, math.Float64bits(p.getUtilityHeadroomKW(outage)))
	}
	for _, segment := range outage {
		key = mixHash(key, hashFact(0, segment))
	}
	return p.getPlan(key, p.digests, func() plan.Result { return p.searchPlan(outage) })
}
