// Package zone divides a network into zones: maximal sets of segments that closed switches with no controller join.
// Controllers bound a zone, and its fuses and manual switches lie inside it.
//
// Every function is pure, and takes time in proportion to the size of the one zone that it examines.
package zone

import (
	"cmp"
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// IsFuse reports that device opens on fault current and has no controller, so that nothing reports its position.
func IsFuse(device *grid.Switch) bool { return !device.Remote && device.IsProtective() }

// Terminal is the side of a switch that lies in a zone.
type Terminal struct {
	Switch grid.SwitchIndex
	Side   grid.Side
}

// Zone is one zone. It contains no source's segment. Each list is in ascending order.
type Zone struct {
	Segments []grid.SegmentIndex
	// Boundary has the terminals of the switches with a controller, open or closed, that lead out of the zone.
	Boundary []Terminal
	// InnerControllers has the switches with a controller whose two sides both lie in the zone.
	InnerControllers []grid.SwitchIndex
	// Joints has the closed switches with no controller. One may lead to a source's segment.
	Joints []grid.SwitchIndex
	// OpenJoints has the open switches with no controller that touch the zone.
	OpenJoints []grid.SwitchIndex

	model *grid.Model
}

// Find returns the zone of segment, which is empty for a source's segment. It calls isClosed only for switches with no
// controller. A caller that must allow for an unknown position counts that switch as closed.
func Find(model *grid.Model, isClosed func(grid.SwitchIndex) bool, segment grid.SegmentIndex) Zone {
	return LateralIndex{}.FindZone(model, isClosed, segment)
}

// FindZone is Find without the ordinary laterals and their switches, so the zone has the same controllers.
func (x LateralIndex) FindZone(
	model *grid.Model, isClosed func(grid.SwitchIndex) bool, segment grid.SegmentIndex,
) Zone {
	z := Zone{model: model}
	if model.Segments[segment].Source != grid.None {
		return z
	}
	z.Segments = []grid.SegmentIndex{segment}
	isMember := map[grid.SegmentIndex]bool{segment: true}
	var controllers []Terminal
	for next := 0; next < len(z.Segments); next++ {
		member := z.Segments[next]
		for _, sw := range x.ListOuterSwitches(model, member) {
			switch device := &model.Switches[sw]; {
			case device.Remote:
				controllers = append(controllers, Terminal{sw, device.SideOf(member)})
			case !isClosed(sw):
				z.OpenJoints = append(z.OpenJoints, sw)
			default:
				z.Joints = append(z.Joints, sw)
				if far := device.Across(member); !isMember[far] && model.Segments[far].Source == grid.None {
					isMember[far], z.Segments = true, append(z.Segments, far)
				}
			}
		}
	}
	for _, terminal := range controllers {
		if isMember[model.Switches[terminal.Switch].Segments[terminal.Side.Opposite()]] {
			z.InnerControllers = append(z.InnerControllers, terminal.Switch)
		} else {
			z.Boundary = append(z.Boundary, terminal)
		}
	}
	slices.Sort(z.Segments)
	slices.SortFunc(z.Boundary, func(a, b Terminal) int { return cmp.Compare(a.Switch, b.Switch) })
	z.InnerControllers, z.Joints = sortUnique(z.InnerControllers), sortUnique(z.Joints)
	z.OpenJoints = sortUnique(z.OpenJoints)
	return z
}

func sortUnique(switches []grid.SwitchIndex) []grid.SwitchIndex {
	slices.Sort(switches)
	return slices.Compact(switches)
}

// Contains reports whether segment belongs to the zone.
func (z *Zone) Contains(segment grid.SegmentIndex) bool {
	_, isMember := slices.BinarySearch(z.Segments, segment)
	return isMember
}

// GetSegment returns the segment of the zone that terminal touches.
func (z *Zone) GetSegment(terminal Terminal) grid.SegmentIndex {
	return z.model.Switches[terminal.Switch].Segments[terminal.Side]
}

// HasFuse reports whether a closed fuse lies in the zone.
func (z *Zone) HasFuse() bool {
	return slices.ContainsFunc(z.Joints, func(sw grid.SwitchIndex) bool { return IsFuse(&z.model.Switches[sw]) })
}
