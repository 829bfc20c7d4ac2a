package schedule

// heap is a binary min-heap by priority.
type heap[T any] []entry[T]

func (h *heap[T]) pushEntry(added *entry[T]) {
	*h = append(*h, *added)
	entries, index := *h, len(*h)-1
	for index > 0 {
		parent := (index - 1) / 2
		if !added.isBefore(entries[parent].priority) {
			break
		}
		entries[index], index = entries[parent], parent
	}
	entries[index] = *added
}

// popValue removes the first entry of a heap that is not empty.
func (h *heap[T]) popValue() T {
	entries, last := *h, len(*h)-1
	value, index := entries[0].value, 0
	for child := 1; child < last; child = 2*index + 1 {
		if child+1 < last && entries[child+1].isBefore(entries[child].priority) {
			child++
		}
		if !entries[child].isBefore(entries[last].priority) {
			break
		}
		entries[index], index = entries[child], child
	}
	entries[index] = entries[last]
	entries[last] = entry[T]{}
	*h = entries[:last]
	return value
}
