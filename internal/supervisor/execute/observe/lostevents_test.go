package observe_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/switchio"
)

func TestRestoreForgetsNoFailedLineTest(t *testing.T) {
	for name, loseEvent := range map[string]func(*leadertest.Fixture){
		"overflow":         (*leadertest.Fixture).OverflowEvents,
		"silent switch":    func(f *leadertest.Fixture) { f.CutRadio("a23") },
		"replaced cabinet": func(f *leadertest.Fixture) { f.OverflowEvents(); f.ReplaceCabinets("a23") },
		"adjacent segment supplied": func(f *leadertest.Fixture) {
			f.CloseAndSettle("a23", "")
			f.OverflowEvents()
		},
	} {
		for state, isDeadInBackup := range map[string]bool{"dead": true, "live": false} {
			t.Run(name+", "+state+" in the backup", func(t *testing.T) {
				f := leadertest.StartFixture(t, leadertest.RemoveLineTestOfAB, leadertest.RemoveTieAC)
				backup := f.TakeBackup()
				f.OpenSwitch("a23")
				if f.AdvanceTime(leadertest.SettleTime); isDeadInBackup {
					backup = f.TakeBackup()
				}
				removeFault := f.PlayFault("a4")
				f.CloseAndSettle("a23", "")
				f.OpenSwitch("a34")
				f.AdvanceTime(leadertest.SettleTime)
				loseEvent(f)
				f.RestoreBackup(backup)
				f.SendWrite(&fenmarkv1.SetClosingStoppedRequest{}, "")
				f.RestartReplica()
				f.AdvanceTime(leadertest.SettleTime)
				f.CloseAndSettle("ab", "line test")
				f.ExpectTripsAndFailedTests(0, 1)

				removeFault()
				f.ReportRepair("a4")
				f.CloseAndSettle("ab", "")
				leadertest.ExpectEqual(t, "whether a4 is dead", f.GetSegment("a4").Dead, false)
			})
		}
	}
}

func TestCompleteRecordsRefuteALostLineTest(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveLineTests)
	f.SendWrite(&fenmarkv1.SetClosingStoppedRequest{Stopped: true}, "")
	backup := f.TakeBackup()
	f.PlayFault("a2")
	restoreRadio := f.CutRadio("a34")
	f.RestoreBackup(backup)
	f.SendWrite(&fenmarkv1.SetClosingStoppedRequest{}, "")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("a1 a2 a3 a4")
	restoreRadio()
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("a2")
	f.ExpectTripsAndFailedTests(1, 0)
}

func TestOutageAfterARestoreNeedsNoLineTest(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveLineTests, leadertest.AddLateral("a4", "x"),
		leadertest.RemoveController("s-x"))
	f.RestoreBackup(f.TakeBackup())
	f.SendWrite(&fenmarkv1.SetClosingStoppedRequest{}, "")
	f.PlayFault("a2")
	f.ExpectDead("a2")
}

func TestRestoreHoldsATieThatWasOpenedByHandInLostEvents(t *testing.T) {
	f := leadertest.StartFixture(t)
	backup := f.TakeBackup()
	f.MoveByHand("ab", scenario.PositionClosed)
	f.MoveByHand("ab", scenario.PositionOpen)
	f.OverflowEvents()
	leadertest.ExpectEqual(t, "whether ab is held before the restore", f.GetSwitch("ab").Held, true)
	f.RestoreBackup(backup)
	leadertest.ExpectEqual(t, "whether ab is held", f.GetSwitch("ab").Held, true)
	leadertest.ExpectEqual(t, "whether ac is held", f.GetSwitch("ac").Held, false)
}

