package execute_test

import (
	"testing"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

func TestRecloserThatFailsToTripClearsNothingBehindIt(t *testing.T) {
	p := startAfterCrewSteps(t, "a1-a2:recloser a2-a3:remote a3-a4:remote a4-b1:tie | false | wait - 1s")
	p.beginEvent(scenario.Event{Type: scenario.ProtectionFail, Switches: []string{"a1-a2"}})
	p.cutRadio("a2-a3", "a3-a4")
	p.checkError(p.playSteps("wait - 15s", "fault a4", "wait - 15s"))
	faulted := []grid.SegmentIndex{p.model.GetSegmentOfBus("a4")}
	if err := p.getTerm().NewEstimate().CheckEnergize(p.model.SwitchByID["a4-b1"], faulted); err == nil {
		t.Error("a close of a4-b1 onto the fault in a4 is allowed")
	}
}

func TestLateralBehindAFailedManualRecloserIsUnprovedOnceSeparated(t *testing.T) {
	p := startAfterCrewSteps(t, "a1-a2:remote a2-a3:fuse a3-b1:tie | false | wait - 1s")
	p.beginEvent(scenario.Event{Type: scenario.ProtectionFail, Switches: []string{"a2-a3"}})
	p.checkError(p.playSteps("fault a3", "open a2-a3", "release a3", "wait - 15s"))
	p.expectDead("a2 a3")
}

func TestFuseThatFailsToBlowClearsNothingBehindAFlag(t *testing.T) {
	p := startAfterCrewSteps(t, "a1-a2:fuse a2-a3:remote a3-a4:remote a4-a5:remote a5-b1:tie | false | wait - 1s")
	p.beginEvent(scenario.Event{Type: scenario.ProtectionFail, Switches: []string{"a1-a2"}})
	p.cutRadio("a3-a4", "a4-a5")
	p.checkError(p.playSteps("wait - 15s", "fault a5", "wait - 15s"))
}
