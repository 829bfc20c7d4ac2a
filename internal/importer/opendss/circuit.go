// Package opendss converts an OpenDSS circuit to a network. It solves the whole circuit by nodal analysis, at
// constant power and with its controls. From that solution it reduces what lies above the substations to sources, and
// what lies below the service transformers to loads. A network whose voltages differ from the solution is refused.
package opendss

import (
	"math"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/importer/dss"
	"fenmark.example/fenmark/internal/util/input"
)

// circuit holds the elements of a script, in volts, amperes, ohms and siemens. Powers are kW + j kvar.
type circuit struct {
	script   *dss.Script
	problems *input.Error
	addNote  func(text string, elements ...string)
	settings
	// stopTime ends the controls of a replay. Switches that act from then on do not move.
	stopTime controlTime
	// capacitorStates is by the name of the control. A circuit shares it with its replays.
	capacitorStates map[string]capacitorControlState

	buses      []*bus
	busByName  map[string]*bus
	branches   []*branch
	shunts     []*shunt
	regulators []*regulatorControl
	capacitors []*capacitorControl

	branchByObject map[*dss.Object]*branch
	shuntByObject  map[*dss.Object]*shunt
	lineCodes      map[referenceKey]*conductors
	isChecked      map[*dss.Object]bool
	hasLateEdit    map[*dss.Object]bool
	// ignoredMoves holds, by SwtControl, a last request to move that a lock or controlmode=off suppresses.
	ignoredMoves map[*dss.Object]value

	// voltageLimits holds the lower limits that options and loads state.
	voltageLimits []value

	// supplied lists the energized buses in breadth-first order.
	supplied []*bus
	voltages []complex128
}

type busRole uint8

const (
	roleDead busRole = iota
	roleUpstream
	roleSource
	rolePrimary
	roleSecondary
)

type bus struct {
	name     string
	branches []*branch
	shunts   []*shunt
	// nodes lists the energized nodes, and offset is the index of the first in circuit.voltages.
	nodes  []int
	offset int
	// kv is the nominal line-to-line voltage.
	kv   float64
	role busRole
	// isGrounded is set if lines lead from the bus to a path for zero-sequence current.
	isGrounded bool
	// parent is the first branch that reached the bus, and sourceBus the source above it.
	parent    *branch
	sourceBus *bus
}

// branch is a line, a transformer or a voltage source.
type branch struct {
	*dss.Object
	terminals []terminal
	isOpen    bool
	// admittance relates the currents into the conductors of all terminals, in order, to their voltages.
	admittance dense
	// injected is the Norton current of a voltage source, or nil.
	injected    []complex128
	sourceKV    float64
	line        *line
	transformer *transformer
}

// settings are the script's options.
type settings struct {
	frequencyHz, loadFactor, generationFactor float64
	voltageBasesKV                            []float64
	priceSignal, hour, year                   float64
	// earthModels holds each `Set EarthModel`, which applies to the lines after it.
	earthModels                        []value
	areControlsOff, hasSeasonalRatings bool
	// controlledSolves lists the Solve commands at which controls are on.
	controlledSolves []int
}

func newCircuit(script *dss.Script, problems *input.Error, addNote func(string, ...string)) *circuit {
	return &circuit{
		script: script, problems: problems, addNote: addNote, busByName: map[string]*bus{},
		branchByObject: map[*dss.Object]*branch{}, shuntByObject: map[*dss.Object]*shunt{},
		lineCodes: map[referenceKey]*conductors{}, isChecked: map[*dss.Object]bool{}, stopTime: scriptEndTime,
		capacitorStates: map[string]capacitorControlState{}, ignoredMoves: map[*dss.Object]value{},
		hasLateEdit: map[*dss.Object]bool{},
	}
}

// runStages stops at the first problem, and reports whether there was none.
func (c *circuit) runStages(stages ...func()) bool {
	for _, runStage := range stages {
		if c.problems.Err() == nil {
			runStage()
		}
	}
	return c.problems.Err() == nil
}

// Convert returns the network of the script text, which is in the file at path, or nil after adding to problems.
// It calls addNote for each thing that it drops or assumes.
func Convert(path string, text []byte, problems *input.Error, addNote func(string, ...string)) *grid.Network {
	c := newCircuit(dss.Run(path, text, problems), problems, addNote)
	var network *grid.Network
	c.runStages(
		c.replaySolves, c.readObjects, c.traceSupply, c.solveControls, c.assignRoles, c.applyMeters,
		func() { network = c.emitNetwork() },
		func() { c.checkNetwork(network) },
	)
	return network
}

func (c *circuit) readOptions() {
	c.settings = settings{frequencyHz: 60, loadFactor: 1, generationFactor: 1, priceSignal: 25}
	values := c.listValues(&dss.Object{Class: "set", Name: "option", Properties: c.script.Options})
	c.keepVoltageLimits(values, "normvminpu", "emergvminpu")
	for _, v := range values {
		switch v.Name {
		case "defaultbasefrequency", "basefrequency":
			c.frequencyHz = v.parsePositive()
		case "loadmult":
			c.loadFactor = v.parseNumber()
		case "genmult":
			c.generationFactor = v.parseNumber()
		case "voltagebases", "kvll":
			for _, element := range v.splitArray() {
				c.voltageBasesKV = append(c.voltageBasesKV, element.parseNumber())
			}
		case "kvln":
			c.voltageBasesKV = append(c.voltageBasesKV, v.parseNumber()*math.Sqrt(3))
		case "earthmodel":
			c.earthModels = append(c.earthModels, v)
		case "controlmode":
			c.areControlsOff = v.parseKeyword("off", "static", "event", "time", "multirate") == 0
		case "mode", "loadmodel":
			c.addNote("assumed: loads and generators have their nominal power, whatever the solution mode")
		case "seasonrating":
			if c.hasSeasonalRatings = v.parseBool(); c.hasSeasonalRatings {
				c.addNote("assumed: elements with seasonal ratings have the lowest of them")
			}
		case "pricesignal":
			c.priceSignal = v.parseNumber()
		case "hour", "time":
			c.hour = 0
			for index, part := range v.splitArray() { // hours and seconds
				c.hour += part.parseNumber() / math.Pow(3600, float64(index))
			}
		case "year":
			if c.year = v.parseNumber(); c.year > 1 {
				v.reportProblem("is %.80q, but load growth is not supported; use loadmult", v.Value)
			}
		case dss.SolveOption:
			if !c.areControlsOff {
				c.controlledSolves = append(c.controlledSolves, v.Command)
			}
		}
	}
	if v, isSet := findLastValue(values, "frequency"); isSet {
		v.requireBaseFrequency()
	}
}

