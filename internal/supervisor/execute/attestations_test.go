package execute_test

import (
	"fmt"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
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
			f := startFixture(t, addLateralOfKindFuse("a3", "x"), addSensor)
			if c.isOpened {
				f.moveByHand("s-x", scenario.PositionOpen)
			}
			f.sendWrite(&fenmarkv1.PlaceTagRequest{Bus: "x", OpenFuses: []string{"s-x"}}, "")
			f.advanceTime(2 * time.Second)
			if c.isReplaced {
				f.moveByHand("s-x", scenario.PositionClosed)
				f.advanceTime(3 * time.Second)
			}
			f.playFault("a1")
			expectEqual(t, "whether a3 is dead", f.getSegment("a3").Dead, c.expectsBlock)
			expectEqual(t, "whether the tag is confirmed", f.getTerm().Draft.Tags()[0].Confirmed, true)
		})
	}
}

func TestWarningOfAClosedMarkNamesATagBeforeTheHolds(t *testing.T) {
	changes := []func(*grid.Network){addLateralOfKindFuse("a3", "x")}
	for index := range 10 {
		changes = append(changes, addLateralOfKindFuse("x", fmt.Sprint("y", index)))
	}
	f := startFixture(t, changes...)
	f.moveByHand("s-x", scenario.PositionOpen)
	f.markPosition("s-x", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.placeConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: "y9"})
	f.expectEffects(&fenmarkv1.MarkSwitchRequest{Switch: "s-x", Mark: fenmarkv1.MarkSwitchRequest_MARK_CLOSED},
		`(reaches|includes) tagged segment y9`)
}

func TestAttestationDoesNotOverrideARecentClosedMark(t *testing.T) {
	f := startFixture(t, addLateralOfKindFuse("a3", "x"))
	f.moveByHand("s-x", scenario.PositionOpen)
	f.markPosition("s-x", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.advanceTime(time.Minute)
	f.replaceFuse("s-x")
	request := &fenmarkv1.PlaceTagRequest{Bus: "x", OpenFuses: []string{"s-x"}}
	f.expectEffects(request, "Ignores your attestation of s-x")
	expectEqual(t, "whether s-x is recorded as closed", f.getSwitch("s-x").Closed, true)
	expectEqual(t, "the number of attested fuses", len(f.getTerm().Draft.Tags()[0].OpenFuses), 0)

	f.advanceTime(20 * time.Second)
	f.moveByHand("s-x", scenario.PositionOpen)
	f.expectEffects(request, "Records s-x as open")
	expectEqual(t, "whether s-x is recorded as closed", f.getSwitch("s-x").Closed, false)
}

func TestOpenMarkSeparatesATagFromALostSourceOnlyIfAttested(t *testing.T) {
	f := startFixture(t, makeManual("a12", ""))
	f.beginEvent(scenario.Event{Type: scenario.SwitchStuck, Switches: []string{"a-cb"}})
	f.beginEvent(scenario.Event{Type: scenario.SourceLoss, Sources: []string{"a"}})
	f.advanceTime(time.Second)
	attesting := &fenmarkv1.PlaceTagRequest{Bus: "a2", OpenFuses: []string{"a12"}}
	f.sendWrite(attesting, "is not marked open")
	f.markPosition("a12", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.sendWrite(&fenmarkv1.PlaceTagRequest{Bus: "a2"}, "")
	f.advanceTime(settleTime)
	expectEqual(t, "whether the tag is confirmed", f.getTerm().Draft.Tags()[0].Confirmed, false)
	f.placeConfirmedTag(attesting)
}
