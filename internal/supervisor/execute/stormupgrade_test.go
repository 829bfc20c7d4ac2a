package execute_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor/estimate"
)

// addStormEquipment adds the segment b2 behind a manual switch, and c2 and c3 behind switches with controllers.
func addStormEquipment(network *grid.Network) {
	for _, id := range []string{"b2", "c2", "c3"} {
		network.Buses = append(network.Buses, grid.BusRecord{ID: id, KW: 100})
	}
	network.Switches = append(network.Switches, grid.SwitchRecord{ID: "b12", From: "b1", To: "b2", Remote: new(false)},
		grid.SwitchRecord{ID: "c12", From: "c1", To: "c2", Kind: "recloser"},
		grid.SwitchRecord{ID: "c23", From: "c2", To: "c3"})
}

// playStorm leaves b2 held and tagged, a fault located in a2, one in a4 that a line test has found, and one in c3,
// behind a silent switch, and returns delay after that one began.
func (f *fixture) playStorm(delay time.Duration) (endStorm []func()) {
	f.moveByHand("b12", scenario.PositionOpen)
	f.sendWrite(&fenmarkv1.MarkSwitchRequest{Switch: "b12", Mark: fenmarkv1.MarkSwitchRequest_MARK_OPEN}, "")
	f.placeTag("b2")
	endStorm = append(endStorm, f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "a2"}))
	f.advanceTime(150 * time.Millisecond)
	endStorm = append(endStorm, f.playFault("a4"), f.cutRadio("c23"))
	f.advanceTime(settleTime)
	endStorm = append(endStorm, f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "c3"}))
	f.advanceTime(delay)
	return endStorm
}

// Each file of testdata/storms is a backup that a build of that format took after playStorm: 250 ms after the last
// fault, a minute after it, or after the cabinets were replaced, so that only findings kept the verdicts. Never
// regenerate them.
func TestStormOfAnEarlierFormatKeepsItsFaultsHoldsAndTags(t *testing.T) {
	paths, err := filepath.Glob("testdata/storms/format-*.pb")
	if err != nil || len(paths) == 0 {
		t.Fatalf("found %d backups: %v", len(paths), err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			f := startFixture(t, addStormEquipment)
			endStorm := f.playStorm(time.Minute)
			data, err := os.ReadFile(path)
			f.checkError(err)
			f.lastID += 1000 // The new cabinets must not have the IDs in the backup.
			for _, device := range f.model.Switches {
				if device.Remote {
					f.replaceCabinets(device.ID)
				}
			}
			f.records = nil
			f.restoreBackup(replication.Snapshot{Index: 1000, Term: 1, Data: data})
			f.setClosingStopped(false)
			f.advanceTime(time.Minute)

			f.expectTripsAndFailedTests(0, 0)
			f.expectHeld("b2")
			expectEqual(t, "whether b2 is tagged", f.getTerm().Draft.IsSegmentTagged(f.model.GetSegmentOfBus("b2")), true)
			for _, bus := range []string{"a2", "c2", "c3"} {
				if verdict := f.getVerdict(bus); verdict < estimate.InZone {
					t.Errorf("the verdict of %s is %v, expected at least in_zone", bus, verdict)
				}
			}
			hasFailed := f.getTerm().NewEstimate().HasFailedAlone(f.model.GetSegmentOfBus("a4"))
			expectEqual(t, "whether a4 has failed its line test", hasFailed, true)

			for _, endEvent := range endStorm {
				endEvent()
			}
			f.advanceTime(settleTime)
			f.reportRepair("a2", "a4", "c2", "c3")
			f.advanceTime(time.Minute)
			f.expectDead("b2")
		})
	}
}
