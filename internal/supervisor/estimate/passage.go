package estimate

import (
	"slices"
	"time"
)

// flow counts the passages of fault current through the boundary of a zone. Each trip whose
// current only passed through the zone adds an entry and an exit.
type flow struct {
	entryCount, exitCount int
	// reversedBalance is the entries less the exits of another supply, which those counts omit.
	reversedBalance int
	// isEntryMissed means that a trip stands in for the entries, of which there may have been more.
	isEntryMissed bool
	// isPartial means that a border is unindicated, so that current may have entered uncounted.
	isPartial bool
}

func (f flow) isEntryCounted() bool { return f.entryCount > 0 && !f.isEntryMissed }
func (f flow) isSingleTrip() bool   { return f.entryCount == 1 && !f.isEntryMissed && !f.isPartial }
func (f flow) isAbsent() bool       { return f == flow{} }
func (f flow) hasLeft() bool        { return f.exitCount > 0 && f.exitCount >= f.entryCount }
func (f flow) hasEnded() bool       { return f.entryCount+max(0, f.reversedBalance) > f.exitCount }

// getOverlapTime returns how long before a loss a switch may have sensed a trip that others sensed together with that loss.
func (e *Estimate) getOverlapTime() time.Duration { return 4 * e.settings.SenseTime }

// getRecentTripTime returns how long before a loss a switch may have sensed a trip whose exit hasSurplusExit counts.
func (e *Estimate) getRecentTripTime() time.Duration {
	return e.getOverlapTime() + 6*e.settings.SenseTime
}

// countPassages counts the passages at a loss. Another trip just before it is counted whole or not at all,
// although the switches sensed it at different times. A trip counts as a passage even if its indicator missed.
func (e *Estimate) countPassages(boundary []*border) (f flow) {
	sense := e.settings.SenseTime
	for window, counted := sense, time.Duration(-1); window > counted; {
		f, counted = flow{isPartial: slices.ContainsFunc(boundary, isUnindicated)}, window
		missedCount := 0
		for _, b := range boundary {
			before := f
			for _, p := range b.passages {
				if p.age > counted && (!b.hasTripped || f != before || p.age > 2*sense) {
					break
				}
				if window = max(window, p.age+2*sense); p.isEntry {
					f.entryCount++
				} else {
					f.exitCount++
				}
			}
			if b.hasTripped && f == before {
				missedCount, window = missedCount+1, max(window, 3*sense)
			}
			for _, p := range b.reversed {
				if p.age <= counted && p.isEntry {
					f.reversedBalance++
				} else if p.age <= counted {
					f.reversedBalance--
				}
			}
		}
		if missedCount > 0 && f.entryCount == 0 {
			f.entryCount, f.isEntryMissed, missedCount = 1, true, missedCount-1
		}
		f.exitCount += missedCount
	}
	return f
}

// hasEarlierEntry reports current that entered a zone before its boundary lost voltage, and that may
// have tripped a switch inside it which has not said so. The zone's losses may then belong to two trips.
// A loss that no switch has observed may be as early as that entry.
func (e *Estimate) hasEarlierEntry(zone []*loss, boundary []*border) bool {
	return containsBorder(zone, func(b border) bool { return b.isUnmatched && b.far != nil && b.device.IsProtective() }) && slices.ContainsFunc(boundary, func(b *border) bool {
		return slices.ContainsFunc(b.passages, func(p passage) bool {
			return p.isEntry && p.age > e.settings.SenseTime && slices.ContainsFunc(zone, func(member *loss) bool {
				return member.phase == 0 || !e.isBefore(e.getLatestCause(b.switchState, p.time), e.getLossStamp(member))
			})
		})
	})
}

func (e *Estimate) hasTwoPassages(b border) bool {
	return len(b.passages) > 1 && b.passages[1].age <= e.getOverlapTime()
}

func isUnindicated(b *border) bool { return !b.isIndicated() }

func containsBorder(zone []*loss, isMatch func(border) bool) bool {
	return slices.ContainsFunc(zone, func(member *loss) bool { return slices.ContainsFunc(member.borders, isMatch) })
}

// isTraversed reports that current which left zone must have passed through the segment of l, and so masked any fault there.
func (e *Estimate) isTraversed(l *loss, zone []*loss, boundary []*border) bool {
	outer := e.countPassages(boundary)
	return outer.hasLeft() && slices.ContainsFunc(zone[1:], func(member *loss) bool {
		_, own := e.collectZone(member, func(*border) bool { return false })
		if e.countPassages(own).exitCount == 0 || !outer.isSingleTrip() && !e.hasCertainExit(own) {
			return false
		}
		paths := e.listSupplyPaths(member)
		return len(paths) > 0 && !slices.ContainsFunc(paths, func(path []*border) bool {
			between := path[:slices.IndexFunc(path, func(b *border) bool { return b.far == l })+1]
			return len(between) == 0 || !outer.isSingleTrip() && slices.ContainsFunc(between, (*border).mayHaveTripped)
		})
	})
}

// isContradicted reports that some indicator was wrong at the trip of l, so that the trip located no fault.
// If two trips coincided, the wrong indicator may belong to the other.
func (e *Estimate) isContradicted(l *loss) bool {
	trip, _ := e.collectZone(l, func(b *border) bool { return b.isReported && !b.mayHaveTripped() && !b.hasOpened })
	return slices.ContainsFunc(trip, func(member *loss) bool {
		node, boundary := e.collectZone(member, isJoint)
		if slices.ContainsFunc(member.borders, border.isProvedWrong) {
			return true
		}
		f := e.countPassages(boundary)
		return f.exitCount > 0 && f.entryCount == 0 && !f.isPartial && !e.mayHaveUnmarkedSupply(member, node)
	}) && !e.mayHaveTwoTrips(l)
}

// mayHaveTwoTrips reports whether two switches may have tripped at about the time of l. Outside a loop, both currents passed the one that cut the supply.
func (e *Estimate) mayHaveTwoTrips(l *loss) bool {
	if e.mayHaveLoop(l) {
		return true
	}
	if paths := e.listSupplyPaths(l); len(paths) == 1 {
		if cut := paths[0][len(paths[0])-1]; cut.hasCutSupply && cut.isFinal && len(cut.passages) > 0 {
			return e.hasTwoPassages(*cut)
		}
	}
	lost, _ := e.collectTrip(l)
	return e.containsAnchor(lost) || containsBorder(lost, func(b border) bool {
		return e.hasTwoPassages(b) || b.mayHaveTripped() && containsBorder(lost, func(other border) bool { return other.index != b.index && other.mayHaveTripped() })
	})
}
