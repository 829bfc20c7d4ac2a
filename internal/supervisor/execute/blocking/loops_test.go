package blocking_test

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

// Both breakers lock out under the loop's blocks. The report of b-cb is lost until the leader has learnt of the other.
func TestLockoutUnderTheBlockOfALoopIsNotHeld(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddReclosing("a-cb", "b-cb"))
	f.MoveByHand("ab", scenario.PositionClosed)
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectBlocked("a-cb b-cb")
	f.DivertDatagram = func(datagram fieldlink.Datagram) bool {
		from, _, _ := fieldlink.ParseHeader(datagram.Data)
		return !from.IsReplica() && from.Index() == int(f.Model.SwitchByID["b-cb"])
	}
	f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a2"})
	f.AdvanceTime(400 * time.Millisecond)
	f.DivertDatagram = nil
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectHeld("")
	f.ExpectDead("a2")
	f.ExpectBlocked("")
}
