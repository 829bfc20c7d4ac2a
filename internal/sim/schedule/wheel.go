package schedule

import (
	"cmp"
	"slices"
	"time"
)

const (
	// MaxSkipCount is how far ahead a long queue can predict.
	MaxSkipCount = 8

	// A slot is about 1 ms. The wheel spans 4.3 s, which covers a heartbeat period.
	slotShift = 20
	slotCount = 1 << 12
	// maxInsertionSortEntries bounds the quadratic sort of one slot.
	maxInsertionSortEntries = 48
)

// wheel is a timer wheel that sorts each slot shortly before it is due. Its
// zero value is empty.
type wheel[T any] struct {
	entryCount int
	// sorted[head:] holds the entries before nextSlot: more than MaxSkipCount, or all.
	sorted   []entry[T]
	head     int
	nextSlot int64
	slots    *[slotCount][]entry[T] // each in order of insertion
	// freeSlots recycles the arrays of sorted slots while they are in the cache.
	freeSlots [][]entry[T]
}

// pushEntry returns false if the entry's slot is already sorted or beyond the span.
// An empty wheel starts its span at the time start.
func (w *wheel[T]) pushEntry(added *entry[T], start time.Duration) bool {
	if w.entryCount == 0 {
		w.nextSlot = int64(start >> slotShift)
	}
	number := int64(added.at >> slotShift)
	if number < w.nextSlot || number >= w.nextSlot+slotCount {
		return false
	}
	if w.slots == nil {
		w.slots = new([slotCount][]entry[T])
	}
	slot := &w.slots[number&(slotCount-1)]
	if last := len(w.freeSlots) - 1; *slot == nil && last >= 0 {
		*slot, w.freeSlots = w.freeSlots[last], w.freeSlots[:last]
	}
	*slot = append(*slot, *added)
	w.entryCount++
	w.sortSlots()
	return true
}

// peekEntry returns the entry after skipCount others, or nil if it is not sorted yet.
func (w *wheel[T]) peekEntry(skipCount int) *entry[T] {
	if index := w.head + skipCount; index < len(w.sorted) {
		return &w.sorted[index]
	}
	return nil
}

// popValue removes the first entry of a wheel that is not empty.
func (w *wheel[T]) popValue() T {
	value := w.sorted[w.head].value
	w.sorted[w.head] = entry[T]{}
	w.head++
	w.entryCount--
	w.sortSlots()
	return value
}

// sortSlots restores the invariant of sorted.
func (w *wheel[T]) sortSlots() {
	for ; len(w.sorted)-w.head < min(MaxSkipCount+1, w.entryCount); w.nextSlot++ {
		slot := &w.slots[w.nextSlot&(slotCount-1)]
		if *slot == nil {
			continue
		}
		w.sorted, w.head = slices.Delete(w.sorted, 0, w.head), 0
		w.sorted = appendSorted(w.sorted, *slot)
		clear(*slot)
		w.freeSlots, *slot = append(w.freeSlots, (*slot)[:0]), nil
	}
}

// appendSorted appends the entries of one slot in order of priority.
func appendSorted[T any](sorted, slot []entry[T]) []entry[T] {
	if len(slot) > maxInsertionSortEntries {
		slices.SortFunc(slot, func(a, b entry[T]) int {
			return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.sequence, b.sequence))
		})
		return append(sorted, slot...)
	}
	// A key is the time within the slot, then the index, which is the order of insertion.
	var keys [maxInsertionSortEntries]uint32
	for index := range slot {
		key := uint32(slot[index].at&(1<<slotShift-1))<<8 | uint32(index)
		for i, other := range keys[:index] { // without branches, which would be mispredicted
			keys[i], key = min(key, other), max(key, other)
		}
		keys[index] = key
	}
	for _, key := range keys[:len(slot)] {
		sorted = append(sorted, slot[uint8(key)])
	}
	return sorted
}
