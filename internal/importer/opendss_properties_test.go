package importer

import (
	"math"
	"testing"

	"fenmark.example/fenmark/internal/grid"
)

const twoBusCircuit = `New Circuit.c basekv=12.47 bus1=a
	New Line.l bus1=a bus2=b
	New LoadShape.metered npts=2 mult=(200 900) useactual=yes
	New LoadShape.copy like=metered
	New LoadShape.relative npts=2 mult=(0.2 1)
	`

func TestOpenDSSLoadFollowsTheOrderOfItsProperties(t *testing.T) {
	for properties, expected := range map[string][2]float64{
		"kw=100 kvar=75 pf=0.99":                          {100, 75},
		"kw=100 kvar=75\nEdit Load.x pf=0.99":             {100, 75},
		"pf=1 xfkva=500 kw=1 allocationfactor=0.8":        {400, 0},
		"pf=1 kw=100 allocationfactor=0.8":                {100, 0},
		"pf=1 kwh=7200 kw=1\nLoad.x.cfactor=3":            {30, 0},
		"pf=1 kwh=7200 kw=1 kwhdays=10":                   {120, 0},
		"pf=1 yearly=metered kw=100":                      {100, 0},
		"pf=1 kw=100 yearly=relative daily=default":       {100, 0},
		"pf=1 xfkva=500 allocationfactor=0.8 kw=100 pf=1": {100, 0},
	} {
		model, _ := importScript(t, twoBusCircuit+"New Load.x bus1=b "+properties)
		bus := model.Buses[model.BusByID["b"]]
		if math.Abs(bus.KW-expected[0]) > 0.01 || math.Abs(bus.KVAR-expected[1]) > 0.01 {
			t.Errorf("%q: kw and kvar are %g and %g, expected %g", properties, bus.KW, bus.KVAR, expected)
		}
	}
}

func TestOpenDSSRatingsDoNotExceedThoseOfTheScript(t *testing.T) {
	model, _ := importScript(t, `New Circuit.c basekv=115
		New Transformer.large buses=(sourcebus a) kvs=(115 12.47) kvas=(30000 30000) normhkva=40000
		New Transformer.small like=large buses=(sourcebus x) kvas=(10000 10000)
		New Transformer.derated buses=(sourcebus m) kvs=(115 12.47) normhkva=7000 kva=10000
		New WireData.w rac=0.3 runits=mi radius=0.36 radunits=in emergamps=150
		New LineGeometry.g nconds=1 nphases=1 cond=1 wire=w x=0 h=29 units=ft
		New Line.l bus1=a.1 bus2=b.1 geometry=g length=1 units=mi
		New Line.x x y
		New Line.m m n`)
	ratingsByBus := map[string]float64{}
	for _, source := range model.Sources {
		ratingsByBus[model.Buses[source.Bus].ID] = source.RatingKVA
	}
	var wire grid.Line
	for _, line := range model.Lines {
		if line.ID == "l" {
			wire = line
		}
	}
	requireValues(t, map[string][2]float64{
		"rating of large": {ratingsByBus["a"], 40000}, "rating of small": {ratingsByBus["x"], 10000},
		"rating of derated": {ratingsByBus["m"], 7000}, "rating of the wire": {wire.RatingA, 100},
	})
}
