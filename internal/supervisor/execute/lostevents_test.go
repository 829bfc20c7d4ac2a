package execute_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/switchio"
)

var removeLineTestOfAB = changeSwitch("ab", func(record *grid.SwitchRecord) { record.LineTest = new(false) })

func (f *fixture) closeAndSettle(id, expectedRefusal string) {
	f.t.Helper()
	f.sendWrite(&fenmarkv1.OperateSwitchRequest{Switch: id, Position: fenmarkv1.Position_POSITION_CLOSED}, expectedRefusal)
	f.advanceTime(settleTime)
}

// overflowEvents interrupts feeder a until its switches retain no earlier event.
func (f *fixture) overflowEvents() {
	for range switchio.RetainedEventCount/2 + 1 {
		f.moveByHand("a-cb", scenario.PositionOpen)
		f.moveByHand("a-cb", scenario.PositionClosed)
	}
	f.advanceTime(settleTime)
}

func TestRestoreForgetsNoFailedLineTest(t *testing.T) {
	for name, loseEvent := range map[string]func(*fixture){
		"overflow":         (*fixture).overflowEvents,
		"silent switch":    func(f *fixture) { f.cutRadio("a23") },
		"replaced cabinet": func(f *fixture) { f.overflowEvents(); f.replaceCabinets("a23") },
		"adjacent segment supplied": func(f *fixture) {
			f.closeAndSettle("a23", "")
			f.overflowEvents()
		},
	} {
		for state, isDeadInBackup := range map[string]bool{"dead": true, "live": false} {
			t.Run(name+", "+state+" in the backup", func(t *testing.T) {
				f := startFixture(t, removeLineTestOfAB, removeTieAC)
				backup := f.takeBackup()
				f.openSwitch("a23")
				if f.advanceTime(settleTime); isDeadInBackup {
					backup = f.takeBackup()
				}
				removeFault := f.playFault("a4")
				f.closeAndSettle("a23", "")
				f.openSwitch("a34")
				f.advanceTime(settleTime)
				loseEvent(f)
				f.restoreBackup(backup)
				f.sendWrite(&fenmarkv1.SetClosingStoppedRequest{}, "")
				f.restartReplica()
				f.advanceTime(settleTime)
				f.closeAndSettle("ab", "line test")
				f.expectTripsAndFailedTests(0, 1)

				removeFault()
				f.reportRepair("a4")
				f.closeAndSettle("ab", "")
				expectEqual(t, "whether a4 is dead", f.getSegment("a4").Dead, false)
			})
		}
	}
}

func TestCompleteRecordsRefuteALostLineTest(t *testing.T) {
	f := startFixture(t, removeLineTests)
	f.sendWrite(&fenmarkv1.SetClosingStoppedRequest{Stopped: true}, "")
	backup := f.takeBackup()
	f.playFault("a2")
	restoreRadio := f.cutRadio("a34")
	f.restoreBackup(backup)
	f.sendWrite(&fenmarkv1.SetClosingStoppedRequest{}, "")
	f.advanceTime(settleTime)
	f.expectDead("a1 a2 a3 a4")
	restoreRadio()
	f.advanceTime(settleTime)
	f.expectDead("a2")
	f.expectTripsAndFailedTests(1, 0)
}

func TestOutageAfterARestoreNeedsNoLineTest(t *testing.T) {
	f := startFixture(t, removeLineTests, addLateral("a4", "x"), removeController("s-x"))
	f.restoreBackup(f.takeBackup())
	f.sendWrite(&fenmarkv1.SetClosingStoppedRequest{}, "")
	f.playFault("a2")
	f.expectDead("a2")
}

func TestRestoreHoldsATieThatWasOpenedByHandInLostEvents(t *testing.T) {
	f := startFixture(t)
	backup := f.takeBackup()
	f.moveByHand("ab", scenario.PositionClosed)
	f.moveByHand("ab", scenario.PositionOpen)
	f.overflowEvents()
	expectEqual(t, "whether ab is held before the restore", f.getSwitch("ab").Held, true)
	f.restoreBackup(backup)
	expectEqual(t, "whether ab is held", f.getSwitch("ab").Held, true)
	expectEqual(t, "whether ac is held", f.getSwitch("ac").Held, false)
}

func TestRestoredReleaseDoesNotCoverALaterOutage(t *testing.T) {
	f := startFixture(t, removeTieAC)
	f.moveByHand("a34", scenario.PositionOpen)
	f.advanceTime(settleTime)
	f.sendWrite(&fenmarkv1.SetClosingStoppedRequest{Stopped: true}, "")
	f.sendWrite(&fenmarkv1.ReleaseHoldRequest{Bus: "a4"}, "")
	backup := f.takeBackup()
	f.moveByHand("a34", scenario.PositionClosed)
	f.advanceTime(settleTime)
	f.moveByHand("a34", scenario.PositionOpen)
	f.overflowEvents()
	for range switchio.RetainedEventCount {
		f.moveByHand("b-cb", scenario.PositionOpen)
		f.moveByHand("b-cb", scenario.PositionClosed)
	}
	expectEqual(t, "whether a4 is held before the restore", f.getSegment("a4").Held, true)
	f.restoreBackup(backup)
	f.sendWrite(&fenmarkv1.SetClosingStoppedRequest{}, "")
	f.advanceTime(settleTime)
	f.expectDead("a4")
}

func TestRestoreKeepsAFaultThatALineTestLocated(t *testing.T) {
	f := startFixture(t)
	f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "a1"})
	f.advanceTime(120 * time.Millisecond)
	f.playFault("a3")
	backup := f.takeBackup()
	f.replaceCabinets("a12", "a23", "ab", "ac")
	f.restoreBackup(backup)
	expectEqual(t, "the condition of a3", f.getSegment("a3").Condition, statepb.Condition_CONDITION_FAULTED)
}
