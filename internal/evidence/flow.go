package evidence

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/util/planted"
)

// crossing is the fault current through one switch in one loss of voltage. An age is the time from the sensing of a
// passage to that of the loss.
type crossing struct {
	// entryAges lists the entries. It is complete only below uncountedAge.
	entryAges    []time.Duration
	uncountedAge time.Duration
	// exitAges has the ascending upper bounds of the exits. The first supplyExitCount followed the previous loss.
	exitAges        []time.Duration
	supplyExitCount int
	// mayBeEntry means that the current of the loss's own trip may have entered here.
	mayBeEntry bool
	// isUndirected means that an undirected flag counts as an entry only since the switch may have supplied.
	// awaitsDirection means that its next report may show, by its trip, that it has.
	isUndirected, awaitsDirection bool
	hasTripped, isAtSource        bool
}

// indications summarizes the flags of one or more terminals.
type indications struct {
	// hasEntry and hasExit mean that such a flag came with the loss, and not with the previous one.
	hasEntry, hasExit bool
	// hasConcurrentExit means that an exit may belong to the loss's own trip, and hasRecentExit that it may belong to
	// the same trip as an entry that came with the loss.
	hasConcurrentExit, hasRecentExit bool
	// hasOwnExit means that no protection lies beyond an exit, so that it belongs to the loss's own trip.
	hasOwnExit bool
	// supplierCount is the number of terminals that may have supplied. fuses has the Fuse of each that lies behind one.
	supplierCount int
	fuses         []int
	// gap is why the flags may be incomplete, or NoReason.
	gap Reason
}

// flow bounds the fault current through the boundary of a zone.
type flow struct {
	indications
	crossings []crossing
}

func (f *flow) add(other *indications, crossings ...crossing) {
	f.hasEntry, f.hasExit = f.hasEntry || other.hasEntry, f.hasExit || other.hasExit
	f.hasRecentExit, f.hasOwnExit = f.hasRecentExit || other.hasRecentExit, f.hasOwnExit || other.hasOwnExit
	f.hasConcurrentExit = f.hasConcurrentExit || other.hasConcurrentExit
	f.supplierCount, f.gap = f.supplierCount+other.supplierCount, max(f.gap, other.gap)
	f.fuses, f.crossings = append(f.fuses, other.fuses...), append(f.crossings, crossings...)
}

// mayHavePassedThrough reports two entries of which one may be an exit, since the positions leave the supply open.
func (f *flow) mayHavePassedThrough() bool {
	for index, exit := range f.crossings {
		for other, entry := range f.crossings {
			if other != index && exit.isUndirected && entry.mayBeEntry &&
				(entry.uncountedAge == Never || len(exit.entryAges) >= len(entry.entryAges)) {
				return true
			}
		}
	}
	return false
}

// findUncounted returns the index of a crossing whose entries are unknown, or -1.
func (f *flow) findUncounted() int {
	return slices.IndexFunc(f.crossings, func(c crossing) bool { return c.uncountedAge == Never })
}

// isBalanced reports that the loss's own trip brought no current into the zone, or that this current left it.
func (f *flow) isBalanced(window time.Duration) bool {
	if f.hasOwnExit && f.supplierCount <= 1 {
		return true
	}
	for index := range f.crossings {
		needsEveryEntry := func(c crossing) bool {
			return slices.ContainsFunc(
				c.exitAges,
				func(age time.Duration) bool { return f.needsEveryEntry(index, age, window) },
			)
		}
		// The last flag of a switch that tripped is that of the loss's own trip.
		mayHaveLeft := f.hasConcurrentExit || f.hasRecentExit && !f.crossings[index].hasTripped
		if f.crossings[index].mayBeEntry && (!mayHaveLeft || !slices.ContainsFunc(f.crossings, needsEveryEntry)) {
			return false
		}
	}
	return true
}

