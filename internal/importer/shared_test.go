package importer

import (
	"math"
	"strings"
	"testing"

	"fenmark.example/fenmark/internal/powerflow"
)

func TestSourcesDivideTheRatingOfTheirCommonLine(t *testing.T) {
	const lineKVA = 0.3 * 100_000 * 1.7320508075688772
	for name, test := range map[string]struct{ firstMW, secondMW, upstreamMW, expectedFirstKVA float64 }{
		"equal loads":                 {5, 5, 0, lineKVA / 2},
		"unequal loads":               {30, 0, 0, 30_000 + (lineKVA-30_000)/5},
		"load above the transformers": {5, 5, 20, (lineKVA - 20_000) / 2},
		"overload in the file":        {36, 18, 0, lineKVA * 2 / 3},
	} {
		t.Run(name, func(t *testing.T) {
			n := newTestNet(100, 20, 20, 100, 20, 20)
			n.addLine(0, 3)["max_i_ka"] = 0.3
			n.addTransformer(3, 2)
			n.addTransformer(3, 4)
			n.addLine(2, 1)
			n.addLine(4, 5)
			n.addLoad(1, test.firstMW)
			n.addLoad(5, test.secondMW)
			n.addLoad(3, test.upstreamMW)
			model, notes := n.importModel(t)
			firstKVA, sumKVA := model.Sources[0].RatingKVA, model.Sources[0].RatingKVA+model.Sources[1].RatingKVA
			if math.Abs(firstKVA/test.expectedFirstKVA-1) > 0.002 ||
				math.Abs((sumKVA+1000*test.upstreamMW)/lineKVA-1) > 0.002 {
				t.Errorf("the first rating is %.0f of %.0f kVA, expected %.0f", firstKVA, sumKVA, test.expectedFirstKVA)
			}
			if !strings.Contains(notes, "own ratings: line0 (51962 kVA)") {
				t.Errorf("the notes are %q, expected the shared rating of line0", notes)
			}
		})
	}
}

func TestFeedersDivideTheRatingOfTheirCoupler(t *testing.T) {
	// With a transformer on each section, the coupler carries half of the far section's load.
	for farTransformerCount, expectedSumA := range []float64{100, 200} {
		n := newTestNet(110, 20, 20, 20, 20, 20)
		n.addTransformer(0, 4)
		for range farTransformerCount {
			n.addTransformer(0, 2)
		}
		n.addSwitch(4, "b", 2, 100)
		n.addLine(2, 1)
		n.addLine(2, 3)
		n.addLine(4, 5)
		n.addLoad(1, 1)
		model, _ := n.importModel(t)
		requireValues(t, map[string][2]float64{
			"the sum of the ratings": {
				findTightestRatingA(t, model, "1") + findTightestRatingA(t, model, "3"),
				expectedSumA,
			},
		})
	}
}

func TestAsymmetricLoadKeepsItsPhases(t *testing.T) {
	const ampsPerMW = 1000 * 1.7320508 / 20
	for name, test := range map[string]struct {
		phaseLoadsMW [][3]float64
		connection   string
		// expectedMW is the gross load on the worst phase, as a current.
		expectedMW float64
		hasPhases  bool
	}{
		"balanced":                   {[][3]float64{{0.5, 0.5, 0.5}}, "wye", 0.5, false},
		"one heavy phase":            {[][3]float64{{1.1, 0.2, 0.2}}, "wye", 1.1, true},
		"balanced across three rows": {[][3]float64{{0.5, 0, 0}, {0, 0.5, 0}, {0, 0, 0.5}}, "wye", 0.5, false},
		"generation on one phase":    {[][3]float64{{1, 1, -0.5}}, "wye", 1, true},
		"between two phases":         {[][3]float64{{1.5, 0, 0}}, "delta", 1.5 / 1.7320508, true},
	} {
		t.Run(name, func(t *testing.T) {
			n := newTestNet(20, 20)
			n.addLine(0, 1)
			for _, mw := range test.phaseLoadsMW {
				n.addRow("asymmetric_load",
					cells{"bus": 1, "p_a_mw": mw[0], "p_b_mw": mw[1], "p_c_mw": mw[2], "type": test.connection})
			}
			model, _ := n.importModel(t)
			result, err := powerflow.NewSolver(model).
				Solve(0, powerflow.NormalState{Model: model, Scale: 1}, powerflow.Options{})
			if err != nil || (model.Phases != nil) != test.hasPhases {
				t.Fatalf("error is %v, and phases are %v", err, model.Phases)
			}
			bus := model.Buses[model.BusByID["1"]]
			requireValues(t, map[string][2]float64{
				"the net load":      {bus.KW - bus.GenKW, 1500},
				"the worst current": {math.Round(50 * result.SwitchAmps(0) / ampsPerMW / test.expectedMW), 50},
			})
		})
	}
}
