package grid

import (
	"slices"
	"strings"
)

// A model of 200,000 controllers has 12 million ids and short lists. As separate objects they would take half of each
// garbage collection, and a walk would miss the cache for each. So those of one kind share one array.

// packLists moves the list of each of elements to one array.
func packLists[E, I any](elements []E, getList func(*E) *[]I) {
	count := 0
	for index := range elements {
		count += len(*getList(&elements[index]))
	}
	packed := make([]I, 0, count)
	for index := range elements {
		if list, start := getList(&elements[index]), len(packed); *list != nil {
			packed = append(packed, *list...)
			*list = slices.Clip(packed[start:])
		}
	}
}

func (m *Model) packLists() {
	packLists(m.Buses, func(bus *Bus) *[]LineIndex { return &bus.Lines })
	packLists(m.Buses, func(bus *Bus) *[]SwitchIndex { return &bus.Switches })
	packLists(m.Segments, func(segment *Segment) *[]BusIndex { return &segment.Buses })
	packLists(m.Segments, func(segment *Segment) *[]SwitchIndex { return &segment.Switches })
}

// idPacker copies ids to shared blocks. The zero value is ready.
type idPacker struct{ block strings.Builder }

const idBlockBytes = 4 << 10

func (p *idPacker) copyID(id string) string {
	if p.block.Len()+len(id) > p.block.Cap() {
		p.block.Reset()
		p.block.Grow(max(idBlockBytes, len(id)))
	}
	p.block.WriteString(id)
	return p.block.String()[p.block.Len()-len(id):]
}
