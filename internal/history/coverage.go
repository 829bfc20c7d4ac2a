package history

import (
	"cmp"
	"slices"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
)

// Range is the log entries with an index above After and up to Through.
type Range struct {
	After   uint64 `json:"after"`
	Through uint64 `json:"through"`
	// AfterMS and ThroughMS are the leader's wall times at those indexes, or 0 if unknown.
	AfterMS   int64 `json:"after_unix_ms"`
	ThroughMS int64 `json:"through_unix_ms"`
}

// coverage lists the ranges whose events are stored. They are ascending and do not touch.
type coverage []Range

// addRange returns the union of c and added.
func (c coverage) addRange(added Range) coverage {
	sorted := append(slices.Clone(c), added)
	slices.SortStableFunc(sorted, func(a, b Range) int { return cmp.Compare(a.After, b.After) })
	merged := sorted[:1]
	for _, next := range sorted[1:] {
		last := &merged[len(merged)-1]
		if next.After == last.After {
			last.AfterMS = max(last.AfterMS, next.AfterMS)
		}
		switch {
		case next.After > last.Through:
			merged = append(merged, next)
		case next.Through > last.Through:
			last.Through, last.ThroughMS = next.Through, next.ThroughMS
		}
	}
	return merged
}

// removeThrough returns c without the entries up to version, whose wall time is wallMS.
// A range that ends at version stays as an empty one, since it may give the last version.
func (c coverage) removeThrough(version uint64, wallMS int64) coverage {
	kept := slices.DeleteFunc(slices.Clone(c), func(covered Range) bool { return covered.Through < version })
	if len(kept) > 0 && kept[0].After < version {
		kept[0].After, kept[0].AfterMS = version, wallMS
	}
	return kept
}

// removeAfter returns c without the entries above version.
func (c coverage) removeAfter(version uint64) coverage {
	kept := slices.DeleteFunc(slices.Clone(c), func(covered Range) bool { return covered.After > version })
	if last := len(kept) - 1; last >= 0 && kept[last].Through > version {
		kept[last].Through, kept[last].ThroughMS = version, 0
	}
	return kept
}

func (c coverage) getLastVersion() uint64 {
	if len(c) == 0 {
		return 0
	}
	return c[len(c)-1].Through
}

// findRange returns the first range that holds an entry above after.
func (c coverage) findRange(after uint64) (Range, bool) {
	for _, covered := range c {
		if covered.Through > after {
			return covered, true
		}
	}
	return Range{}, false
}

func (c coverage) listGaps() []*fenmarkv1.HistoryGap {
	var gaps []*fenmarkv1.HistoryGap
	var previous Range
	for _, covered := range c {
		if covered.After > previous.Through {
			gaps = append(gaps, &fenmarkv1.HistoryGap{
				FirstVersion: previous.Through + 1, LastVersion: covered.After, FromUnixMs: previous.ThroughMS, ToUnixMs: covered.AfterMS,
			})
		}
		previous = covered
	}
	return gaps
}
