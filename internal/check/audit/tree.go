package audit

import "fenmark.example/fenmark/internal/grid"

// tree holds the segments that one switch supplies, supplied or tested.
type tree struct {
	model *grid.Model
	root  grid.SwitchIndex
	// segments lists parents before children.
	segments []grid.SegmentIndex
	// entries maps each segment to its switch toward root.
	entries map[grid.SegmentIndex]grid.SwitchIndex
}

// buildTree returns what root reaches on the side of first, through the switches that isClosed accepts.
func (r *replay) buildTree(root grid.SwitchIndex, first grid.SegmentIndex, isClosed func(grid.SwitchIndex) bool) *tree {
	t := &tree{model: r.model, root: root, entries: map[grid.SegmentIndex]grid.SwitchIndex{first: root}}
	t.segments = r.collectSegments(first, func(index grid.SwitchIndex, next grid.SegmentIndex) bool {
		if index == root || !isClosed(index) {
			return false
		}
		t.entries[next] = index
		return true
	})
	return t
}

func (t *tree) contains(segment grid.SegmentIndex) bool {
	_, isMember := t.entries[segment]
	return isMember
}

func (t *tree) isEntryOf(index grid.SwitchIndex, segment grid.SegmentIndex) bool {
	entry, isMember := t.entries[segment]
	return isMember && entry == index
}

// crosses reports whether the switch joins two segments of the tree.
func (t *tree) crosses(index grid.SwitchIndex) bool {
	sides := t.model.Switches[index].Segments
	return index != t.root && (t.isEntryOf(index, sides[grid.From]) || t.isEntryOf(index, sides[grid.To]))
}

// listPath returns the switches from a member to root, which is the last.
func (t *tree) listPath(segment grid.SegmentIndex) []grid.SwitchIndex {
	path := []grid.SwitchIndex{t.entries[segment]}
	for entry := path[0]; entry != t.root; path = append(path, entry) {
		segment = t.model.Switches[entry].Across(segment)
		entry = t.entries[segment]
	}
	return path
}