func TestRestoredReleaseDoesNotCoverALaterOutage(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveTieAC)
	f.MoveByHand("a34", scenario.PositionOpen)
	f.AdvanceTime(leadertest.SettleTime)
	f.SendWrite(&fenmarkv1.SetClosingStoppedRequest{Stopped: true}, "")
	f.SendWrite(&fenmarkv1.ReleaseHoldRequest{Bus: "a4"}, "")
	backup := f.TakeBackup()
	f.MoveByHand("a34", scenario.PositionClosed)
	f.AdvanceTime(leadertest.SettleTime)
	f.MoveByHand("a34", scenario.PositionOpen)
	f.OverflowEvents()
	for range switchio.RetainedEventCount {
		f.MoveByHand("b-cb", scenario.PositionOpen)
		f.MoveByHand("b-cb", scenario.PositionClosed)
	}
	leadertest.ExpectEqual(t, "whether a4 is held before the restore", f.GetSegment("a4").Held, true)
	f.RestoreBackup(backup)
	f.SendWrite(&fenmarkv1.SetClosingStoppedRequest{}, "")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("a4")
}

func TestRestoreKeepsAFaultThatALineTestLocated(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a1"})
	f.AdvanceTime(120 * time.Millisecond)
	f.PlayFault("a3")
	backup := f.TakeBackup()
	f.ReplaceCabinets("a12", "a23", "ab", "ac")
	f.RestoreBackup(backup)
	leadertest.ExpectEqual(t, "the condition of a3", f.GetSegment("a3").Condition, statepb.Condition_CONDITION_FAULTED)
}

// startWithOutageAfterRecloses leaves a3, a4 and the lateral x dead with closing stopped. Only ab can test them, and
// the records of feeder a no longer reach back to the first trip.
func startWithOutageAfterRecloses(t *testing.T) *leadertest.Fixture {
	f := leadertest.StartFixture(t, leadertest.AddLateralOfKindFuse("a4", "x"), leadertest.KeepLineTests("ab"),
		leadertest.ChangeSwitch("a-cb", func(record *grid.SwitchRecord) { record.RecloseS = []float64{1, 1, 1} }))
	f.SetClosingStopped(true)
	f.PlayFault("a2")
	f.AdvanceTime(leadertest.CompactionTime)
	return f
}

func TestRecordsSinceTheBackupRefuteALostLineTest(t *testing.T) {
	f := startWithOutageAfterRecloses(t)
	f.BeginEvent(scenario.Event{Type: scenario.SwitchLocal, Switches: []string{"ab"}})
	f.RestoreBackup(f.TakeBackup())
	f.SetClosingStopped(false)
	f.AdvanceTime(2 * leadertest.SettleTime)
	f.ExpectDead("a2")
}

func TestLineTestThatFailedAfterTheBackupIsNotRefuted(t *testing.T) {
	for name, loseEvent := range map[string]func(*leadertest.Fixture){
		"kept":        func(*leadertest.Fixture) {},
		"new cabinet": func(f *leadertest.Fixture) { f.ReplaceCabinets("ab") },
		"silent":      func(f *leadertest.Fixture) { f.CutRadio("ab") },
	} {
		t.Run(name, func(t *testing.T) {
			f := startWithOutageAfterRecloses(t)
			backup := f.TakeBackup()
			f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a4"})
			endLocalMode := f.BeginEvent(scenario.Event{Type: scenario.SwitchLocal, Switches: []string{"ac"}})
			f.AdvanceTime(time.Second)
			f.SetClosingStopped(false)
			f.WaitUntil(func() bool { return f.CountRecords(leadertest.IsFailedTest) > 0 })
			f.BeginEvent(scenario.Event{Type: scenario.SwitchLocal, Switches: []string{"ab"}})
			f.AdvanceTime(leadertest.SettleTime)
			loseEvent(f)
			f.RestoreBackup(backup)
			endLocalMode()
			f.SetClosingStopped(false)
			f.AdvanceTime(3 * leadertest.SettleTime)
			leadertest.ExpectEqual(t, "the number of moves of ac", f.CountMovesOf("ac"), 0)
			leadertest.ExpectEqual(t, "whether x may have failed a test", f.GetSegment("x").LostTestBeforeMs != 0, true)
		})
	}
}
