package importer

import (
	"encoding/json"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/powerflow"
)

// compareLoadFlow imports the file at path and checks its normal state. lossTolerance is relative.
func compareLoadFlow(t *testing.T, path string, expected powerflow.Summary, lossTolerance, voltageTolerancePU float64) *grid.Model {
	t.Helper()
	model, _ := importModel(t, path, readText(t, path), Options{})
	actual, err := powerflow.SummarizeNormalState(model)
	if err != nil || math.Abs(actual.LossKW/expected.LossKW-1) > lossTolerance ||
		math.Abs(actual.MinVoltagePU-expected.MinVoltagePU) > voltageTolerancePU || actual.MinVoltageBus != expected.MinVoltageBus {
		t.Errorf("%s: summary is %+v with error %v, expected %+v", path, actual, err, expected)
	}
	return model
}

// tools/generate_import_references.py wrote these files, and solved them with power-grid-model 1.9.68.
func TestGeneratedFilesMatchReference(t *testing.T) {
	const directory = "testdata/reference"
	var summaries map[string]powerflow.Summary
	if err := json.Unmarshal([]byte(readText(t, filepath.Join(directory, "expected.json"))), &summaries); err != nil || len(summaries) == 0 {
		t.Fatalf("expected.json has %d summaries and error %v", len(summaries), err)
	}
	for name, expected := range summaries {
		compareLoadFlow(t, filepath.Join(directory, name), expected, 1e-5, 1e-5)
	}
}

// The expected values are from power-grid-model 1.9.68. docs/import.md says where the files come from.
func TestPublicNetworksMatchReference(t *testing.T) {
	directory := os.Getenv("FENMARK_PUBLIC_NETWORKS")
	if directory == "" {
		t.Skip("FENMARK_PUBLIC_NETWORKS names no directory")
	}
	for _, c := range []struct {
		path, bus         string
		lossKW, voltagePU float64
		tieCount          int
	}{
		{"case33bw/case33bw.json", "17", 202.68, 0.9131, 5},
		{"mv_oberrhein/mv_oberrhein.json", "190", 1017.8, 0.9756, 6},
		{"cigre_mv/cigre_mv.json", "11", 164.35, 0.9469, 3},
		{"case533mt_hi/case533mt_hi.m", "295", 525.4, 0.9587, 45},
	} {
		expected := powerflow.Summary{LossKW: c.lossKW, MinVoltagePU: c.voltagePU, MinVoltageBus: c.bus}
		model := compareLoadFlow(t, filepath.Join(directory, c.path), expected, 0.002, 0.0005)
		if ties := strings.Fields(listSwitches(model, func(s grid.Switch) bool { return s.NormallyOpen })); len(ties) != c.tieCount {
			t.Errorf("%s: tie count is %d, expected %d", c.path, len(ties), c.tieCount)
		}
	}
}
