// Package arena reuses the memory of short-lived values, which then stays in the processor's cache and costs the collector nothing.
package arena

// A chunk holds from minChunkLength to maxChunkLength elements.
const (
	minChunkLength = 64
	maxChunkLength = 1 << 16
)

// Arena allocates values of one type. The zero value is empty. It is not safe for concurrent use.
type Arena[T any] struct {
	// chunk is the newest one, and its length the number of elements in use. Earlier ones are left to the collector.
	chunk []T
}

// MakeSlice is make([]T, length, capacity). The result is valid until Reset.
func (a *Arena[T]) MakeSlice(length, capacity int) []T {
	if cap(a.chunk)-len(a.chunk) < capacity {
		a.chunk = make([]T, 0, max(capacity, minChunkLength, min(2*cap(a.chunk), maxChunkLength)))
	}
	start := len(a.chunk)
	a.chunk = a.chunk[:start+capacity]
	return a.chunk[start : start+length : start+capacity]
}

// NewValue is new(T). The result is valid until Reset.
func (a *Arena[T]) NewValue() *T { return &a.MakeSlice(1, 1)[0] }

// Append is append(slice, element), and takes any new array from the arena.
func (a *Arena[T]) Append(slice []T, element T) []T {
	if len(slice) == cap(slice) {
		slice = append(a.MakeSlice(0, max(4, 2*len(slice))), slice...)
	}
	return append(slice, element)
}

// Reset ends the life of everything allocated so far.
func (a *Arena[T]) Reset() {
	clear(a.chunk)
	a.chunk = a.chunk[:0]
}
