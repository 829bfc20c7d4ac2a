package radio

import (
	"math"
	"testing"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

func TestReplicaLossAppliesToItsReplicaAndDirection(t *testing.T) {
	r := New(Config{Substations: []grid.SubstationIndex{0}, SubstationCount: 1})
	expectDelivered := func(index int, expectedIn, expectedOut float64) {
		t.Helper()
		const count = 10_000
		replica, controller := fieldlink.ReplicaAddress(index), fieldlink.ControllerAddress(0)
		var in, out float64
		for range count {
			if r.CanReceive(controller, replica) {
				in += 1.0 / count
			}
			if r.applyFailures(&packet{from: replica, to: controller}) {
				out += 1.0 / count
			}
		}
		if math.Abs(in-expectedIn) > 0.02 || math.Abs(out-expectedOut) > 0.02 {
			t.Errorf("replica %d delivers %.2f in and %.2f out, expected %g and %g", index, in, out, expectedIn, expectedOut)
		}
	}
	partial := NewReplicaFailure(&scenario.Event{Direction: scenario.DirectionBoth, Loss: new(0.8)}, []int{1})
	inbound := NewReplicaFailure(&scenario.Event{Direction: scenario.DirectionIn}, []int{1, 2})
	r.BeginFailure(partial)
	r.BeginFailure(inbound)
	expectDelivered(0, 1, 1)
	expectDelivered(1, 0, 0.2)
	expectDelivered(2, 0, 1)
	r.EndFailure(inbound)
	expectDelivered(1, 0.2, 0.2)
	r.EndFailure(partial)
	expectDelivered(1, 1, 1)
}
