package powerflow

import (
	"errors"
	"math"
	"testing"

	"fenmark.example/fenmark/internal/grid"
)

// buildModel returns 10 kV, a breaker, 1 + 2j ohm, and 2000 kW + 1000 kvar. A tie leads to a second feeder.
func buildModel(t *testing.T, modify func(*grid.Network)) *grid.Model {
	t.Helper()
	network := &grid.Network{
		Sources: []grid.SourceRecord{{ID: "t", Bus: "bus", KV: 10}},
		Feeders: []grid.FeederRecord{{ID: "f1", Breaker: "cb1"}, {ID: "f2", Breaker: "cb2"}},
		Buses:   []grid.BusRecord{{ID: "bus"}, {ID: "head"}, {ID: "end", KW: 2000, KVAR: 1000}, {ID: "other"}},
		Lines:   []grid.LineRecord{{ID: "l", From: "end", To: "head", ROhm: 1, XOhm: 2}},
		Switches: []grid.SwitchRecord{
			{ID: "cb1", Kind: "breaker", From: "bus", To: "head"},
			{ID: "cb2", Kind: "breaker", From: "bus", To: "other"},
			{ID: "tie", From: "end", To: "other", NormallyOpen: true},
		},
	}
	modify(network)
	model, err := network.Build()
	if err != nil {
		t.Fatal(err)
	}
	return model
}

type positions [3]bool

func (p positions) IsClosed(index grid.SwitchIndex) bool { return p[index] }
func (p positions) LoadScale(grid.SegmentIndex) float64  { return 1 }

func requireClose(t *testing.T, name string, actual, expected float64) {
	t.Helper()
	if math.Abs(actual-expected) > 1e-6*math.Max(1, expected) {
		t.Errorf("%s is %.9g, expected %.9g", name, actual, expected)
	}
}

func TestSolveMatchesTwoBusFormula(t *testing.T) {
	// V^4 + (2(RP + XQ) - E^2) V^2 + (R^2 + X^2)(P^2 + Q^2) = 0, in kV, ohm and MW.
	const linear, constant = 2*(1*2+2*1) - 100, 5 * 5
	kv := math.Sqrt((-linear + math.Sqrt(linear*linear-4*constant)) / 2)
	amps := math.Hypot(2000, 1000) / (math.Sqrt(3) * kv)
	for name, modify := range map[string]func(*grid.Network){
		"line impedance": func(*grid.Network) {},
		"source impedance": func(n *grid.Network) {
			n.Lines[0].ROhm, n.Lines[0].XOhm, n.Sources[0].ROhm, n.Sources[0].XOhm = 0, 0, 1, 2
		},
		"net generation": func(n *grid.Network) { n.Buses[2].KW, n.Buses[2].GenKW = 2500, 500 },
	} {
		model := buildModel(t, modify)
		result, err := NewSolver(model).Solve(0, NormalState{Model: model, Scale: 1}, Options{NetGeneration: true})
		if err != nil {
			t.Fatal(err)
		}
		requireClose(t, name+": voltage", result.FindNode(2).VoltagePU, kv/10)
		requireClose(t, name+": breaker current", result.SwitchAmps(0), amps)
		requireClose(t, name+": loss", result.LossKW, 3*amps*amps/1000)
		requireClose(t, name+": source kVA", result.SourceKVA, math.Sqrt(3)*10*amps)
		requireClose(t, name+": feeder kVA", result.Feeders[0].KVA, math.Sqrt(3)*10*result.FindNode(1).VoltagePU*amps)
	}
}

func TestSolveRaisesVoltageOfUnloadedCable(t *testing.T) {
	model := buildModel(t, func(n *grid.Network) { n.Lines[0].ROhm, n.Lines[0].BMicroS = 0, 10000 })
	result, err := NewSolver(model).Solve(0, NormalState{Model: model}, Options{})
	if err != nil {
		t.Fatal(err)
	}
	requireClose(t, "voltage", result.FindNode(2).VoltagePU, 1/(1-2*0.005))
	requireClose(t, "line current", result.FindNode(2).Amps, result.SwitchAmps(0))
}

func TestSolveFollowsSwitchPositions(t *testing.T) {
	solver := NewSolver(buildModel(t, func(*grid.Network) {}))
	if _, err := solver.Solve(0, positions{true, true, true}, Options{}); !errors.Is(err, ErrLoop) {
		t.Errorf("error with every switch closed is %v, expected ErrLoop", err)
	}
	result, err := solver.Solve(0, positions{false, true, true}, Options{})
	if err != nil || result.FindNode(1).Feeder != 1 || result.SwitchAmps(0) != 0 || result.SwitchAmps(2) == 0 {
		t.Errorf("transfer gives %+v, error %v", result, err)
	}
	if result, err = solver.Solve(0, positions{false, true, false}, Options{}); err != nil || result.FindNode(2) != nil {
		t.Errorf("outage gives %+v, error %v", result, err)
	}
}

func TestSolveReportsVoltageCollapse(t *testing.T) {
	model := buildModel(t, func(*grid.Network) {})
	if _, err := NewSolver(model).Solve(0, NormalState{Model: model, Scale: 20}, Options{}); !errors.Is(err, ErrDiverged) {
		t.Errorf("error is %v, expected ErrDiverged", err)
	}
}

func TestSolveDoesNotAllocate(t *testing.T) {
	solver, state := NewSolver(buildModel(t, func(*grid.Network) {})), State(positions{true, true, false})
	solve := func() {
		if _, err := solver.Solve(0, state, Options{}); err != nil {
			t.Fatal(err)
		}
	}
	if count := testing.AllocsPerRun(10, solve); count != 0 {
		t.Errorf("Solve allocates %g times, expected 0", count)
	}
}
