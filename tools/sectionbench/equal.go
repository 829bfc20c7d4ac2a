package main

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/plan"
)

// cutEqualSections is the reference policy. It starts the opens that halve the
// largest section of each undivided failed set, until there are sectionCount sections.
func (o *outage) cutEqualSections(sectionCount int) {
	for _, test := range o.failedTests {
		sections := [][]grid.SegmentIndex{o.listJoined(test.Certain, test.Certain[0], grid.None)}
		if len(sections[0]) < len(test.Certain) {
			continue
		}
		for count := 1; count < sectionCount && len(sections) > 0; {
			slices.SortStableFunc(sections, func(a, b []grid.SegmentIndex) int { return len(b) - len(a) })
			largest := sections[0]
			sections = sections[1:]
			if middle := o.findMiddleSwitch(largest); middle != grid.None {
				o.startMove(plan.Step{Switch: middle})
				for _, side := range o.Model.Switches[middle].Segments {
					sections = append(sections, o.listJoined(largest, side, middle))
				}
				count++
			}
		}
	}
}

// findMiddleSwitch returns the operable switch that divides members most evenly, or grid.None.
func (o *outage) findMiddleSwitch(members []grid.SegmentIndex) grid.SwitchIndex {
	middle, smallest := grid.SwitchIndex(grid.None), len(members)
	for _, segment := range members {
		for _, index := range o.Model.Segments[segment].Switches {
			if o.IsClosed(index) && o.CanOpen(index) && !o.IsLive(segment) && !o.isBeingEnergized(segment) {
				nearCount := len(o.listJoined(members, segment, index))
				if larger := max(nearCount, len(members)-nearCount); larger < smallest {
					middle, smallest = index, larger
				}
			}
		}
	}
	return middle
}

func (o *outage) isBeingEnergized(segment grid.SegmentIndex) bool {
	return slices.ContainsFunc(o.unread, func(m *move) bool {
		pickup, _ := o.listPickup(m.Switch)
		return m.Close && slices.Contains(pickup, segment)
	})
}

// listJoined returns start and the members that closed switches other than entry join to it.
func (o *outage) listJoined(members []grid.SegmentIndex, start grid.SegmentIndex, entry grid.SwitchIndex) []grid.SegmentIndex {
	joined := []grid.SegmentIndex{start}
	for _, index := range o.Model.Segments[start].Switches {
		if across := o.Model.Switches[index].Across(start); index != entry && o.Closed[index] && o.IsClosed(index) && slices.Contains(members, across) {
			joined = append(joined, o.listJoined(members, across, index)...)
		}
	}
	return joined
}
