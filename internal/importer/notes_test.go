package importer

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

// addSubstation adds a transformer below the bus at index high, with one loaded feeder.
func (n testNet) addSubstation(high int, mw float64) cells {
	low := len(n["bus"])
	n.addRow("bus", cells{"vn_kv": 20})
	n.addRow("bus", cells{"vn_kv": 20})
	n.addLine(low, low+1)["c_nf_per_km"] = 250
	n.addRow("load", cells{"bus": low + 1, "p_mw": mw, "q_mvar": mw / 4})
	return n.addTransformer(high, low)
}

func TestLossDiffersOnlyWithOtherCurrentAboveASource(t *testing.T) {
	for name, addCurrent := range map[string]func(testNet){
		"none":                nil,
		"second substation":   func(n testNet) { n.addSubstation(1, 10) },
		"high-voltage load":   func(n testNet) { n.addLoad(1, 20) },
		"circulating current": func(n testNet) { n.addTransformer(1, 2)["vn_lv_kv"] = 21 },
	} {
		for seed := range uint64(50) {
			random, n := rand.New(rand.NewPCG(seed, 0)), newTestNet(110, 110)
			n.addLine(0, 1)["length_km"] = 10 + 30*random.Float64()
			n.addSubstation(1, 2+10*random.Float64())["pfe_kw"] = 30 * random.Float64()
			if addCurrent != nil {
				addCurrent(n)
			}
			if _, notes := n.importModel(t); strings.Contains(notes, "the loss is") != (addCurrent != nil) {
				t.Fatalf("%s, seed %d: the notes are %q, expected one on the loss only with another current", name, seed, notes)
			}
		}
	}
}

func TestEverySharedRatingIsNamed(t *testing.T) {
	n := newTestNet(110)
	var expected []string
	for range 12 {
		high := len(n["bus"])
		expected = append(expected, fmt.Sprintf("line%d (", len(n["line"])))
		n.addRow("bus", cells{"vn_kv": 110})
		n.addLine(0, high)["max_i_ka"] = 0.3
		n.addSubstation(high, 1)
		n.addSubstation(high, 1)
	}
	_, notes := n.importModel(t)
	for _, fragment := range expected {
		if !strings.Contains(notes, fragment) {
			t.Fatalf("the notes are %q, expected %q", notes, fragment)
		}
	}
}

func TestTapDependentImpedanceIsRefusedWithARemedy(t *testing.T) {
	n := newTestNet(110)
	transformer := n.addSubstation(0, 1)
	transformer["tap_dependent_impedance"] = true
	if _, err := Import("net.json", []byte(n.encodeFile(t)), Options{}); err == nil || !strings.Contains(err.Error(), "set it to false") {
		t.Errorf("the error is %v, expected the advice to set the column to false", err)
	}
	transformer["tap_dependent_impedance"] = false
	n.importModel(t)
}
