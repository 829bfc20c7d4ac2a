package execute

import (
	"slices"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
)

// In a storm, a second fault often lies hidden in an outage, and the first line test fails. So the
// cut points then open by themselves whenever a fault cuts their supply, at the same
// time as the switches that isolate it. The first closes already test short sections.
// journal/sectionalizing.md has the measurements.

// chooseCutPoints marks the ties, and the switches that divide each feeder, in its normal state, into sections
// of at least sectionSize segments and a smaller one at the breaker. Each needs a controller and a line test.
func chooseCutPoints(model *grid.Model, sectionSize int) []bool {
	isCutPoint, sizes := make([]bool, len(model.Switches)), make([]int, len(model.Segments))
	if sectionSize == 0 {
		return isCutPoint
	}
	for _, feeder := range model.Feeders {
		// A segment follows its parent, which is the only neighbour whose size is not yet final.
		isFinal := map[grid.SegmentIndex]bool{}
		for _, segment := range slices.Backward(feeder.Segments) {
			sizes[segment]++
			isFinal[segment] = true
			for _, sw := range model.Segments[segment].Switches {
				device := &model.Switches[sw]
				parent := device.Across(segment)
				switch {
				case device.Heads != grid.None || isFinal[parent] && !device.NormallyOpen:
				case device.Remote && device.LineTest && (device.NormallyOpen || sizes[segment] >= sectionSize):
					isCutPoint[sw] = true
				case !device.NormallyOpen:
					sizes[parent] += sizes[segment]
				}
			}
		}
	}
	return isCutPoint
}

// shouldSectionalize reports that sw is to open at a fault, which needs a storm and a leader that can close it again.
func (l *Leader) shouldSectionalize(sw grid.SwitchIndex) bool {
	return l.isCutPoint[sw] && l.Links.HasLineTest(sw) && l.now < l.getStormEnd() && !l.draft.Policy().ClosingStopped && !l.isSilent(sw)
}

// mayHaveSectionalized reports that sw may have held a lease when it lost supply. A lease counts
// from its sending, as the controller estimates that, and one more heartbeat period covers the error.
func (l *Leader) mayHaveSectionalized(sw grid.SwitchIndex) bool {
	sides, heartbeat, leasedAt := l.model.Switches[sw].Segments, l.getHeartbeatInterval(sw), l.contacts[sw].leasedAt
	lostAfter := min(l.getLossTime(sides[grid.From]), l.getLossTime(sides[grid.To]))
	return l.isCutPoint[sw] && leasedAt != state.Never && leasedAt+fieldlink.GetSectionalizingLease(heartbeat)+heartbeat > lostAfter
}
