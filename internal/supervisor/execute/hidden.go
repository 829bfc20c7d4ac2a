package execute

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// divideFailedTests cuts each failed set into sections, in view. It returns
// the sets that cannot be divided and may be tested, each by itself.
func (l *Leader) divideFailedTests(view *planView) (testZones [][]grid.SegmentIndex) {
	for _, segment := range view.area {
		if l.draft.Segment(segment).Condition == statepb.Condition_CONDITION_DOUBTFUL {
			testZones = append(testZones, l.walkWithin(view, view.area, grid.None, segment))
		}
		for _, test := range l.draft.FailedTestsOf(segment) {
			members := state.ConvertIndexes[grid.SegmentIndex](test.Segments)
			if len(test.Certain) > 0 {
				members = state.ConvertIndexes[grid.SegmentIndex](test.Certain)
			}
			if members[0] != segment || l.isRejoining(view, members) {
				continue
			}
			// The opens are released one by one, as stamps arrive. The first must not withdraw the others.
			sections := l.findSections(view, members)
			if len(sections) > 1 && len(test.Certain) == 0 || l.divideSections(view, sections) {
				continue
			}
			if len(test.Certain) == 0 {
				testZones = append(testZones, l.findInseparable(view, members))
			}
			for _, member := range members {
				view.excluded[member] = true
			}
		}
	}
	return testZones
}

// isRejoining reports that a plan is closing a switch between two members. The view counts
// its sections as one, and cutting that again would hold up the closes that follow.
func (l *Leader) isRejoining(view *planView, members []grid.SegmentIndex) bool {
	return slices.ContainsFunc(members, func(member grid.SegmentIndex) bool {
		return slices.ContainsFunc(l.model.Segments[member].Switches, func(sw grid.SwitchIndex) bool {
			closed, reserved := view.getReservedPosition(sw)
			return closed && reserved && slices.Contains(members, l.model.Switches[sw].Across(member))
		})
	})
}

// maxTestSections bounds the sections into which one failed test is cut. More
// sections need fewer rounds, and more operations and radio traffic.
const maxTestSections = 12

// findSections returns the parts into which the open switches of view cut members.
func (l *Leader) findSections(view *planView, members []grid.SegmentIndex) (sections [][]grid.SegmentIndex) {
	for rest := slices.Clone(members); len(rest) > 0; {
		section := l.walkWithin(view, rest, grid.None, rest[0])
		sections = append(sections, section)
		rest = slices.DeleteFunc(rest, func(member grid.SegmentIndex) bool { return slices.Contains(section, member) })
	}
	return sections
}

// divideSections opens, in view, the switches that cut the largest sections into
// parts of similar size. It reports whether there is then more than one section.
func (l *Leader) divideSections(view *planView, sections [][]grid.SegmentIndex) bool {
	sectionCount := len(sections)
	for len(sections) > 0 && sectionCount < maxTestSections {
		slices.SortStableFunc(sections, func(a, b []grid.SegmentIndex) int { return len(b) - len(a) })
		largest := sections[0]
		sections = sections[1:]
		if middle := l.findMiddleSwitch(view, largest); middle != grid.None {
			view.addOpen(middle)
			for _, side := range l.model.Switches[middle].Segments {
				sections = append(sections, l.walkWithin(view, largest, middle, side))
			}
			sectionCount++
		}
	}
	return sectionCount > 1
}

// findMiddleSwitch returns the operable switch that divides members most evenly, or grid.None.
func (l *Leader) findMiddleSwitch(view *planView, members []grid.SegmentIndex) grid.SwitchIndex {
	middle, smallest := grid.SwitchIndex(grid.None), len(members)
	for _, segment := range members {
		for _, sw := range l.model.Segments[segment].Switches {
			if !view.IsClosed(sw) || !view.CanOpen(sw) || !slices.Contains(members, l.model.Switches[sw].Across(segment)) {
				continue
			}
			nearCount := len(l.walkWithin(view, members, sw, segment))
			if larger := max(nearCount, len(members)-nearCount); larger < smallest {
				middle, smallest = sw, larger
			}
		}
	}
	return middle
}

// walkWithin returns the members that closed switches other than except join to start.
func (l *Leader) walkWithin(view *planView, members []grid.SegmentIndex, except grid.SwitchIndex, start grid.SegmentIndex) []grid.SegmentIndex {
	return l.walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		return sw != except && slices.Contains(members, far) && view.IsClosed(sw)
	}, start).Segments
}
