package opendss

import (
	"cmp"
	"math"
	"math/cmplx"

	"fenmark.example/fenmark/internal/importer/dss"
)

const (
	permeability = 4e-7 * math.Pi
	permittivity = 8.854e-12
	// roundGMRRatio is the geometric mean radius of a solid round conductor over its radius.
	roundGMRRatio = 0.7788
	// acResistanceRatio estimates one of the AC and DC resistances from the other.
	acResistanceRatio = 1.02
	// emergencyRatio is a wire's emergamps over its normamps, if it gives only one.
	emergencyRatio = 1.5
)

type earthModel uint8

const (
	earthDeri earthModel = iota
	earthCarson
)

// parseEarthModel returns a third value for Carson's full series. That takes Deri's form, with no skin effect.
func (v value) parseEarthModel() earthModel {
	return earthModel(v.parseKeyword("deri", "carson", "fullcarson"))
}

// earth is the return path of one line.
type earth struct {
	model                    earthModel
	resistivity, frequencyHz float64
}

func (c *circuit) readEarth(object *dss.Object) earth {
	e := earth{earthDeri, 100, c.frequencyHz}
	for _, v := range c.earthModels {
		if v.Command < object.Command {
			e.model = v.parseEarthModel()
		}
	}
	for _, p := range object.Properties {
		if v := (value{p, object, c}); p.Name == "earthmodel" {
			e.model = v.parseEarthModel()
		} else if p.Name == "rho" {
			e.resistivity = v.parsePositive()
		}
	}
	return e
}

// wire is one conductor of a geometry, in metres and ohms per metre.
type wire struct {
	x, height                               float64
	acResistance, dcResistance, gmr, radius float64
	ampacity
	// neutral is the concentric neutral or tape shield as one conductor, or nil.
	// Its radius is that of its strands' circle.
	neutral               *wire
	strandCount           float64
	insulationCapacitance float64
}

func (c *circuit) readWire(reference value, class string) wire {
	values, _ := reference.findReference(class)
	numbers := map[string]float64{"k": 2, "epsr": 2.3, "tapelap": 20}
	for _, v := range values {
		switch v.Name {
		case "runits", "gmrunits", "radunits":
			numbers[v.Name] = v.parseUnitMetres()
		case "diam":
			numbers["radius"] = v.parseNumber() / 2
		case "ratings":
			numbers[v.Name] = v.parseSeasonalRating()
		case "like", "seasons":
		default:
			numbers[v.Name] = v.parseNumber()
		}
	}
	resistanceUnit := cmp.Or(numbers["runits"], 1)
	gmrUnit, unit := cmp.Or(
		numbers["gmrunits"],
		numbers["radunits"],
		1,
	), cmp.Or(
		numbers["radunits"],
		numbers["gmrunits"],
		1,
	)
	w := wire{
		acResistance: cmp.Or(numbers["rac"], numbers["rdc"]*acResistanceRatio) / resistanceUnit,
		dcResistance: cmp.Or(numbers["rdc"], numbers["rac"]/acResistanceRatio) / resistanceUnit,
		gmr:          cmp.Or(numbers["gmrac"]*gmrUnit, numbers["radius"]*unit*roundGMRRatio),
		radius:       cmp.Or(numbers["capradius"]*unit, numbers["radius"]*unit, numbers["gmrac"]*gmrUnit/roundGMRRatio),
	}
	normalA, emergencyA := max(0, numbers["normamps"]), max(0, numbers["emergamps"])
	w.ampacity = ampacity{
		cmp.Or(normalA, emergencyA/emergencyRatio), cmp.Or(emergencyA, normalA*emergencyRatio), numbers["ratings"],
	}
	switch class {
	case "cndata":
		count, radius := numbers["k"], (numbers["diacable"]-numbers["diastrand"])*unit/2
		strandGMR := cmp.Or(numbers["gmrstrand"]*gmrUnit, numbers["diastrand"]*unit*roundGMRRatio/2)
		w.neutral = &wire{
			acResistance: numbers["rstrand"] / resistanceUnit / count, radius: radius, strandCount: count,
			gmr: radius * math.Pow(strandGMR*count/radius, 1/count),
		}
	case "tsdata":
		const copperOhmMetres = 2.3718e-8
		diameter, thickness := numbers["diashield"]*unit, numbers["tapelayer"]*unit
		area, radius := math.Pi*diameter*thickness*math.Sqrt(50/(100-numbers["tapelap"])), (diameter-thickness)/2
		w.neutral = &wire{acResistance: copperOhmMetres / area, gmr: radius, radius: radius, strandCount: 1}
	}
	if w.neutral != nil {
		w.insulationCapacitance = 2 * math.Pi * permittivity * numbers["epsr"] /
			math.Log(numbers["diains"]/(numbers["diains"]-2*numbers["inslayer"]))
	}
	return w
}

