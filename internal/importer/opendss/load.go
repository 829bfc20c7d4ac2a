package opendss

import (
	"math"

	"fenmark.example/fenmark/internal/importer/dss"
)

// loadSize holds the forms in which a script sizes a load. form names the property of the one that applies.
type loadSize struct {
	form                                  string
	kw, kvar, kva, powerFactor            float64
	transformerKVA, allocation, kwh, days float64
	peakFactor                            float64
	// hasStatedFactor is set if `pf` follows the last `kvar`, and isFactorNew if the present line has one.
	hasStatedFactor, isFactorNew bool
}

func (l *loadSize) setKW(kw float64) { l.kw, l.kvar = kw, computeKVAR(kw, l.powerFactor) }

func (l *loadSize) applyValue(v value) {
	switch {
	case v.assignNumber(map[string]*float64{"kw": &l.kw, "kva": &l.kva}):
		l.form = v.Name
	case v.Name == "kvar":
		l.kvar, l.form, l.hasStatedFactor = v.parseNumber(), v.Name, false
	case v.Name == "pf": // It does not replace a kvar.
		l.powerFactor, l.hasStatedFactor, l.isFactorNew = v.parsePowerFactor(), true, true
	case v.Name == "like":
		l.hasStatedFactor = false
	case v.Name == dss.PeakProperty:
		if l.kw, l.kvar, l.form = real(v.parseComplex()), imag(v.parseComplex()), "kvar"; l.hasStatedFactor {
			l.form = "kw"
		}
	case v.assignNumber(map[string]*float64{"xfkva": &l.transformerKVA, "allocationfactor": &l.allocation}):
		if l.form = "xfkva"; l.transformerKVA > 0 {
			l.setKW(l.transformerKVA * l.allocation * math.Abs(l.powerFactor))
		}
	case v.assignNumber(map[string]*float64{"kwh": &l.kwh, "kwhdays": &l.days, "cfactor": &l.peakFactor}):
		if l.kwh == 0 && v.Name != "kwh" {
			v.circuit.addNote("assumed: cfactor and kwhdays leave a load without kwh as it is, "+
				"where OpenDSS sets it to 0 kW", v.object.Name)
			return
		}
		l.form = "kwh"
		l.setKW(l.kwh / (24 * l.days) * l.peakFactor)
	}
}

// deriveForms sets the other forms from the one that applies, at the end of a line.
func (l *loadSize) deriveForms() {
	switch {
	case l.form == "kvar":
		if l.kw != 0 || l.kvar != 0 {
			l.powerFactor = computePowerFactor(l.kw, l.kvar)
		}
	case l.form == "kva":
		l.setKW(l.kva * math.Abs(l.powerFactor))
	case l.form == "kw" || l.isFactorNew:
		l.setKW(l.kw)
	}
	l.isFactorNew = false
}

func (c *circuit) readLoad(object *dss.Object) {
	k, isFixed, customers, model := newConnection(), false, 1.0, 1.0
	size := loadSize{form: "kw", kw: 10, powerFactor: 0.88, allocation: 0.5, days: 30, peakFactor: 4}
	size.deriveForms()
	for _, edit := range c.listEdits(object) {
		for _, v := range edit {
			k.applyValue(v)
			switch size.applyValue(v); v.Name {
			case "status":
				isFixed = v.parseKeyword("variable", "fixed", "exempt") > 0
			case "growth":
				if c.year != 0 {
					v.reportProblem("is %.80q, but load growth is not supported; use loadmult", v.Value)
				}
			case "numcust", "model":
				v.assignNumber(map[string]*float64{"numcust": &customers, "model": &model})
			}
		}
		size.deriveForms()
	}
	if size.powerFactor == 0 && size.form != "kvar" && size.kw+size.kva != 0 {
		c.reportObject(object, "pf is 0, which gives no kvar; set kw and then kvar")
	}
	s, values := c.addShunt(object, k), c.listValues(object)
	if s.power, s.customers = complex(size.kw, size.kvar), int(customers); !isFixed {
		s.power *= complex(c.loadFactor, 0)
	}
	if v, isSet := findLastValue(values, "rneut"); isSet && v.parseNumber() >= 0 && !k.isDelta && s.pairs[0][1] != 0 {
		v.reportProblem("grounds node %d, which is not supported; use a Reactor", s.pairs[0][1])
	}
	c.keepVoltageLimits(values, "vminnorm", "vminemerg")
	c.noteVoltageDependence(object, model)
}
