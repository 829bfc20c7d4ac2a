package execute_test

import (
	"testing"

	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// One estimate serves all the segments that a close supplies, while the first of them removes the void test.
func TestRemovalOfAVoidTestKeepsTheOtherTestsOfItsSegments(t *testing.T) {
	f := startFixture(t)
	f.moveByHand("a34", scenario.PositionOpen)
	f.moveByHand("a-cb", scenario.PositionOpen)
	f.advanceTime(settleTime)
	draft := f.getTerm().Draft
	putTest := func(buses ...string) {
		nowMS := uint64(draft.LogTime(f.now).Milliseconds())
		test := &statepb.FailedTest{
			Id: draft.AllocateID(), Switch: int32(f.model.SwitchByID["a-cb"]), ReleasedMs: nowMS, SettledMs: nowMS,
		}
		for _, bus := range buses {
			test.Segments = append(test.Segments, int32(f.model.GetSegmentOfBus(bus)))
		}
		test.Certain = test.Segments
		draft.PutFailedTest(test)
	}
	putTest("a1", "a2", "a3")
	putTest("a1", "a2", "a3", "a4")
	f.advanceTime(settleTime)
	f.moveByHand("a-cb", scenario.PositionClosed)
	f.advanceTime(settleTime)
	for _, bus := range []string{"a1", "a4"} {
		tests := f.getTerm().Draft.FailedTestsOf(f.model.GetSegmentOfBus(bus))
		expectEqual(t, "the number of failed tests of "+bus, len(tests), 1)
	}
}
