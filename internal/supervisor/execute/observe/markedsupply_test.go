package observe_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

func TestClosedMarkEndsAnUnsensedOutageInItsOwnEntry(t *testing.T) {
	p := leadertest.StartAfterCrewSteps(t, "a1-a2:recloser a2-a3:remote a3-a4:manual a4-a5:manual a5-a6:manual a6-b1:manual-tie | false | "+
		"fault a6, tag a5, repair a3, repair a4, repair a5, repair a6, open a5-a6, open a3-a4, "+
		"fault a1, repair a1, wait - 5s, release a4, release a6, untag a5, repair a4, repair a5")
	p.ExpectDead("a4 a5 a6")
	p.MoveByHand("a3-a4", scenario.PositionClosed)
	p.AdvanceTime(500 * time.Millisecond)
	p.SendWrite(&fenmarkv1.MarkSwitchRequest{Switch: "a3-a4", Mark: fenmarkv1.MarkSwitchRequest_MARK_CLOSED}, "")
	p.ExpectDead("a6")
}

func TestClearedSegmentBehindASuppliedSuspectIsLoggedAsLive(t *testing.T) {
	leadertest.CheckCrewCase(t, "a1-a2:fuse b1-b2:manual b2-b3:fuse a1-b1:tie | false | fault b1, repair b1, follow b1, close b1-b2")
}

func TestSegmentBehindASuppliedSuspectIsLoggedAsLive(t *testing.T) {
	leadertest.CheckCrewCase(t, "a1-a2:fuse a1-a3:remote a3-a4:recloser b1-b2:manual b2-b3:fuse a4-b1:tie | false | fault b1, repair b1, follow b1, close b1-b2")
}

func TestEarlyClosedMarkKeepsTheNeedForALineTest(t *testing.T) {
	for name, text := range map[string]string{
		"fault beside the open switch": "a1-a2:remote a2-a3:manual | false | open a2-a3, move a2-a3, fault a3, move a2-a3, mark -, repair a2, release a3, wait - 5s",
		"repaired before that fault":   "a1-a2:remote a2-a3:manual | false | open a2-a3, repair a3, move a2-a3, fault a3, move a2-a3, mark -, repair a2, release a3, wait - 5s",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := leadertest.StartAfterCrewSteps(t, text)
			p.MarkPosition("a2-a3", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
			p.CheckError(p.PlaySteps("restart -"))
			p.AdvanceTime(2 * leadertest.CompactionTime)
			p.ApplyModelEdit(func(network *grid.Network) {
				leadertest.AddLateral("a3", "x")(network)
				leadertest.RemoveController("s-x")(network)
			})
			p.OpenSwitch("a1-a2")
			p.MoveByHand("a2-a3", scenario.PositionClosed)
			p.SendWrite(&fenmarkv1.ReleaseHoldRequest{Bus: "a2"}, "")
			p.AdvanceTime(leadertest.SettleTime)
			p.ExpectTripsAndFailedTests(0, 0)
			p.RemoveFaults[p.Model.GetSegmentOfBus("a3")]()
			p.SendWrite(&fenmarkv1.ReportRepairRequest{Bus: "a3", MoreBuses: []string{"x"}}, "")
			p.AdvanceTime(leadertest.SettleTime)
			leadertest.ExpectEqual(t, "whether a1-a2 is closed after the repair", p.GetSwitch("a1-a2").Closed, true)
		})
	}
}

func TestEarlyClosedMarkKeepsALostTest(t *testing.T) {
	p := leadertest.StartAfterCrewSteps(t, "a1-a2:remote a2-a3:manual | false | open a2-a3")
	lostMS := term.RoundUpMS(p.GetTerm().StampLogTime())
	p.GetTerm().Draft.UpdateSegment(p.Model.GetSegmentOfBus("a3"),
		func(record *statepb.Segment) { record.LostTestBeforeMs = lostMS })
	p.MarkPosition("a2-a3", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	p.AdvanceTime(2 * leadertest.CompactionTime)
	p.CheckError(p.PlaySteps("open a1-a2", "release a2", "wait - 5s"))
	p.ExpectDead("a2 a3")
}

func TestLateralThatWasOpenedWithNoFaultNeedsNoLaterLineTest(t *testing.T) {
	p := leadertest.StartAfterCrewSteps(t, "a1-a2:remote a2-a3:manual | false | open a2-a3, close a2-a3, wait - 60s, open a1-a2, release a2, wait - 5s")
	p.ExpectDead("")
}

func TestSuppliedLateralGainsNoFaultFromAnEarlierTrip(t *testing.T) {
	for name, text := range map[string]string{
		"restart":    "a1-a3:fuse a3-a4:fuse a4-a5:manual b1-b2:fuse a5-b1:tie | true | open a1-a3, follow a5, fault a4, move a3-a4, move a1-a3, fault b1, mark -, follow b2, restart -",
		"compaction": "a1-a2:manual a2-a3:remote a3-a4:fuse a3-a5:recloser a5-a6:manual b1-b2:fuse a2-b2:manual-tie | true | fault a1, repair a2, follow a3, open a5-a6, close a2-b2, follow a1, fault b1, follow a3, follow a1, open b1-b2, follow a3, follow b2, close a1-a2, close a3-a4 45s",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			leadertest.CheckCrewCase(t, text)
		})
	}
}
