package opendss

import (
	"math"

	"fenmark.example/fenmark/internal/importer/dss"
)

// inverter holds the properties of a PVSystem or a Storage.
type inverter struct {
	connection
	numbers map[string]float64
	// isSet holds the properties that the script has assigned, and flags its yes/no values.
	isSet, flags map[string]bool
	efficiency   curve
	// hasFixedKVAR is set if `kvar` follows the last `pf`.
	hasFixedKVAR bool
	isOff        bool
	// output is the power after the last edit, and warning says how that contradicts a setting, if it does.
	output  complex128
	warning string
}

// newInverter adds the common defaults to numbers.
func newInverter(kva, cutPercent float64, numbers map[string]float64) *inverter {
	for name, number := range map[string]float64{
		"kva": kva, "kvarmax": kva, "kvarmaxabs": kva, "%cutin": cutPercent, "%cutout": cutPercent,
		"pf": 1, "kvar": 0, "%pminnovars": 0, "%pminkvarmax": 0, "model": 1,
	} {
		numbers[name] = number
	}
	return &inverter{connection: newConnection(), numbers: numbers, isSet: map[string]bool{}, flags: map[string]bool{}}
}

// applyValue reads a common property, or one that has a default in numbers.
func (i *inverter) applyValue(v value) {
	n := i.numbers
	if _, isRead := n[v.Name]; isRead {
		n[v.Name], i.isSet[v.Name] = v.parseNumber(), true
	}
	switch i.connection.applyValue(v); v.Name {
	case "pf":
		if n["pf"], i.hasFixedKVAR = v.parsePowerFactor(), false; n["pf"] == 0 {
			v.reportProblem("is 0, which gives no kvar; set kvar")
		}
	case "kvar":
		i.hasFixedKVAR = true
	case "effcurve":
		i.efficiency = readCurve(v)
	case "wattpriority", "pfpriority", "varfollowinverter":
		i.flags[v.Name] = v.parseBool()
	case "kva", "kvarmax":
		if n["kva"] <= 0 {
			v.reportProblem("needs a kva above 0")
		}
		if !i.isSet["kvarmax"] {
			n["kvarmax"] = n["kva"]
		}
		if !i.isSet["kvarmaxabs"] {
			n["kvarmaxabs"] = n["kvarmax"]
		}
	}
}

// updateState turns the inverter off below %cutout of its kva, and on again at %cutin.
func (i *inverter) updateState(kw float64, convertThreshold func(kw float64) float64) {
	name := "%cutout"
	if i.isOff {
		name = "%cutin"
	}
	i.isOff = math.Abs(kw) < convertThreshold(i.numbers[name]*i.numbers["kva"]/100)
}

// limitKVAR returns the reactive power that the inverter is set to at kw, and that power within scale of its limits.
func (i *inverter) limitKVAR(kw, scale float64) (requested, limited float64) {
	if requested = i.numbers["kvar"]; !i.hasFixedKVAR {
		requested = computeKVAR(kw, i.numbers["pf"])
	}
	if i.isOff && i.flags["varfollowinverter"] {
		return 0, 0
	}
	return requested, min(max(requested, -scale*i.numbers["kvarmaxabs"]), scale*i.numbers["kvarmax"])
}

