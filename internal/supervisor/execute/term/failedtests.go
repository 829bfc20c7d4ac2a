package term

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// ListTestExtents returns the failed tests in the sections of seeds, each with the extent that the events now give it.
// Logged like that, the extents outlast those events. It changes nothing.
func (t *Term) ListTestExtents(seeds []grid.SegmentIndex) (tests []*statepb.FailedTest) {
	e, isListed := t.NewEstimate(), map[grid.SegmentIndex]bool{}
	var segments []grid.SegmentIndex
	for _, seed := range seeds {
		if !isListed[seed] && t.Model.Segments[seed].Source == grid.None {
			for _, member := range append(e.ListSection(seed), seed) {
				if !isListed[member] {
					isListed[member], segments = true, append(segments, member)
				}
			}
		}
	}
	for _, segment := range segments {
		for index, set := range e.ListFailedSets(segment) {
			if slices.ContainsFunc(tests, func(test *statepb.FailedTest) bool { return test.Id == set.ID }) {
				continue
			}
			test := t.Draft.FailedTestsOf(segment)[index].CloneVT()
			test.Segments = state.ConvertIndexes[int32](set.Possible)
			test.Certain = state.ConvertIndexes[int32](set.Reached)
			test.Passed = state.ConvertIndexes[int32](set.Exonerated)
			for _, member := range set.Certain { // A change of the model may have cut the set in two.
				if !slices.Contains(set.Reached, member) {
					test.Certain = append(test.Certain, int32(member))
				}
			}
			tests = append(tests, test)
		}
	}
	return tests
}
