package execute_test

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/runfile/scenario"
)

func TestBackupIsBlockedByTheEndOfTheOpenThatItsCloseAwaits(t *testing.T) {
	f := startFixture(t, removeLineTests, addReclosing("b-cb", "c-cb"),
		addMotorSwitch("a12"), addMotorSwitch("a23"), addMotorSwitch("a34"))
	f.beginEvent(scenario.Event{Type: scenario.SwitchLocal, Switches: []string{"ac"}})
	f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "a1"})
	f.advanceTime(2 * time.Second)
	f.expectBlocked("")
	f.waitUntil(func() bool { return !f.getSwitch("a12").Closed })
	f.expectBlocked("b-cb")
	f.advanceTime(settleTime)
	f.expectDead("a1")
	f.expectBlocked("")
}
