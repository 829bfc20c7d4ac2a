package release_test

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/switchio"
)

func TestStartSwitchAwaitsTheLockoutOfABreakerWhoseTripIsNotLogged(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddReclosing("a-cb"),
		leadertest.ChangeSwitch("a23", func(record *grid.SwitchRecord) {
			record.Interlock, record.OpenMS, record.LineTest = "start", new(7000.0), new(false)
		}))
	resumeLogging := f.PostponeLogging("a-cb")
	f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a3"})
	f.WaitUntil(func() bool { return f.GetSegment("a3").Dead })
	breaker, leader := f.Model.SwitchByID["a-cb"], f.GetTerm()
	for end := f.Now + 3*time.Second; f.Now < end; f.RunTick() {
		if f.GetSegment("a3").Dead && leader.FindAwaitedLockout(f.Model.GetSegmentOfBus("a3")) != breaker {
			t.Fatalf("a3 awaits no lockout at %v, expected that of a-cb", f.Now)
		}
		if f.GetSwitch("a23").Pending != nil {
			t.Fatalf("the open of a23 was released at %v, expected it after the lockout of a-cb", f.Now)
		}
	}
	leadertest.ExpectEqual(t, "the reported state", leader.Links.Link(breaker).Status.Equipment.Reclose,
		switchio.RecloseInSequence)
	leadertest.ExpectEqual(t, "IsLogged", leader.IsLogged(breaker), false)
	resumeLogging()
	f.AdvanceTime(3 * leadertest.SettleTime)
	f.ExpectDead("a3")
}
