package opendss

import (
	"math"

	"fenmark.example/fenmark/internal/importer/dss"
	"fenmark.example/fenmark/internal/phase"
)

func (c *circuit) readSource(object *dss.Object) {
	kv, pu, degrees, baseMVA, ratio1, ratio0 := 115.0, 1.0, 0.0, 100.0, 4.0, 3.0
	mva3, mva1, amps3, amps1, r1, x1, r0, x0 := 2000.0, 2100.0, 10041.0, 10543.0, 1.65, 6.6, 1.9, 5.7
	busText, form, hasZeroSequence := "sourcebus", "mvasc", false
	for _, v := range c.listValues(object) {
		switch {
		case v.Name == "bus1":
			busText = v.Value
		case v.Name == "basekv":
			kv = v.parsePositive()
		case v.Name == "phases" && v.parseNumber() != 3:
			v.reportProblem("is %.80q, expected 3", v.Value)
		case v.assignNumber(map[string]*float64{"mvasc3": &mva3, "mvasc1": &mva1}):
			form = "mvasc"
		case v.assignNumber(map[string]*float64{"isc3": &amps3, "isc1": &amps1}):
			form = "isc"
		case v.assignNumber(map[string]*float64{"r1": &r1, "x1": &x1, "r0": &r0, "x0": &x0}):
			form = "z1"
		case v.Name == "z0" || v.Name == "puz0":
			z := v.parseComplex()
			r0, x0, hasZeroSequence = real(z), imag(z), true
		case v.Name == "z1" || v.Name == "puz1":
			z := v.parseComplex()
			if r1, x1, form = real(z), imag(z), v.Name; !hasZeroSequence {
				r0, x0 = r1, x1
			}
		case !v.assignNumber(map[string]*float64{
			"pu": &pu, "angle": &degrees, "basemva": &baseMVA, "x1r1": &ratio1, "x0r0": &ratio0,
		}):
			v.refuseAny("bus2", "z2", "puz2", "sequence")
		}
	}
	z1, z0 := complex(r1, x1), complex(r0, x0)
	switch form {
	case "puz1":
		z1, z0 = z1*complex(kv*kv/baseMVA, 0), z0*complex(kv*kv/baseMVA, 0)
	case "isc":
		mva3, mva1 = math.Sqrt(3)*kv*amps3/1000, math.Sqrt(3)*kv*amps1/1000
		fallthrough
	case "mvasc":
		z1, z0 = convertShortCircuitPowers(kv*kv/mva3, 3*kv*kv/mva1, ratio1, ratio0)
	}
	b := &branch{Object: object, terminals: []terminal{c.parseTerminal(object, busText, 3, 3)}, sourceKV: kv}
	b.admittance, b.injected = invertImpedance(newSequenceMatrix(3, z1, z0)), make([]complex128, 3)
	for row := range 3 {
		for column := range 3 {
			b.injected[row] += b.admittance[row][column] *
				phase.NewPhasor(pu*convertToNeutralVolts(kv), degrees+phase.GetNominalDegrees(column))
		}
	}
	c.addBranch(b, 3)
}

// convertShortCircuitPowers returns the impedances with the given X/R ratios, |z1| = ohm3 and |2 z1 + z0| = ohm1.
func convertShortCircuitPowers(ohm3, ohm1, ratio1, ratio0 float64) (z1, z0 complex128) {
	r1 := ohm3 / math.Hypot(1, ratio1)
	a, b, c := 1+ratio0*ratio0, 4*r1*(1+ratio1*ratio0), 4*ohm3*ohm3-ohm1*ohm1
	r0 := max(0, (math.Sqrt(max(0, b*b-4*a*c))-b)/(2*a))
	return complex(r1, r1*ratio1), complex(r0, r0*ratio0)
}

func convertToNeutralVolts(kv float64) float64 { return 1000 * kv / math.Sqrt(3) }
