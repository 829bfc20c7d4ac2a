package opendss

import (
	"math"
	"math/cmplx"

	"fenmark.example/fenmark/internal/importer/dss"
	"fenmark.example/fenmark/internal/phase"
)

// sourceImpedance holds the forms in which a script gives a source's impedance. form names the one that applies.
type sourceImpedance struct {
	form                                              string
	mva3, mva1, amps3, amps1, ratio1, ratio0, baseMVA float64
	r1, x1, r0, x0                                    float64
	// perUnit1 takes precedence over the ohms once it is set.
	perUnit1, perUnit0                complex128
	hasOhm0, hasPerUnit0, hasPerUnit1 bool
}

func (s *sourceImpedance) applyValue(v value) {
	switch {
	case v.assignNumber(map[string]*float64{"mvasc3": &s.mva3, "mvasc1": &s.mva1}):
		s.form = "mvasc"
	case v.assignNumber(map[string]*float64{"isc3": &s.amps3, "isc1": &s.amps1}):
		s.form = "isc"
	case v.assignNumber(map[string]*float64{"r1": &s.r1, "x1": &s.x1, "r0": &s.r0, "x0": &s.x0}):
		s.form = "z"
	case v.Name == "z0":
		z := v.parseComplex()
		s.r0, s.x0, s.hasOhm0, s.form = real(z), imag(z), true, "z"
	case v.Name == "z1":
		z := v.parseComplex()
		if s.r1, s.x1, s.form = real(z), imag(z), "z"; !s.hasOhm0 {
			s.r0, s.x0 = s.r1, s.x1
		}
	case v.Name == "puz0":
		s.perUnit0, s.hasPerUnit0, s.form = v.parseComplex(), true, "z"
	case v.Name == "puz1":
		if s.perUnit1, s.hasPerUnit1, s.form = v.parseComplex(), true, "z"; !s.hasPerUnit0 {
			s.perUnit0 = s.perUnit1
		}
	default:
		v.assignNumber(map[string]*float64{"basemva": &s.baseMVA, "x1r1": &s.ratio1, "x0r0": &s.ratio0})
	}
}

// deriveForms returns the impedances, and sets the other forms to them, so that a later edit can change a part of any.
func (s *sourceImpedance) deriveForms(kv float64) (z1, z0 complex128) {
	mvaPerAmp := math.Sqrt(3) * kv / 1000
	if s.form == "isc" {
		s.mva3, s.mva1 = mvaPerAmp*s.amps3, mvaPerAmp*s.amps1
	}
	if z1, z0 = complex(s.r1, s.x1), complex(s.r0, s.x0); s.form != "z" {
		z1, z0 = convertShortCircuitPowers(kv*kv/s.mva3, 3*kv*kv/s.mva1, s.ratio1, s.ratio0)
	} else {
		if baseOhm := complex(kv*kv/s.baseMVA, 0); s.hasPerUnit1 {
			z1, z0 = s.perUnit1*baseOhm, s.perUnit0*baseOhm
		}
		s.mva3, s.mva1 = kv*kv/cmplx.Abs(z1), 3*kv*kv/cmplx.Abs(2*z1+z0)
	}
	s.amps3, s.amps1 = s.mva3/mvaPerAmp, s.mva1/mvaPerAmp
	s.r1, s.x1, s.r0, s.x0 = real(z1), imag(z1), real(z0), imag(z0)
	return z1, z0
}

func (c *circuit) readSource(object *dss.Object) {
	kv, pu, degrees, busText := 115.0, 1.0, 0.0, "sourcebus"
	impedance := sourceImpedance{form: "mvasc", mva3: 2000, mva1: 2100, ratio1: 4, ratio0: 3, baseMVA: 100}
	z1, z0 := impedance.deriveForms(kv)
	for _, edit := range c.listEdits(object) {
		for _, v := range edit {
			switch impedance.applyValue(v); v.Name {
			case "bus1":
				busText = v.Value
			case "basekv":
				kv = v.parsePositive()
			case "frequency", "basefreq":
				v.requireBaseFrequency()
			case "phases":
				if v.parseNumber() != 3 {
					v.reportProblem("is %.80q, expected 3", v.Value)
				}
			case "pu", "angle":
				v.assignNumber(map[string]*float64{"pu": &pu, "angle": &degrees})
			}
		}
		z1, z0 = impedance.deriveForms(kv)
	}
	if real(z0) < 0 {
		c.addNote("warning: as in OpenDSS, a source whose mvasc1 exceeds 1.5 times its mvasc3 has a negative "+
			"zero-sequence impedance; it counts as 0 for a change of load", object.String())
	} else if z0 == 0 && impedance.form != "z" {
		c.addNote("assumed: a source whose mvasc1 is too high for its mvasc3 has no zero-sequence impedance",
			object.String())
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
// z0 is negative if ohm1 < 2 ohm3, and 0 if there is no solution.
func convertShortCircuitPowers(ohm3, ohm1, ratio1, ratio0 float64) (z1, z0 complex128) {
	r1 := ohm3 / math.Hypot(1, ratio1)
	a, b, c := 1+ratio0*ratio0, 4*r1*(1+ratio1*ratio0), 4*ohm3*ohm3-ohm1*ohm1
	var r0 float64
	if discriminant := b*b - 4*a*c; discriminant >= 0 {
		r0 = (math.Sqrt(discriminant) - b) / (2 * a)
	}
	return complex(r1, r1*ratio1), complex(r0, r0*ratio0)
}

func convertToNeutralVolts(kv float64) float64 { return 1000 * kv / math.Sqrt(3) }
