package memory

import (
	"runtime"
	"testing"
)

func TestPrefetchAcceptsNilAndDoesNotAllocate(t *testing.T) {
	allocationCount := testing.AllocsPerRun(10, func() {
		var object [1000]byte
		Prefetch(&object)
		PrefetchBytes(object[1:])
		Prefetch[[1000]byte](nil)
		PrefetchBytes(nil)
	})
	if allocationCount != 0 {
		t.Fatalf("prefetching made %v allocations, expected 0", allocationCount)
	}
}

func TestReserveHugePagesLeavesTheRangeFree(t *testing.T) {
	const byteCount = 64 << 20
	ReserveHugePages(byteCount)
	var stats runtime.MemStats
	if runtime.ReadMemStats(&stats); stats.HeapAlloc >= byteCount {
		t.Fatalf("HeapAlloc is %d bytes, expected less than %d", stats.HeapAlloc, byteCount)
	}
}
