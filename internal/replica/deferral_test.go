package replica

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/grid"
)

func TestEachRegionIsSelectedOnceBeforeAnyIsSelectedAgain(t *testing.T) {
	const switchesPerRegion, maxCount = 4, 64
	d := deferral{isUrgent: make([]bool, regionCount*switchesPerRegion)}
	var selectionCounts [regionCount]int
	for turn := range len(d.isUrgent) / maxCount {
		now := time.Duration(turn) * time.Millisecond
		for sw := range d.isUrgent { // Every controller reports before every turn.
			d.addUrgentReport(grid.SwitchIndex(sw), sw/switchesPerRegion, now)
		}
		d.selectRegions(maxCount, now)
		if takenCount := len(d.isUrgent) - d.urgentCount; takenCount != maxCount || d.delay != now {
			t.Fatalf("turn %d took %d switches with the delay %v, expected %d with %v", turn, takenCount, d.delay, maxCount, now)
		}
		for region := range selectionCounts {
			if d.isSelected(region) {
				selectionCounts[region]++
			}
		}
	}
	for region, count := range selectionCounts {
		if count != 1 {
			t.Fatalf("region %d was selected %d times, expected 1", region, count)
		}
	}
}

func TestNoReportIsDeferredWithinTheBudget(t *testing.T) {
	d := deferral{isUrgent: make([]bool, regionCount)}
	for sw := range d.isUrgent {
		d.addUrgentReport(grid.SwitchIndex(sw), sw, 0)
	}
	if d.selectRegions(regionCount, time.Second); d.isPartial() || d.urgentCount != 0 || d.delay != 0 {
		t.Errorf("%d switches are deferred with the delay %v, expected none", d.urgentCount, d.delay)
	}
}

func TestSegmentsOfLiveFeedersCountTowardTheBudget(t *testing.T) {
	const reportsPerFeeder, maxCount = 2, 100
	d := deferral{isUrgent: make([]bool, regionCount*reportsPerFeeder)}
	for sw := range d.isUrgent {
		d.addUrgentReport(grid.SwitchIndex(sw), sw/reportsPerFeeder, 0)
		d.addLiveFeeder(grid.FeederIndex(sw/reportsPerFeeder), 8*segmentsPerReport, sw/reportsPerFeeder)
	}
	if d.selectRegions(maxCount, 0); d.selectedCount != maxCount/(reportsPerFeeder+8) {
		t.Errorf("%d regions are selected, expected %d", d.selectedCount, maxCount/(reportsPerFeeder+8))
	}
}
