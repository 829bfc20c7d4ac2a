package powerflow_test

import (
	"errors"
	"fmt"
	"math"
	"math/cmplx"
	"slices"
	"testing"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/powerflow"
)

// regulatedNetwork is s1 - a - regulator - b - line - c, with a tie from c to source s2 and a one-phase tie to a.
const regulatedNetwork = `{"format": "fenmark-network/1",
 "sources": [{"id": "s1", "bus": "s1", "kv": 12.47}, {"id": "s2", "bus": "s2", "kv": 12.47}],
 "feeders": [{"id": "f1", "breaker": "cb1"}, {"id": "f2", "breaker": "cb2"}],
 "buses": [{"id": "s1"}, {"id": "s2"}, {"id": "a", "kw": 300}, {"id": "b"}, {"id": "d"},
  {"id": "c", "loads": [{"phases": "a", "kw": 900, "kvar": 300}, {"phases": "bc", "kw": 400, "capacitor_kvar": 150}]}],
 "lines": [
  {"id": "reg", "from": "a", "to": "b", "r_ohm": 0, "x_ohm": 0,
   "regulators": [{"phases": "a", "forward": {"voltage_pu": 1.04, "band_pu": 0.02} %s}]},
  {"id": "l", "from": "b", "to": "c", "r_ohm": 0, "x_ohm": 0,
   "r_matrix_ohm": [[1, 0.4, 0.3], [0.4, 1.1, 0.35], [0.3, 0.35, 0.9]],
   "x_matrix_ohm": [[3, 1.5, 1.2], [1.5, 3.1, 1.1], [1.2, 1.1, 2.9]]}],
 "switches": [{"id": "cb1", "kind": "breaker", "from": "s1", "to": "a"},
  {"id": "cb2", "kind": "breaker", "from": "s2", "to": "d"},
  {"id": "tie", "from": "d", "to": "c", "normally_open": true},
  {"id": "narrow", "from": "d", "to": "a", "normally_open": true, "phases": "b"}]}`

func parseRegulatedNetwork(t *testing.T, regulatorFields string) *grid.Model {
	t.Helper()
	model, err := grid.Parse("test", fmt.Appendf(nil, regulatedNetwork, regulatorFields))
	if err != nil {
		t.Fatal(err)
	}
	return model
}

// transferState has cb1 open and one tie closed.
type transferState struct {
	powerflow.NormalState
	tie string
}

func (s transferState) IsClosed(sw grid.SwitchIndex) bool {
	id := s.Model.Switches[sw].ID
	return id == "cb2" || id == s.tie
}

func solveTransfer(model *grid.Model, tie string) (*powerflow.Result, error) {
	state := transferState{powerflow.NormalState{Model: model, Scale: 1}, tie}
	return powerflow.NewSolver(model).Solve(1, state, powerflow.Options{})
}

func requireClose(t *testing.T, name string, actual, expected float64) {
	t.Helper()
	if !(math.Abs(actual-expected) <= 1e-6*max(1, expected)) {
		t.Errorf("%s is %.8g, expected %.8g", name, actual, expected)
	}
}

