package execute

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
)

// In a storm, a second fault often lies hidden in an outage, and the first line test fails. So the
// cut points of a long feeder then open by themselves whenever a fault cuts their supply, at the same
// time as the switches that isolate it. The first cascade already tests short sections.
// journal/sectionalizing.md has the measurements.

const (
	stormWindow = 30 * time.Second
	// Settings.StormFaultCount applies to this many segments, and grows in proportion for a larger network.
	stormSegmentCount = 16000
)

// chooseCutPoints marks the switches that divide each feeder of at least two sections, in
// its normal state, into sections of about sectionSize segments. Each needs a line test.
func chooseCutPoints(model *grid.Model, sectionSize int) []bool {
	if xSize > 0 {
		sectionSize = xSize
	}
	isCutPoint, sizes := make([]bool, len(model.Switches)), make([]int, len(model.Segments))
	for _, feeder := range model.Feeders {
		if sectionSize == 0 || len(feeder.Segments) < xMin {
			continue
		}
		// A segment follows its parent, which is the only neighbour whose size is not yet final.
		isFinal := map[grid.SegmentIndex]bool{}
		for _, segment := range slices.Backward(feeder.Segments[1:]) {
			sizes[segment]++
			isFinal[segment] = true
			for _, sw := range model.Segments[segment].Switches {
				device := &model.Switches[sw]
				if parent := device.Across(segment); !device.NormallyOpen && !isFinal[parent] {
					if isCutPoint[sw] = sizes[segment] >= sectionSize && device.Remote && device.LineTest; !isCutPoint[sw] {
						sizes[parent] += sizes[segment]
					}
				}
			}
		}
	}
	for i := range model.Switches {
		if device := &model.Switches[i]; xTies > 0 && device.NormallyOpen && device.Remote && device.LineTest {
			isCutPoint[i] = true
		}
	}
	return isCutPoint
}

func (l *Leader) getStormFaultCount() int {
	return l.Settings.StormFaultCount * max(1, len(l.model.Segments)/stormSegmentCount)
}

// shouldSectionalize reports that sw is to open at a fault, which needs a storm and a leader that can close it again.
func (l *Leader) shouldSectionalize(sw grid.SwitchIndex) bool {
	if !l.isCutPoint[sw] || l.draft.Policy().ClosingStopped || l.isSilent(sw) {
		return false
	}
	count := l.getStormFaultCount()
	return count == 0 || len(l.faultTimes) >= count && l.faultTimes[len(l.faultTimes)-count] > l.now-stormWindow
}

// mayHaveSectionalized reports that sw may have held a lease when it lost supply. A lease counts
// from its sending, as the controller estimates that, and one more heartbeat period covers the error.
func (l *Leader) mayHaveSectionalized(sw grid.SwitchIndex) bool {
	sides, heartbeat := l.model.Switches[sw].Segments, l.getHeartbeatInterval(sw)
	return l.isCutPoint[sw] && l.contacts[sw].leasedAt+fieldlink.GetSectionalizingLease(heartbeat)+heartbeat > min(l.getLossTime(sides[grid.From]), l.getLossTime(sides[grid.To]))
}

// isSectionalizing reports a dead switch that is logged as closed, and has probably begun to open.
func (l *Leader) isSectionalizing(sw grid.SwitchIndex) bool {
	return l.shouldSectionalize(sw) && l.draft.IsClosed(sw) && l.isDeadSwitch(sw) && l.mayHaveOpenedAlone(sw, l.model.Switches[sw].Segments[grid.From])
}
