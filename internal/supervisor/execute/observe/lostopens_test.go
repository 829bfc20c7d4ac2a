package observe_test

import (
	"errors"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
)

func resumeClosing(f *leadertest.Fixture) {
	f.T.Helper()
	f.SendWrite(&fenmarkv1.SetClosingStoppedRequest{}, "")
	f.AdvanceTime(time.Minute)
}

func TestLostOpenHoldsItsSwitchAndSegmentsUntilARelease(t *testing.T) {
	for name, loseEntries := range map[string]func(*leadertest.Fixture, replication.Snapshot){
		"restore":  (*leadertest.Fixture).RestoreBackup,
		"takeover": func(f *leadertest.Fixture, backup replication.Snapshot) { leadertest.TakeOverFrom(f, backup) },
		"silent switch": func(f *leadertest.Fixture, backup replication.Snapshot) {
			restoreRadio := f.CutRadio("a23")
			f.RestoreBackup(backup)
			resumeClosing(f)
			restoreRadio()
			f.AdvanceTime(leadertest.SettleTime)
		},
		"new cabinet": func(f *leadertest.Fixture, backup replication.Snapshot) {
			f.ReplaceCabinets("a23")
			f.RestoreBackup(backup)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := leadertest.StartFixture(t)
			backup := f.TakeBackup()
			f.OpenSwitch("a23")
			f.PlaceConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: "a3"})
			loseEntries(f, backup)
			resumeClosing(f)
			expectNoClose(f)
			f.ExpectHeld("a3 a4")
			leadertest.ExpectEqual(t, "the hold of a23", f.GetSwitch("a23").Held, true)
			f.ReleaseHold("a3")
			if !f.GetSwitch("a34").Closed { // It isolated a3 while a23 was silent, so a4 has its own hold.
				f.ReleaseHold("a4")
			}
			f.ExpectDead("")
		})
	}
}

func TestLostOpenOfADeadSwitchHoldsThatSwitch(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.OpenSwitch("a12")
	backup := f.TakeBackup()
	f.OpenSwitch("a34")
	f.RestoreBackup(backup)
	resumeClosing(f)
	leadertest.ExpectEqual(t, "the hold of a34", f.GetSwitch("a34").Held, true)
	f.ReleaseHold("a2")
	f.ExpectDead("a4")
	leadertest.ExpectEqual(t, "the number of moves of a34", f.CountMovesOf("a34"), 1)
}

// In advisory mode no grant isolates, so a plan commands both opens once the mode is automatic.
func TestLostIsolatingOpensHoldNoSegment(t *testing.T) {
	f := leadertest.StartFixture(t)
	backup := f.TakeBackup()
	f.SendWrite(&fenmarkv1.SetModeRequest{Mode: fenmarkv1.Mode_MODE_ADVISORY}, "")
	f.AdvanceTime(leadertest.SettleTime)
	f.PlayFault("a2")
	f.SendWrite(
		&fenmarkv1.SetClosingStoppedRequest{Stopped: true, Options: &fenmarkv1.WriteOptions{Reason: "test"}},
		"",
	)
	f.SendWrite(&fenmarkv1.SetModeRequest{Mode: fenmarkv1.Mode_MODE_AUTOMATIC}, "")
	f.AdvanceTime(leadertest.SettleTime)
	isCommanded := func(record trace.Record) bool { return record.Cause == trace.CauseCommand }
	leadertest.ExpectEqual(t, "the number of commanded moves", f.CountRecords(isCommanded), 2)
	f.RestoreBackup(backup)
	resumeClosing(f)
	f.ExpectHeld("")
	f.ExpectDead("a2")
}

