package opendss

import (
	"math"
	"slices"

	"fenmark.example/fenmark/internal/importer/dss"
)

// shunt is a load, a generator, a capacitor or a reactor. It is the same between each of its pairs of nodes.
type shunt struct {
	*dss.Object
	bus   *bus
	pairs [][2]int
	// power is the total that it draws, and admittance that of one pair.
	power, admittance complex128
	customers         int
	// steps holds whether each step of a capacitor is closed.
	steps       []bool
	stepSiemens float64
	// setpointVolts is the voltage of a pair that a generator holds with minKVAR to maxKVAR, or 0.
	setpointVolts, minKVAR, maxKVAR float64
}

// connection holds the properties that all shunts have.
type connection struct {
	busText    string
	phaseCount int
	kv         float64
	isDelta    bool
}

func newConnection() connection { return connection{phaseCount: 3, kv: 12.47} }

func (k *connection) applyValue(v value) {
	switch v.Name {
	case "bus1":
		k.busText = v.Value
	case "phases":
		k.phaseCount = v.parseCount(3)
	case "kv":
		k.kv = v.parsePositive()
	case "conn":
		k.isDelta = v.parseIsDelta()
	}
}

// getRatedVolts returns the rated voltage between a pair of nodes.
func (k connection) getRatedVolts() float64 {
	if k.isDelta || k.phaseCount == 1 {
		return 1000 * k.kv
	}
	return convertToNeutralVolts(k.kv)
}

func (c *circuit) addShunt(object *dss.Object, k connection) *shunt {
	t := c.parseTerminal(object, k.busText, k.phaseCount, k.phaseCount+1)
	if !k.isDelta && (object.Class == "capacitor" || object.Class == "reactor") {
		t.nodes[k.phaseCount] = 0 // Their neutral is on bus2, so bus1 cannot name it.
	}
	s := &shunt{Object: object, bus: t.bus}
	for unit := range k.phaseCount {
		second := k.phaseCount
		if k.isDelta {
			second = (unit + 1) % 3
		}
		s.pairs = append(s.pairs, [2]int{t.nodes[unit], t.nodes[second]})
	}
	if !c.isOutOfService(object, k.phaseCount) {
		c.shunts, t.bus.shunts, c.shuntByObject[object] = append(c.shunts, s), append(t.bus.shunts, s), s
	}
	return s
}

// splitPower returns what the limits count as load, and the generation, which drops off in an outage.
func (s *shunt) splitPower() (load, generation complex128) {
	if real(s.power) > 0 || real(s.power) == 0 && s.Class == "load" {
		return s.power, 0
	}
	return complex(0, max(imag(s.power), 0)), complex(-real(s.power), max(-imag(s.power), 0))
}

// computeKVAR returns the reactive power at a power factor. A negative one gives it the sign opposite to kw.
func computeKVAR(kw, powerFactor float64) float64 {
	if powerFactor == 0 {
		return 0
	}
	return kw * math.Sqrt(1-powerFactor*powerFactor) / powerFactor
}

func computePowerFactor(kw, kvar float64) float64 {
	if kvar == 0 {
		return 1
	}
	return math.Copysign(kw/math.Hypot(kw, kvar), kw*kvar)
}

// noteVoltageDependence notes a `model` or a `balanced` that makes the power of an element depend on its voltage.
func (c *circuit) noteVoltageDependence(object *dss.Object, model float64) {
	if model != 1 || c.getFlag(object, "balanced", false) {
		c.addNote("assumed: loads of any model draw their nominal power at every voltage, "+
			"so currents, voltages and taps can differ from OpenDSS's", object.Name)
	}
}

