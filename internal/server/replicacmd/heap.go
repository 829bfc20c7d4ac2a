package replicacmd

import (
	"os"
	"runtime/debug"

	"fenmark.example/fenmark/internal/util/input"
	"fenmark.example/fenmark/internal/util/memory"
)

const (
	// heapBytesPerNetworkByte bounds the heap's size in a storm by that of the network file. A large network has mostly
	// fuses, which take less, and its garbage is collected sooner.
	heapBytesPerNetworkByte, heapBytesPerLargeNetworkByte = 48, 14
	// From largeNetworkBytes on, about 500,000 switches, garbage is collected when the heap has grown by largeGCPercent.
	largeNetworkBytes = 240 << 20
	largeGCPercent    = 40
)

// prepareHeap suits the heap to the network in the file at path, before that is loaded. Loading reports any error.
func prepareHeap(path string) {
	info, err := os.Stat(path)
	if err != nil {
		return
	}
	networkBytes := int(min(info.Size(), input.MaxFileBytes))
	memory.ReserveHugePages(max(heapBytesPerLargeNetworkByte*networkBytes,
		min(heapBytesPerNetworkByte*networkBytes, heapBytesPerLargeNetworkByte*largeNetworkBytes)))
	if info.Size() >= largeNetworkBytes && os.Getenv("GOGC") == "" {
		debug.SetGCPercent(largeGCPercent)
	}
}
