package limits

import (
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/util/prefetch"
)

// prefetchStride is the number of nodes that are visited while one load completes.
const prefetchStride = 4

// prefetcher loads the parts of the model that buildTree is about to read. In a large model each is a cache miss,
// unless the scope was built recently, as in a search. There the prefetches would cost more than they save.
type prefetcher struct {
	recentScopes [64]scope // direct-mapped
	isActive     bool
	// busCount is the number of nodes whose bus has been prefetched.
	busCount int
}

func (p *prefetcher) beginTree(in scope) {
	slot := &p.recentScopes[uint(int(in.source)+int(in.feeder))%uint(len(p.recentScopes))]
	p.isActive, p.busCount, *slot = *slot != in, 0, in
}

// prefetchAhead precedes the visit of nodes[index].
func (p *prefetcher) prefetchAhead(model *grid.Model, nodes []node, index int) {
	if p.isActive {
		p.followPointers(model, nodes, index)
	}
}

// followPointers advances each later node by one pointer: to its bus, to the bus's lists, and to their elements.
func (p *prefetcher) followPointers(model *grid.Model, nodes []node, index int) {
	for ; p.busCount < len(nodes); p.busCount++ {
		prefetch.LoadObject(&model.Buses[nodes[p.busCount].bus])
	}
	if index+2*prefetchStride < len(nodes) {
		bus := &model.Buses[nodes[index+2*prefetchStride].bus]
		prefetch.LoadSlice(bus.Lines)
		prefetch.LoadSlice(bus.Switches)
	}
	if index+prefetchStride < len(nodes) {
		bus := &model.Buses[nodes[index+prefetchStride].bus]
		for _, line := range bus.Lines {
			prefetch.LoadObject(&model.Lines[line])
		}
		for _, sw := range bus.Switches {
			prefetch.LoadObject(&model.Switches[sw].Buses)
		}
	}
}
