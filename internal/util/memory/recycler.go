package memory

import "fenmark.example/fenmark/internal/util/workers"

// Recycler hands the same large slices to each of a series of owners, of which one exists at a time. A new slice of a
// gigabyte costs a page fault for each page, and makes its goroutine do much of the collector's work.
// A nil Recycler allocates. It is not safe for concurrent use.
type Recycler struct {
	pool workers.Pool
	// slices is in the order of the first owner's requests, and takenCount of them belong to the present owner.
	slices     []any
	takenCount int
}

// NewRecycler returns a Recycler that fills its slices on pool.
func NewRecycler(pool workers.Pool) *Recycler { return &Recycler{pool: pool} }

// Reclaim takes back every slice. The previous owner must not use any of them again.
func (r *Recycler) Reclaim() { r.takenCount = 0 }

// GetPool returns the pool on which to fill the slices.
func (r *Recycler) GetPool() workers.Pool {
	if r == nil {
		return 0
	}
	return r.pool
}

// takeSlice returns length elements of any value.
func takeSlice[T any](r *Recycler, length int) []T {
	if r == nil {
		return make([]T, length)
	}
	if r.takenCount == len(r.slices) {
		r.slices = append(r.slices, nil)
	}
	slice, isSameType := r.slices[r.takenCount].([]T)
	if !isSameType || len(slice) != length {
		slice = make([]T, length)
		r.slices[r.takenCount] = slice
	}
	r.takenCount++
	return slice
}

// MakeSlice returns length zero elements.
func MakeSlice[T any](r *Recycler, length int) []T {
	slice := takeSlice[T](r, length)
	r.GetPool().RunRanges(length, func(start, end int) { clear(slice[start:end]) })
	return slice
}

// RepeatValue returns length copies of value.
func RepeatValue[T any](r *Recycler, value T, length int) []T {
	slice := takeSlice[T](r, length)
	r.GetPool().RunRanges(length, func(start, end int) {
		for index := start; index < end; index++ {
			slice[index] = value
		}
	})
	return slice
}

// CloneSlice returns a copy of source.
func CloneSlice[T any](r *Recycler, source []T) []T {
	slice := takeSlice[T](r, len(source))
	r.GetPool().RunRanges(len(source), func(start, end int) { copy(slice[start:end], source[start:end]) })
	return slice
}
