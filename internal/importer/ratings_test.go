package importer

import (
	"encoding/json"
	"fmt"
	"math"
	"math/cmplx"
	"slices"
	"strings"
	"testing"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/importer/sharing"
	"fenmark.example/fenmark/internal/powerflow"
)

type cells = map[string]any

// testNet builds a pandapower file. Its bus 0 is the slack.
type testNet map[string][]cells

func newTestNet(busKVs ...float64) testNet {
	n := testNet{"ext_grid": {{"bus": 0}}}
	for _, kv := range busKVs {
		n.addRow("bus", cells{"vn_kv": kv})
	}
	return n
}

func (n testNet) addRow(table string, row cells) cells {
	n[table] = append(n[table], row)
	return row
}

func (n testNet) addLine(from, to int) cells {
	return n.addRow("line", cells{"from_bus": from, "to_bus": to, "length_km": 1, "r_ohm_per_km": 0.2, "x_ohm_per_km": 0.2, "max_i_ka": 0.6})
}

func (n testNet) addTransformer(high, low int) cells {
	return n.addRow("trafo", cells{
		"hv_bus": high, "lv_bus": low, "vn_hv_kv": n["bus"][high]["vn_kv"], "vn_lv_kv": n["bus"][low]["vn_kv"], "sn_mva": 40, "vk_percent": 10, "vkr_percent": 0.3,
	})
}

func (n testNet) addSwitch(bus int, kind string, element int, ratingA float64) cells {
	return n.addRow("switch", cells{"bus": bus, "et": kind, "element": element, "in_ka": ratingA / 1000})
}

func (n testNet) addLoad(bus int, mw float64) { n.addRow("load", cells{"bus": bus, "p_mw": mw}) }

func (n testNet) importModel(t *testing.T) (*grid.Model, string) {
	t.Helper()
	return importModel(t, "net.json", n.encodeFile(t), Options{})
}

