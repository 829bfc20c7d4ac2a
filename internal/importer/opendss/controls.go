package opendss

import (
	"cmp"
	"math"
	"math/cmplx"
	"slices"
	"strings"

	"fenmark.example/fenmark/internal/importer/dss"
)

// action is a change that a control wants after its delay.
type action struct {
	control *dss.Object
	delayS  float64
	apply   func()
}

// regulatorControl is a RegControl.
type regulatorControl struct {
	*dss.Object
	branch *branch
	// winding is measured and has the tap; unit is its measured phase.
	winding, unit int
	numbers       map[string]float64
	// remote is the measured bus, if that is not the winding's.
	remote *terminal
	// isReversible is set if it regulates the other side in reverse flow, and isNeutralInReverse if it then stops.
	isReversible, isNeutralInReverse bool
}

func (c *circuit) readRegulatorControl(object *dss.Object) {
	r := &regulatorControl{Object: object, numbers: map[string]float64{
		"vreg": 120, "band": 3, "ptratio": 60, "ctprim": 300, "r": 0, "x": 0, "delay": 15, "revvreg": 120, "revband": 3,
		"revr": 0, "revx": 0, "maxtapchange": 16, "vlimit": 0, "revthreshold": 100, "remoteptratio": 0,
	}}
	named := map[string]value{}
	for _, v := range c.listValues(object) {
		if _, isRead := r.numbers[v.Name]; isRead {
			r.numbers[v.Name] = v.parseNumber()
		}
		v.refuseAny("ldc_z", "rev_z")
		named[v.Name] = v
	}
	if r.branch = c.branchByObject[c.script.FindObject("transformer."+named["transformer"].Value)]; r.branch == nil {
		c.reportObject(object, "transformer is %.80q, which is not defined", named["transformer"].Value)
		return
	}
	t := r.branch.transformer
	if v, isSet := named["winding"]; isSet {
		r.winding = v.parseCount(len(t.windings)) - 1
	}
	if v, isSet := named["tapwinding"]; isSet && v.parseCount(len(t.windings))-1 != r.winding {
		v.reportProblem("differs from winding, which is not supported")
	}
	if v, isSet := named["ptphase"]; isSet {
		r.unit = v.parseCount(t.phaseCount) - 1
	}
	if v, isSet := named["bus"]; isSet {
		r.remote = new(c.parseTerminal(object, v.Value, t.phaseCount, t.phaseCount+1))
	}
	w := &t.windings[r.winding]
	if v, isSet := named["tapnum"]; isSet && v.Command >= t.tapCommand {
		w.tap, t.tapCommand = (w.minTap+w.maxTap)/2+v.parseNumber()*w.getTapStep(), v.Command
	}
	r.isReversible = c.getFlag(object, "reversible", false) && !c.getFlag(object, "cogen", false)
	r.isNeutralInReverse = c.getFlag(object, "revneutral", false)
	// A control that is off leaves the tap of an earlier Solve, unless a later command has set it.
	if isActive := c.isEnabled(object) && r.numbers["maxtapchange"] > 0; isActive && !c.areControlsOff {
		c.regulators, w.control = append(c.regulators, r), r
	} else if isActive && c.controlledSolve > t.tapCommand {
		c.regulators = append(c.regulators, r)
	}
}

func (w *winding) getTapStep() float64 { return (w.maxTap - w.minTap) / w.tapCount }

// getSetting returns a number of the forward or the reverse settings.
func (r *regulatorControl) getSetting(name string, isReverse bool) float64 {
	if isReverse {
		name = "rev" + name
	}
	return r.numbers[name]
}

// measureRegulator returns the voltage at the regulated winding, its output current, and the primary ohms
// whose drop the control subtracts. For a remote bus, those give the present drop to that bus.
func (c *circuit) measureRegulator(r *regulatorControl, isReverse bool) (volts, current, compensation complex128) {
	b := r.branch
	volts = c.getVolts(b.terminals[r.winding].bus, b.getCoilNodes(r.winding, r.unit))
	current = -c.computeCurrents(b, r.winding)[r.unit]
	if r.remote == nil || isReverse {
		return volts, current, complex(r.getSetting("r", isReverse), r.getSetting("x", isReverse)) *
			complex(r.numbers["ptratio"]/r.numbers["ctprim"], 0)
	}
	coil, ratio := b.transformer.getCoil(r.winding, r.unit), r.numbers["ptratio"]
	remoteVolts := c.getVolts(r.remote.bus, [2]int{r.remote.nodes[coil[0]], r.remote.nodes[coil[1]]})
	if remoteVolts == 0 || cmplx.Abs(current) < 1e-3 {
		return volts, current, 0
	}
	referred := cmplx.Rect(cmplx.Abs(remoteVolts)*ratio/cmp.Or(r.numbers["remoteptratio"], ratio), cmplx.Phase(volts))
	return volts, current, (volts - referred) / current
}

