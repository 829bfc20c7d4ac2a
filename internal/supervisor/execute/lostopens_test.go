package execute_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/runfile/trace"
)

func (f *fixture) resumeClosing() {
	f.t.Helper()
	f.sendWrite(&fenmarkv1.SetClosingStoppedRequest{}, "")
	f.advanceTime(time.Minute)
}

func TestLostOpenHoldsItsSwitchAndSegmentsUntilARelease(t *testing.T) {
	for name, loseEntries := range map[string]func(*fixture, replication.Snapshot){
		"restore":  (*fixture).restoreBackup,
		"takeover": func(f *fixture, backup replication.Snapshot) { takeOverFrom(f, backup) },
		"silent switch": func(f *fixture, backup replication.Snapshot) {
			restoreRadio := f.cutRadio("a23")
			f.restoreBackup(backup)
			f.resumeClosing()
			restoreRadio()
			f.advanceTime(settleTime)
		},
		"new cabinet": func(f *fixture, backup replication.Snapshot) {
			f.replaceCabinets("a23")
			f.restoreBackup(backup)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			backup := f.takeBackup()
			f.openSwitch("a23")
			f.placeConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: "a3"})
			loseEntries(f, backup)
			f.resumeClosing()
			f.expectNoClose()
			f.expectHeld("a3 a4")
			expectEqual(t, "the hold of a23", f.getSwitch("a23").Held, true)
			f.releaseHold("a3")
			if !f.getSwitch("a34").Closed { // It isolated a3 while a23 was silent, so a4 has its own hold.
				f.releaseHold("a4")
			}
			f.expectDead("")
		})
	}
}

func TestLostOpenOfADeadSwitchHoldsThatSwitch(t *testing.T) {
	f := startFixture(t)
	f.openSwitch("a12")
	backup := f.takeBackup()
	f.openSwitch("a34")
	f.restoreBackup(backup)
	f.resumeClosing()
	expectEqual(t, "the hold of a34", f.getSwitch("a34").Held, true)
	f.releaseHold("a2")
	f.expectDead("a4")
	expectEqual(t, "the number of moves of a34", f.countMovesOf("a34"), 1)
}

// In advisory mode no grant isolates, so a plan commands both opens once the mode is automatic.
func TestLostIsolatingOpensHoldNoSegment(t *testing.T) {
	f := startFixture(t)
	backup := f.takeBackup()
	f.sendWrite(&fenmarkv1.SetModeRequest{Mode: fenmarkv1.Mode_MODE_ADVISORY}, "")
	f.advanceTime(settleTime)
	f.playFault("a2")
	f.sendWrite(
		&fenmarkv1.SetClosingStoppedRequest{Stopped: true, Options: &fenmarkv1.WriteOptions{Reason: "test"}},
		"",
	)
	f.sendWrite(&fenmarkv1.SetModeRequest{Mode: fenmarkv1.Mode_MODE_AUTOMATIC}, "")
	f.advanceTime(settleTime)
	isCommanded := func(record trace.Record) bool { return record.Cause == trace.CauseCommand }
	expectEqual(t, "the number of commanded moves", f.countRecords(isCommanded), 2)
	f.restoreBackup(backup)
	f.resumeClosing()
	f.expectHeld("")
	f.expectDead("a2")
}

func TestLoggedOpenAfterARestoreHoldsNothing(t *testing.T) {
	f := startFixture(t)
	f.restoreBackup(f.takeBackup())
	f.sendWrite(&fenmarkv1.SetModeRequest{Mode: fenmarkv1.Mode_MODE_ADVISORY}, "")
	f.resumeClosing()
	f.playFault("a2")
	f.sendWrite(&fenmarkv1.SetModeRequest{Mode: fenmarkv1.Mode_MODE_AUTOMATIC}, "")
	f.advanceTime(settleTime)
	f.expectDead("a2")
	expectEqual(t, "the hold of a12 or a23", f.getSwitch("a12").Held || f.getSwitch("a23").Held, false)
}
