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
	// switchLength is the length that switch=yes sets.
	switchLength = 0.001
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

type sequenceValues struct{ r1, x1, r0, x0, c1, c0 float64 }

// earthReturn is the part of an impedance that scales differently with the frequency.
type earthReturn struct{ earthR, earthX, resistivity float64 }

// conductors are the properties that a Line shares with a LineCode. Values are for one unit of length.
type conductors struct {
	count int
	sequenceValues
	// resistance, reactance and capacitanceNF are nil while the sequence values apply.
	resistance, reactance, capacitanceNF dense
	// unitMetres is 0 if the values are in the unit of the line's length.
	unitMetres, frequencyHz float64
	ampacity
	earthReturn
}

func (c *circuit) newConductors() conductors {
	return conductors{
		count:          3,
		sequenceValues: sequenceValues{r1: 0.058, x1: 0.1206, r0: 0.1784, x0: 0.4047, c1: 3.4, c0: 1.6},
		earthReturn:    earthReturn{earthR: 0.01805, earthX: 0.155081, resistivity: 100},
		frequencyHz:    c.frequencyHz,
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
	case "rg", "xg", "rho":
		v.assignNumber(map[string]*float64{"rg": &k.earthR, "xg": &k.earthX, "rho": &k.resistivity})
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
		}[v.Name] = number
		if isLine || v.Name != "c0" {
			k.resistance = nil
		}
		return true
	}
	return false
}

func (k *conductors) buildImpedance(frequencyHz float64) dense {
	ratio := frequencyHz / k.frequencyHz
	var earth complex128
	if ratio != 1 {
		depthLogarithm := computeDepthLogarithm(k.resistivity, k.frequencyHz)
		earth = complex(k.earthR*(ratio-1), -k.earthX*math.Log(ratio)/2/depthLogarithm)
	}
	return buildDense(k.count, func(row, column int) complex128 {
		return complex(real(k.resistance[row][column]+earth), (real(k.reactance[row][column])+imag(earth))*ratio)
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
	k, neutral := c.newConductors(), maxConductorCount // 0 is none, and any above the count is the last
	for _, v := range values {
		switch k.applyValue(v, false); v.Name {
		case "units":
			k.unitMetres = v.parseUnitMetres()
		case "neutral":
			if neutral = 0; v.parseNumber() != 0 {
				neutral = v.parseCount(k.count)
			}
		case "kron":
			if v.parseBool() && k.resistance != nil && k.count > 1 && neutral > 0 {
				neutral = min(neutral, k.count)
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
	var spacing *layout
	var spacingValue value
	var sequenceHz float64 // the frequency of the sequence values while a geometry replaces them, or 0
	// unitMetres converts the length for a line code or a geometry. Any other impedance resets it.
	length, unitMetres, statedUnitMetres, earth, isShared := 1.0, 0.0, 0.0, c.readEarth(object), false
	// sequenceCommand has set a sequence value from which OpenDSS has yet to derive the matrices, if it is not MaxInt.
	sequenceCommand, hasCapacitance := math.MaxInt, false
	deriveMatrices := func() {
		if k.resistance != nil && length > switchLength {
			c.addNote("warning: as in OpenDSS, a line's sequence values or switch=yes replace a later matrix",
				object.Name)
		}
		if k.resistance = nil; !hasCapacitance && unitMetres != 0 { // OpenDSS then takes it to be for 1,000 ft.
			k.c1, k.c0 = k.c1*unitMetres/(1000*footMetres), k.c0*unitMetres/(1000*footMetres)
		}
		sequenceCommand, hasCapacitance = math.MaxInt, true
	}
	for _, v := range c.listValues(object) {
		index, _ := slices.BinarySearch(c.script.MatrixBuilds, sequenceCommand)
		if index < len(c.script.MatrixBuilds) && c.script.MatrixBuilds[index] < v.Command {
			deriveMatrices()
		}
		previous := k
		if k.applyValue(v, true) {
			if unitMetres, k.unitMetres, isShared = 0, 0, false; k.resistance == nil {
				sequenceCommand = v.Command
				k.frequencyHz, sequenceHz = cmp.Or(sequenceHz, k.frequencyHz), 0
			}
			spacing = nil
			hasCapacitance = hasCapacitance || v.Name[0] == 'c' || v.Name[0] == 'b'
		} else if k.count != previous.count {
			sequenceCommand = math.MaxInt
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
			spacing, sequenceHz = nil, 0
			if k, isShared = c.readLineCode(v), true; k.resistance == nil {
				sequenceCommand = math.MaxInt
			} else {
				k.sequenceValues = previous.sequenceValues
			}
		case "geometry":
			k, isShared, sequenceCommand, spacing = c.readGeometry(v, earth), true, math.MaxInt, nil
			k.sequenceValues, k.earthReturn = previous.sequenceValues, previous.earthReturn
			sequenceHz = cmp.Or(sequenceHz, previous.frequencyHz)
		case "spacing":
			spacing, spacingValue, sequenceCommand = readSpacing(v), v, math.MaxInt
		case "wires", "cncables", "tscables":
			if spacing == nil {
				v.reportProblem("needs a spacing before it")
			} else {
				spacing.setWires(v)
				k.ampacity = spacing.getAmpacity()
			}
		case "switch":
			if l.isSwitch = v.parseBool(); l.isSwitch {
				k.r1, k.x1, k.r0, k.x0, k.c1, k.c0, k.resistance, k.unitMetres = 1, 1, 1, 1, 1.1, 1, nil, 0
				spacing = nil
				length, unitMetres, statedUnitMetres, isShared, sequenceCommand = switchLength, 0, 0, false, v.Command
			}
		}
	}
	if spacing != nil {
		rating := k.ampacity
		k = spacing.buildConductors(spacingValue, earth)
		k.ampacity = rating
	} else if sequenceCommand != math.MaxInt {
		deriveMatrices()
	}
	l.lengthMetres = length * cmp.Or(statedUnitMetres, k.unitMetres)
	if unitMetres != 0 && k.unitMetres != 0 {
		length *= unitMetres / k.unitMetres
	}
	k.fillMatrices(true)
	l.impedance = k.buildImpedance(c.frequencyHz).scaleBy(complex(length, 0))
	l.charging = k.capacitanceNF.scaleBy(complex(0, 2*math.Pi*c.frequencyHz*1e-9*length))
	l.ratingA = selectLowerRating(cmp.Or(k.ratingA, defaultRatingA), k.seasonalA)
	l.hasDefaultRating = k.ratingA == 0 && l.ratingA == defaultRatingA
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
		case "basefreq":
			v.requireBaseFrequency()
		case "lmh":
			x = v.parseNumber() * 2 * math.Pi * c.frequencyHz / 1000
		default:
			v.assignNumber(map[string]*float64{"r": &r, "x": &x})
			rating.applyRating(v)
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
