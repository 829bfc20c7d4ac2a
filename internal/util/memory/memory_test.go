package memory

import (
	"runtime"
	"testing"
)

func TestReserveHugePagesLeavesTheRangeFree(t *testing.T) {
	const byteCount = 64 << 20
	ReserveHugePages(byteCount)
	var stats runtime.MemStats
	if runtime.ReadMemStats(&stats); stats.HeapAlloc >= byteCount {
		t.Fatalf("HeapAlloc is %d bytes, expected less than %d", stats.HeapAlloc, byteCount)
	}
}
