package blocking_test

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

func TestBackupIsBlockedByTheEndOfTheOpenThatItsCloseAwaits(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveLineTests, leadertest.AddReclosing("b-cb", "c-cb"),
		leadertest.AddMotorSwitch("a12"), leadertest.AddMotorSwitch("a23"), leadertest.AddMotorSwitch("a34"))
	f.BeginEvent(scenario.Event{Type: scenario.SwitchLocal, Switches: []string{"ac"}})
	f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a1"})
	f.AdvanceTime(2 * time.Second)
	f.ExpectBlocked("")
	f.WaitUntil(func() bool { return !f.GetSwitch("a12").Closed })
	f.ExpectBlocked("b-cb")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("a1")
	f.ExpectBlocked("")
}
