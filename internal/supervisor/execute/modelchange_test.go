package execute_test

import (
	"slices"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor"
	"fenmark.example/fenmark/internal/supervisor/modelchange"
)

// applyModelEdit commits an edit of the supervisor's model. The plant keeps its own, so the edit must keep the fixture's indexes valid.
func (f *fixture) applyModelEdit(edit func(*grid.Network)) {
	f.t.Helper()
	expectEqual(f.t, "the refusal of the model", f.requestModelEdit(edit), "")
	f.advanceTime(settleTime)
}

// requestModelEdit returns the reason for which edit was refused, or "".
func (f *fixture) requestModelEdit(edit func(*grid.Network)) string {
	f.t.Helper()
	base, _ := f.replica.GetModelVersion(f.now)
	network := base.Model.Network()
	edit(network)
	next, err := network.Build()
	f.checkError(err)
	change, err := modelchange.Prepare(base, next, nil, 0)
	f.checkError(err)
	f.lastID++
	id := f.lastID
	f.replica.HandleModelRequest(f.now, id, administrator, supervisor.ModelRequest{Change: change})
	f.waitUntil(func() bool { return f.response.ID == id })
	return f.response.Refusal.GetReason()
}

func removeTieAC(network *grid.Network) {
	network.Switches = slices.DeleteFunc(network.Switches, func(record grid.SwitchRecord) bool { return record.ID == "ac" })
}

func TestFailedTestOfARemovedSwitchEndsWithItsRepair(t *testing.T) {
	f := startFixture(t)
	f.openSwitch("a34")
	removeFault := f.playFault("a4")
	f.closeSwitch("ac", "")
	f.advanceTime(settleTime)
	f.applyModelEdit(removeTieAC)
	f.closeSwitch("ab", "has failed")
	f.applyModelEdit(func(network *grid.Network) { network.Feeders[0].RatingKVA = 90_000 })
	removeFault()
	f.reportRepair("a4")
	f.closeSwitch("ab", "")
	f.advanceTime(settleTime)
	f.expectDead("")
	f.expectTripsAndFailedTests(0, 1)
}

func TestNewLateralKeepsALocatedFaultAndAddsNoOther(t *testing.T) {
	f := startFixture(t)
	f.setClosingStopped(true)
	f.playFault("a2")
	f.applyModelEdit(func(network *grid.Network) {
		network.Buses = append(network.Buses, grid.BusRecord{ID: "x1"})
		network.Switches = append(network.Switches, grid.SwitchRecord{ID: "ax", From: "a3", To: "x1", Remote: new(false)})
	})
	f.closeSwitch("a-cb", "")
	f.advanceTime(settleTime)
	f.closeSwitch("a12", "place a fault")
	f.setClosingStopped(false)
	f.advanceTime(settleTime)
	f.expectDead("a2")
	f.expectTripsAndFailedTests(1, 0)
}

func TestNewLateralKeepsAFaultBeyondATie(t *testing.T) {
	f := startFixture(t)
	f.playFault("a4")
	f.playFault("b1")
	f.applyModelEdit(addFusedLateral("b1", "x"))
	f.closeSwitch("a34", "place a fault")
	f.expectTripsAndFailedTests(2, 0)
}

func TestModelChangeHoldsNoTrippedSegment(t *testing.T) {
	f := startFixture(t)
	f.openSwitch("a34")
	f.playFault("b1")
	f.applyModelEdit(func(network *grid.Network) {
		addLateral("b1", "x")(network)
		removeController("s-x")(network)
	})
	expectEqual(t, "whether a4 and b1 are held", [2]bool{f.getSegment("a4").Held, f.getSegment("b1").Held}, [2]bool{true, false})
}

func TestSuspectBehindARemovedTieOutlastsCompaction(t *testing.T) {
	f := startFixture(t)
	f.openSwitch("c-cb")
	f.openSwitch("a34")
	f.moveByHand("ac", scenario.PositionClosed)
	f.playFault("c1")
	f.closeSwitch("a34", "")
	f.advanceTime(2 * time.Second)
	f.moveByHand("ac", scenario.PositionOpen)
	f.applyModelEdit(removeTieAC)
	f.replaceCabinets("a34")
	f.advanceTime(compactionTime)
	f.expectTripsAndFailedTests(0, 1)
	expectEqual(t, "whether c1 needs a line test", f.getTerm().NewEstimate().NeedsLineTest(f.model.GetSegmentOfBus("c1")), true)
}

func TestModelChangeOfARestoredLoadRefusesAnEarlierApproval(t *testing.T) {
	for bus, expectedRefusal := range map[string]string{"a4": "version", "b1": ""} {
		f := startFixture(t, removeTieAC)
		f.sendWrite(&fenmarkv1.SetModeRequest{Mode: fenmarkv1.Mode_MODE_ADVISORY, Feeder: "b"}, "")
		f.playFault("a1")
		reviewed := f.getOnlyActivePlan()
		f.applyModelEdit(func(network *grid.Network) {
			network.Buses[slices.IndexFunc(network.Buses, func(record grid.BusRecord) bool { return record.ID == bus })].Customers = 999
		})
		f.approvePlan(reviewed, expectedRefusal)
	}
}
