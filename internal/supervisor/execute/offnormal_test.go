package execute_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor/advice"
	"fenmark.example/fenmark/internal/supervisor/topology"
)

func (f *fixture) newStateAdvisor() *advice.Advisor {
	return advice.New(f.getTerm().Committed, topology.NewWalker(f.model), func(grid.SwitchIndex) bool { return false })
}

// expectReturnObstacle requires a pending return of the feeder a whose obstacle matches pattern.
func (f *fixture) expectReturnObstacle(pattern string) {
	f.t.Helper()
	expectEqual(f.t, "whether the return is pending", f.getTerm().Committed.Feeder(0).ReturnRequested, true)
	f.expectMatch(f.newStateAdvisor().ExplainPendingReturn(0), pattern)
}

func TestReturnUndoesATransferWhosePickupNeverHappened(t *testing.T) {
	f := startFixture(t, chainFeeders, changeSwitch("ab", func(record *grid.SwitchRecord) { record.To = "b1" }),
		func(network *grid.Network) { network.Feeders[1].RatingKVA = 2500 })
	f.beginEvent(scenario.Event{Type: scenario.SwitchStuck, Switches: []string{"ab"}})
	removeFault := f.playFault("a3")
	f.advanceTime(3 * settleTime)
	f.expectOffNormal("a23 a34 b12 bc")
	expectEqual(t, "the number of off-normal alarms during the outage",
		len(f.newStateAdvisor().ListOffNormalFeeders()), 0)
	removeFault()
	f.repairAndReturn("a3")
	f.expectOffNormal("")
	expectEqual(t, "the number of displaced feeders", len(f.getTerm().Committed.Feeder(0).DisplacedFeeders), 0)
}

func TestReturnStaysListedAfterARestorationThatItDoesNotCover(t *testing.T) {
	f := startFixture(t)
	f.setClosingStopped(true)
	f.playFault("a2")()
	tagID := f.placeConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: "a2"})
	f.sendWrite(&fenmarkv1.ReturnToNormalRequest{Feeder: "a"}, "")
	f.advanceTime(settleTime)
	f.expectReturnObstacle("closing is stopped")
	f.setClosingStopped(false) // A tie supplies a3 and a4.
	f.advanceTime(settleTime)
	f.expectReturnObstacle("segment a2 carries a tag")
	f.reportRepair("a2")
	f.sendWrite(&fenmarkv1.ReleaseTagRequest{Id: tagID}, "")
	f.advanceTime(3 * settleTime)
	f.expectDead("")
	f.expectReturnObstacle("left a23 open, so it needs another request")
	expectEqual(t, "the number of off-normal alarms", len(f.newStateAdvisor().ListOffNormalFeeders()), 1)
	f.sendWrite(&fenmarkv1.ReturnToNormalRequest{Feeder: "a"}, "")
	f.advanceTime(3 * settleTime)
	f.expectOffNormal("")
	expectEqual(t, "whether the return is pending", f.getTerm().Committed.Feeder(0).ReturnRequested, false)
}

// The tie takes the customers back as soon as the controller that should pick them up is silent.
func TestReturnThatIsCancelledAfterItsOpenRaisesAnAlarm(t *testing.T) {
	f := startFixture(t, chainFeeders)
	f.playFault("a2")()
	f.sendWrite(&fenmarkv1.ReportRepairRequest{Bus: "a2", ReturnToNormal: true}, "")
	f.waitUntil(func() bool { return f.getSwitch("ab").Pending != nil })
	restoreRadio := f.cutRadio("a23")
	f.advanceTime(2 * time.Second)
	f.expectDead("")
	restoreRadio()
	f.advanceTime(3 * settleTime)
	f.expectOffNormal("a23 ab")
	expectEqual(t, "the number of off-normal alarms", len(f.newStateAdvisor().ListOffNormalFeeders()), 1)
}

func TestPendingReturnNamesATagThatBordersNoneOfItsSwitches(t *testing.T) {
	f := startFixture(t, chainFeeders, addTap("a4"), changeSwitch("tap", makeFuse))
	f.playFault("a2")()
	f.placeConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: "lateral"})
	f.repairAndReturn("a2")
	f.expectOffNormal("a23 ab")
	f.expectReturnObstacle("segment lateral carries a tag")
}
