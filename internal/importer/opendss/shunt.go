package opendss

import (
	"cmp"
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
	isOff             bool
	customers         int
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
	return kw * math.Sqrt(max(0, 1-powerFactor*powerFactor)) / powerFactor
}

func computePowerFactor(kw, kvar float64) float64 {
	return math.Copysign(kw/cmp.Or(math.Hypot(kw, kvar), 1), kw*kvar)
}

// formByFactor names the property that each factor scales. Setting the factor sizes the load by that property again.
var formByFactor = map[string]string{"allocationfactor": "xfkva", "kwhdays": "kwh", "cfactor": "kwh"}

func (c *circuit) readLoad(object *dss.Object) {
	k, form, command, isFixed := newConnection(), "kw", 0, false
	var sizingShape *value // names a load shape in kW, if no later property has sized the load
	numbers := map[string]float64{
		"kw":               10,
		"pf":               0.88,
		"allocationfactor": 0.5,
		"kwhdays":          30,
		"cfactor":          4,
		"numcust":          1,
		"model":            1,
	}
	for _, v := range c.listValues(object) {
		if v.Command != command && form == "kvar" {
			numbers["pf"] = computePowerFactor(numbers["kw"], numbers["kvar"])
		}
		switch k.applyValue(v); v.Name {
		case "kw", "kvar", "kva", "xfkva", "kwh":
			if numbers[v.Name], form = v.parseNumber(), v.Name; form != "kvar" {
				sizingShape = nil
			}
		case "allocationfactor", "kwhdays", "cfactor":
			if numbers[v.Name] = v.parseNumber(); numbers[formByFactor[v.Name]] > 0 {
				form, sizingShape = formByFactor[v.Name], nil
			}
		case "pf", "numcust", "model": // A pf does not replace a kvar.
			numbers[v.Name] = v.parseNumber()
		case "yearly", "daily", "duty":
			if shape := c.script.FindObject("loadshape." + v.Value); shape != nil && c.getFlag(shape, "useactual", false) {
				sizingShape = &v
			}
		case "status":
			isFixed = v.parseKeyword("variable", "fixed", "exempt") > 0
		}
		command = v.Command
	}
	if sizingShape != nil {
		sizingShape.reportProblem("is %.80q, a load shape with useactual=yes, whose peak replaces the load's kw. "+
			"That is not supported; set kw after %s", sizingShape.Value, sizingShape.Name)
	}
	kw, powerFactor := numbers["kw"], numbers["pf"]
	switch form {
	case "kva":
		kw = numbers["kva"] * math.Abs(powerFactor)
	case "xfkva":
		kw = numbers["xfkva"] * numbers["allocationfactor"] * math.Abs(powerFactor)
	case "kwh":
		kw = numbers["kwh"] / (24 * numbers["kwhdays"]) * numbers["cfactor"]
	}
	c.keepVoltageLimits(c.listValues(object), "vminnorm", "vminemerg")
	s := c.addShunt(object, k)
	if s.power, s.customers = complex(kw, computeKVAR(kw, powerFactor)), int(numbers["numcust"]); form == "kvar" {
		s.power = complex(kw, numbers["kvar"])
	}
	if !isFixed {
		s.power *= complex(c.loadFactor, 0)
	}
	if numbers["model"] != 1 {
		c.addNote("assumed: loads of any model draw their nominal power at every voltage", object.Name)
	}
}

func (c *circuit) readCapacitor(object *dss.Object) {
	k, steps := newConnection(), []float64{1200}
	var states []value
	for _, v := range c.listValues(object) {
		switch k.applyValue(v); v.Name {
		case "kvar":
			steps = nil
			for _, element := range v.splitArray() {
				steps = append(steps, element.parseNumber())
			}
		case "numsteps":
			if count := v.parseCount(maxConductorCount); len(steps) == 1 {
				steps = slices.Repeat([]float64{steps[0] / float64(count)}, count)
			}
		case "states":
			states = v.splitArray()
		case "bus2":
			if !isGround(v.Value) {
				v.reportProblem("is %.80q, but series and ungrounded wye capacitors are not supported", v.Value)
			}
		default:
			v.refuseAny("cmatrix", "cuf", "xl", "harm")
		}
	}
	closedKVAR, totalKVAR := 0.0, 0.0
	for index, kvar := range steps {
		if totalKVAR += kvar; index >= len(states) || states[index].parseNumber() != 0 {
			closedKVAR += kvar
		}
	}
	s := c.addShunt(object, k)
	s.isOff = closedKVAR == 0
	s.admittance = complex(0, 1000*cmp.Or(closedKVAR, totalKVAR)/float64(k.phaseCount)/math.Pow(k.getRatedVolts(), 2))
}

