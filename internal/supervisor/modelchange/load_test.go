package modelchange_test

import (
	"testing"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

func TestHigherNominalLoadKeepsTheMeasuredPower(t *testing.T) {
	setLoad := func(kw float64) func(*grid.Network) { return func(n *grid.Network) { n.Buses[busC1].KW = kw } }
	current, _ := convert(t, buildState(t, &statepb.Entry{}), setLoad(100))
	current.Apply(0, &statepb.Entry{Segments: []*statepb.Segment{{Index: segmentC, MeasuredScale: 3}}})
	for kw, expected := range map[float64]float64{200: 1.5, 50: 3} {
		next, _ := convert(t, current, setLoad(kw))
		expectEqual(t, "measured_scale", next.Segment(getSegment(next, "c1")).MeasuredScale, expected)
	}
}

func TestLowerNominalLoadKeepsTheMeasuredPowerOfADeadSegment(t *testing.T) {
	current, _ := convert(t, buildState(t, &statepb.Entry{}), func(n *grid.Network) { n.Buses[busC1].KW = 100 })
	current.Apply(0, &statepb.Entry{Segments: []*statepb.Segment{{Index: segmentC, Dead: true, MeasuredScale: 3}}})
	next, _ := convert(t, current, func(n *grid.Network) { n.Buses[busC1].KW = 50 })
	expectEqual(t, "measured_scale", next.Segment(getSegment(next, "c1")).MeasuredScale, 6.0)
}

func TestHigherNominalLoadLowersTheScaleOfALowLoad(t *testing.T) {
	current, _ := convert(t, buildState(t, &statepb.Entry{}), func(n *grid.Network) { n.Buses[busC1].KW = 100 })
	current.Apply(0, &statepb.Entry{Segments: []*statepb.Segment{{Index: segmentC, Dead: true, LowLoad: &statepb.LoadSample{Scale: 0.5}}}})
	next, _ := convert(t, current, func(n *grid.Network) { n.Buses[busC1].KW = 200 })
	expectEqual(t, "the scale of low_load", next.Segment(getSegment(next, "c1")).LowLoad.GetScale(), 0.25)
}

func TestHigherNominalLoadLowersTheScaleOfALowLoadOfASplitSegment(t *testing.T) {
	current, _ := convert(t, buildState(t, &statepb.Entry{}), func(n *grid.Network) { n.Buses[busB1].KW = 100 })
	current.Apply(0, &statepb.Entry{Segments: []*statepb.Segment{{Index: segmentB,
		LowLoad: &statepb.LoadSample{Scale: 0.5}}}})
	next, _ := convert(t, current, splitSegmentB, func(n *grid.Network) { n.Buses[busB1+1].KW = 100 })
	for _, bus := range []string{"b1", "b2"} {
		expectEqual(t, "the scale of low_load of "+bus, next.Segment(getSegment(next, bus)).LowLoad.GetScale(), 0.25)
	}
}
