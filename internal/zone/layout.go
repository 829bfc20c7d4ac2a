package zone

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// Layout is a zone as seen from the segment at which its supply enters. A segment is behind a fuse if one lies between
// it and that entry, and the rest of the zone is its trunk.
//
// If closed manual switches form a loop, a segment counts as behind a fuse only if every path to it passes one.
type Layout struct {
	// Trunk starts with the entry.
	Trunk []grid.SegmentIndex
	// Laterals has one element for each fuse that leads away from the entry, parents before children.
	Laterals []Lateral
}

// Lateral is what one fuse protects.
type Lateral struct {
	Fuse grid.SwitchIndex
	// Parent is the index in Layout.Laterals of the next fuse toward the entry, or grid.None.
	Parent int
	// Segments has those whose nearest fuse toward the entry is Fuse, starting with the adjacent one.
	Segments []grid.SegmentIndex
}

// BuildLayout returns the layout of the zone for a supply that enters at entry, which must be one of its segments.
func (z *Zone) BuildLayout(entry grid.SegmentIndex) Layout {
	type exit struct {
		fuse   grid.SwitchIndex
		far    grid.SegmentIndex
		parent int
	}
	var exits []exit
	isVisited := make(map[grid.SegmentIndex]bool, len(z.Segments))
	collectUnfused := func(start grid.SegmentIndex, owner int) []grid.SegmentIndex {
		isVisited[start] = true
		segments := []grid.SegmentIndex{start}
		for next := 0; next < len(segments); next++ {
			for _, sw := range z.model.Segments[segments[next]].Switches {
				device := &z.model.Switches[sw]
				far := device.Across(segments[next])
				switch _, isJoint := slices.BinarySearch(z.Joints, sw); {
				case !isJoint || isVisited[far] || !z.Contains(far):
				case IsFuse(device):
					exits = append(exits, exit{sw, far, owner})
				default:
					isVisited[far], segments = true, append(segments, far)
				}
			}
		}
		return segments
	}
	layout := Layout{Trunk: collectUnfused(entry, grid.None)}
	for next := 0; next < len(exits); next++ {
		if e := exits[next]; !isVisited[e.far] {
			segments := collectUnfused(e.far, len(layout.Laterals))
			layout.Laterals = append(layout.Laterals, Lateral{Fuse: e.fuse, Parent: e.parent, Segments: segments})
		}
	}
	return layout
}

// ListFusedSegments returns every segment that is behind a fuse.
func (l *Layout) ListFusedSegments() (segments []grid.SegmentIndex) {
	for _, lateral := range l.Laterals {
		segments = append(segments, lateral.Segments...)
	}
	return segments
}

// ListSegmentsBehind returns the segments of the zone that lose supply if fuse opens: those of its lateral, and those
// of each lateral further out. It returns nil if fuse heads no lateral.
func (l *Layout) ListSegmentsBehind(fuse grid.SwitchIndex) (segments []grid.SegmentIndex) {
	isBehind := make([]bool, len(l.Laterals))
	for index, lateral := range l.Laterals {
		if lateral.Fuse == fuse || lateral.Parent != grid.None && isBehind[lateral.Parent] {
			isBehind[index], segments = true, append(segments, lateral.Segments...)
		}
	}
	return segments
}

// ListFusesAbove returns the fuses between segment and the entry, nearest to segment first. It is empty for the trunk.
func (l *Layout) ListFusesAbove(segment grid.SegmentIndex) (fuses []grid.SwitchIndex) {
	index := slices.IndexFunc(l.Laterals, func(lateral Lateral) bool { return slices.Contains(lateral.Segments, segment) })
	for ; index != grid.None; index = l.Laterals[index].Parent {
		fuses = append(fuses, l.Laterals[index].Fuse)
	}
	return fuses
}

// HasControllerOnTrunk reports that a controller of the boundary of z touches the trunk of layout.
func (z *Zone) HasControllerOnTrunk(layout *Layout) bool {
	return slices.ContainsFunc(z.Boundary, func(t Terminal) bool { return slices.Contains(layout.Trunk, z.GetSegment(t)) })
}