func TestCoupledLineAgreesWithDirectIteration(t *testing.T) {
	detail, err := powerflow.DetailNormalState(parseRegulatedNetwork(t, ""))
	if err != nil {
		t.Fatal(err)
	}
	const neutralVolts = 12470 / 1.7320508075688772
	impedance := [3][3]complex128{
		{1 + 3i, 0.4 + 1.5i, 0.3 + 1.2i}, {0.4 + 1.5i, 1.1 + 3.1i, 0.35 + 1.1i}, {0.3 + 1.2i, 0.35 + 1.1i, 0.9 + 2.9i},
	}
	// The tap of phase a rises from 1 to the lower edge of its band.
	sent := [3]complex128{
		1.03 * neutralVolts,
		cmplx.Rect(neutralVolts, -2*math.Pi/3),
		cmplx.Rect(neutralVolts, 2*math.Pi/3),
	}
	volts, amps := sent, [3]complex128{}
	for range 100 {
		across := volts[1] - volts[2]
		deltaAmps := cmplx.Conj(400e3/across) + across*150e3i/(12470*12470)
		amps = [3]complex128{cmplx.Conj((900e3 + 300e3i) / volts[0]), deltaAmps, -deltaAmps}
		for p, row := range impedance {
			volts[p] = sent[p] - row[0]*amps[0] - row[1]*amps[1] - row[2]*amps[2]
		}
	}
	sentKW := 0.0
	for p := range 3 {
		requireClose(t, "voltage", *detail.Buses["c"][p], cmplx.Abs(volts[p])/neutralVolts)
		requireClose(t, "current", *detail.Lines["l"][p], cmplx.Abs(amps[p]))
		sentKW += real(sent[p]*cmplx.Conj(amps[p])) / 1000
	}
	requireClose(t, "source_kw", detail.SourceKW, 300+sentKW)
	if narrow := detail.Switches["narrow"]; narrow[0] != nil || *narrow[1] != 0 {
		t.Errorf("the open one-phase tie has currents %v", narrow)
	}
}

func TestDefaultResultCoversRegulatorBand(t *testing.T) {
	model := parseRegulatedNetwork(t, "")
	result, err := powerflow.NewSolver(model).
		Solve(0, powerflow.NormalState{Model: model, Scale: 1}, powerflow.Options{})
	if err != nil {
		t.Fatal(err)
	}
	requireClose(t, "highest voltage", result.FindNode(model.BusByID["b"]).MaxVoltagePU, 1.05)
	requireClose(t, "feeder kVA", result.Feeders[0].KVA, math.Sqrt(3)*12.47*result.SwitchAmps(0))
}

func TestReversedRegulatorIsAtItsWorstTap(t *testing.T) {
	model := parseRegulatedNetwork(t, "")
	result, err := solveTransfer(model, "tie")
	if err != nil {
		t.Fatal(err)
	}
	if node := result.FindNode(model.BusByID["a"]); node.VoltagePU > 1/1.1 || node.MaxVoltagePU < 1.1 {
		t.Errorf("bus a is at %.4f to %.4f pu, expected the whole range of the tap", node.VoltagePU, node.MaxVoltagePU)
	}
	model = parseRegulatedNetwork(t, `, "reverse": {"voltage_pu": 1.02, "band_pu": 0.02}`)
	if result, err = solveTransfer(model, "tie"); err != nil {
		t.Fatal(err)
	}
	requireClose(t, "regulated voltage", result.FindNode(model.BusByID["a"]).MaxVoltagePU, 1.03)
}

func TestTieSuppliesNoPhaseThatItLacks(t *testing.T) {
	_, err := solveTransfer(parseRegulatedNetwork(t, ""), "narrow")
	if _, isMissing := errors.AsType[*powerflow.MissingPhaseError](err); !isMissing {
		t.Errorf("error is %v, expected a missing phase", err)
	}
}

func TestReusedSolverAgreesWithANewOne(t *testing.T) {
	model := parseRegulatedNetwork(t, "")
	solver := powerflow.NewSolver(model)
	for step, scale := range []float64{1, 0.5, 40, 1.3, 1, 1} {
		normal := powerflow.NormalState{Model: model, Scale: scale}
		source, state := grid.SourceIndex(step%2), [...]powerflow.State{normal, transferState{normal, "tie"}}[step%2]
		actual, err := solver.Solve(source, state, powerflow.Options{})
		expected, expectedErr := powerflow.NewSolver(model).Solve(source, state, powerflow.Options{})
		if !errors.Is(err, expectedErr) || (scale == 40) != (err != nil) {
			t.Fatalf("step %d: error is %v, and that of a new solver %v", step, err, expectedErr)
		}
		if err == nil && (!slices.Equal(actual.Nodes, expected.Nodes) || actual.LossKW != expected.LossKW) {
			t.Errorf("step %d: result is %+v, expected %+v", step, actual, expected)
		}
	}
}

