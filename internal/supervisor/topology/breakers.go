package topology

import (
	"math"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/util/indexmap"
)

// BreakerFinder finds the breakers that supply many segments, in time proportional to their components together.
// It is void once a position changes.
type BreakerFinder struct {
	walker   *Walker
	isClosed func(grid.SwitchIndex) bool
	results  indexmap.Map[grid.SegmentIndex, breakerResult]
}

type breakerResult struct {
	breaker grid.SwitchIndex
	isKnown bool
}

// NewBreakerFinder returns a BreakerFinder for the positions of isClosed.
func (w *Walker) NewBreakerFinder(isClosed func(grid.SwitchIndex) bool) *BreakerFinder {
	return &BreakerFinder{walker: w, isClosed: isClosed}
}

// FindBreaker returns a breaker that closed switches join to segment, or grid.None. That of a source's segment is
// grid.None.
func (f *BreakerFinder) FindBreaker(segment grid.SegmentIndex) grid.SwitchIndex {
	result := f.results.Get(segment)
	if result.isKnown {
		return result.breaker
	}
	component := f.walker.walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		if result.isKnown || !f.isClosed(sw) {
			return false
		}
		result = f.results.Get(far)
		return !result.isKnown
	}, pathsToSource, math.MaxInt, []grid.SegmentIndex{segment})
	if component.IsSupplied() {
		result = breakerResult{component.Breakers[0], true}
	} else if !result.isKnown {
		result = breakerResult{grid.None, true}
	}
	for _, member := range component.Segments {
		f.results.Set(member, result)
	}
	return result.breaker
}
