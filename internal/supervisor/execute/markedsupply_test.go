package execute_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

func TestClosedMarkEndsAnUnsensedOutageInItsOwnEntry(t *testing.T) {
	p := startAfterCrewSteps(t, "a1-a2:recloser a2-a3:remote a3-a4:manual a4-a5:manual a5-a6:manual a6-b1:manual-tie | false | "+
		"fault a6, tag a5, repair a3, repair a4, repair a5, repair a6, open a5-a6, open a3-a4, "+
		"fault a1, repair a1, wait - 5s, release a4, release a6, untag a5, repair a4, repair a5")
	p.expectDead("a4 a5 a6")
	p.moveByHand("a3-a4", scenario.PositionClosed)
	p.advanceTime(500 * time.Millisecond)
	p.sendWrite(&fenmarkv1.MarkSwitchRequest{Switch: "a3-a4", Mark: fenmarkv1.MarkSwitchRequest_MARK_CLOSED}, "")
	p.expectDead("a6")
}

func TestClearedSegmentBehindASuppliedSuspectIsLoggedAsLive(t *testing.T) {
	checkCrewCase(t, "a1-a2:fuse b1-b2:manual b2-b3:fuse a1-b1:tie | false | fault b1, repair b1, follow b1, close b1-b2")
}

func TestSegmentBehindASuppliedSuspectIsLoggedAsLive(t *testing.T) {
	checkCrewCase(t, "a1-a2:fuse a1-a3:remote a3-a4:recloser b1-b2:manual b2-b3:fuse a4-b1:tie | false | fault b1, repair b1, follow b1, close b1-b2")
}

func TestEarlyClosedMarkKeepsTheNeedForALineTest(t *testing.T) {
	for name, text := range map[string]string{
		"fault beside the open switch": "a1-a2:remote a2-a3:manual | false | open a2-a3, move a2-a3, fault a3, move a2-a3, mark -, repair a2, release a3, wait - 5s",
		"repaired before that fault":   "a1-a2:remote a2-a3:manual | false | open a2-a3, repair a3, move a2-a3, fault a3, move a2-a3, mark -, repair a2, release a3, wait - 5s",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := startAfterCrewSteps(t, text)
			p.markPosition("a2-a3", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
			p.checkError(p.playSteps("restart -"))
			p.advanceTime(2 * compactionTime)
			p.applyModelEdit(func(network *grid.Network) {
				addLateral("a3", "x")(network)
				removeController("s-x")(network)
			})
			p.openSwitch("a1-a2")
			p.moveByHand("a2-a3", scenario.PositionClosed)
			p.sendWrite(&fenmarkv1.ReleaseHoldRequest{Bus: "a2"}, "")
			p.advanceTime(settleTime)
			p.expectTripsAndFailedTests(0, 0)
			p.removeFaults[p.model.GetSegmentOfBus("a3")]()
			p.sendWrite(&fenmarkv1.ReportRepairRequest{Bus: "a3", MoreBuses: []string{"x"}}, "")
			p.advanceTime(settleTime)
			expectEqual(t, "whether a1-a2 is closed after the repair", p.getSwitch("a1-a2").Closed, true)
		})
	}
}

func TestEarlyClosedMarkKeepsALostTest(t *testing.T) {
	p := startAfterCrewSteps(t, "a1-a2:remote a2-a3:manual | false | open a2-a3")
	lostMS := term.RoundUpMS(p.getTerm().StampLogTime())
	p.getTerm().Draft.UpdateSegment(p.model.GetSegmentOfBus("a3"), func(record *statepb.Segment) { record.LostTestBeforeMs = lostMS })
	p.markPosition("a2-a3", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	p.advanceTime(2 * compactionTime)
	p.checkError(p.playSteps("open a1-a2", "release a2", "wait - 5s"))
	p.expectDead("a2 a3")
}

func TestLateralThatWasOpenedWithNoFaultNeedsNoLaterLineTest(t *testing.T) {
	p := startAfterCrewSteps(t, "a1-a2:remote a2-a3:manual | false | open a2-a3, close a2-a3, wait - 60s, open a1-a2, release a2, wait - 5s")
	p.expectDead("")
}

func TestSuppliedLateralGainsNoFaultFromAnEarlierTrip(t *testing.T) {
	for name, text := range map[string]string{
		"restart":    "a1-a3:fuse a3-a4:fuse a4-a5:manual b1-b2:fuse a5-b1:tie | true | open a1-a3, follow a5, fault a4, move a3-a4, move a1-a3, fault b1, mark -, follow b2, restart -",
		"compaction": "a1-a2:manual a2-a3:remote a3-a4:fuse a3-a5:recloser a5-a6:manual b1-b2:fuse a2-b2:manual-tie | true | fault a1, repair a2, follow a3, open a5-a6, close a2-b2, follow a1, fault b1, follow a3, follow a1, open b1-b2, follow a3, follow b2, close a1-a2, close a3-a4 45s",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkCrewCase(t, text)
		})
	}
}
