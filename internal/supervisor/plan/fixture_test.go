package plan_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/powerflow"
	"fenmark.example/fenmark/internal/supervisor/limits"
	"fenmark.example/fenmark/internal/supervisor/plan"
)

// testView is a plan.View made of tables.
type testView struct {
	limits.ExactForecast
	model                    *grid.Model
	closed, inoperable       []bool
	excluded, wasInterrupted []bool
	scales                   []float64
	interruptedScale         float64
	outage                   []grid.SegmentIndex
	// allowancesKW has that of the whole utility under grid.None.
	allowancesKW map[grid.SourceIndex]float64
}

func newTestView(model *grid.Model) *testView {
	v := &testView{model: model, inoperable: make([]bool, len(model.Switches)), interruptedScale: 1}
	for _, sw := range model.Switches {
		v.closed = append(v.closed, !sw.NormallyOpen)
	}
	for range model.Segments {
		v.excluded, v.wasInterrupted, v.scales = append(v.excluded, false), append(v.wasInterrupted, false), append(v.scales, 1)
	}
	return v
}

func (v *testView) IsClosed(i grid.SwitchIndex) bool           { return v.closed[i] }
func (v *testView) CanOpen(i grid.SwitchIndex) bool            { return !v.inoperable[i] }
func (v *testView) CanOpenUnderLoad(i grid.SwitchIndex) bool   { return !v.inoperable[i] }
func (v *testView) CanClose(i grid.SwitchIndex) bool           { return !v.inoperable[i] }
func (v *testView) CanEnergize(i grid.SegmentIndex) bool       { return !v.excluded[i] }
func (v *testView) WarmScale(grid.SegmentIndex) float64        { return 1 }
func (v *testView) ForecastScales() []float64                  { return nil }
func (v *testView) InterruptedScale(grid.SegmentIndex) float64 { return v.interruptedScale }

func (v *testView) LoadScale(i grid.SegmentIndex) float64 {
	if v.wasInterrupted[i] {
		return v.interruptedScale
	}
	return v.scales[i]
}

func (v *testView) clone() *testView {
	c := *v
	c.closed, c.wasInterrupted = append([]bool(nil), v.closed...), append([]bool(nil), v.wasInterrupted...)
	return &c
}

// findSupplied returns which segments closed switches join to a source.
func (v *testView) findSupplied() []bool {
	supplied := make([]bool, len(v.model.Segments))
	var visit func(grid.SegmentIndex)
	visit = func(segment grid.SegmentIndex) {
		supplied[segment] = true
		for _, sw := range v.model.Segments[segment].Switches {
			if across := v.model.Switches[sw].Across(segment); v.closed[sw] && !supplied[across] {
				visit(across)
			}
		}
	}
	for _, source := range v.model.Sources {
		visit(source.Segment)
	}
	return supplied
}

// collectOutage sets outage to the dead segments.
func (v *testView) collectOutage() {
	v.outage = nil
	for i, isSupplied := range v.findSupplied() {
		if !isSupplied {
			v.outage = append(v.outage, grid.SegmentIndex(i))
		}
	}
}

// checkLimits solves every source with package powerflow, which shares no code with the planner.
func (v *testView) checkLimits(solver *powerflow.Solver) error {
	const slack = 1 + 1e-7
	for source, allowedKW := range v.allowancesKW {
		if kw := v.sumKW(source); kw > allowedKW {
			return fmt.Errorf("%g kW are connected, above the allowance of %g kW", kw, allowedKW)
		}
	}
	for i, source := range v.model.Sources {
		result, err := solver.Solve(grid.SourceIndex(i), v, powerflow.Options{})
		if err != nil {
			return err
		}
		isBroken := result.SourceKVA > source.RatingKVA*slack || result.MinVoltagePU*slack < v.model.MinVoltagePU
		for _, feeder := range result.Feeders {
			isBroken = isBroken || feeder.KVA > v.model.Feeders[feeder.Feeder].RatingKVA*slack
		}
		for _, node := range result.Nodes {
			isBroken = isBroken || (node.Line != grid.None && node.Amps > v.model.Lines[node.Line].RatingA*slack) ||
				(node.Switch != grid.None && node.Amps > v.model.Switches[node.Switch].RatingA*slack)
		}
		if isBroken {
			return fmt.Errorf("source %s has a limit broken", source.ID)
		}
	}
	return nil
}

// outcome holds the first three objectives.
type outcome struct {
	weight                    float64
	customers, operationCount int
}

// executeSteps applies steps to a copy of v, and fails the test if any step is unsafe.
func executeSteps(t *testing.T, v *testView, steps []plan.Step) (*testView, outcome) {
	t.Helper()
	initial, state, solver := v.findSupplied(), v.clone(), powerflow.NewSolver(v.model)
	moved := map[grid.SwitchIndex]bool{}
	before := initial
	for i, step := range steps {
		if moved[step.Switch] || v.inoperable[step.Switch] || state.closed[step.Switch] == step.Close {
			t.Fatalf("step %d of %v repeats a switch, moves an inoperable one, or changes nothing", i, steps)
		}
		moved[step.Switch], state.closed[step.Switch] = true, step.Close
		after, dropsLoad := state.findSupplied(), false
		for segment := range after {
			dropsLoad = dropsLoad || (before[segment] && !after[segment])
			if initial[segment] && !after[segment] {
				state.wasInterrupted[segment] = true
				if !step.UnderLoad {
					t.Fatalf("step %d of %v leaves live segment %d dead", i, steps, segment)
				}
			}
			if after[segment] != initial[segment] && v.excluded[segment] {
				t.Fatalf("step %d of %v changes the supply of excluded segment %d", i, steps, segment)
			}
		}
		if dropsLoad != step.UnderLoad || (step.UnderLoad && (i+1 == len(steps) || !steps[i+1].Close)) {
			t.Fatalf("step %d of %v has the wrong UnderLoad, or no close after it", i, steps)
		}
		if err := state.checkLimits(solver); err != nil {
			t.Fatalf("after step %d of %v: %v", i, steps, err)
		}
		before = after
	}
	result := outcome{operationCount: len(steps)}
	for i, segment := range v.model.Segments {
		if before[i] && !initial[i] {
			result.weight += segment.Weight
		}
		if state.wasInterrupted[i] && !v.wasInterrupted[i] {
			result.customers += segment.Customers
		}
	}
	return state, result
}