func (c *circuit) readCapacitor(object *dss.Object) {
	k, stepKVAR, steps := newConnection(), 1200.0, []bool{true}
	for _, v := range c.listValues(object) {
		switch k.applyValue(v); v.Name {
		case "kvar":
			for index, element := range v.splitArray() {
				if index == 0 {
					stepKVAR = element.parseNumber()
				} else if index >= len(steps) || element.parseNumber() != stepKVAR {
					c.addNote("assumed: as in OpenDSS, a capacitor has numsteps steps of its first kvar", object.Name)
					break
				}
			}
		case "numsteps":
			count := v.parseCount(maxConductorCount)
			if len(steps) == 1 {
				stepKVAR /= float64(count)
			}
			steps = slices.Repeat([]bool{true}, count)
		case "states":
			for index, element := range v.splitArray() {
				if index < len(steps) {
					steps[index] = element.parseNumber() != 0
				}
			}
		case "basefreq":
			v.requireBaseFrequency()
		case "bus2":
			if !isGround(v.Value) {
				v.reportProblem("is %.80q, but series and ungrounded wye capacitors are not supported", v.Value)
			}
		}
	}
	s := c.addShunt(object, k)
	s.steps, s.stepSiemens = steps, 1000*stepKVAR/float64(k.phaseCount)/math.Pow(k.getRatedVolts(), 2)
	s.sumSteps()
}

// sumSteps sets the admittance of a capacitor to that of its closed steps.
func (s *shunt) sumSteps() {
	s.admittance = 0
	for _, isClosed := range s.steps {
		if isClosed {
			s.admittance += complex(0, s.stepSiemens)
		}
	}
}

func (c *circuit) readGenerator(object *dss.Object) {
	k, isFixed, dispatchLevel := newConnection(), false, math.Inf(1)
	kw, kvar, powerFactor, model, setpointPU, minKVAR, maxKVAR := 1000.0, 60.0, 0.88, 1.0, 1.0, -120.0, 120.0
	threshold := 0.0
	for _, v := range c.listValues(object) {
		switch k.applyValue(v); v.Name {
		case "kw", "pf":
			if !v.assignNumber(map[string]*float64{"kw": &kw}) {
				powerFactor = v.parsePowerFactor()
			}
			if powerFactor != 0 {
				kvar = computeKVAR(kw, powerFactor)
			}
			minKVAR, maxKVAR = -2*math.Abs(kvar), 2*math.Abs(kvar)
		case "kvar", dss.PeakProperty:
			if !v.assignNumber(map[string]*float64{"kvar": &kvar}) {
				kw, kvar = real(v.parseComplex()), imag(v.parseComplex())
			}
			powerFactor, minKVAR, maxKVAR = computePowerFactor(kw, kvar), -2*math.Abs(kvar), 2*math.Abs(kvar)
		case "status":
			isFixed = v.parseKeyword("variable", "fixed") == 1
		case "dispmode":
			levels := [...]float64{math.Inf(1), c.loadFactor, c.priceSignal}
			dispatchLevel = levels[v.parseKeyword("default", "loadlevel", "price")]
		default:
			v.assignNumber(map[string]*float64{
				"model": &model, "vpu": &setpointPU, "minkvar": &minKVAR, "maxkvar": &maxKVAR, "dispvalue": &threshold,
			})
		}
	}
	s := c.addShunt(object, k)
	if threshold > 0 && dispatchLevel < threshold && !c.getFlag(object, "forceon", false) {
		return
	}
	if s.power = -complex(kw, kvar); !isFixed {
		s.power *= complex(c.generationFactor, 0)
	}
	if model != 3 {
		c.noteVoltageDependence(object, model)
		return
	}
	s.setpointVolts, s.minKVAR, s.maxKVAR = setpointPU*k.getRatedVolts(), minKVAR, maxKVAR
	c.addNote("assumed: generators with voltage control keep the reactive power of the normal state", object.Name)
}

// isNeutralGrounding reports an impedance from a neutral's node to ground.
func (s *shunt) isNeutralGrounding() bool {
	return s.power == 0 && !slices.ContainsFunc(s.pairs, func(p [2]int) bool { return isPhase(p[0]) || isPhase(p[1]) })
}
