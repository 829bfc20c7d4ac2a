package plan

import "testing"

func TestPagedTableKeepsElementsUntilItIsLarge(t *testing.T) {
	const length = 2 * maxKeptPageCount * pageLength
	table := newPagedTable[int32, int](length)
	first := table.get(length - 1)
	*first = 7
	if table.trimPages(); table.pageCount != 1 || *table.get(length - 1) != 7 || *table.get(length - 2) != 0 {
		t.Fatalf("a small table has %d pages and the element %d, expected 1 and 7", table.pageCount, *table.get(length - 1))
	}
	for index := range int32(length) {
		table.get(index)
	}
	if table.get(length-1) != first {
		t.Error("the growth of the table moved an element")
	}
	if table.trimPages(); table.pageCount != 0 || *table.get(length - 1) != 0 {
		t.Errorf("a large table keeps %d pages, expected 0", table.pageCount)
	}
}
