package linetest

import (
	"math/rand/v2"
	"slices"
	"testing"

	"fenmark.example/fenmark/internal/grid"
)

func TestIsSubsetAgreesOnBothSidesOfTheScanLimit(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, length := range []int{1, maxScannedLength, maxScannedLength + 1, 10 * maxScannedLength} {
		var segments []grid.SegmentIndex
		for _, index := range random.Perm(2*length + 1) {
			segments = append(segments, grid.SegmentIndex(index))
		}
		set, original := segments[1:], slices.Clone(segments)
		subset := slices.Clone(set[length/2:][:length])
		if !isSubset(subset, set) {
			t.Errorf("%d members of the set are no subset of it", length)
		}
		if subset[random.IntN(length)] = segments[0]; isSubset(subset, set) {
			t.Errorf("%d segments are a subset, although the set lacks one", length)
		}
		if !slices.Equal(segments, original) {
			t.Errorf("a subset of %d segments reordered the set, whose first member is the adjacent one", length)
		}
	}
}