// computeImpedance returns the series impedances of wires, followed by those of their concentric neutrals.
func (e earth) computeImpedance(wires []wire) dense {
	all := wires[:len(wires):len(wires)]
	for _, w := range wires {
		if w.neutral != nil {
			neutral := *w.neutral
			neutral.x, neutral.height = w.x, w.height
			all = append(all, neutral)
		}
	}
	reactance := e.frequencyHz * permeability
	return buildDense(len(all), func(row, column int) complex128 {
		a, b := &all[min(row, column)], &all[max(row, column)]
		distance, resistance := math.Hypot(a.x-b.x, a.height-b.height), 0.0
		if row == column {
			distance, resistance = a.gmr, e.computeResistance(a)
		} else if a.strandCount == 0 && b.strandCount > 0 && distance == 0 {
			distance = b.radius
		}
		return complex(resistance, -reactance*math.Log(distance)) + e.computeReturnImpedance(a, b)
	})
}

// computeResistance includes the skin effect of a round conductor in Deri's model.
func (e earth) computeResistance(w *wire) float64 {
	if e.model != earthDeri || w.dcResistance == 0 {
		return w.acResistance
	}
	// The internal impedance over the DC resistance is (z/2) I0(z)/I1(z). Both series are in powers of z²/4.
	const termCount = 60
	quarterSquare := complex(0, e.frequencyHz*permeability/(2*w.dcResistance))
	var numerator, denominator complex128
	for order, term := 1.0, complex128(1); order <= termCount; order++ {
		numerator, denominator = numerator+term, denominator+term/complex(order, 0)
		term *= quarterSquare / complex(order*order, 0)
	}
	return w.dcResistance * real(numerator/denominator)
}

// computeDepthLogarithm returns the logarithm of the depth of Carson's equivalent return conductor, in metres.
func computeDepthLogarithm(resistivity, frequencyHz float64) float64 {
	return math.Log(658.5 * math.Sqrt(resistivity/frequencyHz))
}

func (e earth) computeReturnImpedance(a, b *wire) complex128 {
	reactance := e.frequencyHz * permeability
	if e.model == earthCarson {
		return complex(reactance*math.Pi/4, reactance*computeDepthLogarithm(e.resistivity, e.frequencyHz))
	}
	depth := 1 / cmplx.Sqrt(complex(0, 2*math.Pi*reactance/e.resistivity))
	vertical, horizontal := complex(math.Abs(a.height)+math.Abs(b.height), 0)+2*depth, complex(a.x-b.x, 0)
	return complex(0, reactance) * cmplx.Log(cmplx.Sqrt(vertical*vertical+horizontal*horizontal))
}

// computeCapacitance returns farads per metre: that of the insulation for cables, and else by the method of images.
func computeCapacitance(wires []wire) dense {
	if wires[0].neutral != nil {
		m := newDense(len(wires))
		for index, w := range wires {
			m[index][index] = complex(w.insulationCapacitance, 0)
		}
		return m
	}
	return buildDense(len(wires), func(row, column int) complex128 {
		a, b := &wires[row], &wires[column]
		distance := cmp.Or(math.Hypot(a.x-b.x, a.height-b.height), a.radius)
		return complex(math.Log(math.Hypot(a.x-b.x, a.height+b.height)/distance)/(2*math.Pi*permittivity), 0)
	}).invert()
}
