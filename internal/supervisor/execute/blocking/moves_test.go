package blocking_test

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

func TestLaterClosesOfAPlanKeepNoOtherFeederBlocked(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.ExtendOnlyBackup, leadertest.RemoveLineTests,
		leadertest.AddReclosing("a-cb", "b-cb"), func(network *grid.Network) {
			for _, id := range []string{"a12", "a23", "a34"} {
				leadertest.ChangeSwitch(id, func(record *grid.SwitchRecord) { record.CloseMS = new(8000.0) })(network)
			}
		})
	f.SetClosingStopped(true)
	for _, id := range []string{"a12", "a23", "a34", "b12"} {
		f.OpenSwitch(id)
	}
	for _, bus := range []string{"a2", "a3", "a4", "b2"} {
		f.ReleaseHold(bus)
	}
	f.BeginEvent(scenario.Event{Type: scenario.SwitchLocal, Switches: []string{"ab"}})
	f.AdvanceTime(time.Second)
	f.SetClosingStopped(false)
	f.WaitUntil(func() bool { return f.GetSwitch("b12").Closed })
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectBlocked("a-cb")
}

func TestBlockEndsOnceItsCloseHasFailedToMove(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveTieAC, leadertest.RemoveLineTests, leadertest.AddReclosing("b-cb"))
	f.BeginEvent(scenario.Event{Type: scenario.SwitchStuck, Switches: []string{"ab"}})
	f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a3"})
	f.AdvanceTime(time.Minute)
	f.WaitUntil(func() bool { return f.GetSwitch("b-cb").RecloseBlock == nil })
	for deadline := f.Now + time.Minute; f.GetSwitch("ab").Pending == nil && f.Now < deadline; {
		f.RunTick()
	}
	f.ExpectBlocked("b-cb")
	f.WaitUntil(func() bool { return f.GetSwitch("ab").Pending == nil })
	f.AdvanceTime(f.GetTerm().Settings.GetMaxTripTime() + 400*time.Millisecond)
	f.ExpectBlocked("")
}

// startBlockedPickup returns once a close of ab, which has no line test and takes closeMS, is released with b-cb blocked.
// Another switch makes the longest close of the model take 20 s.
func startBlockedPickup(t *testing.T, closeMS float64) *leadertest.Fixture {
	f := leadertest.StartFixture(t, leadertest.RemoveTieAC, leadertest.RemoveLineTests, leadertest.AddReclosing("b-cb"),
		leadertest.ChangeSwitch("ab", func(record *grid.SwitchRecord) { record.CloseMS = &closeMS }),
		leadertest.ChangeSwitch("c-cb", func(record *grid.SwitchRecord) { record.CloseMS = new(20000.0) }))
	f.AdvanceTime(time.Minute)
	f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a3"})
	f.WaitUntil(func() bool { return f.GetSwitch("ab").Pending != nil })
	f.AdvanceTime(200 * time.Millisecond)
	return f
}

// rateFeederC is a model change, which resumes the blocks as a proved election does.
func rateFeederC(network *grid.Network) { network.Feeders[2].RatingKVA = 9000 }

func TestResumeEndsTheBlockOfAFinishedPlan(t *testing.T) {
	f := startBlockedPickup(t, 400)
	f.AdvanceTime(time.Second)
	f.ExpectDead("a3")
	f.ExpectBlocked("b-cb")
	leadertest.ExpectEqual(t, "the refusal of the model", f.RequestModelEdit(rateFeederC), "")
	f.AdvanceTime(8 * time.Second)
	f.ExpectBlocked("")
}

func TestResumeKeepsTheBlockOnlyUntilItsCloseHasSettled(t *testing.T) {
	f := startBlockedPickup(t, 10000)
	leadertest.ExpectEqual(t, "the refusal of the model", f.RequestModelEdit(rateFeederC), "")
	f.AdvanceTime(9 * time.Second)
	f.ExpectBlocked("b-cb")
	f.AdvanceTime(9 * time.Second)
	f.ExpectBlocked("")
}
