package grid

import (
	"slices"
	"testing"
)

func TestOnlyTreesWithNoSourceAreDeadEnds(t *testing.T) {
	network := &Network{
		Sources: []SourceRecord{{ID: "t", Bus: "bus", KV: 10}},
		Feeders: []FeederRecord{{ID: "f1", Breaker: "cb1"}, {ID: "f2", Breaker: "cb2"}, {ID: "f3", Breaker: "cb3"}},
		Buses:   []BusRecord{{ID: "bus"}, {ID: "a"}, {ID: "b"}, {ID: "c"}, {ID: "d"}, {ID: "e"}, {ID: "f"}},
		Switches: []SwitchRecord{
			{ID: "cb1", Kind: "breaker", From: "bus", To: "a"},
			{ID: "cb2", Kind: "breaker", From: "bus", To: "b"},
			{ID: "cb3", Kind: "breaker", From: "bus", To: "f"},
			{ID: "tie", From: "a", To: "b", NormallyOpen: true},
			{ID: "ac", From: "a", To: "c"},
			{ID: "cd", From: "c", To: "d"},
			{ID: "ec", From: "e", To: "c"},
		},
	}
	model, err := network.Build()
	if err != nil {
		t.Fatal(err)
	}
	var deadEnds []string
	for segment := range model.Segments {
		for _, edge := range model.GetAdjacency().ListEdges(SegmentIndex(segment)) {
			if edge.IsDeadEnd {
				deadEnds = append(deadEnds, model.Switches[edge.Switch].ID+">"+model.SegmentID(edge.Far))
			}
		}
	}
	if slices.Sort(deadEnds); !slices.Equal(deadEnds, []string{"ac>c", "cb3>f", "cd>d", "ec>e"}) {
		t.Errorf("the dead ends are %v, expected the switches toward c, d, e and f", deadEnds)
	}
}
