package execute

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
)

// A pickup that has lain dead through part of a storm is likely to hold a hidden fault. It is
// cut into sections before its first close, so that the first series of closes finds the fault.
// Doing so for every pickup costs more than it gains; journal/hidden-faults.md has the measurements.

const (
	// minExposure is longer than an ordinary restoration on a slow link.
	minExposure = 6 * time.Second
	// A section is cut if it would hold this many faults, were those of its outage spread
	// evenly over the network. Around an outage, a storm's faults are about ten times as dense.
	minExpectedFaults = 0.02
	// maxUncutSegments is the size of a section that is never cut in advance.
	maxUncutSegments = 4
	// Losses of supply within sameFaultWindow may be due to one fault.
	sameFaultWindow = time.Second
)

// divideExposedPickups cuts, in view, the pickups of its closes that are likely to fail their line test.
func (l *Leader) divideExposedPickups(view *planView) {
	for _, step := range view.steps {
		for _, side := range l.model.Switches[step.Switch].Segments {
			if !step.Close || !view.hasLineTests || !l.draft.IsDead(side) || len(l.draft.FailedTestsOf(side)) > 0 {
				continue
			}
			pickup := l.walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
				return l.draft.IsDead(far) && l.draft.IsClosed(sw) && view.IsClosed(sw)
			}, side).Segments
			// In advisory mode, each further step would need an approval.
			if !slices.ContainsFunc(pickup, func(segment grid.SegmentIndex) bool { return l.draft.SegmentMode(segment) != state.Automatic }) {
				l.divideExposedSection(view, pickup, l.estimateFaultDensity(side))
			}
		}
	}
}

// estimateFaultDensity returns the faults per segment of the network since segment lost supply, or 0 if that was recent.
func (l *Leader) estimateFaultDensity(segment grid.SegmentIndex) float64 {
	lossTime := l.getLossTime(segment)
	if lossTime == state.Never || l.now-lossTime < minExposure {
		return 0
	}
	faultCount := 0
	for _, faultTime := range l.faultTimes {
		if faultTime > lossTime+sameFaultWindow {
			faultCount++
		}
	}
	return float64(faultCount) / float64(len(l.model.Segments))
}

func (l *Leader) divideExposedSection(view *planView, section []grid.SegmentIndex, faultDensity float64) {
	if len(section) <= maxUncutSegments || faultDensity*float64(len(section)) < minExpectedFaults {
		return
	}
	if middle := l.findMiddleSwitch(view, section); middle != grid.None {
		l.Counters["exposed_pickup_cut"]++
		view.addOpen(middle)
		for _, side := range l.model.Switches[middle].Segments {
			l.divideExposedSection(view, l.walkWithin(view, section, middle, side), faultDensity)
		}
	}
}
