// Package prefetch starts to load memory into the processor's cache, without
// waiting. Per-controller state is touched once in a heartbeat period, so on a
// large network each first access is a cache miss. No call changes a result, and
// on architectures other than amd64 none has an effect.
package prefetch

import "unsafe"

// LoadObject prefetches *object. object may be nil.
func LoadObject[T any](object *T) { prefetchRange(unsafe.Pointer(object), unsafe.Sizeof(*object)) }

// LoadSlice prefetches the elements of a slice.
func LoadSlice[T any](elements []T) {
	prefetchRange(unsafe.Pointer(unsafe.SliceData(elements)), uintptr(len(elements))*unsafe.Sizeof(elements[0]))
}
