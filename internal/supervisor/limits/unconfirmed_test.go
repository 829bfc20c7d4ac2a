package limits_test

import (
	"strings"
	"testing"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/limits"
)

// measuredState has a constant forecast, of which measured load confirms fraction.
type measuredState struct {
	*testState
	fraction float64
}

func (s measuredState) ForecastScales() []float64                    { return []float64{s.warm} }
func (s measuredState) GetSegmentFraction(grid.SegmentIndex) float64 { return s.fraction }

func TestColdLoadIsExcusedOnlyByMeasuredLoad(t *testing.T) {
	// The normal state reaches each limit near scale 1, and the forecast is 2.
	for name, setLimit := range map[string]func(*grid.Network){
		"feeder":  func(n *grid.Network) { n.Feeders[0].RatingKVA = 2100 },
		"source":  func(n *grid.Network) { n.Sources[0].RatingKVA = 4200 },
		"line":    func(n *grid.Network) { n.Lines[0].RatingA = 120 },
		"voltage": func(n *grid.Network) { n.MinVoltagePU = new(0.979) },
	} {
		network := newNetwork()
		setLimit(network)
		model := buildModel(t, network)
		for _, test := range []struct {
			moved                string
			fraction, coldFactor float64
			isAdmitted           bool
		}{
			{"", 1, 1.2, true},
			{"", 0.7, 1.2, true},
			{"", 0.45, 1.2, false},
			{"", 0, 1.2, false},
			{"", 0, 1, true},
			{"sa", 0.45, 1.2, true},
			{"sa", 0.45, 2.5, false},
		} {
			state := measuredState{&testState{model, strings.Fields(test.moved), 2, test.coldFactor}, test.fraction}
			if violation := limits.NewChecker(model).Check(state, 0, 2); (violation == nil) != test.isAdmitted {
				t.Errorf("%s, %+v: violation is %v", name, test, violation)
			}
		}
	}
}

// risingState has a forecast whose present step, of scale 0.5, is confirmed.
type risingState struct{ measuredState }

func (s risingState) ForecastScales() []float64 { return []float64{0.5, s.warm} }
func (s risingState) GetPresentScale() float64  { return 0.5 }

func TestPickupKeepsItsLimitIfALaterStepIsTooHigh(t *testing.T) {
	network := newNetwork()
	network.Feeders[0].RatingKVA = 2100
	model := buildModel(t, network)
	const forecastScale, trueScale, coldFactor = 2, 0.9, 1.2
	atTrueScale := measuredState{&testState{model, nil, trueScale, coldFactor}, 1}
	if limits.NewChecker(model).Check(atTrueScale, 0, trueScale) == nil {
		t.Fatalf("the state keeps its limits at scale %v, expected a violation", trueScale)
	}
	for factor, isAdmitted := range map[float64]bool{coldFactor: false, 1: true} {
		state := risingState{measuredState{&testState{model, nil, forecastScale, factor}, 1}}
		if violation := limits.NewChecker(model).Check(state, 0, forecastScale); (violation == nil) != isAdmitted {
			t.Errorf("with a cold load of %v, the violation is %v", factor, violation)
		}
	}
}
