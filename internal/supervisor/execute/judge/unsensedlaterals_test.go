package judge_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

func TestClosedMarkKeepsALocatedFault(t *testing.T) {
	p := leadertest.StartAfterCrewSteps(t, "a1-a2:remote a2-a3:manual | false | "+
		"fault a3, open a2-a3, repair a2, release a2, wait - 5s")
	p.ExpectOutages("a3:faulted")
	p.MarkPosition("a2-a3", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	p.AdvanceTime(3 * time.Second)
	p.ExpectOutages("a3:faulted")
	p.OpenSwitch("a1-a2")
	p.MoveByHand("a2-a3", scenario.PositionClosed)
	p.CheckError(p.PlaySteps("release a2", "wait - 5s"))
}

func TestLateReportClearsAnUnsensedLateral(t *testing.T) {
	for name, c := range map[string]struct{ switches, faultBus, expectedOutages string }{
		"manual switch":   {"a3-a4:manual a3-b1:tie", "a2", "a2:faulted"},
		"fuse":            {"a3-a4:fuse a3-b1:tie", "a2", "a2:faulted"},
		"no tie":          {"a3-a4:manual", "a2", "a2:faulted a3:no_path a4:no_path"},
		"faulted lateral": {"a3-a4:manual a3-b1:tie", "a4", "a3:faulted a4:faulted"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := leadertest.StartAfterCrewSteps(t, "a1-a2:remote a2-a3:remote "+c.switches+" | true | wait - 1s")
			restoreRadio := p.CutRadio("a2-a3")
			p.PlayFault(c.faultBus)
			p.AdvanceTime(leadertest.CompactionTime)
			p.ExpectDead("a2 a3 a4")
			restoreRadio()
			p.AdvanceTime(time.Minute)
			p.ExpectOutages(c.expectedOutages)
		})
	}
}

