package opendss

import (
	"cmp"
	"math"
	"math/cmplx"
	"slices"
	"strings"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/importer/dss"
)

const (
	// minImpedanceOhm is added to each conductor, so that an ideal switch has an admittance.
	minImpedanceOhm = 1e-7
)

// line is a Line or a series Reactor.
type line struct {
	impedance, charging dense
	ratingA             float64
	// hasDefaultRating is set if neither the line nor its conductors give a rating.
	hasDefaultRating bool
	lengthMetres     float64 // 0 if unknown
	isSwitch         bool
	// devices holds, by terminal, the device that operates it, and whether it is open. The id is empty if there is none.
	devices [2]grid.SwitchRecord
}

// conductors are the properties that a Line shares with a LineCode. Values are for one unit of length.
type conductors struct {
	count                  int
	r1, x1, r0, x0, c1, c0 float64
	// resistance, reactance and capacitanceNF are nil while the sequence values apply.
	resistance, reactance, capacitanceNF dense
	// unitMetres is 0 if the values are in the unit of the line's length.
	unitMetres, frequencyHz float64
	ampacity
}

func (c *circuit) newConductors() conductors {
	return conductors{
		count:       3,
		r1:          0.058,
		x1:          0.1206,
		r0:          0.1784,
		x0:          0.4047,
		c1:          3.4,
		c0:          1.6,
		frequencyHz: c.frequencyHz,
	}
}

// fillMatrices derives the matrices from the sequence values, if those apply.
func (k *conductors) fillMatrices(isLine bool) {
	if k.resistance != nil {
		return
	}
	buildMatrix := func(positive, zero float64) dense {
		if k.count == 1 && isLine { // A one-phase line has no zero sequence.
			zero = positive
		}
		return newSequenceMatrix(k.count, complex(positive, 0), complex(zero, 0))
	}
	k.resistance, k.reactance, k.capacitanceNF = buildMatrix(
		k.r1,
		k.r0,
	), buildMatrix(
		k.x1,
		k.x0,
	), buildMatrix(
		k.c1,
		k.c0,
	)
}

// applyValue reports whether v replaces an impedance or a capacitance.
func (k *conductors) applyValue(v value, isLine bool) bool {
	switch k.applyRating(v); v.Name {
	case "phases", "nphases":
		if count := v.parseCount(maxConductorCount); count != k.count {
			if k.resistance != nil && isLine {
				v.reportProblem("is %d, but its impedance matrix has %d", count, k.count)
			}
			k.count, k.resistance = count, nil
		}
	case "basefreq":
		k.frequencyHz = v.parsePositive()
	case "rmatrix", "xmatrix", "cmatrix":
		k.fillMatrices(isLine)
		*map[byte]*dense{'r': &k.resistance, 'x': &k.reactance, 'c': &k.capacitanceNF}[v.Name[0]] = v.parseMatrix(
			k.count,
		)
		return true
	case "r1", "x1", "r0", "x0", "c1", "c0", "b1", "b0":
		number := v.parseNumber()
		if v.Name[0] == 'b' {
			number *= 1000 / (2 * math.Pi * k.frequencyHz)
		}
		*map[string]*float64{
			"r1": &k.r1, "x1": &k.x1, "r0": &k.r0, "x0": &k.x0, "c1": &k.c1, "c0": &k.c0, "b1": &k.c1, "b0": &k.c0,
		}[v.Name], k.resistance = number, nil
		return true
	}
	return false
}

func (k *conductors) buildImpedance(frequencyHz float64) dense {
	return buildDense(k.count, func(row, column int) complex128 {
		return complex(real(k.resistance[row][column]), real(k.reactance[row][column])*frequencyHz/k.frequencyHz)
	})
}

// setImpedance is the inverse of buildImpedance, at the conductors' own frequency.
func (k *conductors) setImpedance(impedance dense) {
	k.count, k.resistance, k.reactance = len(impedance), impedance, impedance.scaleBy(-1i)
}

func (c *circuit) readLineCode(reference value) conductors {
	values, key := reference.findReference("linecode")
	if cached := c.lineCodes[key]; cached != nil {
		return *cached
	}
	k, neutral := c.newConductors(), 0
	for _, v := range values {
		switch k.applyValue(v, false); v.Name {
		case "units":
			k.unitMetres = v.parseUnitMetres()
		case "neutral":
			neutral = v.parseCount(k.count)
		case "kron":
			if v.parseBool() && k.resistance != nil && k.count > 1 {
				if neutral == 0 || neutral > k.count {
					neutral = k.count
				}
				kept := slices.Delete(listIndexes(k.count), neutral-1, neutral)
				k.setImpedance(k.buildImpedance(k.frequencyHz).reduceTo(kept))
				k.capacitanceNF, neutral = k.capacitanceNF.selectIndexes(kept), 0
			}
		}
	}
	c.lineCodes[key] = &k
	return k
}

