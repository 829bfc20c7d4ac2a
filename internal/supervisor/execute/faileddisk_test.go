package execute_test

import (
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
)

func (f *fixture) failControllerDisk(id string) (repairDisk func()) {
	store := &f.cabinets[f.model.SwitchByID[id]].store
	store.hasFailed = true
	return func() { store.hasFailed = false }
}

func TestFailedControllerDiskIsNamedAndRetried(t *testing.T) {
	f := startFixture(t)
	repairDisk := f.failControllerDisk("a-cb")
	f.playFault("a2")
	f.waitUntil(func() bool { return len(f.getTerm().Draft.ActivePlans()) == 0 })
	f.expectMatch(f.getNextAction("a1").GetText(), "a-cb.*disk")
	f.restartReplica()
	f.advanceTime(settleTime)
	expectEqual(t, "whether the disk is flagged", f.getSwitch("a-cb").DiskFailed, true)
	repairDisk()
	f.advanceTime(settleTime)
	f.expectDead("a2")
	expectEqual(t, "whether the disk is flagged after a close", f.getSwitch("a-cb").DiskFailed, false)
}

func TestNoTransferReliesOnAFailedControllerDisk(t *testing.T) {
	f := startFixture(t)
	f.openSwitch("a34")
	repairDisk := f.failControllerDisk("a34")
	f.closeSwitch("a34", "")
	f.advanceTime(settleTime)
	f.completeClose("ab")
	f.sendWrite(&fenmarkv1.ReturnToNormalRequest{Feeder: "a"}, "")
	f.advanceTime(settleTime)
	expectEqual(t, "the number of moves of ab", f.countMovesOf("ab"), 1)
	repairDisk()
	f.sendWrite(&fenmarkv1.MarkSwitchRequest{Switch: "a34", Mark: fenmarkv1.MarkSwitchRequest_MARK_FIXED}, "")
	f.advanceTime(settleTime)
	f.expectOffNormal("")
}
