package request_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

func TestTagBlocksItsZoneUnlessItsFuseIsAttested(t *testing.T) {
	markOpen := func(f *leadertest.Fixture) { f.MarkPosition("s-x", fenmarkv1.MarkSwitchRequest_MARK_OPEN) }
	markAgain := func(f *leadertest.Fixture) {
		f.ReplaceFuse("s-x")
		f.MoveByHand("s-x", scenario.PositionOpen)
		markOpen(f)
	}
	for name, c := range map[string]struct {
		openFuses []string
		playMarks func(*leadertest.Fixture)
		isBlocked bool
	}{
		"blown":                  {nil, func(*leadertest.Fixture) {}, true},
		"marked open":            {nil, markOpen, true},
		"attested":               {[]string{"s-x"}, func(*leadertest.Fixture) {}, false},
		"attested, marked again": {[]string{"s-x"}, markAgain, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := leadertest.StartFixture(t, leadertest.AddLateralOfKindFuse("a3", "x"),
				leadertest.AddLateralOfKindFuse("a3", "y"),
				leadertest.AddLateralOfKindFuse("x", "z"))
			f.PlayFault("x")()
			id := f.PlaceConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: "z", OpenFuses: c.openFuses})
			c.playMarks(f)
			f.PlayFault("a1")
			leadertest.ExpectEqual(t, "whether a3 is dead", f.GetSegment("a3").Dead, c.isBlocked)
			if c.isBlocked {
				leadertest.ExpectEqual(t, "the next action for a3", f.GetNextAction("a3").Kind,
					fenmarkv1.NextAction_KIND_RELEASE_TAG)
			}
			f.SendWrite(&fenmarkv1.ReleaseTagRequest{Id: id}, "")
			f.ReportWithFinding(fenmarkv1.ReportRepairRequest_FINDING_FOUND, "x")
			f.AdvanceTime(leadertest.SettleTime)
			f.CheckError(f.CheckLoggedLive("a3"))
		})
	}
}

func TestOnlyAFuseOfTheTaggedZoneCanBeAttested(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddLateralOfKindFuse("a3", "x"), leadertest.AddLateralOfKindFuse("a3", "y"),
		leadertest.AddLateralOfKindFuse("a2", "z"))
	for fuse, refusal := range map[string]string{"a23": "is no fuse", "s-y": "does not lie between",
		"s-z": "does not lie between", "s": "no switch"} {
		f.SendWrite(&fenmarkv1.PlaceTagRequest{Bus: "x", OpenFuses: []string{fuse}}, refusal)
	}
	f.SendWrite(&fenmarkv1.PlaceTagRequest{Switch: "a23", OpenFuses: []string{"s-x"}}, "needs a bus")
}

func TestTagCallsNoSegmentDeadThatAnOrderMaySupply(t *testing.T) {
	p := leadertest.StartAfterCrewSteps(t, "a1-a2:remote a2-a3:remote b1-b2:remote a3-b2:manual-tie | true | fault a2, wait - 5s")
	orderID := p.OpenOrder("close a3-b2")
	p.PlaceConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: "a3"})
	p.ExpectTagSupply("unknown")
	p.SendWrite(&fenmarkv1.CancelOrderRequest{Id: orderID}, "")
	p.ExpectTagSupply("dead")
}

func TestTagCallsNoSegmentLiveBehindACandidate(t *testing.T) {
	for bus, expected := range map[string]string{"a2": "live", "x": "unknown"} {
		f := leadertest.StartFixture(t, leadertest.AddThreeLaterals)
		f.PlayFault("x")
		f.PlaceConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: bus})
		f.ExpectTagSupply(expected)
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
			p := leadertest.StartAfterCrewSteps(t, "a1-a2:remote a2-a3:fuse a2-a4:fuse a2-a5:fuse a5-a6:fuse a2-a7:fuse b1-b2:remote "+
				"a2-a8:manual a8-b2:tie a3-b2:tie a6-b2:tie a7-b2:manual-tie | true | open a1-a2, wait - 5s")
			p.PlaceConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: c.bus})
			for id := range strings.FieldsSeq(c.silentIDs) {
				p.CutRadio(id)
			}
			p.AdvanceTime(10 * time.Second)
			p.ExpectTagSupply(c.expected)
		})
	}
}

func TestClosedMarkOfABlownFuseWarnsOfItsFaultAndItsTag(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddFusedLateral("a2", "x"))
	f.PlayFault("x")
	f.PlaceConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: "x"})
	request := &fenmarkv1.MarkSwitchRequest{Switch: "s-x", Mark: fenmarkv1.MarkSwitchRequest_MARK_CLOSED}
	f.ExpectEffects(request, `\(true\) DANGER: .* the fault in x and tagged segment x`)
}

func TestTagBlocksItsZoneAcrossAnOpenMarkUnlessItIsAttested(t *testing.T) {
	for _, attested := range [][]string{nil, {"a23"}} {
		f := leadertest.StartFixture(t, leadertest.MakeManual("a23", ""))
		removeFault := f.PlayFault("a3")
		f.MoveByHand("a23", scenario.PositionOpen)
		f.MarkPosition("a23", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
		id := f.PlaceConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: "a3", OpenFuses: attested})
		f.ReportRepair("a2")
		f.ReleaseHold("a2")
		f.AdvanceTime(leadertest.SettleTime)
		leadertest.ExpectEqual(t, "whether a2 is dead", f.GetSegment("a2").Dead, attested == nil)
		removeFault()
		f.SendWrite(&fenmarkv1.ReleaseTagRequest{Id: id}, "")
		f.AdvanceTime(leadertest.SettleTime)
		f.CheckError(f.CheckLoggedLive("a2"))
	}
}

// The manual switches s-x and s-y, and the tie xy, form a loop at a4.
func TestAttestedOpenHidesNoOtherPathToATag(t *testing.T) {
	for _, attested := range [][]string{{"s-x"}, {"s-y"}, {"s-x", "s-y"}} {
		f := leadertest.StartFixture(t, leadertest.AddLateral("a4", "x"), leadertest.AddLateral("a4", "y"),
			leadertest.RemoveController("s-x"),
			leadertest.RemoveController("s-y"), func(network *grid.Network) {
				network.Switches = append(network.Switches,
					grid.SwitchRecord{ID: "xy", From: "x", To: "y", NormallyOpen: true, Remote: new(false)})
			})
		f.OpenSwitch("a34")
		f.MarkPosition("s-x", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
		f.MarkPosition("s-y", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
		f.MarkPosition("xy", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
		f.PlaceConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: "x", OpenFuses: attested})
		isBlocked := f.GetTerm().Draft.FindZoneTag(f.Model.GetSegmentOfBus("a4")) != nil
		leadertest.ExpectEqual(t, fmt.Sprint("whether a4 is blocked with ", attested), isBlocked, len(attested) == 1)
	}
}
