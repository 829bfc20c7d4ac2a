package bench

import (
	"math"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/sim/generate"
)

func TestLoadIsLateOnlyIfTheControlRestoresItAndTheRunDoesNot(t *testing.T) {
	network, err := generate.Network(generate.NetworkOptions{FeederCount: 2, SwitchCount: 12, Seed: 1})
	if err != nil {
		t.Fatal(err)
	}
	model, err := network.Build()
	if err != nil {
		t.Fatal(err)
	}
	feeder, feederKW := &model.Feeders[0], 0.0
	for _, segment := range feeder.Segments {
		feederKW += model.Segments[segment].KW
	}
	tripFor := func(outage time.Duration) []trace.Record {
		id := model.Switches[feeder.Breaker].ID
		return []trace.Record{
			{T: time.Second, Type: trace.TypeSwitch, Switch: id, Position: trace.Open, Cause: trace.CauseProtection},
			{T: time.Second + outage, Type: trace.TypeSwitch, Switch: id, Position: trace.Closed},
		}
	}
	early, late := tripFor(29*time.Second), tripFor(31*time.Second)
	trippedAgain := append(tripFor(time.Second), late[0])
	trippedAgain[2].T = 3 * time.Second
	substation := model.Switches[feeder.Breaker].Substation
	for _, c := range []struct {
		control, run               []trace.Record
		restorableShare, lateShare float64
	}{{early, early, 1, 0}, {early, late, 1, 1}, {late, late, 0, 0}, {trippedAgain, late, 0, 0}} {
		restorableKW, lateKW := compareOutages(model, substation, c.control, c.run)
		if math.Abs(restorableKW-c.restorableShare*feederKW)+math.Abs(lateKW-c.lateShare*feederKW) > 1e-6 {
			t.Errorf("%g of %g kW are late, expected %+v of %g kW", lateKW, restorableKW, c, feederKW)
		}
	}
}
