package request_test

import (
	"fmt"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

func TestVoltageBehindAnAttestedFuseEndsTheAttestation(t *testing.T) {
	addSensor := func(network *grid.Network) {
		network.Buses = append(network.Buses, grid.BusRecord{ID: "y", KW: 10})
		network.Switches = append(network.Switches, grid.SwitchRecord{ID: "xy", From: "x", To: "y"})
	}
	for name, c := range map[string]struct{ isOpened, isReplaced, expectsBlock bool }{
		"open": {true, false, false}, "replaced with no mark": {true, true, true}, "never open": {false, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := leadertest.StartFixture(t, leadertest.AddLateralOfKindFuse("a3", "x"), addSensor)
			if c.isOpened {
				f.MoveByHand("s-x", scenario.PositionOpen)
			}
			f.SendWrite(&fenmarkv1.PlaceTagRequest{Bus: "x", OpenFuses: []string{"s-x"}}, "")
			f.AdvanceTime(2 * time.Second)
			if c.isReplaced {
				f.MoveByHand("s-x", scenario.PositionClosed)
				f.AdvanceTime(3 * time.Second)
			}
			f.PlayFault("a1")
			leadertest.ExpectEqual(t, "whether a3 is dead", f.GetSegment("a3").Dead, c.expectsBlock)
			leadertest.ExpectEqual(t, "whether the tag is confirmed", f.GetTerm().Draft.Tags()[0].Confirmed, true)
		})
	}
}

func TestWarningOfAClosedMarkNamesATagBeforeTheHolds(t *testing.T) {
	changes := []func(*grid.Network){leadertest.AddLateralOfKindFuse("a3", "x")}
	for index := range 10 {
		changes = append(changes, leadertest.AddLateralOfKindFuse("x", fmt.Sprint("y", index)))
	}
	f := leadertest.StartFixture(t, changes...)
	f.MoveByHand("s-x", scenario.PositionOpen)
	f.MarkPosition("s-x", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.PlaceConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: "y9"})
	f.ExpectEffects(&fenmarkv1.MarkSwitchRequest{Switch: "s-x", Mark: fenmarkv1.MarkSwitchRequest_MARK_CLOSED},
		`(reaches|includes) tagged segment y9`)
}

func TestAttestationDoesNotOverrideARecentClosedMark(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddLateralOfKindFuse("a3", "x"))
	f.MoveByHand("s-x", scenario.PositionOpen)
	f.MarkPosition("s-x", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.AdvanceTime(time.Minute)
	f.ReplaceFuse("s-x")
	request := &fenmarkv1.PlaceTagRequest{Bus: "x", OpenFuses: []string{"s-x"}}
	f.ExpectEffects(request, "Ignores your attestation of s-x")
	leadertest.ExpectEqual(t, "whether s-x is recorded as closed", f.GetSwitch("s-x").Closed, true)
	leadertest.ExpectEqual(t, "the number of attested fuses", len(f.GetTerm().Draft.Tags()[0].OpenFuses), 0)

	f.AdvanceTime(20 * time.Second)
	f.MoveByHand("s-x", scenario.PositionOpen)
	f.ExpectEffects(request, "Records s-x as open")
	leadertest.ExpectEqual(t, "whether s-x is recorded as closed", f.GetSwitch("s-x").Closed, false)
}

func TestOpenMarkSeparatesATagFromALostSourceOnlyIfAttested(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.MakeManual("a12", ""))
	f.BeginEvent(scenario.Event{Type: scenario.SwitchStuck, Switches: []string{"a-cb"}})
	f.BeginEvent(scenario.Event{Type: scenario.SourceLoss, Sources: []string{"a"}})
	f.AdvanceTime(time.Second)
	attesting := &fenmarkv1.PlaceTagRequest{Bus: "a2", OpenFuses: []string{"a12"}}
	f.SendWrite(attesting, "is not marked open")
	f.MarkPosition("a12", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.SendWrite(&fenmarkv1.PlaceTagRequest{Bus: "a2"}, "")
	f.AdvanceTime(leadertest.SettleTime)
	leadertest.ExpectEqual(t, "whether the tag is confirmed", f.GetTerm().Draft.Tags()[0].Confirmed, false)
	f.PlaceConfirmedTag(attesting)
}
