package audit

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
)

// Once a command has added load to a source, promise 3 checks each reclose on it. So a path needs room for the
// cold load of the reclose of any one device that the source then supplies.

// getLongestDeadTime returns for how long one sequence of the device can leave its load dead before a reclose.
// Each shot supplies that load, unless its line test fails.
func (d *runData) getLongestDeadTime(index grid.SwitchIndex) (longest time.Duration) {
	for _, deadTime := range d.model.Switches[index].ListDeadTimes() {
		if deadTime += d.getCloseTime(index); d.hasLineTest[index] {
			longest += deadTime
		} else {
			longest = max(longest, deadTime)
		}
	}
	return longest
}

// listRecloses returns the interruption by each reclosing device that source supplies in c. It omits a device
// behind another whose dead time is as long.
func (r *replay) listRecloses(source grid.SourceIndex, c *loadCase) (recloses []interruption) {
	if !r.hasReclosing || c.withoutColdLoad {
		return nil
	}
	for _, index := range r.model.Sources[source].Feeders {
		feeder := &r.model.Feeders[index]
		if !c.IsClosed(feeder.Breaker) {
			continue
		}
		entries := append(make([]grid.SwitchIndex, 0, 2*len(feeder.Segments)), feeder.Breaker)
		supplied := r.collectSegments(r.getFirstSegment(index), func(index grid.SwitchIndex, _ grid.SegmentIndex) bool {
			isClosed := c.IsClosed(index)
			if isClosed {
				entries = append(entries, index)
			}
			return isClosed
		})
		for i, entry := range entries {
			if !r.model.Switches[entry].HasReclosing() {
				continue
			}
			parent, own := r.model.Switches[entry].Across(supplied[i]), r.getLongestDeadTime(entry)
			if own == 0 || slices.ContainsFunc(recloses, func(outer interruption) bool {
				return outer.duration >= own && slices.Contains(outer.segments, parent)
			}) {
				continue
			}
			behind := supplied
			if i > 0 {
				behind = r.collectSegments(supplied[i], func(index grid.SwitchIndex, _ grid.SegmentIndex) bool {
					return index != entry && c.IsClosed(index)
				})
			}
			recloses = append(recloses, interruption{behind, own})
		}
	}
	return recloses
}

// findPathLimits returns the limits that the present path leaves without margin in c, or after any one reclose.
func (s *pathSearch) findPathLimits(source grid.SourceIndex, c loadCase) ([]loading, error) {
	solve := func(recloses ...interruption) ([]loading, error) {
		for _, reclose := range recloses { // An inner device follows the outer one, and has the longer dead time.
			s.setRecloseDeadTime(reclose.segments, reclose.duration)
		}
		broken, err := s.findBrokenLimits(source, s.feeder, c, restorationMargin)
		for _, reclose := range recloses {
			s.setRecloseDeadTime(reclose.segments, 0)
		}
		return broken, err
	}
	recloses := s.listRecloses(source, &c)
	if len(recloses) > 0 && !s.isLightLoadLimiting { // Most paths have room for all of them at once.
		if broken, err := solve(recloses...); len(broken) == 0 || len(recloses) == 1 {
			return broken, err
		}
	}
	broken, err := solve()
	for i := 0; i < len(recloses) && len(broken) == 0 && err == nil; i++ {
		broken, err = solve(recloses[i])
	}
	return broken, err
}

func (r *replay) setRecloseDeadTime(segments []grid.SegmentIndex, deadTime time.Duration) {
	for _, segment := range segments {
		r.segments[segment].recloseDeadTime = deadTime
	}
}