func (n testNet) encodeFile(t *testing.T) string {
	t.Helper()
	file := cells{"f_hz": 50}
	for table, rows := range n {
		var columns []string
		for _, row := range rows {
			for column := range row {
				columns = append(columns, column)
			}
		}
		slices.Sort(columns)
		columns = slices.Compact(columns)
		indexes, data := make([]int, len(rows)), make([][]any, len(rows))
		for i, row := range rows {
			indexes[i] = i
			for _, column := range columns {
				data[i] = append(data[i], row[column])
			}
		}
		file[table] = cells{"columns": columns, "index": indexes, "data": data}
	}
	text, err := json.Marshal(file)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// findTightestRatingA returns the lowest rating on the normal path from the source to a bus, in A at the source's voltage.
func findTightestRatingA(t *testing.T, model *grid.Model, busID string) float64 {
	t.Helper()
	bus := model.BusByID[busID]
	index := model.Feeders[model.Segments[model.Buses[bus].Segment].Feeder].Source
	result, err := powerflow.NewSolver(model).Solve(index, powerflow.NormalState{Model: model, Scale: 1}, powerflow.Options{})
	if err != nil {
		t.Fatal(err)
	}
	rating := model.Sources[index].RatingKVA / (math.Sqrt(3) * model.Sources[index].KV)
	for node := result.FindNode(bus); node.Parent != grid.None; node = &result.Nodes[node.Parent] {
		if node.Line != grid.None {
			rating = min(rating, model.Lines[node.Line].RatingA)
		} else {
			rating = min(rating, model.Switches[node.Switch].RatingA)
		}
	}
	return rating
}

func TestTightestRatingInSeriesApplies(t *testing.T) {
	// Each network has its load at bus 1, and limits it to 100 A at the source's voltage.
	for name, test := range map[string]struct {
		busKVs []float64
		build  func(testNet)
	}{
		"feeder bay": {busKVs: []float64{20, 20, 20, 20}, build: func(n testNet) {
			n.addSwitch(0, "b", 2, 100)
			n.addSwitch(2, "b", 3, 630)
			n.addLine(3, 1)
		}},
		"two switches at one end of a line": {busKVs: []float64{20, 20}, build: func(n testNet) {
			n.addLine(0, 1)
			n.addSwitch(0, "l", 0, 630)
			n.addSwitch(0, "l", 0, 100)
		}},
		"breaker below a substation's transformer": {busKVs: []float64{110, 20, 20}, build: func(n testNet) {
			n.addTransformer(0, 2)
			n.addSwitch(2, "t", 0, 100)
			n.addLine(2, 1)
		}},
		"breaker above a substation's transformer": {busKVs: []float64{100, 20, 20}, build: func(n testNet) {
			n.addTransformer(0, 2)
			n.addSwitch(0, "t", 0, 20)
			n.addLine(2, 1)
		}},
		"line above a substation": {busKVs: []float64{100, 20, 20, 100}, build: func(n testNet) {
			n.addLine(0, 3)["max_i_ka"] = 0.02
			n.addTransformer(3, 2)
			n.addLine(2, 1)
		}},
		"line above two substations": {busKVs: []float64{100, 20, 20, 100, 20}, build: func(n testNet) {
			n.addLine(0, 3)
			n.addTransformer(3, 2)
			n.addTransformer(3, 4)
			n.addLine(2, 1)["max_i_ka"] = 0.1
		}},
		"incoming breaker of a busbar": {busKVs: []float64{110, 20, 20, 20, 20}, build: func(n testNet) {
			n.addTransformer(0, 2)
			n.addSwitch(2, "b", 3, 100)
			n.addLine(3, 1)
			n.addLine(3, 4)
		}},
		"switch below a feeder's transformer": {busKVs: []float64{33, 11, 33, 11}, build: func(n testNet) {
			n.addLine(0, 2)
			n.addTransformer(2, 3)
			n.addLine(3, 1)
			n.addSwitch(3, "l", 1, 300)
		}},
		"switch of a feeder's transformer": {busKVs: []float64{33, 11, 33}, build: func(n testNet) {
			n.addLine(0, 2)
			n.addTransformer(2, 1)
			n.addSwitch(1, "t", 0, 300)
		}},
		"low-voltage switch between buses": {busKVs: []float64{20, 0.4, 20, 0.4}, build: func(n testNet) {
			n.addLine(0, 2)
			n.addTransformer(2, 3)
			n.addSwitch(3, "b", 1, 5000)
		}},
		"switch that a parallel line bypasses": {busKVs: []float64{20, 20}, build: func(n testNet) {
			n.addLine(0, 1)
			n.addLine(0, 1)
			n.addSwitch(1, "l", 1, 50)
		}},
		"max_loading_percent of a line": {busKVs: []float64{20, 20}, build: func(n testNet) {
			line := n.addLine(0, 1)
			line["max_i_ka"], line["max_loading_percent"] = 0.2, 50
		}},
		"max_loading_percent of a transformer": {busKVs: []float64{110, 20, 20}, build: func(n testNet) {
			n.addTransformer(0, 2)["max_loading_percent"] = 5 * math.Sqrt(3)
			n.addLine(2, 1)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			n := newTestNet(test.busKVs...)
			n.addLoad(1, 0.1)
			test.build(n)
			model, notes := n.importModel(t)
			requireValues(t, map[string][2]float64{"the tightest rating": {findTightestRatingA(t, model, "1"), 100}})
			if strings.Contains(notes, sharing.Note) {
				t.Errorf("notes are %q, expected no shared rating", notes)
			}
		})
	}
}

func TestNegativeGeneratorIsLoad(t *testing.T) {
	const matpowerCase = `function mpc = c
mpc.baseMVA = 10;
mpc.bus = [1 3 0 0 0 0 1 1 0 20 1 1.1 0.9; 2 1 0.5 0 0 0 1 1 0 20 1 1.1 0.9];
mpc.gen = [1 0 0 9 -9 1 10 1 9 0; 2 -3 0 0 0 1 10 1 0 -3; 2 4 0 0 0 1 10 1 4 0; 1 -1 0 0 0 1 10 1 0 -1];
mpc.branch = [1 2 0.01 0.01 0 0 0 0 0 0 1];
`
	fromMatpower, matpowerNotes := importModel(t, "case.m", matpowerCase, Options{})
	n := newTestNet(20, 20)
	n.addLine(0, 1)
	n.addLoad(1, 0.5)
	n.addRow("sgen", cells{"bus": 1, "p_mw": -3})
	n.addRow("sgen", cells{"bus": 1, "p_mw": 4})
	fromPandapower, pandapowerNotes := n.importModel(t)
	requireValues(t, map[string][2]float64{
		"MATPOWER's load": {fromMatpower.Buses[fromMatpower.BusByID["2"]].KW, 3500}, "pandapower's load": {fromPandapower.Buses[fromPandapower.BusByID["1"]].KW, 3500},
		"the load at the slack": {fromMatpower.Buses[fromMatpower.BusByID["1"]].KW, 1000},
	})
	if expected := "negative output is a load"; !strings.Contains(matpowerNotes, expected) || !strings.Contains(pandapowerNotes, expected) {
		t.Errorf("notes are %q and %q, expected %q in both", matpowerNotes, pandapowerNotes, expected)
	}
}

func TestThreeWindingTransformerWithNegativeShare(t *testing.T) {
	// Each set of short-circuit voltages makes another winding's share negative.
	for _, percents := range [][3]float64{{10.5, 6.5, 17.5}, {17.5, 10.5, 6.5}, {6.5, 17.5, 10.5}} {
		n := newTestNet(35, 35, 20, 10)
		n.addLine(0, 1)
		n.addLoad(2, 2)
		n.addLoad(3, 1)
		n.addRow("trafo3w", cells{
			"hv_bus": 1, "mv_bus": 2, "lv_bus": 3, "vn_hv_kv": 35, "vn_mv_kv": 20, "vn_lv_kv": 10, "sn_hv_mva": 10, "sn_mv_mva": 10, "sn_lv_mva": 10,
			"vk_hv_percent": percents[0], "vk_mv_percent": percents[1], "vk_lv_percent": percents[2], "vkr_hv_percent": 0, "vkr_mv_percent": 0, "vkr_lv_percent": 0,
		})
		model, _ := n.importModel(t)
		percentBySide := map[string]float64{}
		for _, line := range model.Lines {
			percentBySide[strings.TrimPrefix(line.ID, "trafo3w0-")] = 100 * line.XOhm * 10 / (35 * 35)
		}
		requireValues(t, map[string][2]float64{
			"the reactance to mv": {percentBySide["hv"] + percentBySide["mv"], percents[0]}, "the reactance to lv": {percentBySide["hv"] + percentBySide["lv"], percents[2]},
		})
	}
}

func TestDeadStandbyTransformerChangesNoResult(t *testing.T) {
	var summaries [2]powerflow.Summary
	for i := range summaries {
		n := newTestNet(110, 20, 20)
		n.addTransformer(0, 1)
		n.addLine(1, 2)
		n.addLoad(2, 2)
		if i == 1 {
			standby := n.addTransformer(0, 1)
			standby["pfe_kw"], standby["tap_side"], standby["tap_neutral"], standby["tap_pos"], standby["tap_step_percent"] = 16, "hv", 0, 7, 1.5
			n.addSwitch(0, "t", 1, 0)["closed"] = false
			n.addSwitch(1, "t", 1, 0)["closed"] = false
		}
		model, notes := n.importModel(t)
		var err error
		if summaries[i], err = powerflow.SummarizeNormalState(model); err != nil || strings.Contains(notes, "warning") {
			t.Fatalf("the error is %v and the notes are %q, expected no error and no warning", err, notes)
		}
	}
	if summaries[0] != summaries[1] {
		t.Errorf("the summary is %+v, expected %+v", summaries[1], summaries[0])
	}
}

func TestGeneratorHoldsItsVoltageOnResistiveFeeder(t *testing.T) {
	for _, mw := range []float64{2, 4, 6, 8} {
		n := newTestNet(20, 20)
		line := n.addLine(0, 1)
		line["length_km"], line["r_ohm_per_km"], line["x_ohm_per_km"] = 10, 0.3, 0.12
		n.addRow("gen", cells{"bus": 1, "p_mw": mw, "vm_pu": 1})
		model, _ := n.importModel(t)
		requireValues(t, map[string][2]float64{"the generator's voltage": {solveVoltage(t, model, "1"), 1}})
	}
}

func TestVoltageControlConvergesWhereLossMovesTheVoltage(t *testing.T) {
	n := newTestNet(20, 20)
	line := n.addLine(0, 1)
	line["length_km"], line["r_ohm_per_km"], line["x_ohm_per_km"] = 10, 0.9, 0.2
	n.addRow("gen", cells{"bus": 1, "p_mw": 6, "vm_pu": 1.05})
	model, _ := n.importModel(t)
	requireValues(t, map[string][2]float64{"the generator's voltage": {solveVoltage(t, model, "1"), 1.05}})
}

// With 10 MW at 0.98 pu behind 9 + 4j ohms, the generator absorbs 14.6 Mvar.
func TestVoltageControlConvergesAtExtremeReactivePower(t *testing.T) {
	for _, ohms := range []complex128{1 + 4i, 3 + 1i, 3 + 4i, 6 + 1i, 6 + 2i, 9 + 0.5i, 9 + 1i, 9 + 2i, 9 + 4i, 12 + 1i} {
		for _, mw := range []float64{1, 2, 4, 6, 8, 10} {
			for _, setpointPU := range []float64{0.95, 0.98, 1, 1.02, 1.05} {
				// The angle of the generator's voltage follows from its active power.
				impedancePU, angle := cmplx.Polar(ohms / 400)
				if cosine := setpointPU*math.Cos(angle) - mw*impedancePU/setpointPU; cosine >= 1 {
					continue
				}
				t.Run(fmt.Sprint(ohms, mw, setpointPU), func(t *testing.T) {
					n := newTestNet(20, 20)
					line := n.addLine(0, 1)
					line["length_km"], line["r_ohm_per_km"], line["x_ohm_per_km"] = 10, real(ohms)/10, imag(ohms)/10
					n.addRow("gen", cells{"bus": 1, "p_mw": mw, "vm_pu": setpointPU})
					model, _ := n.importModel(t)
					requireValues(t, map[string][2]float64{"the generator's voltage": {solveVoltage(t, model, "1"), setpointPU}})
				})
			}
		}
	}
}

func TestAbsorbedReactivePowerIsLoad(t *testing.T) {
	n := newTestNet(20, 20)
	n.addLine(0, 1)
	n.addRow("sgen", cells{"bus": 1, "p_mw": 0.01, "q_mvar": -3})
	n.addRow("load", cells{"bus": 1, "p_mw": -0.02, "q_mvar": 1})
	model, _ := n.importModel(t)
	bus := &model.Buses[model.BusByID["1"]]
	requireValues(t, map[string][2]float64{"kvar": {bus.KVAR, 4000}, "gen_kw": {bus.GenKW, 30}, "gen_kvar": {bus.GenKVAR, 0}})
}

func TestVoltageLimitOfAGeneratorBusApplies(t *testing.T) {
	n := newTestNet(20, 20, 20)
	n.addLine(0, 1)
	n.addLine(1, 2)
	n["bus"][1]["min_vm_pu"], n["bus"][2]["min_vm_pu"] = 0.98, 1
	n.addRow("gen", cells{"bus": 1, "p_mw": 0.1, "vm_pu": 1})
	n.addRow("gen", cells{"bus": 2, "p_mw": 0.1, "vm_pu": 1})
	if model, notes := n.importModel(t); model.MinVoltagePU != 0.98 || !strings.Contains(notes, "setpoint, at buses: 2 (1 pu)") {
		t.Errorf("min_voltage_pu is %g and the notes are %q, expected 0.98 and a note on bus 2", model.MinVoltagePU, notes)
	}
}

func TestTieSwitchKeepsItsImpedance(t *testing.T) {
	n := newTestNet(20, 20, 20)
	n.addLine(0, 1)
	n.addLine(0, 2)
	tie := n.addSwitch(1, "b", 2, 100)
	tie["closed"], tie["z_ohm"] = false, 5
	model, _ := n.importModel(t)
	line, device := &model.Lines[len(model.Lines)-1], &model.Switches[model.SwitchByID["switch0"]]
	requireValues(t, map[string][2]float64{"the impedance": {math.Hypot(line.ROhm, line.XOhm), 5}, "rating_a": {device.RatingA, 100}})
	if !device.NormallyOpen || device.Buses[grid.To] != line.Buses[grid.From] {
		t.Errorf("the switch is %+v, expected it open and in series with %+v", device, line)
	}
}

func TestMatpowerDCLinkInServiceIsRefused(t *testing.T) {
	const matpowerCase = `function mpc = c
mpc.baseMVA = 10;
mpc.bus = [1 3 0 0 0 0 1 1 0 20 1 1.1 0.9; 2 1 0.5 0 0 0 1 1 0 20 1 1.1 0.9];
mpc.gen = [1 0 0 9 -9 1 10 1 9 0];
mpc.branch = [1 2 0.01 0.01 0 0 0 0 0 0 1];
mpc.dcline = `
	for table, isRefused := range map[string]bool{"[2 1 1 3 3];": true, "[2 1 0 3 3];": false, "[];": false} {
		if _, err := Import("case.m", []byte(matpowerCase+table), Options{}); (err != nil) != isRefused || isRefused && !strings.Contains(err.Error(), "mpc.dcline row 1") {
			t.Errorf("mpc.dcline = %s gives the error %v, expected a refusal: %v", table, err, isRefused)
		}
	}
}
