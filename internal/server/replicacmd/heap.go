package replicacmd

import (
	"os"
	"runtime/debug"

	"fenmark.example/fenmark/internal/util/input"
	"fenmark.example/fenmark/internal/util/memory"
)

const (
	// heapBytesPerNetworkByte bounds the heap's usual size by that of the network file.
	heapBytesPerNetworkByte = 14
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
	memory.ReserveHugePages(heapBytesPerNetworkByte * int(min(info.Size(), input.MaxFileBytes)))
	if info.Size() >= largeNetworkBytes && os.Getenv("GOGC") == "" {
		debug.SetGCPercent(largeGCPercent)
	}
}
