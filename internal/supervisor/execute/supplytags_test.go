package execute_test

import (
	"slices"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor/execute/release"
)

// extendOnlyBackup moves the tie ab to a segment b2 behind b1, and removes the tie ac.
func extendOnlyBackup(network *grid.Network) {
	network.Buses = append(network.Buses, grid.BusRecord{ID: "b2", KW: 100})
	network.Switches = append(network.Switches, grid.SwitchRecord{ID: "b12", From: "b1", To: "b2"})
	changeSwitch("ab", func(record *grid.SwitchRecord) { record.To = "b2" })(network)
	network.Switches = slices.DeleteFunc(
		network.Switches,
		func(record grid.SwitchRecord) bool { return record.ID == "ac" },
	)
}

func TestPickupWaitsForATagOnItsSupplyPath(t *testing.T) {
	for _, bus := range []string{"b2", "b1", "b0"} {
		t.Run(bus, func(t *testing.T) {
			f := startFixture(t, extendOnlyBackup)
			id := f.placeConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: bus})
			f.playFault("a3")
			f.expectOutages("a3:faulted a4:tagged")
			expectEqual(t, "the tag of the next action", f.getNextAction("a4").Id, id)
			expectEqual(t, "the number of active plans", f.getTerm().Draft.CountActivePlans(), 0)
			if release.New(f.getTerm()).CheckClose(f.model.SwitchByID["ab"], release.Approved) == nil {
				t.Fatal("the close of ab is admitted, expected a refusal")
			}
			f.sendWrite(&fenmarkv1.ReleaseTagRequest{Id: id}, "")
			f.advanceTime(2 * time.Second)
			f.expectDead("a3")
		})
	}
}

func TestPickupAvoidsATaggedBackup(t *testing.T) {
	for bus, expected := range map[string]string{"b1": "a23 a34 ac", "c1": "a23 a34 ab"} {
		f := startFixture(t)
		f.placeConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: bus})
		f.playFault("a3")
		f.expectOffNormal(expected)
	}
}

func TestReturnInterruptsNobodyWhileATagIsOnTheNormalSupplyPath(t *testing.T) {
	f := startFixture(t, extendOnlyBackup)
	f.playFault("a3")()
	f.reportRepair("a3")
	f.advanceTime(settleTime)
	id := f.placeConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: "a1"})
	recordCount := len(f.records)
	f.sendWrite(&fenmarkv1.ReturnToNormalRequest{Feeder: "a"}, "")
	f.advanceTime(settleTime)
	expectEqual(t, "the number of plant records", len(f.records), recordCount)
	f.sendWrite(&fenmarkv1.ReleaseTagRequest{Id: id}, "")
	f.advanceTime(settleTime)
	f.expectOffNormal("")
}

func TestTagWaitsForACloseThatItsSegmentSupplies(t *testing.T) {
	slowTie := changeSwitch("ab", func(record *grid.SwitchRecord) { record.CloseMS = new(3000.0) })
	f := startFixture(t, extendOnlyBackup, slowTie)
	f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "a3"})
	f.waitUntil(func() bool { return f.getSwitch("ab").Pending != nil })
	f.placeConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: "b1"})
	expectEqual(t, "the number of moves of ab before the confirmation", f.countMovesOf("ab"), 1)
}

func TestOperatorIsWarnedOfATagOnTheSupplyPath(t *testing.T) {
	f := startFixture(t, extendOnlyBackup)
	f.placeConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: "b1"})
	f.playFault("a3")
	request := &fenmarkv1.OperateSwitchRequest{Switch: "ab", Position: fenmarkv1.Position_POSITION_CLOSED}
	f.expectEffects(request, `\(true\) DANGER: its supply passes through segment b1, which carries tag`)
}

func TestNoCloseByHandIsAdvisedThroughATag(t *testing.T) {
	f := startFixture(t, extendOnlyBackup, removeController("ab"))
	f.placeConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: "b1"})
	f.playFault("a3")
	f.expectMatch(f.getNextAction("a4").Text, "^Do NOT close ab yet: its supply passes through segment b1")
}
