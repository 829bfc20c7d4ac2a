package state

import (
	"slices"
)

const idPageLength = 64

// idIndex holds, for each segment or switch, the ascending ids of the records that name it. Most elements have none, and
// a record names neighbours, so it allocates a page of lists when the first of them is set. The zero value is empty.
type idIndex[Key ~int32] struct {
	// Lists are never mutated, so clones and elements share them.
	pages []*[idPageLength][]uint64
	// keyCount is the number of elements with an id.
	keyCount int
}

func (x *idIndex[Key]) clone() idIndex[Key] {
	pages := slices.Clone(x.pages)
	for index, page := range pages {
		if page != nil {
			pages[index] = new(*page)
		}
	}
	return idIndex[Key]{pages, x.keyCount}
}

// listIDs returns the ids of key, or nil. The result is shared.
func (x *idIndex[Key]) listIDs(key Key) []uint64 {
	if index := uint(key) / idPageLength; index < uint(len(x.pages)) && x.pages[index] != nil {
		return x.pages[index][uint(key)%idPageLength]
	}
	return nil
}

func (x *idIndex[Key]) addID(keys []int32, id uint64) {
	single := []uint64{id}
	for _, key := range keys {
		index := int(key) / idPageLength
		for len(x.pages) <= index {
			x.pages = append(x.pages, nil)
		}
		if x.pages[index] == nil {
			x.pages[index] = new([idPageLength][]uint64)
		}
		if ids := &x.pages[index][key%idPageLength]; *ids == nil {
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
		if x.pages[key/idPageLength][key%idPageLength] = remaining; remaining == nil {
			x.keyCount--
		}
	}
}
