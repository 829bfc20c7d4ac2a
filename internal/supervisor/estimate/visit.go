package estimate

// visitMark identifies the innermost running traversal that has reached its owner.
type visitMark uint32

// traversal is a set with constant-time membership. Traversals nest, so each restores the marks that it has replaced.
type traversal struct {
	*Memory
	mark       visitMark
	trailStart int
}

type replacedMark struct {
	location *visitMark
	earlier  visitMark
}

func (m *Memory) beginTraversal() traversal {
	m.traversalDepth++
	return traversal{m, m.traversalDepth, len(m.trail)}
}

func (t traversal) addMember(location *visitMark) {
	t.trail, *location = append(t.trail, replacedMark{location, *location}), t.mark
}

func (t traversal) endTraversal() {
	for _, replaced := range t.trail[t.trailStart:] {
		*replaced.location = replaced.earlier
	}
	t.trail, t.traversalDepth = t.trail[:t.trailStart], t.mark-1
}
