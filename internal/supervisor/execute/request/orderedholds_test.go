package request_test

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

func TestReleaseStopsAtTheSwitchOfAnOrder(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveController("a12"), leadertest.RemoveController("a34"))
	id := f.OpenOrder("open a34", "open a12")
	for _, sw := range []string{"a34", "a12"} {
		f.MoveByHand(sw, scenario.PositionOpen)
		f.AdvanceTime(leadertest.SettleTime)
	}
	f.ReleaseHold("a4")
	f.CompleteOrder(id)
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("a2 a3")
	leadertest.ExpectEqual(t, "the hold of a3", f.GetTerm().Draft.NeedsRelease(f.GetTerm().Model.GetSegmentOfBus("a3")), true)
}

func TestReleaseAfterAnElectionStopsAtTheUnheardSwitchOfAnOrder(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveController("a12"))
	f.OpenOrder("open a12", "open a34")
	f.MoveByHand("a12", scenario.PositionOpen)
	f.AdvanceTime(leadertest.SettleTime)
	f.CutRadio("a34")
	f.MoveByHand("a34", scenario.PositionOpen)
	f.RestartReplica()
	for f.Replica.GetActiveLeader() == nil {
		f.AdvanceTime(100 * time.Millisecond)
	}
	f.ReleaseHold("a4")
	leader := f.GetTerm()
	leadertest.ExpectEqual(t, "the hold of a3", leader.Draft.NeedsRelease(leader.Model.GetSegmentOfBus("a3")), true)
}