func TestLoggedOpenAfterARestoreHoldsNothing(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.RestoreBackup(f.TakeBackup())
	f.SendWrite(&fenmarkv1.SetModeRequest{Mode: fenmarkv1.Mode_MODE_ADVISORY}, "")
	resumeClosing(f)
	f.PlayFault("a2")
	f.SendWrite(&fenmarkv1.SetModeRequest{Mode: fenmarkv1.Mode_MODE_AUTOMATIC}, "")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("a2")
	leadertest.ExpectEqual(t, "the hold of a12 or a23", f.GetSwitch("a12").Held || f.GetSwitch("a23").Held, false)
}

// The backup and the new cabinet both show a23 open. Only its controller's epoch, or the cause,
// shows that it has moved in between.
func TestLostCloseBeforeAnUnrecordedOpenHoldsTheSwitch(t *testing.T) {
	for name, c := range map[string]struct{ isByHand, keepsEpoch, keepsCause bool }{
		"by an operator":              {keepsEpoch: true},
		"by an operator with a cause": {keepsEpoch: true, keepsCause: true},
		"by hand":                     {isByHand: true, keepsEpoch: true},
		"by hand with no epoch":       {isByHand: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := leadertest.StartFixture(t)
			f.OpenSwitch("a23")
			f.SendWrite(&fenmarkv1.SetClosingStoppedRequest{Stopped: true}, "")
			f.ReleaseHold("a3")
			backup := f.TakeBackup()
			resumeClosing(f)
			leadertest.ExpectEqual(t, "whether a23 has closed", f.GetSwitch("a23").Closed, true)
			if c.isByHand {
				f.MoveByHand("a23", scenario.PositionOpen)
			} else {
				f.OpenSwitch("a23")
			}
			if f.AdvanceTime(leadertest.SettleTime); c.keepsEpoch {
				f.ReplaceSwitchElectronics(c.keepsCause, leadertest.FeederASwitches...)
			} else {
				f.ReplaceCabinets(leadertest.FeederASwitches...)
			}
			f.RestoreBackup(backup)
			f.Records = nil
			resumeClosing(f)
			expectNoClose(f)
			f.ExpectHeld("a3 a4")
			f.ReleaseHold("a3")
			f.ExpectDead("")
		})
	}
}

// checkDeadSwitchStaysOpen opens a34 as an operator while a fault in a1 leaves it dead, and then repairs that fault.
// With losesOpen, the replica starts in between on a disk from before the open.
func checkDeadSwitchStaysOpen(t *testing.T, losesOpen bool) error {
	f := leadertest.StartFixture(t, leadertest.RemoveTieAC, leadertest.RemoveController("ab"))
	removeFault := f.PlayFault("a1")
	oldStore, restoreOthers := f.Store.Clone(), f.CutRadio("a-cb", "a12", "a23", "b-cb", "c-cb")
	f.OpenSwitch("a34")
	leadertest.ExpectEqual(t, "the number of moves of a34", f.CountMovesOf("a34"), 1)
	restoreWitness := f.CutRadio("a34") // This only witness of the lost entries would prevent the election.
	if losesOpen {
		f.Store = oldStore
	}
	f.RestartReplica()
	restoreOthers()
	f.WaitUntil(func() bool { return f.Replica.GetActiveLeader() != nil })
	restoreWitness()
	f.AdvanceTime(time.Minute)
	leadertest.ExpectEqual(t, "the stop of closing", f.GetTerm().Committed.Policy().ClosingStopped, losesOpen)
	resumeClosing(f)
	removeFault()
	f.RepairAndReturn("a1")
	f.CheckError(f.CheckLoggedLive("a3"))
	if f.GetSwitch("a34").Closed {
		return errors.New("automation has closed a34, expected held open")
	}
	return nil
}

func TestOpenOfADeadSwitchHoldsItAfterARestart(t *testing.T) {
	if err := checkDeadSwitchStaysOpen(t, false); err != nil {
		t.Error(err)
	}
}

func TestOpenOfADeadSwitchHoldsItAfterAStartOnAnOldDisk(t *testing.T) {
	if err := checkDeadSwitchStaysOpen(t, true); err != nil {
		t.Error(err)
	}
}
