package state

import (
	"slices"

	"fenmark.example/fenmark/internal/util/indexmap"
	"fenmark.example/fenmark/internal/util/workers"
)

// idIndex holds, for each segment or switch, the ascending ids of the records that name it. The zero value is empty.
type idIndex[Key ~int32] struct {
	// lists are never mutated, so clones and elements share them.
	lists indexmap.Table[Key, []uint64]
	// keyCount is the number of elements with an id.
	keyCount int
}

func (x *idIndex[Key]) clone(pool workers.Pool) idIndex[Key] {
	return idIndex[Key]{x.lists.Clone(pool), x.keyCount}
}

// listIDs returns the ids of key, or nil. The result is shared.
func (x *idIndex[Key]) listIDs(key Key) []uint64 { return x.lists.Get(key) }

func (x *idIndex[Key]) addID(keys []int32, id uint64) {
	single := []uint64{id}
	for _, key := range keys {
		if ids := x.lists.GetPointer(Key(key)); *ids == nil {
			*ids = single
			x.keyCount++
		} else {
			position, _ := slices.BinarySearch(*ids, id)
			*ids = slices.Concat((*ids)[:position], single, (*ids)[position:])
		}
	}
}

func (x *idIndex[Key]) removeID(keys []int32, id uint64) {
	for _, key := range keys {
		ids := x.listIDs(Key(key))
		if !slices.Contains(ids, id) {
			continue
		}
		var remaining []uint64
		for _, other := range ids {
			if other != id {
				remaining = append(remaining, other)
			}
		}
		if x.lists.Set(Key(key), remaining); remaining == nil {
			x.keyCount--
		}
	}
}
