package limits_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/powerflow"
	"fenmark.example/fenmark/internal/supervisor/limits"
)

// testState is the normal state with some switches moved.
type testState struct {
	model            *grid.Model
	moved            []string
	warm, coldFactor float64
}

func (s *testState) IsClosed(index grid.SwitchIndex) bool {
	sw := &s.model.Switches[index]
	return sw.NormallyOpen == slices.Contains(s.moved, sw.ID)
}

func (s *testState) MayBeOpen(index grid.SwitchIndex) bool {
	return s.model.Switches[index].NormallyOpen
}
func (s *testState) ForecastScales() []float64                    { return []float64{0.2 * s.warm, 0.7 * s.warm, s.warm} }
func (s *testState) GetSegmentFraction(grid.SegmentIndex) float64 { return 1 }
func (s *testState) GetMeasuredScale(grid.SegmentIndex) float64   { return 0 }
func (s *testState) GetRecloseFactor(grid.SwitchIndex) float64    { return 1 }
func (s *testState) GetNearScale() float64                        { return limits.ExactForecast{}.GetNearScale() }
func (s *testState) GetPresentScale() float64                     { return limits.ExactForecast{}.GetPresentScale() }
func (s *testState) LoadScale(grid.SegmentIndex) float64          { return s.warm * s.coldFactor }
func (s *testState) WarmScale(grid.SegmentIndex) float64          { return s.warm }

// newNetwork returns feeders a and b at 10 kV. Each has a line and then two
// segments of 1,000 kW, and a tie joins their ends.
func newNetwork() *grid.Network {
	n := &grid.Network{Sources: []grid.SourceRecord{{ID: "t", Bus: "sub", KV: 10}}, Buses: []grid.BusRecord{{ID: "sub"}}}
	for _, f := range []string{"a", "b"} {
		n.Feeders = append(n.Feeders, grid.FeederRecord{ID: f, Breaker: "cb" + f})
		n.Buses = append(n.Buses, grid.BusRecord{ID: f + "0"}, grid.BusRecord{ID: f + "1", KW: 1000}, grid.BusRecord{ID: f + "2", KW: 1000})
		n.Lines = append(n.Lines, grid.LineRecord{ID: "l" + f, From: f + "0", To: f + "1", ROhm: 1, XOhm: 1})
		n.Switches = append(n.Switches,
			grid.SwitchRecord{ID: "cb" + f, Kind: "breaker", From: "sub", To: f + "0"}, grid.SwitchRecord{ID: "s" + f, From: f + "1", To: f + "2"})
	}
	n.Switches = append(n.Switches, grid.SwitchRecord{ID: "tie", From: "a2", To: "b2", NormallyOpen: true})
	return n
}

func buildModel(t *testing.T, n *grid.Network) *grid.Model {
	t.Helper()
	model, err := n.Build()
	if err != nil {
		t.Fatal(err)
	}
	return model
}