func (c *circuit) sampleRegulator(r *regulatorControl) []action {
	// stepFraction is the part of the needed change that one round makes, so that regulators in series settle.
	const stepFraction = 0.7
	b, t := r.branch, r.branch.transformer
	if !b.isEnergized() {
		return nil
	}
	w, ratio := &t.windings[r.winding], r.numbers["ptratio"]
	isReverse := r.isReversible && real(c.computePower(b, r.winding)) > r.numbers["revthreshold"]
	volts, current, compensation := c.measureRegulator(r, isReverse)
	if isReverse {
		volts, current = volts/complex(w.tap, 0), -current
	}
	missingVolts := r.getSetting("vreg", isReverse) - cmplx.Abs(volts-compensation*current)/ratio
	isNeeded := math.Abs(missingVolts) > r.getSetting("band", isReverse)/2
	if limit := r.numbers["vlimit"]; limit > 0 && cmplx.Abs(volts)/ratio+missingVolts > limit {
		missingVolts = limit - cmplx.Abs(volts)/ratio
		isNeeded = missingVolts < 0 || isNeeded && missingVolts*ratio > w.getTapStep()*t.getRatedVolts(r.winding)
	}
	stepCount := math.Round(missingVolts * ratio / t.getRatedVolts(r.winding) / w.getTapStep())
	stepCount = math.Copysign(
		min(max(math.Trunc(stepFraction*math.Abs(stepCount)), 1), r.numbers["maxtapchange"]),
		missingVolts,
	)
	if isReverse {
		stepCount = -stepCount
	}
	tap := min(max(w.tap+stepCount*w.getTapStep(), w.minTap), w.maxTap)
	if isReverse && r.isNeutralInReverse {
		tap, isNeeded = 1, true
	}
	if !isNeeded || math.Abs(tap-w.tap) < 1e-9 {
		return nil
	}
	return []action{{r.Object, r.numbers["delay"], func() {
		w.tap = tap
		b.admittance = t.buildAdmittance()
	}}}
}

// capacitorControl is a CapControl.
type capacitorControl struct {
	*dss.Object
	capacitor *shunt
	// monitored is nil if the control measures the voltage at its capacitor.
	monitored          *branch
	terminal           int
	quantity           string
	numbers            map[string]float64
	hasVoltageOverride bool
}

func (c *circuit) readCapacitorControl(object *dss.Object) {
	k := &capacitorControl{Object: object, quantity: "current", numbers: map[string]float64{
		"terminal": 1, "ptratio": 60, "ctratio": 60, "onsetting": 300, "offsetting": 200, "delay": 15, "delayoff": 15,
		"vmax": 126, "vmin": 115, "ptphase": 1, "ctphase": 1,
	}}
	if !c.isEnabled(object) || c.areControlsOff && c.controlledSolve == 0 {
		return
	}
	var element, capacitor *dss.Object
	for _, v := range c.listValues(object) {
		if _, isRead := k.numbers[v.Name]; isRead {
			k.numbers[v.Name] = v.parseNumber()
		}
		switch v.refuseAny("vbus", "usermodel"); v.Name {
		case "element":
			element = c.script.FindObject(v.Value)
		case "capacitor":
			capacitor = c.script.FindObject("capacitor." + strings.TrimPrefix(strings.ToLower(v.Value), "capacitor."))
		case "type":
			quantities := []string{"current", "volt", "kvar", "time"}
			k.quantity = quantities[v.parseKeyword(quantities...)]
		}
	}
	k.capacitor, k.monitored, k.terminal = c.shuntByObject[capacitor], c.branchByObject[element], int(
		k.numbers["terminal"],
	)-1
	switch isMonitored := k.monitored != nil && k.terminal >= 0 && k.terminal < len(k.monitored.terminals); {
	case capacitor == nil || !isMonitored && (element != capacitor || k.quantity != "volt"):
		c.reportObject(object, "needs a defined capacitor, and a terminal of a line or a transformer as its element")
	case k.capacitor != nil:
		isStateFixed := slices.ContainsFunc(capacitor.Properties, func(p dss.Property) bool {
			return c.areControlsOff && p.Name == "states" && p.Command > c.controlledSolve
		})
		if k.hasVoltageOverride = c.getFlag(object, "voltoverride", false); !isStateFixed {
			c.capacitors = append(c.capacitors, k)
		}
		c.addNote("assumed: switched capacitors keep their state of the normal state", capacitor.Name)
	}
}

func (c *circuit) sampleCapacitor(k *capacitorControl) []action {
	s, n := k.capacitor, k.numbers
	if len(s.pairs) == 0 || k.monitored != nil && !k.monitored.isEnergized() {
		return nil
	}
	selectConductor := func(name string, count int) int { return min(max(int(n[name]), 1), count) - 1 }
	volts := c.getVolts(s.bus, s.pairs[0])
	var measured float64
	if k.monitored != nil {
		t := k.monitored.terminals[k.terminal]
		conductor := selectConductor("ptphase", len(t.nodes))
		nodes := [2]int{t.nodes[conductor]}
		if isPhase(s.pairs[0][1]) && len(t.nodes) > 1 {
			nodes[1] = t.nodes[(conductor+1)%min(len(t.nodes), 3)]
		}
		volts, measured = c.getVolts(t.bus, nodes), imag(c.computePower(k.monitored, k.terminal))
		if k.quantity == "current" {
			measured = cmplx.Abs(
				c.computeCurrents(k.monitored, k.terminal)[selectConductor("ctphase", len(t.nodes))],
			) / n["ctratio"]
		}
	}
	secondaryVolts := cmplx.Abs(volts) / n["ptratio"]
	shouldClose, shouldOpen := measured > n["onsetting"], measured < n["offsetting"]
	switch k.quantity {
	case "volt":
		shouldClose, shouldOpen = secondaryVolts < n["onsetting"], secondaryVolts > n["offsetting"]
	case "time":
		shouldClose, shouldOpen = false, false
	}
	if k.hasVoltageOverride && k.quantity != "volt" && (secondaryVolts < n["vmin"] || secondaryVolts > n["vmax"]) {
		shouldClose, shouldOpen = secondaryVolts < n["vmin"], secondaryVolts > n["vmax"]
	}
	if s.isOff && shouldClose {
		return []action{{k.Object, n["delay"], func() { s.isOff = false }}}
	} else if !s.isOff && shouldOpen {
		return []action{{k.Object, n["delayoff"], func() { s.isOff = true }}}
	}
	return nil
}
