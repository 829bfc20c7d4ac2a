package observe_test

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/check/leadertest"
)

// The controller answers before the leader counts it as silent, but its new cabinet has no record of the test.
func TestCloseWithLostResultCountsAsFailedTest(t *testing.T) {
	for name, restartsReplica := range map[string]bool{"same term": false, "new term": true} {
		t.Run(name, func(t *testing.T) {
			f := leadertest.StartFixture(t, leadertest.KeepLineTests("ab"))
			f.OpenSwitch("a34")
			f.PlayFault("a4")
			f.CloseSwitch("ab", "")
			f.AdvanceTime(300 * time.Millisecond)
			restoreRadio := f.CutRadio("ab")
			f.WaitUntil(func() bool { return f.CountRecords(leadertest.IsFailedTest) == 1 })
			f.ReplaceCabinets("ab")
			restoreRadio()
			if restartsReplica {
				f.RestartReplica()
			}
			f.AdvanceTime(leadertest.SettleTime)
			f.CloseSwitch("ac", "may have failed")
			f.CloseSwitch("ab", "may have failed")
			f.ExpectTripsAndFailedTests(0, 1)
		})
	}
}

func TestCloseReleasedToAReplacedCabinetIsNoFailedTest(t *testing.T) {
	for name, silence := range map[string]time.Duration{"answered at once": 0, "answered after a silence": 5 * time.Second} {
		t.Run(name, func(t *testing.T) {
			f := leadertest.StartFixture(t, leadertest.KeepLineTests("ab"))
			f.OpenSwitch("a34")
			f.AdvanceTime(leadertest.SettleTime)
			restoreRadio := f.CutRadio("ab")
			f.ReplaceCabinets("ab")
			f.AdvanceTime(200 * time.Millisecond)
			f.CloseSwitch("ab", "")
			f.WaitUntil(func() bool { return f.GetSwitch("ab").Pending != nil })
			f.AdvanceTime(silence)
			restoreRadio()
			f.AdvanceTime(leadertest.SettleTime)
			if !f.GetSwitch("ab").Closed { // The request has expired.
				f.CloseAndSettle("ab", "")
			}
			f.ExpectDead("")
		})
	}
}
