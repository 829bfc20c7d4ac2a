package importer

import (
	"math"
	"strings"
	"testing"

	"fenmark.example/fenmark/internal/importer/sharing"
)

func TestParallelSupplyIsRatedByItsTrueShares(t *testing.T) {
	addTransformer := func(n testNet, high, low int) cells {
		transformer := n.addTransformer(high, low)
		transformer["vkr_percent"] = 0 // 25 ohms at 100 kV
		return transformer
	}
	addReactance := func(n testNet, from, to int, ohms, ratingA float64) {
		line := n.addLine(from, to)
		line["r_ohm_per_km"], line["x_ohm_per_km"], line["max_i_ka"] = 0, ohms, ratingA/1000
	}
	// Bus 2 is the busbar of each network, and each transformer has 40,000 kVA.
	for name, test := range map[string]struct {
		busKVs      []float64
		build       func(testNet)
		expectedKVA float64
	}{
		"separate supply lines": {[]float64{100, 100}, func(n testNet) {
			addReactance(n, 0, 4, 5, 600)
			addReactance(n, 0, 5, 35, 600)
			addTransformer(n, 4, 2)
			addTransformer(n, 5, 2)
		}, 60_000},
		"one line above two transformers": {[]float64{100}, func(n testNet) {
			addReactance(n, 0, 4, 5, 100)
			addTransformer(n, 4, 2)
			addTransformer(n, 4, 2)
		}, 10_000 * math.Sqrt(3)},
		"two lines above one transformer": {[]float64{100}, func(n testNet) {
			addReactance(n, 0, 4, 5, 50)
			addReactance(n, 0, 4, 5, 50)
			addTransformer(n, 4, 2)
		}, 10_000 * math.Sqrt(3)},
		"one incomer below two transformers": {[]float64{20, 20, 20}, func(n testNet) {
			n.addSwitch(6, "b", 2, 500)
			for _, low := range []int{4, 5} {
				addTransformer(n, 0, low)
				n.addSwitch(low, "b", 6, 0)
			}
		}, 10_000 * math.Sqrt(3)},
		"unequal ratios": {nil, func(n testNet) {
			addTransformer(n, 0, 2)
			addTransformer(n, 0, 2)["vn_hv_kv"] = 100 / 1.02 // 2% across 0.005 pu drives 4,000 kVA.
		}, 72_000},
	} {
		t.Run(name, func(t *testing.T) {
			n := newTestNet(append([]float64{100, 20, 20, 20}, test.busKVs...)...)
			test.build(n)
			n.addLine(2, 1)
			n.addLine(2, 3)
			n.addLoad(1, 1)
			model, notes := n.importModel(t)
			if actual := model.Sources[0].RatingKVA; math.Abs(actual-test.expectedKVA) > 1 ||
				strings.Contains(notes, sharing.Note) {
				t.Errorf("rating_kva is %g and the notes are %q, expected %g and no shared rating", actual, notes, test.expectedKVA)
			}
		})
	}
}

func TestBreakerLimitsTheSumOfParallelCables(t *testing.T) {
	n := newTestNet(20, 20, 20, 20)
	n.addLine(0, 3)
	n.addSwitch(0, "b", 2, 100)
	n.addLine(2, 1)
	n.addLine(2, 1)
	model, _ := n.importModel(t)
	requireValues(t, map[string][2]float64{"the tightest rating": {findTightestRatingA(t, model, "1"), 100}})
}