func (c *circuit) readLine(object *dss.Object) {
	k, l := c.newConductors(), &line{}
	var busTexts [2]string
	// unitMetres converts the length for a line code or a geometry. Any other impedance resets it.
	length, unitMetres, statedUnitMetres, earth, isShared := 1.0, 0.0, 0.0, c.readEarth(object), false
	for _, v := range c.listValues(object) {
		if k.applyValue(v, true) {
			unitMetres, k.unitMetres, isShared = 0, 0, false
		}
		switch v.Name {
		case "bus1", "bus2":
			busTexts[v.Name[3]-'1'] = v.Value
		case "length":
			length = v.parseNumber()
		case "units":
			if unitMetres, statedUnitMetres = v.parseUnitMetres(), v.parseUnitMetres(); !isShared && k.unitMetres == 0 {
				k.unitMetres = unitMetres
			}
		case "linecode":
			k, isShared = c.readLineCode(v), true
		case "geometry":
			k, isShared = c.readGeometry(v, earth), true
		case "switch":
			if l.isSwitch = v.parseBool(); l.isSwitch {
				k.r1, k.x1, k.r0, k.x0, k.c1, k.c0, k.resistance, k.unitMetres = 1, 1, 1, 1, 1.1, 1, nil, 0
				length, unitMetres, statedUnitMetres, isShared = 0.001, 0, 0, false
			}
		default:
			v.refuseAny("spacing", "wires", "cncables", "tscables")
		}
	}
	l.lengthMetres = length * cmp.Or(statedUnitMetres, k.unitMetres)
	if unitMetres != 0 && k.unitMetres != 0 {
		length *= unitMetres / k.unitMetres
	}
	k.fillMatrices(true)
	l.impedance = k.buildImpedance(c.frequencyHz).scaleBy(complex(length, 0))
	l.charging = k.capacitanceNF.scaleBy(complex(0, 2*math.Pi*c.frequencyHz*1e-9*length))
	l.ratingA, l.hasDefaultRating = cmp.Or(k.ratingA, defaultRatingA), k.ratingA == 0
	c.addLine(object, l, busTexts)
}

func (c *circuit) addLine(object *dss.Object, l *line, busTexts [2]string) {
	b, count := &branch{Object: object, line: l}, len(l.impedance)
	for _, text := range busTexts {
		b.terminals = append(b.terminals, c.parseTerminal(object, text, count, count))
	}
	c.addBranch(b, count)
	for index, isOpen := range c.listOpenTerminals(object, count)[:len(l.devices)] {
		l.devices[index].NormallyOpen = isOpen
	}
}

func invertImpedance(impedance dense) dense {
	padded := impedance.scaleBy(1)
	for index := range padded {
		padded[index][index] += minImpedanceOhm
	}
	return padded.invert()
}

func (l *line) buildAdmittance() dense {
	series, count := invertImpedance(l.impedance), len(l.impedance)
	return buildDense(2*count, func(row, column int) complex128 {
		if row/count != column/count {
			return -series[row%count][column%count]
		}
		return series[row%count][column%count] + l.charging[row%count][column%count]/2
	})
}

func (c *circuit) readReactor(object *dss.Object) {
	connection, l := newConnection(), &line{}
	var rating ampacity
	kvar, r, x, secondBus := 100.0, 0.0, math.NaN(), ""
	for _, v := range c.listValues(object) {
		switch connection.applyValue(v); v.Name {
		case "bus2":
			secondBus = v.Value
		case "kvar":
			kvar, x = v.parsePositive(), math.NaN()
		case "z":
			z := v.parseComplex()
			r, x = real(z), imag(z)
		case "lmh":
			x = v.parseNumber() * 2 * math.Pi * c.frequencyHz / 1000
		default:
			v.assignNumber(map[string]*float64{"r": &r, "x": &x})
			rating.applyRating(v)
			v.refuseAny("rmatrix", "xmatrix", "parallel", "rp", "z1", "z2", "z0")
		}
	}
	if math.IsNaN(x) {
		x = math.Pow(connection.getRatedVolts(), 2) * float64(connection.phaseCount) / (1000 * kvar)
	}
	if z := complex(r, x); !isGround(secondBus) {
		l.impedance, l.charging = newSequenceMatrix(connection.phaseCount, z, z), newDense(connection.phaseCount)
		l.ratingA = cmp.Or(rating.ratingA, rating.emergencyA)
		c.addLine(object, l, [2]string{connection.busText, secondBus})
	} else {
		c.addShunt(object, connection).admittance = 1 / complex(max(cmplx.Abs(z), minImpedanceOhm), 0) *
			cmplx.Rect(1, -cmplx.Phase(z))
	}
}

// isGround reports whether a `bus2` is absent, or lists only node 0.
func isGround(busText string) bool {
	_, nodes, hasNodes := strings.Cut(busText, ".")
	return busText == "" || hasNodes && strings.Trim(nodes, ".0") == ""
}
