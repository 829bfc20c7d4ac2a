package opendss

import (
	"cmp"
	"fmt"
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
	// isCogenerating is set if it uses the reverse settings on the same side in reverse flow.
	isCogenerating bool
}

// tapNumberProperty stands for a RegControl's `tapnum`. Its value is the number of a winding, and that of the tap.
const tapNumberProperty = "(tapnum)"

// insertTapNumbers writes each `tapnum` of a RegControl into the transformer and winding that it names by then.
func (c *circuit) insertTapNumbers(control *dss.Object) {
	var target *dss.Object
	windingNumber := 1
	for _, v := range c.listValues(control) {
		switch v.Name {
		case "transformer":
			target = c.script.FindObject("transformer." + v.Value)
		case "winding", "tapwinding":
			windingNumber = v.parseCount(maxConductorCount)
		case "tapnum":
			if v.Command < control.Command { // `like` has copied it.
				continue
			} else if target == nil {
				v.reportProblem("needs a defined transformer before it")
				continue
			}
			v.Name, v.Value = tapNumberProperty, fmt.Sprint(windingNumber, v.parseNumber())
			target.InsertProperty(v.Property)
		}
	}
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
		switch named[v.Name] = v; v.Name {
		case "ptratio":
			r.numbers["remoteptratio"] = 0
		case "winding":
			delete(named, "tapwinding")
		}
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
	r.isCogenerating = c.getFlag(object, "cogen", false)
	r.isReversible = c.getFlag(object, "reversible", false) && !r.isCogenerating
	r.isNeutralInReverse = c.getFlag(object, "revneutral", false)
	if c.isEnabled(object) && r.numbers["maxtapchange"] > 0 && !c.areControlsOff {
		c.regulators, t.windings[r.winding].control = append(c.regulators, r), r
	}
}

// isInReverseFlow reports that the control has settings for reverse flow, and that the flow is reversed.
func (c *circuit) isInReverseFlow(r *regulatorControl) bool {
	return r.remote == nil && (r.isReversible || r.isCogenerating) &&
		real(c.computePower(r.branch, r.winding)) > r.numbers["revthreshold"]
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
	if b.isOpen || !b.isEnergized() && !c.isReplay() { // With no supply, OpenDSS raises the tap to its limit.
		return nil
	}
	w, ratio := &t.windings[r.winding], r.numbers["ptratio"]
	usesReverseSettings := c.isInReverseFlow(r)
	isReverse := usesReverseSettings && r.isReversible
	volts, current, compensation := c.measureRegulator(r, usesReverseSettings)
	measured := cmplx.Abs(volts-compensation*current) / ratio
	if isReverse {
		measured /= w.tap
	}
	missingVolts := r.getSetting("vreg", usesReverseSettings) - measured
	isNeeded := math.Abs(missingVolts) > r.getSetting("band", usesReverseSettings)/2
	if limit := r.numbers["vlimit"]; limit > 0 && cmplx.Abs(volts)/ratio > limit {
		missingVolts, isNeeded = limit-cmplx.Abs(volts)/ratio, true
	}
	stepCount := math.Round(missingVolts * ratio / t.getRatedVolts(r.winding) / w.getTapStep())
	isNeeded = isNeeded && stepCount != 0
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

// capacitorControlState is what a CapControl keeps from one round to the next.
type capacitorControlState struct {
	// isClosePending is set while a step waits for its delay. OpenDSS cancels that only for a voltage control,
	// or if isSwitchedOff: the control has opened the last step. Only then does vmin apply.
	isClosePending, isSwitchedOff bool
}

func (c *circuit) readCapacitorControl(object *dss.Object) {
	k := &capacitorControl{Object: object, quantity: "current", numbers: map[string]float64{
		"terminal": 1, "ptratio": 60, "ctratio": 60, "onsetting": 300, "offsetting": 200, "delay": 15, "delayoff": 15,
		"vmax": 126, "vmin": 115, "ptphase": 1, "ctphase": 1,
	}}
	if !c.isEnabled(object) || c.areControlsOff {
		return
	}
	var element, capacitor *dss.Object
	for _, v := range c.listValues(object) {
		if _, isRead := k.numbers[v.Name]; isRead {
			k.numbers[v.Name] = v.parseNumber()
		}
		switch v.Name {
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
	case capacitor == nil || !isMonitored && k.quantity != "time" && (element != capacitor || k.quantity != "volt"):
		c.reportObject(object, "needs a defined capacitor, and a terminal of a line or a transformer as its element")
	case k.capacitor == nil && c.isEnabled(capacitor) && !c.isReplay():
		c.reportObject(object, "may close %v again after its Open command; disable the control too", capacitor)
	case k.capacitor != nil:
		if k.quantity == "time" {
			k.monitored = nil
		}
		k.hasVoltageOverride, c.capacitors = c.getFlag(object, "voltoverride", false), append(c.capacitors, k)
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
		hour, onHour, offHour := math.Mod(c.hour, 24), n["onsetting"], n["offsetting"]
		shouldClose = hour >= onHour && (hour < offHour || offHour <= onHour)
		shouldOpen = !shouldClose && (hour >= offHour || offHour > onHour)
	}
	state := c.capacitorStates[k.Name]
	isLow, isHigh := state.isSwitchedOff && secondaryVolts < n["vmin"], secondaryVolts > n["vmax"]
	if k.hasVoltageOverride && k.quantity != "volt" && (isLow || isHigh) {
		shouldClose, shouldOpen = isLow, isHigh
	}
	// A control moves one step at a time, and opens the last one that is closed.
	next := len(s.steps)
	for next > 0 && !s.steps[next-1] {
		next--
	}
	moveStep := func(index int, delayS float64) []action {
		return []action{{k.Object, delayS, func() {
			s.steps[index] = !s.steps[index]
			s.sumSteps()
			c.capacitorStates[k.Name] = capacitorControlState{isSwitchedOff: !slices.Contains(s.steps, true)}
		}}}
	}
	if next > 0 && shouldOpen {
		return moveStep(next-1, n["delayoff"])
	} else if next < len(s.steps) && (shouldClose || state.isClosePending) {
		state.isClosePending = k.quantity != "volt" && !state.isSwitchedOff
		c.capacitorStates[k.Name] = state
		return moveStep(next, n["delay"])
	}
	return nil
}
