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

	buses      []*bus
	busByName  map[string]*bus
	branches   []*branch
	shunts     []*shunt
	regulators []*regulatorControl
	capacitors []*capacitorControl

	branchByObject map[*dss.Object]*branch
	shuntByObject  map[*dss.Object]*shunt
	lineCodes      map[referenceKey]*conductors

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
	earthModel                                earthModel
	areControlsOff                            bool
	// controlledSolve is the last Solve command with active controls, or 0.
	controlledSolve int
}

// Convert returns the network of the script text, which is in the file at path, or nil after adding to problems.
// It calls addNote for each thing that it drops or assumes.
func Convert(path string, text []byte, problems *input.Error, addNote func(string, ...string)) *grid.Network {
	c := &circuit{
		script: dss.Run(path, text, problems), problems: problems, addNote: addNote, busByName: map[string]*bus{},
		branchByObject: map[*dss.Object]*branch{}, shuntByObject: map[*dss.Object]*shunt{},
		lineCodes: map[referenceKey]*conductors{},
	}
	var network *grid.Network
	for _, runStage := range []func(){
		c.readObjects, c.traceSupply, c.solveControls, c.assignRoles,
		func() { network = c.emitNetwork() },
		func() { c.checkNetwork(network) },
	} {
		if problems.Err() != nil {
			return nil
		}
		runStage()
	}
	return network
}

func (c *circuit) readOptions() {
	c.settings = settings{frequencyHz: 60, loadFactor: 1, generationFactor: 1}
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
			c.earthModel = v.parseEarthModel()
		case "controlmode":
			c.areControlsOff = v.parseKeyword("off", "static", "event", "time", "multirate") == 0
		case "mode":
			c.addNote("assumed: loads and generators have their nominal power, whatever the solution mode")
		case "year":
			if v.parseNumber() > 1 {
				v.reportProblem("is %.80q, but load growth is not supported; use loadmult", v.Value)
			}
		case "cktmodel":
			if v.parseKeyword("multiphase", "positive") != 0 {
				v.refuseAny(v.Name)
			}
		case dss.SolveOption:
			if !c.areControlsOff {
				c.controlledSolve = v.Command
			}
		default:
			v.refuseAny("allocationfactors", "cfactors")
		}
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
	sharedClasses := []string{"linecode", "linegeometry", "wiredata", "cndata", "xfmrcode"}
	var controls []*dss.Object
	for _, object := range c.script.Objects {
		switch readObject := readers[object.Class]; {
		case readObject != nil:
			readObject(object)
		case controlReaders[object.Class] != nil:
			controls = append(controls, object)
		case !object.IsInert() && !slices.Contains(sharedClasses, object.Class) && c.isEnabled(object):
			c.reportObject(object, "class %s is unknown or not supported", object.Class)
		}
	}
	for _, object := range controls {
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
	terminalIndex, moved := 0, all
	for _, p := range object.Properties {
		switch v := (value{p, object, c}); p.Name {
		case dss.TerminalProperty:
			terminalIndex = v.parseCount(maxConductorCount) - 1
		case dss.ConductorProperty:
			moved = 1 << (v.parseCount(phaseCount) - 1)
		case dss.OpenProperty:
			if masks[terminalIndex] &^= moved; v.parseBool() {
				masks[terminalIndex] |= moved
			}
			moved = all // A command without a terminal moves that of the last one.
		}
	}
	isOpen := make([]bool, len(masks))
	for index, mask := range masks {
		if isOpen[index] = mask != 0; mask != 0 && mask != all {
			c.reportObject(object, "only some of its conductors are open, which is not supported")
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