// computeOutput returns the power at kw, within the limits. ratedKW is the base of %pminnovars and %pminkvarmax.
// It sets i.warning if the power contradicts a setting.
func (i *inverter) computeOutput(kw, ratedKW float64) complex128 {
	n, scale, percent := i.numbers, 1.0, 100*math.Abs(kw)/ratedKW
	if percent < n["%pminnovars"] {
		scale = 0
	} else if percent < n["%pminkvarmax"] {
		scale = percent / n["%pminkvarmax"]
	}
	requested, kvar := i.limitKVAR(kw, scale)
	limited, priorityKW := kvar, kw
	switch {
	case !i.hasFixedKVAR && scale == 1 && kvar == requested && math.Abs(kvar) > min(n["kvarmax"], n["kvarmaxabs"]):
		kvar = math.Copysign(max(n["kvarmax"], n["kvarmaxabs"]), kvar)
	case i.hasFixedKVAR && i.isOff && !i.flags["varfollowinverter"] && n["%pminnovars"] <= 0 && n["%pminkvarmax"] > 0:
		kvar = imag(i.output)
	}
	if i.warning = ""; kvar != limited && i.hasFixedKVAR {
		i.warning = "an inverter with a %pminkvarmax keeps its earlier kvar once it is off"
	} else if kvar != limited {
		i.warning = "an inverter whose pf needs more kvar than the lower of kvarmax and kvarmaxabs runs at the higher"
	}
	if i.flags["pfpriority"] && scale == 1 && kvar != requested {
		if kw *= kvar / requested; i.hasFixedKVAR && math.Abs(kvar) != n["kvarmax"] {
			priorityKW = kw
		}
	}
	switch kva := n["kva"]; {
	case math.Hypot(kw, kvar) <= kva:
	case i.flags["pfpriority"]:
		return complex(priorityKW, requested) * complex(kva/math.Hypot(priorityKW, requested), 0)
	case i.flags["wattpriority"]:
		kw, kvar = fitWithin(kva, kw, kvar)
	default:
		kvar, kw = fitWithin(kva, kvar, kw)
	}
	return complex(kw, kvar)
}

// addInverter adds the shunt that gives i.output.
func (c *circuit) addInverter(object *dss.Object, i *inverter) {
	if i.warning != "" {
		c.addNote("warning: as in OpenDSS, "+i.warning, object.String())
	}
	c.addShunt(object, i.connection).power = -i.output
	c.noteVoltageDependence(object, i.numbers["model"])
}

// fitWithin limits two components to a magnitude of kva. The first has priority.
func fitWithin(kva, first, second float64) (float64, float64) {
	first = min(max(first, -kva), kva)
	return first, math.Copysign(min(math.Abs(second), math.Sqrt(kva*kva-first*first)), second)
}

func (c *circuit) readPVSystem(object *dss.Object) {
	n := map[string]float64{"irradiance": 1, "pmpp": 500, "%pmpp": 100, "temperature": 25}
	i, panelKW := newInverter(500, 20, n), 500.0
	var derating curve
	i.output = complex(panelKW, 0)
	for _, edit := range c.listEdits(object) {
		for _, v := range edit {
			if i.applyValue(v); v.Name == "p-tcurve" {
				derating = readCurve(v)
			}
		}
		panelKW = n["pmpp"] * n["irradiance"] * derating.interpolateAt(n["temperature"])
		i.updateState(panelKW, func(kw float64) float64 { return kw })
		kw := min(panelKW*i.efficiency.interpolateAt(panelKW/n["kva"]), n["pmpp"]*n["%pmpp"]/100)
		if i.isOff {
			kw = 0
		}
		i.output = i.computeOutput(kw, n["pmpp"])
	}
	if percent := 100 * panelKW / n["kva"]; percent >= n["%cutin"] && percent < n["%cutout"] {
		c.reportObject(object, "its power of %.3g%% of kva is above %%cutin and below %%cutout, so it is neither "+
			"on nor off; lower %%cutout", percent)
	}
	c.addInverter(object, i)
}

type storageState uint8

const (
	storageIdling storageState = iota
	storageCharging
	storageDischarging
)

type storage struct {
	*inverter
	state storageState
}

