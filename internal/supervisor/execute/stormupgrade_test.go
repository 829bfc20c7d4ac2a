package execute_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/supervisor/estimate"
)

// Each file of testdata/storms is a backup that a build of that format took after PlayStorm: 250 ms after the last
// fault, a minute after it, or after the cabinets were replaced, so that only findings kept the verdicts. Never
// regenerate them.
func TestStormOfAnEarlierFormatKeepsItsFaultsHoldsAndTags(t *testing.T) {
	paths, err := filepath.Glob("testdata/storms/format-*.pb")
	if err != nil || len(paths) == 0 {
		t.Fatalf("found %d backups: %v", len(paths), err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			f := leadertest.StartFixture(t, leadertest.AddStormEquipment)
			endStorm := f.PlayStorm(time.Minute)
			data, err := os.ReadFile(path)
			f.CheckError(err)
			f.LastID += 1000 // The new cabinets must not have the IDs in the backup.
			for _, device := range f.Model.Switches {
				if device.Remote {
					f.ReplaceCabinets(device.ID)
				}
			}
			f.Records = nil
			f.RestoreBackup(replication.Snapshot{Index: 1000, Term: 1, Data: data})
			f.SetClosingStopped(false)
			f.AdvanceTime(time.Minute)

			f.ExpectTripsAndFailedTests(0, 0)
			f.ExpectHeld("b2")
			leadertest.ExpectEqual(t, "whether b2 is tagged", f.GetTerm().Draft.IsSegmentTagged(f.Model.GetSegmentOfBus("b2")),
				true)
			for _, bus := range []string{"a2", "c2", "c3"} {
				if verdict := f.GetVerdict(bus); verdict < estimate.InZone {
					t.Errorf("the verdict of %s is %v, expected at least in_zone", bus, verdict)
				}
			}
			hasFailed := f.GetTerm().NewEstimate().HasFailedAlone(f.Model.GetSegmentOfBus("a4"))
			leadertest.ExpectEqual(t, "whether a4 has failed its line test", hasFailed, true)

			for _, endEvent := range endStorm {
				endEvent()
			}
			f.AdvanceTime(leadertest.SettleTime)
			f.ReportRepair("a2", "a4", "c2", "c3")
			f.AdvanceTime(time.Minute)
			f.ExpectDead("b2")
		})
	}
}
