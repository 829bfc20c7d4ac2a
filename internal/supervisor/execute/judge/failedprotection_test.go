package judge_test

import (
	"testing"

	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

func TestRecloserThatFailsToTripClearsNothingBehindIt(t *testing.T) {
	p := leadertest.StartAfterCrewSteps(t, "a1-a2:recloser a2-a3:remote a3-a4:remote a4-b1:tie | false | wait - 1s")
	p.BeginEvent(scenario.Event{Type: scenario.ProtectionFail, Switches: []string{"a1-a2"}})
	p.CutRadio("a2-a3", "a3-a4")
	p.CheckError(p.PlaySteps("wait - 15s", "fault a4", "wait - 15s"))
	faulted := []grid.SegmentIndex{p.Model.GetSegmentOfBus("a4")}
	if err := p.GetTerm().NewEstimate().CheckEnergize(p.Model.SwitchByID["a4-b1"], faulted); err == nil {
		t.Error("a close of a4-b1 onto the fault in a4 is allowed")
	}
}

func TestLateralBehindAFailedManualRecloserIsUnprovedOnceSeparated(t *testing.T) {
	p := leadertest.StartAfterCrewSteps(t, "a1-a2:remote a2-a3:fuse a3-b1:tie | false | wait - 1s")
	p.BeginEvent(scenario.Event{Type: scenario.ProtectionFail, Switches: []string{"a2-a3"}})
	p.CheckError(p.PlaySteps("fault a3", "open a2-a3", "release a3", "wait - 15s"))
	p.ExpectDead("a2 a3")
}

func TestFuseThatFailsToBlowClearsNothingBehindAFlag(t *testing.T) {
	p := leadertest.StartAfterCrewSteps(t, "a1-a2:fuse a2-a3:remote a3-a4:remote a4-a5:remote a5-b1:tie | false | wait - 1s")
	p.BeginEvent(scenario.Event{Type: scenario.ProtectionFail, Switches: []string{"a1-a2"}})
	p.CutRadio("a3-a4", "a4-a5")
	p.CheckError(p.PlaySteps("wait - 15s", "fault a5", "wait - 15s"))
}
