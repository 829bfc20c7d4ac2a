package observe_test

import (
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/supervisor/estimate"
)

func TestBlownFuseListsNoFuseOfALaterZone(t *testing.T) {
	p := leadertest.StartAfterCrewSteps(t,
		"a1-a2:fuse a1-a3:remote a3-a4:fuse a3-a5:remote a5-a6:fuse | false | fault a2, fault a4, wait - 15s")
	p.ExpectOutages("a2:faulted a4:faulted")
}

func TestLateOpenMarkAboveACandidateLocatesNoFault(t *testing.T) {
	p := leadertest.StartAfterCrewSteps(t,
		"a1-a2:manual a2-a3:fuse a2-a4:fuse | false | fault a4, move a1-a2, wait - 15s, mark -, wait - 15s")
	leadertest.ExpectEqual(t, "the verdict of a3", p.GetVerdict("a3"), estimate.Unproved)
	leadertest.ExpectEqual(t, "the verdict of a4", p.GetVerdict("a4"), estimate.Unproved)
}

func TestLatePassageSuspectsAFuseThatIsRecordedOpen(t *testing.T) {
	p := leadertest.StartAfterCrewSteps(t, "a1-a2:fuse a1-a3:fuse | false | fault a2, open a1-a2, repair a2, wait - 15s")
	restoreRadio := p.CutRadio("a0-a1")
	p.CheckError(p.PlaySteps("wait - 15s", "move a1-a2", "fault a2"))
	restoreRadio()
	p.CheckError(p.PlaySteps("wait - 15s"))
	p.ExpectOutages("a2:held a3:possible_trip")
	leadertest.ExpectEqual(t, "the verdict of a2", p.GetVerdict("a2"), estimate.Unproved)
}

func TestFusesInSeriesAreInspectedFromTheInnerOne(t *testing.T) {
	p := leadertest.StartAfterCrewSteps(t, "a1-a2:fuse a2-a3:fuse a3-a4:remote | false | fault a3")
	action := p.GetNextAction("a3")
	leadertest.ExpectEqual(t, "the kind of the next action", action.Kind, fenmarkv1.NextAction_KIND_MARK_OPEN)
	leadertest.ExpectEqual(t, "its switch", action.Switch, "a2-a3")
}

func TestOpenMarkBehindASuppliedSuspectLeavesItLive(t *testing.T) {
	const text = "a1-a3:fuse a3-a4:manual a4-a5:remote | false | fault a4, repair a4, close a1-a3, open a3-a4"
	if err := leadertest.PlayCrewCase(t, leadertest.ParseCrewCase(text)); err != nil {
		t.Error(err)
	}
}
