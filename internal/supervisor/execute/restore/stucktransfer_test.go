package restore_test

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

func TestTransferThroughAStuckTieGivesWayToAnother(t *testing.T) {
	for _, stuckID := range []string{"tie-x", "tie-y"} {
		f := leadertest.StartFixture(t, leadertest.AddLateral("b1", "x"), leadertest.AddLateral("b1", "y"),
			func(network *grid.Network) {
				network.Feeders[1].RatingKVA = 2195
				network.Switches = append(network.Switches,
					grid.SwitchRecord{ID: "tie-x", From: "x", To: "c1", NormallyOpen: true},
					grid.SwitchRecord{ID: "tie-y", From: "y", To: "c1", NormallyOpen: true})
			})
		f.BeginEvent(scenario.Event{Type: scenario.SwitchLocal, Switches: []string{"ac"}})
		f.BeginEvent(scenario.Event{Type: scenario.SwitchStuck, Switches: []string{stuckID}})
		f.PlayFault("a3")
		f.AdvanceTime(70 * time.Second)
		f.ExpectDead("a3")
	}
}

// startTransferToTester hides a fault on a2 from the test through ab. Only the tie ac can then supply the suspects, and
// only the transfer of c2 through the tie bc gives it a tester.
func startTransferToTester(t *testing.T) *leadertest.Fixture {
	f := leadertest.StartFixture(t, leadertest.AddLateral("c1", "c2"), func(network *grid.Network) {
		network.Switches = append(network.Switches, grid.SwitchRecord{ID: "bc", From: "c2", To: "b1", NormallyOpen: true})
	}, leadertest.ChangeSwitch("ac", func(record *grid.SwitchRecord) { record.To = "c2" }),
		leadertest.KeepLineTests("ab", "bc"))
	failTestThroughTie(f, "a2", "ac")
	return f
}

// cancelNextTransfer silences the tie bc from the open of the next transfer until its load has supply again.
func cancelNextTransfer(f *leadertest.Fixture) {
	f.WaitUntil(func() bool { return f.GetSwitch("s-c2").Pending != nil && !f.GetSegment("c2").Dead })
	restoreRadio := f.CutRadio("bc")
	f.WaitUntil(func() bool { return f.GetSegment("c2").Dead })
	f.WaitUntil(func() bool { return !f.GetSegment("c2").Dead && f.GetSwitch("s-c2").Pending == nil })
	restoreRadio()
}

func TestCancelledTransferToATesterIsRepeatedPromptly(t *testing.T) {
	f := startTransferToTester(t)
	cancelNextTransfer(f)
	f.AdvanceTime(20 * time.Second)
	f.ExpectDead("a1 a2")
}

func TestSecondCancelledTransferToATesterIsPaced(t *testing.T) {
	f := startTransferToTester(t)
	cancelNextTransfer(f)
	cancelNextTransfer(f)
	f.AdvanceTime(40 * time.Second)
	leadertest.ExpectEqual(t, "the number of opens of s-c2", countInterruptions(f, "s-c2"), 2)
	f.AdvanceTime(40 * time.Second)
	f.ExpectDead("a1 a2")
}

// The tester s-c3 lies beyond c2, until the transfer through the tie bc reverses its supply.
func TestTransferReversesTheSupplyOfATester(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddLateral("c1", "c2"), leadertest.AddLateral("c2", "c3"),
		func(network *grid.Network) {
			network.Switches = append(network.Switches,
				grid.SwitchRecord{ID: "bc", From: "c3", To: "b1", NormallyOpen: true})
		}, leadertest.ChangeSwitch("ac", func(record *grid.SwitchRecord) { record.To = "c2" }),
		leadertest.KeepLineTests("ab", "s-c3"))
	failTestThroughTie(f, "a2", "ac")
	f.AdvanceTime(30 * time.Second)
	f.ExpectDead("a1 a2")
	f.ExpectTripsAndFailedTests(1, 1)
}
