// Package indexmap maps a few of a model's indexes to values. An estimate builds and discards such maps for every
// event, and the built-in map took a tenth of the leader's time for that.
package indexmap

// Map is a hash table with linear probing, and no deletion. The zero value is empty.
type Map[K ~int32, V any] struct {
	// The length of slots is 0 or a power of 2, and at least twice count.
	slots []slot[V]
	count int
}

type slot[V any] struct {
	// tag is the key plus 1, or 0 in an empty slot.
	tag   uint32
	value V
}

const (
	initialSlotCount = 32
	growthFactor     = 4
)

// findSlot returns the slot that holds tag, or the empty one in which it belongs.
func findSlot[V any](slots []slot[V], tag uint32) *slot[V] {
	mask := uint32(len(slots) - 1)
	for index := uint32(uint64(tag*0x9e3779b1) * uint64(len(slots)) >> 32); ; index++ {
		if s := &slots[index&mask]; s.tag == tag || s.tag == 0 {
			return s
		}
	}
}

// Get returns the value of key, or the zero value.
func (m *Map[K, V]) Get(key K) (value V) {
	if len(m.slots) == 0 {
		return value
	}
	return findSlot(m.slots, uint32(key)+1).value
}

// Set stores value for key, which must not be negative.
func (m *Map[K, V]) Set(key K, value V) {
	if 2*m.count >= len(m.slots) {
		earlier := m.slots
		m.slots = make([]slot[V], max(initialSlotCount, growthFactor*len(earlier)))
		for _, s := range earlier {
			if s.tag != 0 {
				*findSlot(m.slots, s.tag) = s
			}
		}
	}
	s := findSlot(m.slots, uint32(key)+1)
	if s.tag == 0 {
		m.count++
	}
	*s = slot[V]{uint32(key) + 1, value}
}

// Clear removes every key. It keeps only a small allocation, so its cost does not depend on earlier contents.
func (m *Map[K, V]) Clear() {
	if len(m.slots) > initialSlotCount*growthFactor {
		m.slots = nil
	}
	clear(m.slots)
	m.count = 0
}