func TestCheckFeederA(t *testing.T) {
	const pickup = "sb tie" // feeder a takes b2
	for _, test := range []struct {
		name, moved string
		edit        func(*grid.Network)
		warm, cold  float64
		expected    string // the start of the violation's text
	}{
		{"within limits", pickup, func(n *grid.Network) { n.Feeders[0].RatingKVA = 3100 }, 1, 1, ""},
		{"losses count", pickup, func(n *grid.Network) { n.Feeders[0].RatingKVA = 3050 }, 1, 1, "feeder a would carry 3097 kVA"},
		{"cold load counts", "", func(n *grid.Network) { n.Feeders[0].RatingKVA = 2100 }, 1, 1.1, "feeder a"},
		{"generation gives no help", pickup, func(n *grid.Network) { n.Feeders[0].RatingKVA, n.Buses[2].GenKW = 3000, 900 }, 1, 1, "feeder a"},
		{"line", pickup, func(n *grid.Network) { n.Lines[0].RatingA = 170 }, 1, 1, "line la"},
		{"switch", pickup, func(n *grid.Network) { n.Switches[4].RatingA = 50 }, 1, 1, "switch tie"},
		{"voltage", pickup, func(n *grid.Network) { n.MinVoltagePU = new(0.975) }, 1, 1, "bus a1"},
		{"source", "", func(n *grid.Network) { n.Sources[0].RatingKVA = 4200 }, 1, 1.1, "source t"},
		{"loop", "tie", func(*grid.Network) {}, 1, 1, "switch cbb would be part of a loop"},
		{"collapse", "", func(*grid.Network) {}, 1, 20, "the load flow of feeder a"},
		{"sibling's overload", "", func(n *grid.Network) { n.Feeders[1].RatingKVA, n.Sources[0].RatingKVA = 2100, 9000 }, 1, 1.1, ""},
		{"coupled sibling's overload", "", func(n *grid.Network) { n.Feeders[1].RatingKVA, n.Sources[0].XOhm = 2100, 0.1 }, 1, 1.1, "feeder b"},
		{"normal overload, with cold load", "", func(n *grid.Network) { n.Feeders[0].RatingKVA = 1400 }, 1, 1.4, ""},
		{"cold load at a forecast scale with no normal overload", "", func(n *grid.Network) { n.Feeders[0].RatingKVA = 1500 }, 1, 1.4, "feeder a"},
		{"normal overload, worsened", pickup, func(n *grid.Network) { n.Feeders[0].RatingKVA = 1500 }, 1, 1, "feeder a would carry 3097 kVA, above its limit of 2042 kVA"},
		{"normal overload at the peak only", "", func(n *grid.Network) { n.Feeders[0].RatingKVA = 2100 }, 1.2, 1, ""},
		{"normal undervoltage", "", func(n *grid.Network) { n.MinVoltagePU = new(0.99) }, 1, 1.4, ""},
		{"normal undervoltage, worsened", pickup, func(n *grid.Network) { n.MinVoltagePU = new(0.99) }, 1, 1, "bus a1"},
		{"normal state that needs a capacitor", "", func(n *grid.Network) {
			n.Buses[2].KVAR, n.Buses[3].KVAR, n.MinVoltagePU = 2000, -2000, new(0.975)
		}, 1, 1, ""},
		{"the same without the capacitor", "sa", func(n *grid.Network) {
			n.Buses[2].KVAR, n.Buses[3].KVAR, n.MinVoltagePU = 2000, -2000, new(0.975)
		}, 1, 1, "bus a1"},
		{"a picked-up capacitor gives no help", pickup, func(n *grid.Network) {
			n.Buses[6].KVAR, n.MinVoltagePU = -2000, new(0.975)
		}, 1, 1.3, "bus a1"},
		{"load that can only come with its capacitor", pickup, func(n *grid.Network) {
			n.Buses[6].KVAR, n.MinVoltagePU = -2000, new(0.975)
		}, 1, 1, ""},
	} {
		t.Run(test.name, func(t *testing.T) {
			network := newNetwork()
			test.edit(network)
			model := buildModel(t, network)
			actual := ""
			if v := limits.NewChecker(model).Check(&testState{model, strings.Fields(test.moved), test.warm, test.cold}, 0, test.warm); v != nil {
				actual = v.String()
			}
			if !strings.HasPrefix(actual, test.expected) || (actual == "") != (test.expected == "") {
				t.Errorf("violation is %q, expected %q", actual, test.expected)
			}
		})
	}
}

// generateTree returns one random feeder, with regulators of both orientations that raise the voltage.
// With support it has capacitors and line charging.
func generateTree(random *rand.Rand, segmentCount int, hasSupport bool) *grid.Network {
	n := &grid.Network{
		MinVoltagePU: new(0.5),
		Sources:      []grid.SourceRecord{{ID: "t", Bus: "sub", KV: 20, XOhm: float64(random.IntN(2)), NoLoadKW: 15}},
		Feeders:      []grid.FeederRecord{{ID: "f", Breaker: "s0"}}, Buses: []grid.BusRecord{{ID: "sub", KW: 100}},
	}
	for i := range segmentCount {
		head, end := fmt.Sprint("h", i), fmt.Sprint("e", i)
		bus := grid.BusRecord{ID: end, KW: 100 * random.Float64(), KVAR: 50 * random.Float64()}
		line := grid.LineRecord{ID: fmt.Sprint("l", i), From: head, To: end, ROhm: random.Float64(), XOhm: random.Float64()}
		if i%6 == 1 {
			if line.Ratio = 1 + 0.02*random.Float64(); random.IntN(2) == 0 {
				line.From, line.To, line.Ratio = end, head, 1/line.Ratio
			}
		}
		if hasSupport {
			bus.KVAR, line.BMicroS = 600*random.Float64()-300, 200*random.Float64()
		}
		sw := grid.SwitchRecord{ID: fmt.Sprint("s", i), Kind: "breaker", From: "sub", To: head}
		if i > 0 {
			sw.Kind, sw.From = "", fmt.Sprint("e", random.IntN(i))
		}
		n.Buses, n.Lines, n.Switches = append(n.Buses, grid.BusRecord{ID: head}, bus), append(n.Lines, line), append(n.Switches, sw)
	}
	return n
}

