package importer

import (
	"errors"
	"fmt"
	"math"
	"os"
	"reflect"
	"strings"
	"testing"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/util/input"
)

const matpowerSample, pandapowerSample = "testdata/kilowatts.m", "testdata/substation.json"

func readText(t testing.TB, path string) string {
	t.Helper()
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(data)
}

func importModel(t *testing.T, path, text string, options Options) (*grid.Model, string) {
	t.Helper()
	result, err := Import(path, []byte(text), options)
	if err != nil {
		t.Fatal(err)
	}
	model, err := grid.Parse(path, result.Network.Marshal())
	if err != nil {
		t.Fatal(err)
	}
	return model, strings.Join(result.Notes, "\n")
}

func requireValues(t *testing.T, pairs map[string][2]float64) {
	t.Helper()
	for name, pair := range pairs {
		if math.Abs(pair[0]-pair[1]) > 1e-6 {
			t.Errorf("%s is %g, expected %g", name, pair[0], pair[1])
		}
	}
}

func listSwitches(model *grid.Model, isSelected func(grid.Switch) bool) string {
	var ids []string
	for _, s := range model.Switches {
		if isSelected(s) {
			ids = append(ids, s.ID)
		}
	}
	return strings.Join(ids, " ")
}

func TestMatpowerConversionStatementsApply(t *testing.T) {
	m, notes := importModel(t, matpowerSample, readText(t, matpowerSample), Options{})
	requireValues(t, map[string][2]float64{
		"source count":  {float64(len(m.Sources)), 2},
		"voltage_pu":    {m.Sources[0].VoltagePU, 1.02},
		"kw":            {m.Buses[m.BusByID["10"]].KW, 800},
		"negative load": {m.Buses[m.BusByID["20"]].GenKW, 50},
		"capacitor":     {m.Lines[0].BMicroS, 1000},
		"r_ohm":         {m.Lines[1].ROhm, 0.5},
		"rating_a":      {m.Lines[1].RatingA, 5000 / (11 * math.Sqrt(3))},
	})
	if !strings.Contains(notes, "are unlimited: branch2, branch3, branch4") {
		t.Errorf("notes lack the missing ratings:\n%s", notes)
	}
}

func TestMatpowerPerPhaseIsDetectedOrOverridden(t *testing.T) {
	text := strings.ReplaceAll(readText(t, matpowerSample), "0\t11\t", "0\t11/sqrt(3)\t")
	detected, _ := importModel(t, matpowerSample, text, Options{})
	overridden, _ := importModel(t, matpowerSample, text, Options{PerPhase: new(false)})
	requireValues(t, map[string][2]float64{
		"kv": {detected.Sources[0].KV, 11}, "kw": {detected.Buses[2].KW, 2400}, "r_ohm": {detected.Lines[1].ROhm, 0.5},
		"overridden kw": {overridden.Buses[2].KW, 800},
	})
}

func TestMatpowerSlackWithoutGeneratorIsNoSource(t *testing.T) {
	text := strings.Replace(readText(t, matpowerSample), "-10\t1\t100\t1\t", "-10\t1\t100\t0\t", 1)
	model, notes := importModel(t, matpowerSample, text, Options{})
	if len(model.Sources) != 1 || !strings.Contains(notes, "no generator in service supply nothing: 2") {
		t.Errorf("source count is %d, expected 1 and a note on bus 2:\n%s", len(model.Sources), notes)
	}
}

func TestPandapowerTapWithoutNeutralHasNoEffect(t *testing.T) {
	text := strings.ReplaceAll(readText(t, pandapowerSample), `\"lv\",0,2,1`, `\"lv\",null,2,1`)
	model, _ := importModel(t, pandapowerSample, text, Options{})
	requireValues(t, map[string][2]float64{"voltage_pu": {model.Sources[0].VoltagePU, 1}})
}

