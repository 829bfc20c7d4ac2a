package execute_test

import (
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

func addLateralOfKindFuse(parentBus, bus string) func(*grid.Network) {
	return func(network *grid.Network) {
		addLateral(parentBus, bus)(network)
		changeSwitch("s-"+bus, func(record *grid.SwitchRecord) { record.Kind = "fuse" })(network)
	}
}

func TestTagBlocksItsZoneUnlessItsFuseIsAttested(t *testing.T) {
	markOpen := func(f *fixture) { f.markPosition("s-x", fenmarkv1.MarkSwitchRequest_MARK_OPEN) }
	markAgain := func(f *fixture) {
		f.replaceFuse("s-x")
		f.moveByHand("s-x", scenario.PositionOpen)
		markOpen(f)
	}
	for name, c := range map[string]struct {
		openFuses []string
		playMarks func(*fixture)
		isBlocked bool
	}{
		"blown":                  {nil, func(*fixture) {}, true},
		"marked open":            {nil, markOpen, true},
		"attested":               {[]string{"s-x"}, func(*fixture) {}, false},
		"attested, marked again": {[]string{"s-x"}, markAgain, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, addLateralOfKindFuse("a3", "x"), addLateralOfKindFuse("a3", "y"), addLateralOfKindFuse("x", "z"))
			f.playFault("x")()
			id := f.placeConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: "z", OpenFuses: c.openFuses})
			c.playMarks(f)
			f.playFault("a1")
			expectEqual(t, "whether a3 is dead", f.getSegment("a3").Dead, c.isBlocked)
			if c.isBlocked {
				expectEqual(t, "the next action for a3", f.getNextAction("a3").Kind, fenmarkv1.NextAction_KIND_RELEASE_TAG)
			}
			f.sendWrite(&fenmarkv1.ReleaseTagRequest{Id: id}, "")
			f.reportWithFinding(fenmarkv1.ReportRepairRequest_FINDING_FOUND, "x")
			f.advanceTime(settleTime)
			f.checkError(f.checkLoggedLive("a3"))
		})
	}
}

func TestOnlyAFuseOfTheTaggedZoneCanBeAttested(t *testing.T) {
	f := startFixture(t, addLateralOfKindFuse("a3", "x"), addLateralOfKindFuse("a3", "y"), addLateralOfKindFuse("a2", "z"))
	for fuse, refusal := range map[string]string{"a23": "is no fuse", "s-y": "does not lie between", "s-z": "does not lie between", "s": "no switch"} {
		f.sendWrite(&fenmarkv1.PlaceTagRequest{Bus: "x", OpenFuses: []string{fuse}}, refusal)
	}
	f.sendWrite(&fenmarkv1.PlaceTagRequest{Switch: "a23", OpenFuses: []string{"s-x"}}, "needs a bus")
}