func TestLateReportKeepsAnEarlierFaultOfAnUnsensedLateral(t *testing.T) {
	for _, text := range []string{
		"a3-a4:fuse a3-b1:tie | false | fault a4",
		"a3-a4:manual a3-b1:tie | false | fault a4, open a3-a4, repair a3, wait - 5s",
	} {
		p := leadertest.StartAfterCrewSteps(t, "a1-a2:remote a2-a3:remote "+text)
		restoreRadio := p.CutRadio("a2-a3")
		p.PlayFault("a2")
		p.MoveByHand("a3-a4", scenario.PositionClosed)
		p.MarkPosition("a3-a4", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
		p.AdvanceTime(leadertest.CompactionTime)
		restoreRadio()
		p.CheckError(p.PlaySteps("wait - 60s"))
		p.CheckError(p.CheckListedCause("a4", "faulted"))
	}
}

func TestPulledFuseIsHeldAndNotFaulted(t *testing.T) {
	p := leadertest.StartAfterCrewSteps(t, "a1-a2:remote a2-a3:fuse a3-b1:tie | true | open a2-a3 4s")
	p.CheckError(p.CheckListedCause("a3", "held"))
}

func TestFuseTripExcludesADisconnectedLateral(t *testing.T) {
	p := leadertest.StartAfterCrewSteps(t, "a1-a2:remote a2-a3:fuse a3-a4:manual | true | open a3-a4, wait - 8s, fault a3")
	p.CheckError(p.CheckListedCause("a4", "held"))
	p.CheckError(p.PlaySteps("restart -", "wait - 60s"))
	p.ExpectOutages("a3:faulted a4:held")
}

func TestLateOpenMarkReinstatesAFailedTest(t *testing.T) {
	p := leadertest.StartAfterCrewSteps(t, "a1-a2:remote a2-a3:manual | true | open a1-a2")
	p.PlayFault("a3")
	p.CompleteClose("a1-a2")
	p.ExpectOutages("a2:faulted a3:faulted")
	p.MoveByHand("a2-a3", scenario.PositionOpen)
	p.MoveByHand("a1-a2", scenario.PositionClosed)
	p.AdvanceTime(leadertest.SettleTime)
	p.MarkPosition("a2-a3", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	p.ReleaseHold("a3")
	p.CheckError(p.CheckListedCause("a3", "faulted"))
}

func TestFuseTripIncludesALateralThatIsMarkedOpenJustAfterIt(t *testing.T) {
	for _, delay := range []time.Duration{90 * time.Millisecond, 300 * time.Millisecond, time.Second} {
		p := leadertest.StartAfterCrewSteps(t, "a1-a2:remote a2-a3:fuse a3-a4:manual | true | wait - 1s")
		p.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a4"})
		p.AdvanceTime(delay)
		p.MoveInPlant(p.Model.SwitchByID["a3-a4"], false)
		p.MarkPosition("a3-a4", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
		p.AdvanceTime(leadertest.SettleTime)
		p.MarkPosition("a2-a3", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
		p.ExpectOutages("a3:faulted a4:faulted")
	}
}

func TestLateOpenMarkReinstatesOneSuspectOfAWiderTest(t *testing.T) {
	p := leadertest.StartAfterCrewSteps(t, "a1-a2:remote a2-a3:manual a2-a4:remote | true | open a1-a2")
	p.PlayFault("a3")
	p.CompleteClose("a1-a2")
	p.MoveByHand("a2-a3", scenario.PositionOpen)
	p.MoveByHand("a1-a2", scenario.PositionClosed)
	p.MoveByHand("a2-a4", scenario.PositionClosed)
	p.AdvanceTime(leadertest.SettleTime)
	p.MarkPosition("a2-a3", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	p.ExpectOutages("a3:faulted")
}

func TestEarlyClosedMarkKeepsAFailedTest(t *testing.T) {
	for faultBus, otherBus := range map[string]string{"a3": "a4", "a4": "a3"} {
		p := leadertest.StartAfterCrewSteps(t, "a1-a2:remote a2-a3:manual a3-a4:manual | true | open a1-a2")
		removeFault := p.PlayFault(faultBus)
		p.CompleteClose("a1-a2")
		p.CheckError(p.PlaySteps("open a2-a3", "repair a2", "repair "+otherBus, "release a2", "release a3", "wait - 5s"))
		p.MarkPosition("a2-a3", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
		p.AdvanceTime(leadertest.CompactionTime)
		leadertest.ExpectEqual(t, "whether the suspect is dead", p.GetSegment(faultBus).Dead, true)
		p.OpenSwitch("a1-a2")
		p.MoveByHand("a2-a3", scenario.PositionClosed)
		p.ReleaseHold("a2")
		p.AdvanceTime(leadertest.SettleTime)
		p.ExpectTripsAndFailedTests(0, 0)
		removeFault()
		p.CheckError(p.PlaySteps("repair "+faultBus, "release a4", "wait - 5s"))
		p.ExpectOutages("")
	}
}

func TestCompactionKeepsAClosedMarkTowardASuspect(t *testing.T) {
	p := leadertest.StartAfterCrewSteps(t, "a1-a2:remote a2-a3:manual a3-a4:manual | false | "+
		"fault a4, open a2-a3, repair a2, release a2, repair a3, wait - 5s")
	p.MarkPosition("a2-a3", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	p.AdvanceTime(2 * leadertest.CompactionTime)
	p.ExpectOutages("a4:faulted")
	p.OpenSwitch("a1-a2")
	p.MoveByHand("a2-a3", scenario.PositionClosed)
	p.CheckError(p.PlaySteps("release a2", "wait - 5s"))
}

func TestRenameOfASwitchThatEnclosesAFaultIsRefused(t *testing.T) {
	for name, text := range map[string]string{
		"open mark":     "a1-a2:remote a2-a3:manual | true | fault a3, open a2-a3, repair a2, wait - 30s",
		"closed mark":   "a1-a2:remote a2-a3:manual | true | fault a2, open a2-a3, repair a2, close a2-a3, wait - 30s",
		"blown fuse":    "a1-a2:remote a2-a3:fuse | true | fault a3, repair a3, wait - 30s",
		"possible trip": "a1-a2:remote a2-a3:fuse a2-a4:fuse | true | fault a3, wait - 30s",
	} {
		t.Run(name, func(t *testing.T) {
			p := leadertest.StartAfterCrewSteps(t, text)
			p.ExpectMatch(p.RequestModelEdit(leadertest.ChangeSwitch("a2-a3",
				func(record *grid.SwitchRecord) { record.ID = "spur" })), "would be removed or replaced")
		})
	}
}
