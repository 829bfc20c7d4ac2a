package feeders_test

import (
	"fmt"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

func TestNearExceptedStepExcusesNoColdLoadOnMeasuredLoad(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RateBackup(1050), rateFeederA(4050))
	f.SetForecast(0, 1/(1.125*1.125), (15 * time.Minute).Seconds(), 1.3)
	repairWithColdLoad(f, "a2")
	if err := checkLastSegmentWaits(f); err != nil {
		t.Fatal(err)
	}
}

func TestLivePartKeepsTheFeederMeasurementOfSilentBranches(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RateBackup(1050), rateFeederA(3300),
		leadertest.ChangeSwitch("a12", func(record *grid.SwitchRecord) { record.Kind = "recloser" }))
	restoreRadios := f.CutRadio("a12", "a23", "a34")
	f.AdvanceTime(time.Minute)
	f.ScaleLoads(0.75, "a2", "a3", "a4")
	f.AdvanceTime(time.Minute)
	removeFault := f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a2"})
	f.AdvanceTime(2 * time.Second)
	restoreRadios()
	f.AdvanceTime(3 * time.Minute)
	removeFault()
	f.RepairAndReturn("a2")
	if err := checkLastSegmentWaits(f); err != nil {
		t.Fatal(err)
	}
}

// checkLastSegmentWaits returns an error unless a4 is the only dead segment.
func checkLastSegmentWaits(f *leadertest.Fixture) error {
	if dead := f.GetTerm().Draft.DeadSegments(); len(dead) != 1 || f.Model.SegmentID(dead[0]) != "a4" {
		return fmt.Errorf("the dead segments are %v, expected only a4, whose cold load breaks the rating", dead)
	}
	return nil
}
