package execute_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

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
			f := startFixture(t, addLateralOfKindFuse("a3", "x"), addLateralOfKindFuse("a3", "y"),
				addLateralOfKindFuse("x", "z"))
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
	for fuse, refusal := range map[string]string{"a23": "is no fuse", "s-y": "does not lie between",
		"s-z": "does not lie between", "s": "no switch"} {
		f.sendWrite(&fenmarkv1.PlaceTagRequest{Bus: "x", OpenFuses: []string{fuse}}, refusal)
	}
	f.sendWrite(&fenmarkv1.PlaceTagRequest{Switch: "a23", OpenFuses: []string{"s-x"}}, "needs a bus")
}

// expectTagSupply compares the supply that ListTags gives the only tag with "dead", "live" or "unknown".
func (f *fixture) expectTagSupply(expected string) {
	f.t.Helper()
	f.advanceTime(3 * time.Second)
	for range 2 { // The first request may poll for a reading.
		f.advanceTime(time.Second)
		f.sendWrite(&fenmarkv1.ListTagsRequest{}, "")
	}
	tag := f.response.Message.(*fenmarkv1.ListTagsResponse).Tags[0]
	names := map[[2]bool]string{{false, false}: "dead", {true, false}: "live", {true, true}: "unknown"}
	expectEqual(f.t, "the supply of the tagged segment", names[[2]bool{tag.Live, tag.SupplyUnknown}], expected)
}

func TestTagCallsNoSegmentDeadThatAnOrderMaySupply(t *testing.T) {
	p := startAfterCrewSteps(t, "a1-a2:remote a2-a3:remote b1-b2:remote a3-b2:manual-tie | true | fault a2, wait - 5s")
	orderID := p.openOrder("close a3-b2")
	p.placeConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: "a3"})
	p.expectTagSupply("unknown")
	p.sendWrite(&fenmarkv1.CancelOrderRequest{Id: orderID}, "")
	p.expectTagSupply("dead")
}

func TestTagCallsNoSegmentLiveBehindACandidate(t *testing.T) {
	for bus, expected := range map[string]string{"a2": "live", "x": "unknown"} {
		f := startFixture(t, addThreeLaterals)
		f.playFault("x")
		f.placeConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: bus})
		f.expectTagSupply(expected)
	}
}

func TestDeadReadingCrossesASwitchOnlyToASegmentWithNoOtherSupply(t *testing.T) {
	for name, c := range map[string]struct{ silentIDs, bus, expected string }{
		"ordinary lateral":         {"a3-b2", "a4", "dead"},
		"own reading":              {"", "a3", "dead"},
		"silent tie":               {"a3-b2", "a3", "unknown"},
		"between two fuses":        {"", "a5", "dead"},
		"silent tie beyond a fuse": {"a6-b2", "a5", "unknown"},
		"manual tie":               {"", "a7", "unknown"},
		"behind a manual switch":   {"a8-b2", "a8", "unknown"},
		"silent trunk":             {"a1-a2", "a2", "unknown"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := startAfterCrewSteps(t, "a1-a2:remote a2-a3:fuse a2-a4:fuse a2-a5:fuse a5-a6:fuse a2-a7:fuse b1-b2:remote "+
				"a2-a8:manual a8-b2:tie a3-b2:tie a6-b2:tie a7-b2:manual-tie | true | open a1-a2, wait - 5s")
			p.placeConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: c.bus})
			for id := range strings.FieldsSeq(c.silentIDs) {
				p.cutRadio(id)
			}
			p.advanceTime(10 * time.Second)
			p.expectTagSupply(c.expected)
		})
	}
}

func TestClosedMarkOfABlownFuseWarnsOfItsFaultAndItsTag(t *testing.T) {
	f := startFixture(t, addFusedLateral("a2", "x"))
	f.playFault("x")
	f.placeConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: "x"})
	request := &fenmarkv1.MarkSwitchRequest{Switch: "s-x", Mark: fenmarkv1.MarkSwitchRequest_MARK_CLOSED}
	f.expectEffects(request, `\(true\) DANGER: .* the fault in x and tagged segment x`)
}

func TestTagBlocksItsZoneAcrossAnOpenMarkUnlessItIsAttested(t *testing.T) {
	for _, attested := range [][]string{nil, {"a23"}} {
		f := startFixture(t, makeManual("a23", ""))
		removeFault := f.playFault("a3")
		f.moveByHand("a23", scenario.PositionOpen)
		f.markPosition("a23", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
		id := f.placeConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: "a3", OpenFuses: attested})
		f.reportRepair("a2")
		f.advanceTime(settleTime)
		expectEqual(t, "whether a2 is dead", f.getSegment("a2").Dead, attested == nil)
		removeFault()
		f.sendWrite(&fenmarkv1.ReleaseTagRequest{Id: id}, "")
		f.advanceTime(settleTime)
		f.checkError(f.checkLoggedLive("a2"))
	}
}

// The manual switches s-x and s-y, and the tie xy, form a loop at a4.
func TestAttestedOpenHidesNoOtherPathToATag(t *testing.T) {
	for _, attested := range [][]string{{"s-x"}, {"s-y"}, {"s-x", "s-y"}} {
		f := startFixture(t, addLateral("a4", "x"), addLateral("a4", "y"), removeController("s-x"),
			removeController("s-y"), func(network *grid.Network) {
				network.Switches = append(network.Switches,
					grid.SwitchRecord{ID: "xy", From: "x", To: "y", NormallyOpen: true, Remote: new(false)})
			})
		f.openSwitch("a34")
		f.markPosition("s-x", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
		f.markPosition("s-y", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
		f.markPosition("xy", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
		f.placeConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: "x", OpenFuses: attested})
		isBlocked := f.getTerm().Draft.FindZoneTag(f.model.GetSegmentOfBus("a4")) != nil
		expectEqual(t, fmt.Sprint("whether a4 is blocked with ", attested), isBlocked, len(attested) == 1)
	}
}