// needsEveryEntry reports that the exits up to maxExitAge leave no trip through crossings[entry] that had none.
func (f *flow) needsEveryEntry(entry int, maxExitAge, window time.Duration) bool {
	// Two switches differ by at most two windows on the age of one trip.
	maxEntryAge := maxExitAge + 2*window
	if planted.IsActive(planted.EqualWindows) {
		maxEntryAge = max(maxExitAge, window)
	}
	entryCount, otherEntryCount := countUpTo(f.crossings[entry].entryAges, maxEntryAge), 0
	for index := range f.crossings {
		if f.crossings[index].uncountedAge <= maxEntryAge {
			return false
		} else if index != entry {
			otherEntryCount += countUpTo(f.crossings[index].entryAges, maxEntryAge)
		}
	}
	// Only a trip on the supply side has several exits. With one supply, or through a breaker, that is the loss's own.
	maySum, summedCount := f.supplierCount == 1 || f.crossings[entry].isAtSource, 0
	for index := range f.crossings {
		exit := &f.crossings[index]
		if index == entry {
			continue
		}
		exitCount, explainedCount := countUpTo(
			exit.exitAges,
			maxExitAge,
		), otherEntryCount-countUpTo(
			exit.entryAges,
			maxEntryAge,
		)
		summedCount += max(min(exitCount, exit.supplyExitCount)-explainedCount, 0)
		if exitCount-explainedCount >= entryCount {
			return true
		}
	}
	return maySum && summedCount >= entryCount || f.countLeavingTrips(maxExitAge) >= entryCount+otherEntryCount
}

// countLeavingTrips returns the fewest trips that the exits up to maxAge need. The trip of an exit's own switch had no
// other exit.
func (f *flow) countLeavingTrips(maxAge time.Duration) int {
	ownTripCount, sharedCount := 0, 0
	for index := range f.crossings {
		c := &f.crossings[index]
		count := countUpTo(c.exitAges, maxAge)
		if count > 0 && c.hasTripped && !c.mayBeEntry {
			ownTripCount, count = ownTripCount+1, count-1
		}
		sharedCount = max(sharedCount, count)
	}
	return ownTripCount + sharedCount
}

func countUpTo(ages []time.Duration, limit time.Duration) (count int) {
	for _, age := range ages {
		if age <= limit {
			count++
		}
	}
	return count
}

// scope selects the flags that a flow uses.
type scope uint8

const (
	// ownSection ends at the fuses, and at the switches that have an indicator.
	ownSection scope = iota
	// wholeZone assumes that no fuse blew at the loss.
	wholeZone
	// outerZones also admits the flags behind a silent switch. A fault is shown even if those are wrong.
	outerZones
)

// sumFlows returns the flow through terminals, which bound one zone.
func (r *reference) sumFlows(terminals []Terminal, s scope) (sum flow) {
	for index := range terminals {
		t := &terminals[index]
		own := r.readTerminal(t, s)
		if beyond, ok := r.sumFlowsBeyond(t, &own, s); ok {
			sum.add(&beyond.indications, beyond.crossings...)
			continue
		}
		sum.add(&own.indications, own.crossing)
	}
	return sum
}

// sumFlowsBeyond returns the flow that stands in for own, the reading of t, if the scope extends beyond t. Across a
// closed switch with no indicator, two zones count as one.
func (r *reference) sumFlowsBeyond(t *Terminal, own *reading, s scope) (beyond flow, ok bool) {
	isOuter := s == outerZones || planted.IsActive(planted.OuterFlagsProve)
	if own.hasEntry || own.gap == NoReason || own.gap == ReportMissing || own.gap != IndicatorMissing && !isOuter {
		return beyond, false
	}
	far := r.crossSwitch(t, own)
	if far == nil {
		return beyond, false
	}
	if beyond = far.sumFlows(t.ListBeyond(), s); own.gap != IndicatorMissing && beyond.gap != ReportMissing {
		beyond.gap = own.gap
	}
	return beyond, beyond.supplierCount >= own.supplierCount
}
