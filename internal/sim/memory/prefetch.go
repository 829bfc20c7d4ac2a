// Package memory gives the processor and the kernel hints that reduce the cache
// and TLB misses of a large simulation. No hint changes a result.
package memory

import "unsafe"

// Prefetch starts to load *object into the cache, and does not wait. object may be nil.
func Prefetch[T any](object *T) { prefetchRange(unsafe.Pointer(object), unsafe.Sizeof(*object)) }

// PrefetchBytes is Prefetch for the elements of data.
func PrefetchBytes(data []byte) {
	prefetchRange(unsafe.Pointer(unsafe.SliceData(data)), uintptr(len(data)))
}
