package execute_test

import (
	"testing"
	"time"
)

// The controller answers before the leader counts it as silent, but its new cabinet has no record of the test.
func TestCloseWithLostResultCountsAsFailedTest(t *testing.T) {
	for name, restartsReplica := range map[string]bool{"same term": false, "new term": true} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, keepLineTests("ab"))
			f.openSwitch("a34")
			f.playFault("a4")
			f.closeSwitch("ab", "")
			f.advanceTime(300 * time.Millisecond)
			restoreRadio := f.cutRadio("ab")
			f.waitUntil(func() bool { return f.countRecords(isFailedTest) == 1 })
			f.replaceCabinets("ab")
			restoreRadio()
			if restartsReplica {
				f.restartReplica()
			}
			f.advanceTime(settleTime)
			f.closeSwitch("ac", "may have failed")
			f.closeSwitch("ab", "may have failed")
			f.expectTripsAndFailedTests(0, 1)
		})
	}
}

func TestCloseReleasedToAReplacedCabinetIsNoFailedTest(t *testing.T) {
	for name, silence := range map[string]time.Duration{"answered at once": 0, "answered after a silence": 5 * time.Second} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, keepLineTests("ab"))
			f.openSwitch("a34")
			f.advanceTime(settleTime)
			restoreRadio := f.cutRadio("ab")
			f.replaceCabinets("ab")
			f.advanceTime(200 * time.Millisecond)
			f.closeSwitch("ab", "")
			f.waitUntil(func() bool { return f.getSwitch("ab").Pending != nil })
			f.advanceTime(silence)
			restoreRadio()
			f.advanceTime(settleTime)
			if !f.getSwitch("ab").Closed { // The request has expired.
				f.closeAndSettle("ab", "")
			}
			f.expectDead("")
		})
	}
}
