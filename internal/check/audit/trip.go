package audit

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
)

// trip is one loss of supply by protection, with the indications that it latched.
type trip struct {
	t time.Duration
	// entries maps each segment that lost supply to the switch that had supplied it.
	entries map[grid.SegmentIndex]grid.SwitchIndex
	// flagged holds the closed switches that indicated passage, and the tripped switch.
	flagged map[grid.SwitchIndex]bool
	// cause is the earliest fault that the trip de-energized, or nil.
	cause      *fault
	repairedAt time.Duration
	keys       []watchKey
}

// recordTrip derives the indications of a trip, and which faults they show.
func (r *replay) recordTrip(tripped grid.SwitchIndex, lost []grid.SegmentIndex) *trip {
	t := &trip{t: r.now, entries: map[grid.SegmentIndex]grid.SwitchIndex{}, flagged: map[grid.SwitchIndex]bool{}, repairedAt: forever}
	var faults []*fault
	for _, segment := range lost {
		t.entries[segment] = r.segments[segment].parent
		t.keys = r.appendSegmentKey(t.keys, segment)
		for _, f := range r.segments[segment].faults {
			if f.isPresent() {
				faults = append(faults, f)
			}
		}
	}

	passed := map[grid.SwitchIndex]bool{}
	for _, f := range faults {
		for _, index := range r.listPathToSource(t, f.segment) {
			passed[index] = true
		}
	}
	incorrect := map[grid.SwitchIndex]bool{}
	for index := range passed {
		if r.timeline.switches[index].indicatorMiss.contains(r.now) {
			incorrect[index] = true
		}
	}
	for _, segment := range lost {
		for _, index := range r.model.Segments[segment].Switches {
			if !passed[index] && r.timeline.switches[index].indicatorFalse.contains(r.now) {
				incorrect[index] = true
			}
		}
		entry := t.entries[segment]
		t.flagged[entry] = entry == tripped || passed[entry] != incorrect[entry]
	}

	for _, f := range faults {
		if t.cause == nil || f.start < t.cause.start {
			t.cause = f
		}
		f.trippedAt = min(f.trippedAt, r.now)
		path := r.listPathToSource(t, f.segment)
		nearest := slices.IndexFunc(path, func(index grid.SwitchIndex) bool { return r.model.Switches[index].IsProtective() })
		isHidden := slices.ContainsFunc(r.listIndicatingSwitches(f.segment), func(index grid.SwitchIndex) bool {
			return incorrect[index] || (passed[index] && !slices.Contains(path, index))
		})
		if !isHidden && !f.isShown() && nearest >= 0 && path[nearest] == tripped {
			f.shownAt, f.indicatorsCorrect = r.now, len(incorrect) == 0
		}
	}
	return t
}

// listIndicatingSwitches returns the segment's boundary. A closed switch with no
// controller can indicate nothing, so the boundary beyond it is included.
func (r *replay) listIndicatingSwitches(segment grid.SegmentIndex) []grid.SwitchIndex {
	var boundary []grid.SwitchIndex
	for _, member := range r.collectSegments(segment, func(index grid.SwitchIndex, _ grid.SegmentIndex) bool {
		return r.switches[index].closed && !r.model.Switches[index].Remote
	}) {
		boundary = append(boundary, r.model.Segments[member].Switches...)
	}
	return boundary
}

// listPathToSource returns the switches that supplied segment before the trip, nearest first.
func (r *replay) listPathToSource(t *trip, segment grid.SegmentIndex) []grid.SwitchIndex {
	var path []grid.SwitchIndex
	for !r.isSourceSegment(segment) {
		entry, wasLost := t.entries[segment]
		if !wasLost {
			entry = r.segments[segment].parent
		}
		path = append(path, entry)
		segment = r.model.Switches[entry].Across(segment)
	}
	return path
}

// isInFaultZone reports whether the indications of operable controllers place a
// dead segment in the same zone as a fault, real or only indicated. A zone is a
// part of the trip's outage that no operable switch subdivides.
func (r *replay) isInFaultZone(segment grid.SegmentIndex, t *trip) bool {
	isEntryOf := func(index grid.SwitchIndex, segment grid.SegmentIndex) bool {
		entry, wasLost := t.entries[segment]
		return wasLost && entry == index
	}
	zone := r.collectSegments(segment, func(index grid.SwitchIndex, next grid.SegmentIndex) bool {
		previous := r.model.Switches[index].Across(next)
		_, wasLost := t.entries[next]
		return wasLost && (isEntryOf(index, next) || isEntryOf(index, previous)) && !r.isOperable(index)
	})
	hasEntered, hasLeft, isCleared := false, false, false
	for _, member := range zone {
		if len(r.segments[member].faults) > 0 {
			return true
		}
		isCleared = isCleared || r.segments[member].clearedAt >= t.t
		for _, index := range r.model.Segments[member].Switches {
			other := r.model.Switches[index].Across(member)
			if t.flagged[index] && !slices.Contains(zone, other) {
				hasEntered = hasEntered || isEntryOf(index, member)
				hasLeft = hasLeft || isEntryOf(index, other)
			}
		}
	}
	return hasEntered && !hasLeft && !isCleared
}
