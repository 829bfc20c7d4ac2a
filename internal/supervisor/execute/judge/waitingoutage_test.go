package judge_test

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/check/leadertest"
)

// A heartbeat causes no examination. Only a status that has changed, or that the leader has asked for, does.
func TestWaitingOutageIsRarelyJudged(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddStormEquipment)
	f.PlayStorm(2 * time.Minute)
	judgedCount := f.GetTerm().Counters["segment_judged"]
	if judgedCount == 0 {
		t.Fatal("segment_judged is 0 after the storm")
	}
	f.AdvanceTime(5 * time.Minute)
	const maxCount = 35 // One a minute for each of the 7 dead segments.
	if addedCount := f.GetTerm().Counters["segment_judged"] - judgedCount; addedCount > maxCount {
		t.Errorf("segment_judged rose by %d in 5 minutes, expected at most %d", addedCount, maxCount)
	}
}
