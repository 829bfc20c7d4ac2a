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
}

type lateralEntry struct {
	// anchor and supply are grid.None outside the ordinary laterals.
	anchor grid.SegmentIndex
	supply grid.SwitchIndex
	// members and outerSwitches are set for an anchor.
	members       []grid.SegmentIndex
	outerSwitches []grid.SwitchIndex
}

// IndexLaterals returns the index of model, in time proportional to its size.
func IndexLaterals(model *grid.Model) LateralIndex {
	if !slices.ContainsFunc(model.Switches, func(device grid.Switch) bool { return IsFuse(&device) }) {
		return LateralIndex{}
	}
	x := LateralIndex{slices.Repeat([]lateralEntry{{anchor: grid.None, supply: grid.None}}, len(model.Segments))}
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
			if !isActive[segment] {
				x.addSegment(model, segment, supplies[segment])
			}
		}
	}
	for anchor := range x.segments {
		if entry := &x.segments[anchor]; entry.members != nil {
			entry.outerSwitches = slices.DeleteFunc(slices.Clone(model.Segments[anchor].Switches),
				func(sw grid.SwitchIndex) bool { return x.ContainsSwitch(&model.Switches[sw]) })
		}
	}
	return x
}

// addSegment adds a segment with no controller or tie behind its supply, if a fuse lies before it.
func (x LateralIndex) addSegment(model *grid.Model, segment grid.SegmentIndex, supply grid.SwitchIndex) {
	anchor := model.Switches[supply].Across(segment)
	if x.Contains(anchor) {
		anchor = x.GetAnchor(anchor)
	} else if !IsFuse(&model.Switches[supply]) {
		return
	}
	x.segments[segment].anchor, x.segments[segment].supply = anchor, supply
	x.segments[anchor].members = append(x.segments[anchor].members, segment)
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
	return x.segments[anchor].members
}

// ListOuterSwitches returns the switches of segment for which ContainsSwitch is false. The result is shared.
func (x LateralIndex) ListOuterSwitches(model *grid.Model, segment grid.SegmentIndex) []grid.SwitchIndex {
	if x.segments != nil && (x.Contains(segment) || x.segments[segment].members != nil) {
		return x.segments[segment].outerSwitches
	}
	return model.Segments[segment].Switches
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
