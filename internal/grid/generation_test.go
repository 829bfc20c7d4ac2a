package grid_test

import (
	"reflect"
	"testing"

	"fenmark.example/fenmark/internal/grid"
)

func TestNegativeGenerationIsLoad(t *testing.T) {
	listed := grid.BusRecord{ID: "b", KW: 500, GenKW: -3000, GenKVAR: -100}
	model, err := (&grid.Network{
		Sources: []grid.SourceRecord{{ID: "t", Bus: "a", KV: 10}}, Feeders: []grid.FeederRecord{{ID: "f", Breaker: "cb"}},
		Buses: []grid.BusRecord{{ID: "a"}, listed}, Switches: []grid.SwitchRecord{{ID: "cb", Kind: "breaker", From: "a", To: "b"}},
	}).Build()
	if err != nil {
		t.Fatal(err)
	}
	if bus := model.Buses[1]; bus.KW != 3500 || bus.KVAR != 100 || bus.GenKW != 0 || model.Segments[bus.Segment].KW != 3500 {
		t.Errorf("the bus is %+v, expected 3500 kW and 100 kvar of load, and no generation", bus)
	}
	// The digest in stored logs is that of this encoding.
	if encoded := model.Network().Buses[1]; !reflect.DeepEqual(encoded, listed) {
		t.Errorf("the bus is encoded as %+v, expected %+v", encoded, listed)
	}
}
