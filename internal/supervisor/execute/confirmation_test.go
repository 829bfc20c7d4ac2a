package execute_test

import (
	"fmt"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

func TestNearExceptedStepExcusesNoColdLoadOnMeasuredLoad(t *testing.T) {
	f := startFixture(t, rateBackup(1050), rateFeederA(4050))
	f.setForecast(0, 1/(1.125*1.125), (15 * time.Minute).Seconds(), 1.3)
	f.repairWithColdLoad("a2")
	if err := f.checkLastSegmentWaits(); err != nil {
		t.Fatal(err)
	}
}

func TestLivePartKeepsTheFeederMeasurementOfSilentBranches(t *testing.T) {
	f := startFixture(t, rateBackup(1050), rateFeederA(3300), changeSwitch("a12", func(record *grid.SwitchRecord) { record.Kind = "recloser" }))
	restoreRadios := f.cutRadio("a12", "a23", "a34")
	f.advanceTime(time.Minute)
	f.scaleLoads(0.75, "a2", "a3", "a4")
	f.advanceTime(time.Minute)
	removeFault := f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "a2"})
	f.advanceTime(2 * time.Second)
	restoreRadios()
	f.advanceTime(3 * time.Minute)
	removeFault()
	f.repairAndReturn("a2")
	if err := f.checkLastSegmentWaits(); err != nil {
		t.Fatal(err)
	}
}

// checkLastSegmentWaits returns an error unless a4 is the only dead segment.
func (f *fixture) checkLastSegmentWaits() error {
	if dead := f.getTerm().Draft.DeadSegments(); len(dead) != 1 || f.model.SegmentID(dead[0]) != "a4" {
		return fmt.Errorf("the dead segments are %v, expected only a4, whose cold load breaks the rating", dead)
	}
	return nil
}
