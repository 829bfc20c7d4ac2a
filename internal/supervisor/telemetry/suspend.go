package telemetry

import (
	"time"

	"fenmark.example/fenmark/internal/grid"
)

// No peer can show a suspend of a majority of the replicas. The cabinet clocks do, since they gain on the local clock.

// minClockGain is by how much a cabinet clock must exceed the local clock's measure to count as having gained.
const minClockGain = 40 * time.Millisecond

// suspendDetector follows the reports of one shard. It needs gains at two switches in a row, so one faulty cabinet clock changes nothing.
type suspendDetector struct {
	lastSwitch                grid.SwitchIndex
	hasLastGained, isDetected bool
}

func (d *suspendDetector) observeClock(sw grid.SwitchIndex, gain time.Duration) {
	hasGained := gain > minClockGain
	d.isDetected = d.isDetected || hasGained && d.hasLastGained && sw != d.lastSwitch
	d.lastSwitch, d.hasLastGained = sw, hasGained
}

// DetectSuspend reports whether the reports since the last call show that the local clock has stood still. No earlier stamp then proves a status fresh.
func (t *Table) DetectSuspend(now time.Duration) (isDetected bool) {
	for index := range t.reports {
		if detector := &t.reports[index].suspends; detector.isDetected {
			*detector, isDetected, t.Clocks.AllCheckedSince = suspendDetector{}, true, now
		}
	}
	return isDetected
}
