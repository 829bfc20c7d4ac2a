package estimate

import (
	"slices"
	"time"
)

// flow counts the passages of fault current through the boundary of a zone. Each trip whose
// current only passed through the zone adds an entry and an exit.
type flow struct {
	entryCount, exitCount int
	// isEntryMissed means that a trip stands in for the entries, of which there may have been more.
	isEntryMissed bool
	// isPartial means that a border is unindicated, so that current may have entered uncounted.
	isPartial bool
}

func (f flow) isEntryCounted() bool { return f.entryCount > 0 && !f.isEntryMissed }
func (f flow) isSingleTrip() bool   { return f.entryCount == 1 && !f.isEntryMissed && !f.isPartial }
func (f flow) hasLeft() bool        { return f.exitCount > 0 && f.exitCount >= f.entryCount }
func (f flow) hasEnded() bool       { return f.entryCount > f.exitCount }

// getOverlapTime returns how long before a loss a switch may have sensed a trip that others sensed together with that loss.
func (e *Estimate) getOverlapTime() time.Duration { return 4 * e.settings.SenseTime }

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

// hasCurrentLeft reports that fault current left node in the trip of its first loss, and not only in
// the trip of a switch further out just before. A single counted entry rules out that there were two.
func (e *Estimate) hasCurrentLeft(node []*loss, boundary []*border) bool {
	if own := e.countPassages(boundary); own.hasLeft() {
		if own.isEntryCounted() && !mayShareFuseTrip(node, boundary, own) {
			return true
		}
		if zone, outer := e.collectZone(node[0], isUnindicated); e.countPassages(outer).isSingleTrip() && !e.hasEarlierEntry(zone, outer) {
			return true
		}
	}
	return e.hasCertainExit(node, boundary)
}

// mayShareFuseTrip reports that the exits at several borders may belong to one trip of a fuse in node, and so account for only one entry.
func mayShareFuseTrip(node []*loss, boundary []*border, own flow) bool {
	return own.entryCount > 1 && hasInnerFuse(node) &&
		!slices.ContainsFunc(boundary, func(b *border) bool { return len(b.passages) >= own.entryCount && !b.passages[0].isEntry })
}

// hasCertainExit reports an exit from node that no trip further out can have caused.
func (e *Estimate) hasCertainExit(node []*loss, boundary []*border) bool {
	return slices.ContainsFunc(boundary, func(b *border) bool {
		return len(b.passages) > 0 && !b.passages[0].isEntry && b.passages[0].age <= e.settings.SenseTime &&
			(b.device.Segments[b.side] == node[0].segment.index || !hasInnerFuse(node)) && !e.mayHaveTrippedBeyond(b)
	})
}

// hasInnerFuse reports a protective switch with no controller between two members of node.
func hasInnerFuse(node []*loss) bool {
	return containsBorder(node, func(b border) bool { return b.mayHaveTripped() && slices.Contains(node, b.far) })
}

// mayHaveBlownFuse reports a second trip that no switch outside node explains. A fuse in node then does, although its entry has no flag.
func (e *Estimate) mayHaveBlownFuse(node []*loss) bool {
	if !hasInnerFuse(node) {
		return false
	}
	lost, _ := e.collectTrip(node[0])
	return containsBorder(lost, e.hasTwoPassages) && !slices.ContainsFunc(lost, func(member *loss) bool {
		isEntered := !slices.Contains(node, member) && slices.ContainsFunc(member.borders, func(b border) bool { return len(b.passages) > 0 })
		return slices.ContainsFunc(member.borders, func(b border) bool {
			return b.mayHaveTripped() && !b.hasCutSupply && (b.hasJustTripped || isEntered && b.far != nil)
		})
	})
}

func (e *Estimate) hasTwoPassages(b border) bool {
	return len(b.passages) > 1 && b.passages[1].age <= e.getOverlapTime()
}

// mayHaveTrippedBeyond reports that the switch of exit, or one behind it, may have tripped at about the time of its loss.
func (e *Estimate) mayHaveTrippedBeyond(exit *border) bool {
	if exit.mayHaveTripped() || e.getFarLoss(exit) == nil {
		return true
	}
	beyond, ends := e.collectZone(exit.far, func(b *border) bool { return b.index != exit.index })
	// The events of a switch further out may have been compacted.
	return containsBorder(beyond, border.mayHaveTripped) || slices.ContainsFunc(ends, func(b *border) bool { return b.index != exit.index })
}

func isUnindicated(b *border) bool { return !b.isIndicated() }

func containsBorder(zone []*loss, isMatch func(border) bool) bool {
	return slices.ContainsFunc(zone, func(member *loss) bool { return slices.ContainsFunc(member.borders, isMatch) })
}

// isTraversed reports that current which left zone must have passed through the segment of l, and so masked any fault there.
func (e *Estimate) isTraversed(l *loss, zone []*loss, boundary []*border) bool {
	outer := e.countPassages(boundary)
	return outer.hasLeft() && slices.ContainsFunc(zone[1:], func(member *loss) bool {
		node, own := e.collectZone(member, func(*border) bool { return false })
		if e.countPassages(own).exitCount == 0 || !outer.isSingleTrip() && !e.hasCertainExit(node, own) {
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
		_, boundary := e.collectZone(member, func(b *border) bool { return !b.device.Remote && !b.device.IsProtective() })
		if slices.ContainsFunc(member.borders, border.isProvedWrong) {
			return true
		}
		f := e.countPassages(boundary)
		return f.exitCount > 0 && f.entryCount == 0 && !f.isPartial
	}) && !e.mayHaveTwoTrips(l)
}

// mayHaveTwoTrips reports whether two switches may have tripped at about the time of l. Both currents passed the one that cut the supply.
func (e *Estimate) mayHaveTwoTrips(l *loss) bool {
	lost, boundary := e.collectTrip(l)
	for _, b := range boundary {
		if b.hasCutSupply && b.isFinal && len(b.passages) > 0 {
			return e.hasTwoPassages(*b)
		}
	}
	return containsBorder(lost, func(b border) bool {
		return e.hasTwoPassages(b) || b.mayHaveTripped() && containsBorder(lost, func(other border) bool { return other.index != b.index && other.mayHaveTripped() })
	})
}
