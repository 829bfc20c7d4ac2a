package limits_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/powerflow"
	"fenmark.example/fenmark/internal/supervisor/limits"
)

// forecastState is a testState with its own forecast, and optionally a LoadScale for each segment.
type forecastState struct {
	*testState
	scales, segmentScales []float64
}

func (s forecastState) ForecastScales() []float64 { return s.scales }
func (s forecastState) LoadScale(segment grid.SegmentIndex) float64 {
	if s.segmentScales != nil {
		return s.segmentScales[segment]
	}
	return s.testState.LoadScale(segment)
}

// Each limit is set just inside its value at one forecast scale, with a random part of each segment's cold load.
func TestCheckCoversEveryScaleAndColdLoad(t *testing.T) {
	const coldFactor = 1.5
	checkedCount := 0
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 3))
		network, scales, moved := newNetwork(), []float64{0.1, 0.4, 1}, []string{"cbb", "sb", "tie"}
		network.MinVoltagePU, network.Lines[0].BMicroS = new(0.5), 20_000*random.Float64()
		for _, bus := range []int{1, 2, 3, 6} {
			network.Buses[bus].KW, network.Buses[bus].KVAR = 500*random.Float64(), 2000*random.Float64()-1000
		}
		model, scale := buildModel(t, network), scales[random.IntN(len(scales))]
		actual := forecastState{testState: &testState{model, moved, 1, 1}}
		for range model.Segments {
			actual.segmentScales = append(actual.segmentScales, scale*(1+(coldFactor-1)*float64(random.IntN(2))))
		}
		result, err := powerflow.NewSolver(model).Solve(0, actual, powerflow.Options{})
		if err != nil {
			t.Fatal(err)
		}
		normal := solveState(t, &testState{model, nil, scale, 1})
		switch {
		case seed%2 == 0 && result.Feeders[0].KVA > 1.001*normal.Feeders[0].KVA:
			setLimit(network, result, 1, 1-1e-5)
		case result.MinVoltagePU < min(normal.MinVoltagePU, 0.999)-1e-4:
			setLimit(network, result, 3, 1-1e-5)
		default:
			continue
		}
		checkedCount++
		model = buildModel(t, network)
		if limits.NewChecker(model).Check(forecastState{&testState{model, moved, 1, coldFactor}, scales, nil}, 0, 1) == nil {
			t.Fatalf("seed %d: Check passes, but the segment scales %v break a limit", seed, actual.segmentScales)
		}
	}
	if checkedCount < 500 {
		t.Errorf("%d seeds broke a limit, expected at least 500", checkedCount)
	}
}

func TestNormalStateExceptionAppliesAtEachScale(t *testing.T) {
	// Bus b2 has 0.936 pu at scale 0.8 and 0.901 pu at scale 1 in the normal state, and 0.925 and 0.904 pu through the tie.
	network := newNetwork()
	network.MinVoltagePU = new(0.95)
	network.Sources = []grid.SourceRecord{{ID: "t", Bus: "sub", KV: 11}, {ID: "u", Bus: "sub2", KV: 11, VoltagePU: 1.05}}
	network.Buses = append(network.Buses, grid.BusRecord{ID: "sub2"}, grid.BusRecord{ID: "b3"})
	network.Buses[2].KW, network.Buses[3].KW, network.Buses[5].KW, network.Buses[6].KW = 0, 0, 0, 2000
	network.Lines[0].ROhm, network.Lines[0].XOhm, network.Lines[1].ROhm, network.Lines[1].XOhm = 0.5, 0.2, 8, 2.5
	network.Lines = append(network.Lines, grid.LineRecord{ID: "lc", From: "b2", To: "b3", ROhm: 4.7, XOhm: 1.5})
	network.Switches[2].From, network.Switches[4].To = "sub2", "b3"
	state := &testState{buildModel(t, network), []string{"sb", "tie"}, 1, 1}
	checker := limits.NewChecker(state.model)
	if violation := checker.Check(forecastState{state, []float64{1}, nil}, 0, 1); violation != nil {
		t.Errorf("at scale 1 alone, the violation is %q, expected none", violation)
	}
	if violation := checker.Check(forecastState{state, []float64{0.8, 1}, nil}, 0, 1); violation == nil || violation.ID != "b2" {
		t.Errorf("at scales 0.8 and 1, the violation is %v, expected one at bus b2", violation)
	}
}

func TestLongForecastIsCheckedExactlyWithBoundedWork(t *testing.T) {
	network := newNetwork()
	network.Feeders[0].RatingKVA = 1500 // The normal state reaches it at scale 0.7386.
	model := buildModel(t, network)
	var scales []float64
	for i := range 10_000 {
		scales = append(scales, float64(i+1)/10_000)
	}
	state, checker := &testState{model, nil, 1, 1.01}, limits.NewChecker(model)
	if checker.Check(forecastState{state, scales, nil}, 0, 1) == nil {
		t.Error("cold load passes at the scales just below 0.7386")
	}
	scales = slices.DeleteFunc(scales, func(scale float64) bool { return scale > 0.73 && scale < 0.74 })
	// Each normal state that is solved allocates its cache entry.
	allocationCount := testing.AllocsPerRun(1, func() {
		if violation := limits.NewChecker(model).Check(forecastState{state, scales, nil}, 0, 1); violation != nil {
			t.Errorf("without the scales from 0.73 to 0.74, the violation is %q, expected none", violation)
		}
	})
	if allocationCount > 1000 {
		t.Errorf("a check of %d scales makes %.0f allocations, expected at most 1000", len(scales), allocationCount)
	}
}
