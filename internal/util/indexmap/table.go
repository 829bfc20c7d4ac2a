package indexmap

import (
	"slices"

	"fenmark.example/fenmark/internal/util/workers"
)

const pageLength = 32

// Table is an array that allocates a page when one of its elements is first changed. It suits values that neighbouring
// indexes gain together, and that last: a lookup needs no hash, and neighbours share a cache line. The zero value is
// empty.
type Table[K ~int32, V any] struct {
	pages []*[pageLength]V
}

// Get returns the value of key, or the zero value.
func (t *Table[K, V]) Get(key K) (value V) {
	if index := uint(key) / pageLength; index < uint(len(t.pages)) && t.pages[index] != nil {
		return t.pages[index][uint(key)%pageLength]
	}
	return value
}

// GetPointer returns the element of key, which must not be negative, so that it can be changed. The pointer stays
// valid.
func (t *Table[K, V]) GetPointer(key K) *V {
	index := int(key) / pageLength
	if index >= len(t.pages) {
		t.pages = slices.Grow(t.pages, index+1-len(t.pages))[:index+1]
	}
	if t.pages[index] == nil {
		t.pages[index] = new([pageLength]V)
	}
	return &t.pages[index][key%pageLength]
}

// Set stores value for key.
func (t *Table[K, V]) Set(key K, value V) { *t.GetPointer(key) = value }

// Clone returns a shallow copy of each element.
func (t *Table[K, V]) Clone(pool workers.Pool) Table[K, V] {
	const pagesPerTask = 1024
	pages := slices.Clone(t.pages)
	parts := slices.Collect(slices.Chunk(pages, pagesPerTask))
	pool.RunTasks(len(parts), func(_, task int) {
		for index, page := range parts[task] {
			if page != nil {
				parts[task][index] = new(*page)
			}
		}
	})
	return Table[K, V]{pages}
}
