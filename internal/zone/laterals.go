package zone

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// LateralIndex lists the ordinary laterals of a model. An ordinary lateral is everything behind a fuse that has no
// controller and no tie. It can have supply only through that fuse, from the segment that is its anchor, and nothing
// senses it. So fault location can omit it, whatever the positions are.
//
// The zero value is the index of a model that has none. It is safe for concurrent use.
type LateralIndex struct {
	// segments is nil if the model has no ordinary lateral.
	segments []lateralEntry
	// starts has one more element than segments. It delimits each anchor's part of members and outerSwitches.
	starts        []anchorStart
	members       []grid.SegmentIndex
	outerSwitches []grid.SwitchIndex
}

// lateralEntry holds grid.None outside the ordinary laterals.
type lateralEntry struct {
	anchor grid.SegmentIndex
	supply grid.SwitchIndex
}

type anchorStart struct{ member, outerSwitch int32 }

// IndexLaterals returns the index of model, in time proportional to its size.
func IndexLaterals(model *grid.Model) LateralIndex {
	if !slices.ContainsFunc(model.Switches, func(device grid.Switch) bool { return IsFuse(&device) }) {
		return LateralIndex{}
	}
	x := LateralIndex{segments: slices.Repeat([]lateralEntry{{grid.None, grid.None}}, len(model.Segments))}
	members := make([][]grid.SegmentIndex, len(model.Segments))
	supplies := slices.Repeat([]grid.SwitchIndex{grid.None}, len(model.Segments))
	// isActive holds for a segment with a controller or a tie, and for every segment that supplies one.
	isActive := make([]bool, len(model.Segments))
	for i := range model.Feeders {
		segments := model.Feeders[i].Segments
		for _, segment := range segments {
			for _, sw := range model.Segments[segment].Switches {
				device := &model.Switches[sw]
				isActive[segment] = isActive[segment] || device.Remote || device.NormallyOpen || device.Heads != grid.None
				if !device.NormallyOpen && device.Heads == grid.None && sw != supplies[segment] {
					supplies[device.Across(segment)] = sw
				}
			}
		}
		for _, segment := range slices.Backward(segments) {
			if isActive[segment] && supplies[segment] != grid.None {
				isActive[model.Switches[supplies[segment]].Across(segment)] = true
			}
		}
		for _, segment := range segments {
			if !isActive[segment] && x.addSegment(model, segment, supplies[segment]) {
				members[x.GetAnchor(segment)] = append(members[x.GetAnchor(segment)], segment)
			}
		}
	}
	x.starts = make([]anchorStart, len(model.Segments)+1)
	for segment := range model.Segments {
		for _, sw := range model.Segments[segment].Switches {
			if !x.ContainsSwitch(&model.Switches[sw]) {
				x.outerSwitches = append(x.outerSwitches, sw)
			}
		}
		x.members = append(x.members, members[segment]...)
		x.starts[segment+1] = anchorStart{int32(len(x.members)), int32(len(x.outerSwitches))}
	}
	return x
}

// addSegment adds a segment with no controller or tie behind its supply, if a fuse lies before it.
func (x LateralIndex) addSegment(model *grid.Model, segment grid.SegmentIndex, supply grid.SwitchIndex) (isAdded bool) {
	anchor := model.Switches[supply].Across(segment)
	if x.Contains(anchor) {
		anchor = x.GetAnchor(anchor)
	} else if !IsFuse(&model.Switches[supply]) {
		return false
	}
	x.segments[segment] = lateralEntry{anchor, supply}
	return true
}

// Contains reports whether segment belongs to an ordinary lateral.
func (x LateralIndex) Contains(segment grid.SegmentIndex) bool {
	return x.segments != nil && x.segments[segment].anchor != grid.None
}

// ContainsSwitch reports whether device heads an ordinary lateral, or lies in one.
func (x LateralIndex) ContainsSwitch(device *grid.Switch) bool {
	return x.Contains(device.Segments[grid.From]) || x.Contains(device.Segments[grid.To])
}

// GetAnchor returns the segment that supplies the ordinary lateral of segment, or segment itself if it is in none.
func (x LateralIndex) GetAnchor(segment grid.SegmentIndex) grid.SegmentIndex {
	if x.Contains(segment) {
		return x.segments[segment].anchor
	}
	return segment
}

// GetSupplySwitch returns the switch that supplies segment, which must belong to an ordinary lateral.
func (x LateralIndex) GetSupplySwitch(segment grid.SegmentIndex) grid.SwitchIndex {
	return x.segments[segment].supply
}

// ListSegments returns the segments of the ordinary laterals of anchor, parents before children. The result is shared.
func (x LateralIndex) ListSegments(anchor grid.SegmentIndex) []grid.SegmentIndex {
	if x.segments == nil {
		return nil
	}
	return slices.Clip(x.members[x.starts[anchor].member:x.starts[anchor+1].member])
}

// ListOuterSwitches returns the switches of segment for which ContainsSwitch is false. The result is shared.
func (x LateralIndex) ListOuterSwitches(model *grid.Model, segment grid.SegmentIndex) []grid.SwitchIndex {
	if x.segments == nil {
		return model.Segments[segment].Switches
	}
	return slices.Clip(x.outerSwitches[x.starts[segment].outerSwitch:x.starts[segment+1].outerSwitch])
}

// HasSwitchAbove reports whether isMatch holds for a switch between segment and its anchor.
func (x LateralIndex) HasSwitchAbove(
	model *grid.Model, segment grid.SegmentIndex, isMatch func(grid.SwitchIndex) bool,
) bool {
	for ; x.Contains(segment); segment = model.Switches[x.GetSupplySwitch(segment)].Across(segment) {
		if isMatch(x.GetSupplySwitch(segment)) {
			return true
		}
	}
	return false
}