func TestMatpowerOutputMayBeInBrackets(t *testing.T) {
	clean := readText(t, matpowerSample)
	expected, _ := importModel(t, matpowerSample, clean, Options{})
	for _, header := range []string{"function [mpc] =", "function [ mpc ]="} {
		if actual, _ := importModel(t, matpowerSample, strings.Replace(clean, "function mpc =", header, 1), Options{}); !reflect.DeepEqual(actual, expected) {
			t.Errorf("%q gives another network", header)
		}
	}
}

// addTable adds a table, whose `_object` is the JSON text content, to a pandapower file.
func addTable(text, name, content string) string {
	return strings.Replace(text, `"f_hz"`, fmt.Sprintf(`%q: {"_object": %q}, "f_hz"`, name, content), 1)
}

// importWithTable imports the pandapower sample with one more table.
func importWithTable(t *testing.T, name, content string) (*grid.Model, string) {
	t.Helper()
	return importModel(t, pandapowerSample, addTable(readText(t, pandapowerSample), name, content), Options{})
}

func TestPandapowerGeoDataFrameGivesCoordinates(t *testing.T) {
	plain, _ := importWithTable(t, "bus_geodata", `{"columns": ["x", "y"], "index": [5, 6], "data": [[3, 4], [10, 20]]}`)
	converted, _ := importWithTable(t, "bus_geodata", `{"type": "FeatureCollection", "features": [
		{"id": "5", "type": "Feature", "properties": {"x": 3, "y": 4}, "geometry": {"type": "Point", "coordinates": [3, 4]}},
		{"id": "6", "type": "Feature", "properties": {"x": 10, "y": 20}, "geometry": {"type": "Point", "coordinates": [10, 20]}}]}`)
	if !reflect.DeepEqual(converted, plain) {
		t.Error("a GeoDataFrame gives another network than a DataFrame with the same x and y")
	}
}

func TestPandapowerSubstationIsReduced(t *testing.T) {
	m, notes := importModel(t, pandapowerSample, readText(t, pandapowerSample), Options{})
	requireValues(t, map[string][2]float64{
		"source count":         {float64(len(m.Sources)), 1},
		"feeder count":         {float64(len(m.Feeders)), 2},
		"tapped voltage":       {m.Sources[0].VoltagePU, 1.02},
		"parallel reactance":   {m.Sources[0].XOhm, 0.1 * 20.4 * 20.4 / 40},
		"parallel rating":      {m.Sources[0].RatingKVA, 40000},
		"MV/LV no-load loss":   {m.Sources[0].NoLoadKW, 1},
		"scaled load":          {m.Buses[m.BusByID["5"]].KW, 500},
		"low-voltage load":     {m.Buses[m.BusByID["7"]].KW, 100},
		"double line r_ohm":    {m.Lines[0].ROhm, 0.2},
		"double line b_us":     {m.Lines[0].BMicroS, 100 * math.Pi},
		"double line rating_a": {m.Lines[0].RatingA, 600},
		"referred MV/LV r_ohm": {m.Lines[3].ROhm, 0.03 * 400 / 0.4},
	})
	for _, expected := range []string{"out of service, with all that is attached: 9", "out of service: load2", "open at both ends"} {
		if !strings.Contains(notes, expected) {
			t.Errorf("notes lack %q:\n%s", expected, notes)
		}
	}
}

func TestRemoteModeSelectsControllers(t *testing.T) {
	for expected, options := range map[string]Options{
		"branch1-from-switch branch2-to-switch branch3-from-switch branch4-to-switch": {},
		"branch1-from-switch branch3-from-switch branch4-to-switch":                   {Remote: RemoteFile},
		"branch1-from-switch branch2-to-switch branch3-from-switch":                   {Remote: RemoteList, RemoteSwitches: []string{"branch2-to-switch"}},
	} {
		model, _ := importModel(t, matpowerSample, readText(t, matpowerSample), options)
		if actual := listSwitches(model, func(s grid.Switch) bool { return s.Remote }); actual != expected {
			t.Errorf("%+v: remote switches are %s, expected %s", options, actual, expected)
		}
	}
}

