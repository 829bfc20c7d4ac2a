package advice

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// The methods that list conditions take feeders, and then cost time in proportion to those. With none, they cover the
// whole utility. grid.None stands for the sources' own segments.

// listScope returns feeders, or all of them if there is none.
func (a *Advisor) listScope(feeders []grid.FeederIndex) []grid.FeederIndex {
	if len(feeders) > 0 {
		return feeders
	}
	for feeder := grid.FeederIndex(grid.None); int(feeder) < len(a.model.Feeders); feeder++ {
		feeders = append(feeders, feeder)
	}
	return feeders
}

// SelectSegments returns, in ascending order, the segments of feeders for which matches holds.
func (a *Advisor) SelectSegments(
	matches func(grid.SegmentIndex) bool, feeders ...grid.FeederIndex,
) (selected []grid.SegmentIndex) {
	addIfMatching := func(segment grid.SegmentIndex) {
		if matches(segment) {
			selected = append(selected, segment)
		}
	}
	for _, feeder := range a.listScope(feeders) {
		if feeder == grid.None {
			for i := range a.model.Sources {
				addIfMatching(a.model.Sources[i].Segment)
			}
			continue
		}
		for _, segment := range a.model.Feeders[feeder].Segments {
			addIfMatching(segment)
		}
	}
	slices.Sort(selected)
	return selected
}

// selectSwitches returns the switches of feeders for which matches holds.
func (a *Advisor) selectSwitches(
	matches func(grid.SwitchIndex) bool, feeders []grid.FeederIndex,
) (selected []grid.SwitchIndex) {
	for _, feeder := range a.listScope(feeders) {
		if feeder == grid.None {
			continue
		}
		for _, sw := range a.model.Feeders[feeder].Switches {
			if matches(sw) {
				selected = append(selected, sw)
			}
		}
	}
	return selected
}
