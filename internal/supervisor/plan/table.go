package plan

const (
	pageLength = 64
	// maxKeptPageCount bounds the pages that outlast a call of the planner.
	maxKeptPageCount = 512
)

// pagedTable is an array that takes memory only around the indexes in use. A plan reads a few feeders,
// while a full array for each worker would take 175 MB in a utility of a million switches.
type pagedTable[Index ~int32, Element any] struct {
	pages     []*[pageLength]Element
	pageCount int
}

func newPagedTable[Index ~int32, Element any](length int) pagedTable[Index, Element] {
	return pagedTable[Index, Element]{pages: make([]*[pageLength]Element, length/pageLength+1)}
}

// get returns the element at index, which is zero at first. The pointer is valid until trimPages.
func (t *pagedTable[Index, Element]) get(index Index) *Element {
	page := &t.pages[uint32(index)/pageLength]
	if *page == nil {
		*page = new([pageLength]Element)
		t.pageCount++
	}
	return &(*page)[uint32(index)%pageLength]
}

// trimPages discards every element if the table has grown large.
func (t *pagedTable[Index, Element]) trimPages() {
	if t.pageCount > maxKeptPageCount {
		clear(t.pages)
		t.pageCount = 0
	}
}
