package grid

// Edge is a switch as seen from one of its segments.
type Edge struct {
	Switch SwitchIndex
	Far    SegmentIndex
	// IsToSource means that Far is a source's segment.
	IsToSource bool
	// IsDeadEnd means that Far and the segments beyond it form a tree with no source, whatever the positions are.
	IsDeadEnd bool
}

// Adjacency holds the edges of all segments contiguously, so that a traversal reads no Switch and no Segment.
type Adjacency struct {
	starts []int32 // by segment, with one more for the end
	edges  []Edge
}

// ListEdges returns the edges of segment, in the order of Segment.Switches. The result is shared.
func (a *Adjacency) ListEdges(segment SegmentIndex) []Edge {
	return a.edges[a.starts[segment]:a.starts[segment+1]]
}

// GetAdjacency returns the model's Adjacency, which the first call builds.
func (m *Model) GetAdjacency() *Adjacency {
	m.adjacencyOnce.Do(func() {
		a := &m.adjacency
		a.starts, a.edges = make([]int32, 1, len(m.Segments)+1), make([]Edge, 0, 2*len(m.Switches))
		for index := range m.Segments {
			for _, sw := range m.Segments[index].Switches {
				far := m.Switches[sw].Across(SegmentIndex(index))
				a.edges = append(a.edges, Edge{Switch: sw, Far: far, IsToSource: m.Segments[far].Source != None})
			}
			a.starts = append(a.starts, int32(len(a.edges)))
		}
		m.markDeadEnds()
	})
	return &m.adjacency
}

// markDeadEnds removes leaves until only the sources, the cycles and the paths between them remain.
func (m *Model) markDeadEnds() {
	a, degrees := &m.adjacency, make([]int32, len(m.Segments))
	// entries holds, for a removed segment, the switch that joined it to the rest, plus 1.
	entries := make([]SwitchIndex, len(m.Segments))
	for index := range degrees {
		degrees[index] = a.starts[index+1] - a.starts[index]
	}
	for index := range degrees {
		for leaf := SegmentIndex(index); degrees[leaf] == 1 && m.Segments[leaf].Source == None; {
			var last Edge
			for _, edge := range a.ListEdges(leaf) {
				if entries[edge.Far] == 0 {
					last = edge
				}
			}
			degrees[leaf], entries[leaf], leaf = 0, last.Switch+1, last.Far
			degrees[leaf]--
		}
	}
	for index := range a.edges {
		edge := &a.edges[index]
		edge.IsDeadEnd = entries[edge.Far] == edge.Switch+1
	}
}