func TestOrdinaryVariantsGiveSameNetwork(t *testing.T) {
	for path, comment := range map[string]string{matpowerSample: "% edited\n", pandapowerSample: "// edited\n"} {
		clean := readText(t, path)
		expected, _ := importModel(t, path, clean, Options{})
		variant := "\ufeff" + strings.NewReplacer("\n", "\r\n\r\n", "\t", "  ", "...\n", "...\r\n", `"f_hz"`, `"other": NaN, "F_HZ"`).Replace(comment+clean)
		if actual, _ := importModel(t, path, variant, Options{}); !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s: the variant gives another network", path)
		}
	}
}

func TestImportNamesElementAndCause(t *testing.T) {
	const openTie, closedTie = "0\t-360\t360;\n]", "1\t-360\t360;\n]"
	for _, c := range []struct{ path, old, replacement, expected string }{
		{matpowerSample, openTie, closedTie, "branch4: closes a loop or joins two sources"},
		{matpowerSample, "\t2\t20\t", "\t2\t21\t", "branch3: refers to unknown bus 21"},
		{matpowerSample, "mpc.gen =", "mpc.gens =", "mpc.gen is missing"},
		{matpowerSample, "/ 1e3", "* 1", "check the units"},
		{matpowerSample, "\t20\t1\t", "\t11\t1\t", "bus 11: duplicate number"},
		{pandapowerSample, "length_km", "length_m", "line 0: length_km is missing"},
		{pandapowerSample, `[5,2,\"l\"`, `[1,2,\"l\"`, "switch 1: bus 1 is not an end of line2"},
		{pandapowerSample, `"ext_grid"`, `"extgrid"`, "no slack bus or external grid"},
	} {
		_, err := Import(c.path, []byte(strings.Replace(readText(t, c.path), c.old, c.replacement, 1)), Options{})
		if !errors.As(err, new(*input.Error)) || !strings.Contains(err.Error(), c.expected) {
			t.Errorf("with %q: error is %v, expected it to contain %q", c.replacement, err, c.expected)
		}
	}
	meshed := strings.Replace(readText(t, matpowerSample), openTie, closedTie, 1)
	if _, notes := importModel(t, matpowerSample, meshed, Options{OpensLoops: true}); !strings.Contains(notes, "closed a loop are open: branch4") {
		t.Errorf("notes lack the opened branch:\n%s", notes)
	}
}

// FuzzImport checks that a file is either refused as bad input or gives a valid network file.
func FuzzImport(f *testing.F) {
	f.Add(readText(f, matpowerSample), true)
	f.Add(readText(f, pandapowerSample), false)
	f.Fuzz(func(t *testing.T, text string, opensLoops bool) {
		result, err := Import("fuzz", []byte(text), Options{OpensLoops: opensLoops})
		if err == nil {
			_, err = grid.Parse("fuzz", result.Network.Marshal())
		} else if errors.As(err, new(*input.Error)) {
			return
		}
		if err != nil {
			t.Fatal(err)
		}
	})
}

func TestLineTestModeSelectsSwitches(t *testing.T) {
	for mode, expected := range map[LineTestMode]string{
		LineTestNone:       "",
		LineTestProtective: "branch1-from-switch branch3-from-switch",
		LineTestAll:        "branch1-from-switch branch2-to-switch branch3-from-switch branch4-to-switch",
	} {
		model, _ := importModel(t, matpowerSample, readText(t, matpowerSample), Options{LineTest: mode})
		if actual := listSwitches(model, func(s grid.Switch) bool { return s.LineTest }); actual != expected {
			t.Errorf("mode %d: the switches with a line test are %q, expected %q", mode, actual, expected)
		}
	}
}