func (s *storage) applyValue(v value) {
	switch n := s.numbers; v.Name {
	case "state":
		s.state = storageState(v.parseKeyword("idl", "charg", "discharg"))
	case "kwrated":
		if kw := v.parsePositive(); !s.isSet["kva"] {
			n["kva"] = kw
		}
	case "kwhrated":
		if n["%stored"] = 100; !s.isSet["%reserve"] { // OpenDSS applies the default reserve only from here on.
			n["%reserve"] = 20
		}
	case "kwhstored":
		n["%stored"] = 100 * v.parseNumber() / n["kwhrated"]
	case "kw":
		if percent := 100 * v.parseNumber() / n["kwrated"]; percent > 0 {
			s.state, n["%discharge"] = storageDischarging, percent
		} else if s.state = storageIdling; percent < 0 {
			s.state, n["%charge"] = storageCharging, -percent
		}
	}
	s.inverter.applyValue(v)
}

// applyTriggers dispatches the storage at a load level or a price. A trigger of 0 is unset.
func (s *storage) applyTriggers(level float64) {
	n := s.numbers
	discharge, charge := n["dischargetrigger"], n["chargetrigger"]
	if s.state == storageCharging && charge != 0 && charge < level ||
		s.state == storageDischarging && discharge != 0 && discharge > level {
		s.state = storageIdling
	}
	switch {
	case s.state != storageIdling:
	case discharge != 0 && discharge < level && n["%stored"] > n["%reserve"]:
		s.state = storageDischarging
	case charge != 0 && charge > level:
		s.state = storageCharging
	}
}

// settleState returns the kW that the storage gives. It idles if its charge or its inverter allows nothing else.
func (s *storage) settleState() (kw float64) {
	n := s.numbers
	getEfficiency := func(kw float64) float64 { return s.efficiency.interpolateAt(kw / n["kva"]) }
	lossKW := n["kwrated"] * n["%idlingkw"] / 100
	lossKW /= getEfficiency(lossKW)
	switch {
	case s.state == storageDischarging && n["%stored"] > n["%reserve"]:
		kw = n["kwrated"] * n["%discharge"] / 100
	case s.state == storageCharging && n["%stored"] < 100:
		kw = -n["kwrated"] * n["%charge"] / 100
	default:
		s.state, kw = storageIdling, -lossKW
	}
	s.updateState(kw, func(thresholdKW float64) float64 {
		if s.state == storageDischarging {
			return thresholdKW * getEfficiency(thresholdKW)
		}
		return thresholdKW / getEfficiency(thresholdKW)
	})
	if s.isOff {
		s.state = storageIdling
		return -lossKW
	}
	return math.Copysign(min(math.Abs(kw), n["kwrated"]*n["%kwrated"]/100), kw)
}

func (c *circuit) readStorage(object *dss.Object) {
	n := map[string]float64{
		"kwrated": 25, "%kwrated": 100, "kwhrated": 50, "%stored": 100, "%reserve": 0, "%discharge": 100,
		"%charge": 100, "%idlingkw": 1, "dischargetrigger": 0, "chargetrigger": 0,
	}
	s := storage{inverter: newInverter(25, 0, n)}
	for _, edit := range c.listEdits(object) {
		for _, v := range edit {
			s.applyValue(v)
		}
		s.settleState()
	}
	mode, hasMode := findLastValue(c.listValues(object), "dispmode")
	isFollowing := false
	if hasMode {
		switch mode.parseKeyword("default", "external", "loadlevel", "price", "follow") {
		case 2:
			s.applyTriggers(c.loadFactor)
		case 3:
			s.applyTriggers(c.priceSignal)
		case 4:
			isFollowing = true
		}
	}
	kw := s.settleState()
	if s.state == storageIdling { // The idling loss has priority.
		_, kvar := s.limitKVAR(kw, 1)
		s.output = complex(fitWithin(n["kva"], kw, kvar))
		s.settleState()
		if _, nextKVAR := s.limitKVAR(kw, 1); nextKVAR != kvar {
			c.reportObject(object, "its idling loss is above %%cutin and below %%cutout, so it is neither on nor off, "+
				"and varfollowinverter=yes; lower %%cutout")
		}
	} else if s.output = s.computeOutput(kw, n["kwrated"]); isFollowing {
		mode.reportProblem("is follow, which is supported only for storage that is idling")
	}
	c.addInverter(object, s.inverter)
}
