package execute_test

import (
	"testing"
	"time"
)

func TestWaitingOutageIsNotJudgedAgain(t *testing.T) {
	f := startFixture(t, addStormEquipment)
	endStorm := f.playStorm(settleTime)
	endStorm[2]() // The radio returns.
	f.advanceTime(2 * time.Minute)
	judgedCount := f.getTerm().Counters["segment_judged"]
	if judgedCount == 0 {
		t.Fatal("segment_judged is 0 after the storm")
	}
	f.advanceTime(5 * time.Minute)
	expectEqual(t, "segment_judged after 5 more minutes", f.getTerm().Counters["segment_judged"], judgedCount)
}
