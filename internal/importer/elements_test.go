package importer

import (
	"math"
	"path/filepath"
	"strings"
	"testing"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/powerflow"
)

const elementDirectory = "testdata/elements"

// The expected values are from pandapower 3.5.6 and MATPOWER. A LossKW of 0 is not compared.
func TestElementsMatchReference(t *testing.T) {
	for name, expected := range map[string]powerflow.Summary{
		"hv-load.json":               {MinVoltagePU: 0.95566},
		"hv-double-circuit.json":     {MinVoltagePU: 0.94428, LossKW: 580.5},
		"regulator.json":             {MinVoltagePU: 0.93884, LossKW: 299.34},
		"tap-table.json":             {MinVoltagePU: 1.05555, LossKW: 18.529},
		"parallel-lines.json":        {MinVoltagePU: 1.00687, LossKW: 19.5425},
		"parallel-transformers.json": {MinVoltagePU: 0.96618, LossKW: 190.49},
		"three-winding.json":         {MinVoltagePU: 1.00705, LossKW: 19.500},
		"series-reactor.json":        {MinVoltagePU: 1.00509, LossKW: 26.667},
		"negative-charging.m":        {MinVoltagePU: 0.98335, LossKW: 16.5414},
	} {
		actual, err := powerflow.SummarizeNormalState(importElement(t, name))
		if err != nil || math.Abs(actual.MinVoltagePU-expected.MinVoltagePU) > 1e-5 || expected.LossKW != 0 && math.Abs(actual.LossKW/expected.LossKW-1) > 2e-4 {
			t.Errorf("%s: summary is %+v with error %v, expected %+v", name, actual, err, expected)
		}
	}
}

func importElement(t *testing.T, name string) *grid.Model {
	t.Helper()
	model, _ := importModel(t, name, readText(t, filepath.Join(elementDirectory, name)), Options{})
	return model
}

// solveVoltage returns the normal voltage of a bus that the first source supplies.
func solveVoltage(t *testing.T, model *grid.Model, busID string) float64 {
	t.Helper()
	result, err := powerflow.NewSolver(model).Solve(0, powerflow.NormalState{Model: model, Scale: 1}, powerflow.Options{NetGeneration: true})
	if err != nil {
		t.Fatal(err)
	}
	return result.FindNode(model.BusByID[busID]).VoltagePU
}

func TestStandbyTransformerIsBackupSupply(t *testing.T) {
	model := importElement(t, "standby-transformer.json")
	breaker := model.Switches[model.SwitchByID["switch1"]]
	if len(model.Sources) != 2 || !breaker.NormallyOpen || breaker.Heads == grid.None || model.Sources[model.Feeders[breaker.Heads].Source].ID != "trafo1" {
		t.Errorf("sources are %+v and switch1 is %+v, expected an open breaker of trafo1", model.Sources, breaker)
	}
}

func TestUnsupportedFileGetsOneLine(t *testing.T) {
	for name, expected := range map[string]string{"old-pandapower.json": "version is 1.6.1", "feeder.xml": "CIM"} {
		for _, savedName := range []string{name, "network.txt"} {
			_, err := Import(savedName, []byte(readText(t, filepath.Join(elementDirectory, name))), Options{})
			if err == nil || !strings.Contains(err.Error(), expected) || strings.Contains(err.Error(), "\n") {
				t.Errorf("%s as %s: error is %v, expected one line with %q", name, savedName, err, expected)
			}
		}
	}
}

func TestVoltageLimitComesFromFileOrOption(t *testing.T) {
	text := readText(t, filepath.Join(elementDirectory, "negative-charging.m"))
	uniform, _ := importModel(t, "case.m", strings.Replace(text, "1.1 0.9", "1 1", 1), Options{})
	mixed, _ := importModel(t, "case.m", strings.Replace(text, "1.1 0.9", "1.1 0.95", 2), Options{})
	overridden, _ := importModel(t, "case.m", text, Options{MinVoltagePU: new(0.85)})
	requireValues(t, map[string][2]float64{
		"limit without the slack's": {uniform.MinVoltagePU, 0.9}, "highest limit": {mixed.MinVoltagePU, 0.95},
		"overridden limit": {overridden.MinVoltagePU, 0.85}, "default limit": {importElement(t, "hv-load.json").MinVoltagePU, 0.92},
	})
}

func TestGeneratorHoldsItsVoltage(t *testing.T) {
	model, _ := importWithTable(t, "gen", `{"columns": ["bus", "p_mw", "vm_pu"], "index": [0, 1], "data": [[5, 1, 1.01], [6, 0.5, 1.011]]}`)
	for id, expected := range map[string]float64{"5": 1.01, "6": 1.011} {
		if actual := solveVoltage(t, model, id); math.Abs(actual-expected) > 1e-5 {
			t.Errorf("bus %s is at %g pu, expected %g", id, actual, expected)
		}
	}
}