// isEnabled reports the last value of the object's `enabled`.
func (c *circuit) isEnabled(object *dss.Object) bool { return c.getFlag(object, "enabled", true) }

func (c *circuit) getFlag(object *dss.Object, name string, defaultValue bool) bool {
	for _, p := range slices.Backward(object.Properties) {
		if p.Name == name {
			return value{p, object, c}.parseBool()
		}
	}
	return defaultValue
}

func (c *circuit) readObjects() {
	c.readOptions()
	readers := map[string]func(*dss.Object){
		"vsource": c.readSource, "line": c.readLine, "reactor": c.readReactor, "transformer": c.readTransformer,
		"capacitor": c.readCapacitor, "load": c.readLoad, "generator": c.readGenerator, "pvsystem": c.readPVSystem,
		"storage": c.readStorage,
	}
	controlReaders := map[string]func(*dss.Object){
		"regcontrol": c.readRegulatorControl, "capcontrol": c.readCapacitorControl,
		"fuse": c.readDevice, "recloser": c.readDevice, "relay": c.readDevice, "swtcontrol": c.readDevice,
	}
	sharedClasses := []string{
		"linecode", "linegeometry", "linespacing", "wiredata", "cndata", "tsdata", "xfmrcode", "loadshape", "xycurve",
	}
	for _, warning := range c.script.Warnings {
		c.addNote("warning: "+warning.Text, warning.Subject)
	}
	var controls []*dss.Object
	for _, object := range c.script.Objects {
		switch object.Class {
		case "regcontrol":
			c.insertTapNumbers(object)
		case "fuse", "recloser", "relay", "swtcontrol":
			c.insertDeviceMoves(object)
		}
	}
	for _, object := range c.script.Objects {
		switch readObject := readers[object.Class]; {
		case readObject != nil:
			c.refuseUnsupported(object)
			c.refuseIgnoredEdits(object)
			readObject(object)
		case controlReaders[object.Class] != nil:
			controls = append(controls, object)
		case object.IsInert() || slices.Contains(sharedClasses, object.Class) || object.Class == "energymeter":
		case c.isEnabled(object):
			c.reportObject(object, "class %s is unknown or not supported", object.Class)
		}
	}
	for _, object := range controls {
		if c.isEnabled(object) {
			c.refuseUnsupported(object)
		}
		controlReaders[object.Class](object)
	}
	if c.script.FindObject("vsource.source") == nil {
		c.problems.Addf("the script has no `New Circuit`; import the master file")
	}
}

func (c *circuit) getBus(name string) *bus {
	b := c.busByName[name]
	if b == nil {
		b = &bus{name: name}
		c.buses, c.busByName[name] = append(c.buses, b), b
	}
	return b
}

// listOpenTerminals returns what the Open and Close commands have left of each terminal.
func (c *circuit) listOpenTerminals(object *dss.Object, phaseCount int) []bool {
	// masks has a bit for each open conductor.
	var masks [maxConductorCount]int
	all := 1<<phaseCount - 1
	terminalIndex, moved, last := 0, all, dss.Location{}
	for _, p := range object.Properties {
		switch v := (value{p, object, c}); p.Name {
		case dss.TerminalProperty:
			terminalIndex = v.parseCount(maxConductorCount) - 1
		case dss.ConductorProperty:
			moved = 1 << (v.parseCount(phaseCount) - 1)
		case fuseConductorProperty:
			moved = 1 << (v.parseCount(maxConductorCount) - 1) & all
		case dss.OpenProperty:
			if masks[terminalIndex] &^= moved; v.parseBool() {
				masks[terminalIndex] |= moved
			}
			moved, last = all, p.Location // A command without a terminal moves that of the last one.
		}
	}
	isOpen := make([]bool, len(masks))
	for index, mask := range masks {
		if isOpen[index] = mask != 0; mask != 0 && mask != all {
			c.reportObject(object, "only some of its conductors are open after %v, which is not supported", last)
		}
	}
	return isOpen
}

// isOutOfService reports that the object is disabled, or that a terminal is open.
func (c *circuit) isOutOfService(object *dss.Object, phaseCount int) bool {
	return slices.Contains(c.listOpenTerminals(object, phaseCount), true) || !c.isEnabled(object)
}

func (c *circuit) addBranch(b *branch, phaseCount int) {
	b.isOpen = c.isOutOfService(b.Object, phaseCount)
	c.branches, c.branchByObject[b.Object] = append(c.branches, b), b
	for _, t := range b.terminals {
		if !slices.Contains(t.bus.branches, b) {
			t.bus.branches = append(t.bus.branches, b)
		}
	}
}
