package judge_test

import (
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/position"
)

func TestFaultBesideBreakerWithNoControllerIsNotClear(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveLineTests, leadertest.RemoveController("a-cb"))
	f.PlayFault("a1")
	f.AdvanceTime(leadertest.SettleTime)
	f.MarkPosition("a-cb", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("a1")
	f.ExpectTripsAndFailedTests(1, 0)
}

func TestFaultBehindBreakerWithNoControllerIsLocated(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveController("a-cb"))
	f.PlayFault("a3")
	f.AdvanceTime(leadertest.SettleTime)
	leadertest.ExpectEqual(t, "the verdict of a3", f.GetVerdict("a3"), estimate.Faulted)
	f.ExpectTripsAndFailedTests(1, 0)
	positions := position.Get(f.GetTerm().NewTimeline(), f.GetTerm().Model.SwitchByID["a-cb"])
	leadertest.ExpectEqual(t, "the positions of a-cb", positions, position.Unknown)
}