func TestVoltageDependentPowerIsThatOfNormalState(t *testing.T) {
	load, _ := importWithTable(t, "ward", `{"columns": ["bus", "ps_mw", "pz_mw"], "index": [0], "data": [[5, 0.2, 0.05]]}`)
	ward, _ := importWithTable(t, "xward", `{"columns": ["bus", "ps_mw", "pz_mw", "r_ohm", "x_ohm", "vm_pu"], "index": [0], "data": [[5, 0.2, 0.05, 1, 10, 0.99]]}`)
	for _, model := range []*grid.Model{load, ward} {
		if actual, expected := model.Buses[model.BusByID["5"]].KW, 700+50*math.Pow(solveVoltage(t, model, "5"), 2); math.Abs(actual-expected) > 1e-3 {
			t.Errorf("kw is %g, expected %g", actual, expected)
		}
	}
	if actual := solveVoltage(t, ward, "xward0"); math.Abs(actual-0.99) > 1e-5 {
		t.Errorf("the ward's internal bus is at %g pu, expected 0.99", actual)
	}
}

func TestShuntUsesItsCharacteristic(t *testing.T) {
	text := addTable(readText(t, pandapowerSample), "shunt",
		`{"columns": ["bus", "p_mw", "q_mvar", "step", "step_dependency_table", "id_characteristic_table"], "index": [4], "data": [[5, 0, -0.1, 2, true, 7]]}`)
	if _, err := Import(pandapowerSample, []byte(text), Options{}); err == nil || !strings.Contains(err.Error(), "no row with id_characteristic 7 and step 2") {
		t.Errorf("error is %v, expected the missing row", err)
	}
	text = addTable(text, "shunt_characteristic_table", `{"columns": ["id_characteristic", "step", "p_mw", "q_mvar"], "index": [0], "data": [[7, 2, 0, -0.4]]}`)
	model, _ := importModel(t, pandapowerSample, text, Options{})
	requireValues(t, map[string][2]float64{"b_us": {model.Lines[0].BMicroS, 1000}})
}

func TestInexpressibleElementIsRefused(t *testing.T) {
	sample := readText(t, pandapowerSample)
	replaceTable := func(name, content string) string {
		return addTable(strings.Replace(sample, `"`+name+`"`, `"unused"`, 1), name, content)
	}
	lossy := newTestNet(20, 20)
	lossy.addLine(0, 1)["g_us_per_km"] = 50_000
	for expected, text := range map[string]string{
		"after conversion": lossy.encodeFile(t),
		"phase shift of 30 degrees": replaceTable("trafo",
			`{"columns": ["hv_bus", "lv_bus", "sn_mva", "vn_hv_kv", "vn_lv_kv", "vk_percent", "vkr_percent", "shift_degree"],
			"index": [0, 1], "data": [[0, 1, 20, 110, 20, 10, 0, 0], [0, 2, 20, 110, 20, 10, 0, 30]]}`),
		"svc 0: this kind of element": addTable(sample, "svc", `{"columns": ["bus"], "index": [0], "data": [[5]]}`),
	} {
		if _, err := Import(pandapowerSample, []byte(text), Options{}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected it to contain %q", err, expected)
		}
	}
}

func TestParallelRatingEndsAtFirstFullBranch(t *testing.T) {
	requireValues(t, map[string][2]float64{
		"unequal impedances": {combineInParallel(rated{1i, 100}, rated{2i, 100}).rating, 150},
		"one unknown rating": {combineInParallel(rated{1i, 0}, rated{2i, 100}).rating, 300},
		"double line":        {importElement(t, "parallel-lines.json").Lines[1].RatingA, 600},
	})
}

// Import compares the network's load flow with its own solution, so this also checks a ratio that is supplied from its To bus.
func TestReversedRegulatorLowersVoltage(t *testing.T) {
	text := strings.Replace(readText(t, filepath.Join(elementDirectory, "negative-charging.m")), "2 3 0.08 0.07 -0.002 5 0 0 0 ", "3 2 0.8 0.7 0 5 0 0 0.9 ", 1)
	model, _ := importModel(t, "case.m", text, Options{})
	if actual := solveVoltage(t, model, "3"); actual > 0.9*solveVoltage(t, model, "2") {
		t.Errorf("bus 3 is at %g pu, expected less than 0.9 times the voltage of bus 2", actual)
	}
}