func (c *circuit) readGenerator(object *dss.Object) {
	k := newConnection()
	kw, kvar, powerFactor, model, setpointPU, minKVAR, maxKVAR := 1000.0, 60.0, 0.88, 1.0, 1.0, -120.0, 120.0
	for _, v := range c.listValues(object) {
		k.applyValue(v)
		v.refuseAny("usermodel")
		if v.assignNumber(map[string]*float64{"kw": &kw, "pf": &powerFactor}) {
			kvar = computeKVAR(kw, powerFactor)
		} else if v.assignNumber(map[string]*float64{"kvar": &kvar}) {
			powerFactor = computePowerFactor(kw, kvar)
		} else {
			v.assignNumber(
				map[string]*float64{"model": &model, "vpu": &setpointPU, "minkvar": &minKVAR, "maxkvar": &maxKVAR},
			)
			continue
		}
		minKVAR, maxKVAR = -2*math.Abs(kvar), 2*math.Abs(kvar)
	}
	s := c.addShunt(object, k)
	if s.power = -complex(kw*c.generationFactor, kvar*c.generationFactor); model == 3 {
		s.setpointVolts, s.minKVAR, s.maxKVAR = setpointPU*k.getRatedVolts(), minKVAR, maxKVAR
		c.addNote("assumed: generators with voltage control keep the reactive power of the normal state", object.Name)
	}
}

// inverter holds the numbers of a PVSystem or a Storage, by property.
type inverter struct {
	connection
	numbers map[string]float64
	// hasFixedKVAR is set if `kvar` follows the last `pf`.
	hasFixedKVAR bool
}

// applyValue reads a property of the connection, or one that has a default in numbers.
func (i *inverter) applyValue(v value) {
	i.connection.applyValue(v)
	v.refuseAny("effcurve", "p-tcurve", "usermodel", "kvarmax", "kvarmaxabs")
	if _, isRead := i.numbers[v.Name]; isRead {
		i.numbers[v.Name] = v.parseNumber()
	}
	if v.Name == "kvar" || v.Name == "pf" {
		i.hasFixedKVAR = v.Name == "kvar"
	}
}

// computeOutput returns the power at kw, within kva. Reactive power has priority.
func (i *inverter) computeOutput(kw, kva float64) complex128 {
	kvar := i.numbers["kvar"]
	if !i.hasFixedKVAR {
		kvar = computeKVAR(kw, i.numbers["pf"])
	}
	kvar = min(max(kvar, -kva), kva)
	return complex(math.Copysign(min(math.Abs(kw), math.Sqrt(kva*kva-kvar*kvar)), kw), kvar)
}

func (c *circuit) readPVSystem(object *dss.Object) {
	n := map[string]float64{"irradiance": 1, "pmpp": 500, "%pmpp": 100, "kva": 500, "%cutout": 20, "pf": 1, "kvar": 0}
	i := inverter{connection: newConnection(), numbers: n}
	for _, v := range c.listValues(object) {
		i.applyValue(v)
	}
	kw := n["pmpp"] * min(n["irradiance"], n["%pmpp"]/100)
	if n["pmpp"]*n["irradiance"] < n["kva"]*n["%cutout"]/100 {
		kw = 0
	}
	c.addShunt(object, i.connection).power = -i.computeOutput(kw, n["kva"])
}

func (c *circuit) readStorage(object *dss.Object) {
	const idling, charging, discharging = 0, 1, 2
	n := map[string]float64{
		"kwrated": 25, "kva": 0, "kwhrated": 50, "%stored": 100, "%reserve": 20, "%discharge": 100, "%charge": 100,
		"%idlingkw": 1, "pf": 1, "kvar": 0,
	}
	i, state := inverter{connection: newConnection(), numbers: n}, idling
	for _, v := range c.listValues(object) {
		switch i.applyValue(v); v.Name {
		case "state":
			state = v.parseKeyword("idl", "charg", "discharg")
		case "kwhrated":
			n["%stored"] = 100
		case "kwhstored":
			n["%stored"] = 100 * v.parseNumber() / n["kwhrated"]
		case "kw":
			if percent := 100 * v.parseNumber() / n["kwrated"]; percent > 0 {
				state, n["%discharge"] = discharging, percent
			} else if state = idling; percent < 0 {
				state, n["%charge"] = charging, -percent
			}
		}
	}
	percent := -n["%idlingkw"]
	if state == discharging && n["%stored"] > n["%reserve"] {
		percent = n["%discharge"]
	} else if state == charging && n["%stored"] < 100 {
		percent = -n["%charge"]
	}
	c.addShunt(object, i.connection).power = -i.computeOutput(n["kwrated"]*percent/100, cmp.Or(n["kva"], n["kwrated"]))
}

// isNeutralGrounding reports an impedance from a neutral's node to ground.
func (s *shunt) isNeutralGrounding() bool {
	return s.power == 0 && !slices.ContainsFunc(s.pairs, func(p [2]int) bool { return isPhase(p[0]) || isPhase(p[1]) })
}
