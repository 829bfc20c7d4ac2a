package importer

import (
	"math"
	"strings"
	"testing"

	"fenmark.example/fenmark/internal/grid"
)

func TestOpenDSSLineRatings(t *testing.T) {
	const prefix = `New Circuit.c basekv=12.47 bus1=a
		New LineCode.k normamps=300 emergamps=360
		New WireData.unset rac=0.3 runits=mi radius=0.36 radunits=in normamps=-1 emergamps=-1
		New WireData.thick like=unset normamps=500 emergamps=700
		New WireData.thin like=unset normamps=120 emergamps=160
		New LineGeometry.unset nconds=1 nphases=1 cond=1 wire=unset x=0 h=29
		New LineGeometry.mixed nconds=2 nphases=2 cond=1 wire=thick x=0 h=29 cond=2 wire=thin x=4 h=29
		`
	for text, expected := range map[string]float64{
		// DSS C-API 0.14.5 reports these ratings.
		"New Line.l a b linecode=k emergamps=120\nSet %Normal=75": 90,
		"New Line.l a b linecode=k\nSet %Normal=50":               180,
		"New Line.l a b\nSet %Normal=50":                          300,
		"Set %Normal=50\nNew Line.l a b linecode=k":               300,
		"New Line.l a b\nSet %Normal=50\nLine.l.normamps=77":      77,
		// It reports higher ones here, or none.
		"New Line.l a b normamps=100\nSet %Normal=75":                        100,
		"New Line.l a b\nNew EnergyMeter.m Line.l kvanormal=(3 sqrt 1247 *)": 100,
		"New Line.l a b seasons=2 ratings=[350 220]\nSet SeasonRating=yes":   220,
		"New Line.l a b emergamps=120":                                       120,
		"New Line.l a b normamps=-1":                                         400,
		"New Line.l a b geometry=unset":                                      400,
		"New Line.l a b geometry=mixed":                                      120,
	} {
		model, _ := importScript(t, prefix+text)
		if actual := model.Lines[0].RatingA; actual != expected {
			t.Errorf("%q: rating_a is %g, expected %g", text, actual, expected)
		}
	}
}

func TestOpenDSSSourcesFitTheBranchesAboveThem(t *testing.T) {
	const feeders = `
		New Line.a a a1
		New Line.b b b1
		New Load.a bus1=a1 kw=6000 pf=1
		New Load.b bus1=b1 kw=1000 pf=1`
	const substations = `
		New Transformer.a buses=(yard a) conns=(delta wye) kvs=(69 12.47) kvas=(20000 20000)
		New Transformer.b like=a buses=(yard b)`
	for name, test := range map[string]struct {
		text     string
		totalKVA float64
	}{
		"three windings": {`New Transformer.shared windings=3 buses=(grid a b) conns=(delta wye wye)
			~ kvs=(69 12.47 12.47) kvas=(10000 10000 10000) xhl=7 xht=7 xlt=12`, 10000},
		"line": {"New Line.shared grid yard normamps=100" + substations, 11951},
		"fuse": {"New Line.shared grid yard\nNew Fuse.f Line.shared ratedcurrent=100" + substations, 11951},
		"line with load": {
			"New Line.shared grid yard normamps=100\nNew Load.mill bus1=yard kw=3000 pf=1" + substations, 8951,
		},
	} {
		model, notes := importModel(t, openDSSSample, "New Circuit.c basekv=69 bus1=grid\n"+test.text+feeders, Options{})
		first, second := model.Sources[0].RatingKVA, model.Sources[1].RatingKVA
		total := first + second
		if total > test.totalKVA+1 || total < 0.98*test.totalKVA || first < 6000 || second < 1000 {
			t.Errorf("%s: ratings are %g and %g kVA, expected the loads and a sum of %g",
				name, first, second, test.totalKVA)
		}
		if !strings.Contains(notes, "own ratings: shared (") {
			t.Errorf("%s: notes are %s, expected the shared rating", name, notes)
		}
	}
}

func TestOpenDSSSecondaryGenerationKeepsItsPhase(t *testing.T) {
	for _, connections := range []string{"wye wye", "delta wye"} {
		text := `New Circuit.c basekv=12.47 bus1=a
			New Line.l a b
			New Transformer.service buses=(b s) conns=(` + connections + `) kvs=(12.47 0.48) kvas=(1500 1500) xhl=3
			New Load.workshop bus1=s.1 phases=1 kv=0.277 kw=360 pf=1`
		var loads [2][]grid.LoadRecord
		for index, generation := range []string{"", "\nNew PVSystem.roof bus1=s.1 phases=1 kv=0.277 pmpp=360 kva=360"} {
			result, err := Import(openDSSSample, []byte(text+generation), Options{})
			if err != nil {
				t.Fatal(err)
			}
			for _, bus := range result.Network.Buses {
				for _, load := range bus.Loads {
					if load.KW > 1 {
						loads[index] = append(loads[index], load)
					}
				}
			}
		}
		if len(loads[0]) != len(loads[1]) {
			t.Fatalf("%s: loads are %+v with generation, expected %+v", connections, loads[1], loads[0])
		}
		for index, expected := range loads[0] {
			if actual := loads[1][index]; actual.Phases != expected.Phases || math.Abs(actual.KW-expected.KW) > 0.1 {
				t.Errorf("%s: load is %+v with generation, expected %+v", connections, actual, expected)
			}
		}
	}
}

func TestOpenDSSVoltageLimit(t *testing.T) {
	for text, expected := range map[string]float64{
		"Set NormVminpu=0.96 EmergVminpu=0.95":     0.96,
		"Set NormVminpu=0.96\nSet NormVminpu=0.93": 0.93,
		"Set NormVminpu=1.02 EmergVminpu=0.94":     0.94,
		"New Load.x bus1=b vminnorm=0.97":          0.97,
		"New Load.x bus1=b vminpu=0.97":            grid.DefaultMinVoltagePU,
	} {
		if model, _ := importScript(t, twoBusCircuit+text); model.MinVoltagePU != expected {
			t.Errorf("%q: min_voltage_pu is %g, expected %g", text, model.MinVoltagePU, expected)
		}
	}
}
