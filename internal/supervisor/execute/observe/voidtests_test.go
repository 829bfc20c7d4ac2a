package observe_test

import (
	"testing"

	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// One estimate serves all the segments that a close supplies, while the first of them removes the void test.
func TestRemovalOfAVoidTestKeepsTheOtherTestsOfItsSegments(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.MoveByHand("a34", scenario.PositionOpen)
	f.MoveByHand("a-cb", scenario.PositionOpen)
	f.AdvanceTime(leadertest.SettleTime)
	draft := f.GetTerm().Draft
	putTest := func(buses ...string) {
		nowMS := uint64(draft.LogTime(f.Now).Milliseconds())
		test := &statepb.FailedTest{
			Id: draft.AllocateID(), Switch: int32(f.Model.SwitchByID["a-cb"]), ReleasedMs: nowMS, SettledMs: nowMS,
		}
		for _, bus := range buses {
			test.Segments = append(test.Segments, int32(f.Model.GetSegmentOfBus(bus)))
		}
		test.Certain = test.Segments
		draft.PutFailedTest(test)
	}
	putTest("a1", "a2", "a3")
	putTest("a1", "a2", "a3", "a4")
	f.AdvanceTime(leadertest.SettleTime)
	f.MoveByHand("a-cb", scenario.PositionClosed)
	f.AdvanceTime(leadertest.SettleTime)
	for _, bus := range []string{"a1", "a4"} {
		tests := f.GetTerm().Draft.FailedTestsOf(f.Model.GetSegmentOfBus(bus))
		leadertest.ExpectEqual(t, "the number of failed tests of "+bus, len(tests), 1)
	}
}
