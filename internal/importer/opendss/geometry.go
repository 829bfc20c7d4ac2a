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
	e := earth{c.earthModel, 100, c.frequencyHz}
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
	// neutral is the concentric neutral of a cable as one conductor, or nil. Its radius is that of its strands' circle.
	neutral               *wire
	strandCount           float64
	insulationCapacitance float64
}

func (c *circuit) readWire(reference value, class string) wire {
	values, _ := reference.findReference(class)
	numbers := map[string]float64{"k": 2, "epsr": 2.3}
	for _, v := range values {
		switch v.Name {
		case "runits", "gmrunits", "radunits":
			numbers[v.Name] = v.parseUnitMetres()
		case "diam":
			numbers["radius"] = v.parseNumber() / 2
		case "like", "ratings":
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
		radius:       cmp.Or(numbers["radius"]*unit, numbers["gmrac"]*gmrUnit/roundGMRRatio),
	}
	normalA, emergencyA := max(0, numbers["normamps"]), max(0, numbers["emergamps"])
	w.ampacity = ampacity{cmp.Or(normalA, emergencyA/emergencyRatio), cmp.Or(emergencyA, normalA*emergencyRatio)}
	if class == "cndata" {
		count, radius := numbers["k"], (numbers["diacable"]-numbers["diastrand"])*unit/2
		strandGMR := cmp.Or(numbers["gmrstrand"]*gmrUnit, numbers["diastrand"]*unit*roundGMRRatio/2)
		w.neutral = &wire{
			acResistance: numbers["rstrand"] / resistanceUnit / count, radius: radius, strandCount: count,
			gmr: radius * math.Pow(strandGMR*count/radius, 1/count),
		}
		w.insulationCapacitance = 2 * math.Pi * permittivity * numbers["epsr"] /
			math.Log(numbers["diains"]/(numbers["diains"]-2*numbers["inslayer"]))
	}
	return w
}

// readGeometry returns the conductors of a LineGeometry, for one metre.
func (c *circuit) readGeometry(reference value, e earth) conductors {
	values, _ := reference.findReference("linegeometry")
	k, stated := c.newConductors(), ampacity{}
	wires, positions := make([]wire, 3), make([][3]float64, 3) // x, height and their unit
	active, phaseCount, unitMetres, isReduced := 0, 3, 0.3048, false
	for _, v := range values {
		switch v.Name {
		case "nconds":
			count := v.parseCount(maxConductorCount)
			wires, positions, active = make([]wire, count), make([][3]float64, count), 0
		case "nphases":
			phaseCount = v.parseCount(maxConductorCount)
		case "cond":
			active = v.parseCount(len(wires)) - 1
			positions[active][2] = cmp.Or(positions[active][2], unitMetres)
		case "wire":
			wires[active] = c.readWire(v, "wiredata")
		case "cncable":
			wires[active] = c.readWire(v, "cndata")
		case "units":
			unitMetres = cmp.Or(v.parseUnitMetres(), 1)
			positions[active][2] = unitMetres
		case "reduce":
			isReduced = v.parseBool()
		default:
			v.assignNumber(map[string]*float64{
				"x": &positions[active][0], "h": &positions[active][1],
				"normamps": &stated.ratingA, "emergamps": &stated.emergencyA,
			})
			v.refuseAny("spacing", "wires", "cncables", "tscable", "tscables")
		}
	}
	for index, position := range positions {
		unit := cmp.Or(position[2], unitMetres)
		wires[index].x, wires[index].height = position[0]*unit, position[1]*unit
	}
	kept := listIndexes(len(wires))
	if isReduced {
		kept = kept[:min(phaseCount, len(wires))]
	}
	k.setImpedance(e.computeImpedance(wires).reduceTo(kept))
	k.capacitanceNF = computeCapacitance(wires).selectIndexes(kept).scaleBy(1e9)
	// OpenDSS takes the first wire's ratings, which would overload a thinner wire on another phase.
	for _, w := range wires[:min(phaseCount, len(wires))] {
		if w.ratingA > 0 && (k.ratingA == 0 || w.ratingA < k.ratingA) {
			k.ampacity = w.ampacity
		}
	}
	k.unitMetres, k.ratingA = 1, cmp.Or(max(0, stated.ratingA), k.ratingA)
	if stated.emergencyA > 0 {
		k.setEmergencyRating(stated.emergencyA)
	}
	if total := k.resistance[0][0] + k.capacitanceNF[0][0]; len(values) > 0 &&
		(cmplx.IsNaN(total) || cmplx.IsInf(total)) {
		reference.reportProblem(
			"%.80q needs a wire with a resistance and a size, and a position, for each conductor",
			reference.Value,
		)
	}
	return k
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

func (e earth) computeReturnImpedance(a, b *wire) complex128 {
	reactance := e.frequencyHz * permeability
	if e.model == earthCarson {
		return complex(reactance*math.Pi/4, reactance*math.Log(658.5*math.Sqrt(e.resistivity/e.frequencyHz)))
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