// generateNetwork returns a small utility whose ratings and voltage limit are close to its normal state.
func generateNetwork(t testing.TB, random *rand.Rand, feederCount, maxSegmentCount int) *grid.Model {
	n := &grid.Network{}
	for i := range 1 + random.IntN(2) {
		source := grid.SourceRecord{ID: fmt.Sprint("t", i), Bus: fmt.Sprint("sub", i), KV: 12.47, VoltagePU: 1.03}
		if random.IntN(4) == 0 {
			source.ROhm, source.XOhm, source.NoLoadKW = 0.03, 0.3, 20
		}
		n.Sources, n.Buses = append(n.Sources, source), append(n.Buses, grid.BusRecord{ID: source.Bus})
	}
	var ends []string
	for feeder := range feederCount {
		first := len(ends)
		for segment := range 2 + random.IntN(maxSegmentCount-1) {
			id := fmt.Sprintf("f%ds%d", feeder, segment)
			kw := float64(50 + random.IntN(900))
			n.Buses = append(n.Buses, grid.BusRecord{ID: id + "a"}, grid.BusRecord{
				ID: id + "b", KW: kw, KVAR: 0.3 * kw, Customers: 1 + random.IntN(300), Priority: new([]float64{1, 1, 1, 2, 5}[random.IntN(5)]),
			})
			length := 0.3 + 2*random.Float64()
			n.Lines = append(n.Lines, grid.LineRecord{ID: id, From: id + "a", To: id + "b", ROhm: 0.3 * length, XOhm: 0.4 * length})
			sw := grid.SwitchRecord{ID: id, Kind: "breaker", From: n.Sources[feeder%len(n.Sources)].Bus, To: id + "a"}
			if segment == 0 {
				n.Feeders = append(n.Feeders, grid.FeederRecord{ID: id, Breaker: id})
			} else {
				sw.Kind, sw.From = "sectionalizer", ends[max(first, len(ends)-1-random.IntN(2))]
			}
			n.Switches, ends = append(n.Switches, sw), append(ends, id+"b")
		}
	}
	for i := range feederCount + random.IntN(feederCount) {
		if from, to := ends[random.IntN(len(ends))], ends[random.IntN(len(ends))]; from != to {
			n.Switches = append(n.Switches, grid.SwitchRecord{ID: fmt.Sprint("tie", i), From: from, To: to, NormallyOpen: true})
		}
	}
	tightenLimits(t, random, n)
	return buildModel(t, n)
}

func tightenLimits(t testing.TB, random *rand.Rand, n *grid.Network) {
	model := buildModel(t, n)
	solver, lowest := powerflow.NewSolver(model), 1.0
	for i := range model.Sources {
		result, err := solver.Solve(grid.SourceIndex(i), powerflow.NormalState{Model: model, Scale: 1}, powerflow.Options{})
		if err != nil {
			t.Fatal(err)
		}
		lowest = math.Min(lowest, result.MinVoltagePU)
		n.Sources[i].RatingKVA = result.SourceKVA * (1.02 + 0.6*random.Float64())
		for _, feeder := range result.Feeders {
			n.Feeders[feeder.Feeder].RatingKVA = feeder.KVA + 1800*random.Float64()
		}
		for _, node := range result.Nodes {
			if node.Line != grid.None && random.IntN(3) == 0 {
				n.Lines[node.Line].RatingA = node.Amps + 20 + 70*random.Float64()
			} else if node.Switch != grid.None && random.IntN(8) == 0 {
				n.Switches[node.Switch].RatingA = node.Amps + 20 + 70*random.Float64()
			}
		}
	}
	n.MinVoltagePU = new(lowest - 0.04*random.Float64())
}

func buildModel(t testing.TB, n *grid.Network) *grid.Model {
	model, err := n.Build()
	if err != nil {
		t.Fatal(err)
	}
	return model
}

// generateOutage trips one to four faults.
func generateOutage(random *rand.Rand, model *grid.Model) *testView {
	v := newTestView(model)
	for range 1 + random.IntN(4) {
		feeder := model.Feeders[random.IntN(len(model.Feeders))]
		v.excluded[feeder.Segments[random.IntN(1+random.IntN(len(feeder.Segments)))]], v.closed[feeder.Breaker] = true, false
	}
	v.collectOutage()
	return v
}

// perturbOutage adds cold load, inoperable switches, protected live segments,
// and arbitrary positions, loops included, inside the dead area.
func perturbOutage(random *rand.Rand, v *testView) {
	supplied := v.findSupplied()
	v.interruptedScale = 1.05
	for i, sw := range v.model.Switches {
		v.inoperable[i] = random.IntN(7) == 0
		if !supplied[sw.Segments[grid.From]] && !supplied[sw.Segments[grid.To]] && random.IntN(3) == 0 {
			v.closed[i] = !v.closed[i]
		}
	}
	for i := range v.model.Segments {
		v.excluded[i] = v.excluded[i] || random.IntN(15) == 0
		if !supplied[i] {
			v.scales[i] = 1 + 0.3*random.Float64()
		}
	}
}
