package prefetch

import "testing"

func TestPrefetchAcceptsNilAndDoesNotAllocate(t *testing.T) {
	allocationCount := testing.AllocsPerRun(10, func() {
		var object [1000]byte
		LoadObject(&object)
		LoadSlice(object[1:])
		LoadObject[[1000]byte](nil)
		LoadSlice[byte](nil)
	})
	if allocationCount != 0 {
		t.Fatalf("prefetching made %v allocations, expected 0", allocationCount)
	}
}