// A bus with a switch is solved with three-phase matrices, and the other one-phase buses with scalars.
func TestOpenSwitchAtTheEndOfALateralChangesNoValue(t *testing.T) {
	const network = `{"format": "fenmark-network/1",
 "sources": [{"id": "s", "bus": "s", "kv": 12.47}], "feeders": [{"id": "f", "breaker": "cb"}],
 "buses": [{"id": "s"}, {"id": "a", "kw": 300}, {"id": "z"}, {"id": "b", "phases": "c", "kw": 200},
  {"id": "c", "phases": "c", "loads": [{"phases": "c", "kw": 400, "kvar": 90, "capacitor_kvar": 50}]}],
 "lines": [{"id": "ab", "from": "a", "to": "b", "phases": "c", "r_ohm": 2, "x_ohm": 1, "b_matrix_us": [[700]]},
  {"id": "cb", "from": "c", "to": "b", "phases": "c", "r_ohm": 1, "x_ohm": 3, "b_matrix_us": [[400]]}],
 "switches": [{"id": "cb", "kind": "breaker", "from": "s", "to": "a"}, {"id": "az", "from": "a", "to": "z"} %s]}`
	var details [2]powerflow.Detail
	for index, tie := range []string{"", `, {"id": "t", "from": "z", "to": "c", "phases": "c", "normally_open": true}`} {
		model, err := grid.Parse("test", fmt.Appendf(nil, network, tie))
		if err != nil {
			t.Fatal(err)
		}
		if details[index], err = powerflow.DetailNormalState(model); err != nil {
			t.Fatal(err)
		}
	}
	requireClose(t, "loss", details[0].LossKW, details[1].LossKW)
	requireClose(t, "voltage", *details[0].Buses["c"][2], *details[1].Buses["c"][2])
	for _, line := range []string{"ab", "cb"} {
		requireClose(t, "current of "+line, *details[0].Lines[line][2], *details[1].Lines[line][2])
	}
}

func TestEqualPhasesGiveTheBalancedSolution(t *testing.T) {
	for _, ends := range [][2]string{{"a", "b"}, {"b", "a"}} {
		network := grid.Network{
			Sources: []grid.SourceRecord{
				{ID: "s", Bus: "s", KV: 11, VoltagePU: 1.02, ROhm: 0.1, XOhm: 0.9, NoLoadKW: 20},
			},
			Feeders: []grid.FeederRecord{{ID: "f", Breaker: "cb"}},
			Buses:   []grid.BusRecord{{ID: "s", KW: 90}, {ID: "a"}, {ID: "b", KW: 2000, KVAR: 700, GenKW: 300}},
			Lines: []grid.LineRecord{
				{ID: "l", From: ends[0], To: ends[1], ROhm: 1, XOhm: 2, BMicroS: 900, Ratio: 1.04},
			},
			Switches: []grid.SwitchRecord{{ID: "cb", Kind: "breaker", From: "s", To: "a"}},
		}
		var details [2]powerflow.Detail
		for index, phases := range []string{"", "abc"} {
			network.Buses[1].Phases = phases
			model, err := network.Build()
			if err != nil || (model.Phases != nil) != (phases != "") {
				t.Fatalf("phases %q: error %v", phases, err)
			}
			if details[index], err = powerflow.DetailNormalState(model); err != nil {
				t.Fatal(err)
			}
		}
		requireClose(t, "loss", details[1].LossKW, details[0].LossKW)
		requireClose(t, "voltage", *details[1].Buses["b"][2], *details[0].Buses["b"][0])
		requireClose(t, "current", *details[1].Lines["l"][1], *details[0].Lines["l"][0])
	}
}
