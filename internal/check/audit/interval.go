package audit

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

// forever is later than every time in a trace, and safe to add a duration to.
const forever = time.Duration(1 << 61)

// interval includes start and excludes end.
type interval struct{ start, end time.Duration }

func (i interval) contains(t time.Duration) bool { return i.start <= t && t < i.end }

// intervalSet is sorted, and its intervals neither overlap nor touch.
type intervalSet []interval

// unite returns the union of any intervals, as a new set.
func unite(lists ...[]interval) intervalSet {
	all := slices.Concat(lists...)
	slices.SortFunc(all, func(a, b interval) int { return cmp.Compare(a.start, b.start) })
	set := all[:0]
	for _, next := range all {
		switch last := len(set) - 1; {
		case next.end <= next.start:
		case last >= 0 && next.start <= set[last].end:
			set[last].end = max(set[last].end, next.end)
		default:
			set = append(set, next)
		}
	}
	return set
}

func (s intervalSet) intersect(other intervalSet) intervalSet {
	var parts []interval
	for _, a := range s {
		for _, b := range other.getSuffix(a.start) {
			parts = append(parts, interval{max(a.start, b.start), min(a.end, b.end)})
		}
	}
	return unite(parts)
}

// getSuffix returns the intervals that end after t.
func (s intervalSet) getSuffix(t time.Duration) intervalSet {
	return s[sort.Search(len(s), func(i int) bool { return s[i].end > t }):]
}

func (s intervalSet) contains(t time.Duration) bool { return s.overlaps(t, t) }

// overlaps reports whether the set contains any moment from first to last, inclusive.
func (s intervalSet) overlaps(first, last time.Duration) bool {
	suffix := s.getSuffix(first)
	return len(suffix) > 0 && suffix[0].start <= last
}

// measureGaps returns how much of the time from start to end is outside the set.
func (s intervalSet) measureGaps(start, end time.Duration) time.Duration {
	total := end - start
	for _, next := range s.getSuffix(start) {
		if next.start >= end {
			break
		}
		total -= min(next.end, end) - max(next.start, start)
	}
	return total
}

// findGapEnd returns the end of the first period of the given length that
// begins at or after start and lies outside the set. It is at least forever if
// there is none.
func (s intervalSet) findGapEnd(start, length time.Duration) time.Duration {
	for _, next := range s.getSuffix(start) {
		if next.start > start+length {
			break
		}
		start = next.end
	}
	return start + length
}
