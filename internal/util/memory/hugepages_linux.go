package memory

import (
	"runtime"
	"syscall"
)

// ReserveHugePages grows the heap by byteCount and asks the kernel to back that
// range with transparent huge pages. The range is then free for later
// allocations, and takes no memory until they use it. Each heartbeat touches
// state that is spread over the whole heap, so with 4 KiB pages most touches miss the TLB.
func ReserveHugePages(byteCount int) {
	_ = syscall.Madvise(make([]byte, byteCount), syscall.MADV_HUGEPAGE) // a kernel without huge pages only runs slower
	runtime.GC()
}