// setLimit sets one limit to a multiple of the stress that result puts on it.
func setLimit(n *grid.Network, result *powerflow.Result, kind int, factor float64) {
	switch kind {
	case 0:
		n.Sources[0].RatingKVA = result.SourceKVA * factor
	case 1:
		n.Feeders[0].RatingKVA = result.Feeders[0].KVA * factor
	case 2:
		n.Lines[0].RatingA = result.Nodes[slices.IndexFunc(result.Nodes, func(node powerflow.Node) bool { return node.Line == 0 })].Amps * factor
	default:
		n.MinVoltagePU = new(math.Min(result.MinVoltagePU, 0.9999) / factor)
	}
}

func solveState(t *testing.T, s *testState) *powerflow.Result {
	t.Helper()
	result, err := powerflow.NewSolver(s.model).Solve(0, s, powerflow.Options{})
	if err != nil {
		t.Fatal(err)
	}
	return result
}

// The tests below check states at peak scale 0, where the normal-state exception applies to no rating.

func TestCheckAgreesWithPowerflow(t *testing.T) {
	for seed := range uint64(200) {
		for _, factor := range []float64{0.99, 1 - 1e-6, 1 + 1e-6, 1.01} {
			random := rand.New(rand.NewPCG(seed, 0))
			network := generateTree(random, 5+random.IntN(70), false)
			setLimit(network, solveState(t, &testState{buildModel(t, network), nil, 1, 1}), int(seed%4), factor)
			if *network.MinVoltagePU >= 1 {
				continue
			}
			state := &testState{buildModel(t, network), nil, 1, 1}
			checker := limits.NewChecker(state.model)
			violation, coarse := checker.Check(state, 0, 0), checker.AssessIsland(state, 0, 0)
			if (violation != nil) != (factor < 1) || (coarse.Violation.Kind != 0) != (factor < 1) {
				t.Errorf("seed %d, limit at %g of the value: Check gives %v and AssessIsland %+v", seed, factor, violation, coarse)
			}
		}
	}
}

func TestCheckCoversEveryStateWithMoreSwitchesOpen(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 1))
		network := generateTree(random, 8, true)
		opened := &testState{buildModel(t, network), []string{fmt.Sprint("s", 1+random.IntN(7)), fmt.Sprint("s", 1+random.IntN(9))}, 1, 1}
		setLimit(network, solveState(t, opened), int(seed%4), 1-1e-5)
		full := &testState{buildModel(t, network), nil, 1, 1}
		opened.model = full.model
		checker := limits.NewChecker(full.model)
		// Line charging alone can break a small rating at scale 0, and so excuse it.
		if checker.Check(opened, 0, 0) != nil && checker.Check(full, 0, 0) == nil {
			t.Errorf("seed %d: the full state passes, but opening %v breaks a limit", seed, opened.moved)
		}
		if seed%4 == 3 && solveState(t, opened).MinVoltagePU < full.model.MinVoltagePU && checker.Check(opened, 0, 0) == nil {
			t.Errorf("seed %d: an undervoltage after opening %v passes", seed, opened.moved)
		}
	}
}

func TestVoltageBoundIsCloseBelowTheWorstSetOfOpens(t *testing.T) {
	const segmentCount = 6
	for seed := range uint64(200) {
		network := generateTree(rand.New(rand.NewPCG(seed, 2)), segmentCount, true)
		model, lowest := buildModel(t, network), 1.0
		for mask := range 1 << (segmentCount - 1) {
			opened := &testState{model, nil, 1, 1}
			for index := 1; index < segmentCount; index++ {
				if mask>>(index-1)&1 == 1 {
					opened.moved = append(opened.moved, fmt.Sprint("s", index))
				}
			}
			lowest = min(lowest, solveState(t, opened).MinVoltagePU)
		}
		for _, offset := range []float64{1e-7, -5e-5} {
			if network.MinVoltagePU = new(lowest + offset); lowest > 0.9999 {
				continue
			}
			model = buildModel(t, network)
			if violation := limits.NewChecker(model).Check(&testState{model, nil, 1, 1}, 0, 0); (violation != nil) != (offset > 0) {
				t.Errorf("seed %d, minimum %g pu above the lowest voltage: Check gives %v", seed, offset, violation)
			}
		}
	}
}
