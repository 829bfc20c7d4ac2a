package importer

import (
	"slices"

	"fenmark.example/fenmark/internal/util/input"
)

// circuit is a file's content, independent of its format. Impedances and
// susceptances are in per unit of 1 MVA and the buses' nominal voltages, and
// powers in kW + j kvar.
type circuit struct {
	// lossKW is that of the file's own solution.
	lossKW   float64
	buses    []bus
	busByID  map[string]int
	branches []*branch
	slacks   []slack
	sources  []*source
	// sharedCouplers lists the merged couplers whose ratings several feeders share.
	sharedCouplers []sharedCoupler

	problems *input.Error
	notes    []note
}

type bus struct {
	id               string
	kv               float64
	inService        bool
	load, generation complex128
	// currentLoad and impedanceLoad are the parts of load that vary with the voltage and with its square.
	currentLoad, impedanceLoad complex128
	// setpointPU is the voltage that a generator holds, minVoltagePU the file's limit, and
	// voltagePU the solution. Each is 0 if there is none.
	setpointPU, minVoltagePU, voltagePU float64
	// isStar is set for the added bus inside a three-winding transformer.
	isStar bool
	// capacitorKVAR is a constant susceptance, rated at nominal voltage.
	capacitorKVAR float64
	// asymmetry is nil if the phases are equal.
	asymmetry *asymmetry
	position  *[2]float64
	branches  []*branch

	// isUpstream is set for a bus between a slack and its transformers.
	isUpstream bool
	// isFused is set for a busbar section that was merged into a source's bus.
	isFused bool
	// source supplies the bus in the normal state, through parent.
	source *source
	parent *branch
}

type branchKind uint8

const (
	lineBranch branchKind = iota
	transformerBranch
	// couplerBranch is a switch between two buses; switches[0] describes it.
	couplerBranch
)

// branch is an ideal ratio at ends[0], followed by an impedance.
type branch struct {
	id          string
	kind        branchKind
	ends        [2]int
	inService   bool
	impedance   complex128
	susceptance float64
	// zeroSequenceRatio is the zero-sequence impedance over impedance, or 0 if unknown.
	zeroSequenceRatio complex128
	// ratio is the no-load voltage at ends[1] over that at ends[0], in per unit.
	ratio float64
	// shiftDegrees is the angle by which ends[1] lags ends[0].
	shiftDegrees float64
	// ratingKVA is at nominal voltage, and 0 if unknown.
	ratingKVA float64
	noLoadKW  float64
	switches  [2]*fileSwitch
	// members lists the parallel branches that this one replaces, or is nil.
	members []*branch
}

// fileSwitch is a switch that the file lists.
type fileSwitch struct {
	id        string
	isClosed  bool
	isBreaker bool
	ratingA   float64
}

type slack struct {
	bus                     int
	voltagePU, angleDegrees float64
}

type source struct {
	id        string
	bus       int
	voltagePU float64
	impedance complex128
	ratingKVA float64
	noLoadKW  float64
}

func (b *branch) isClosed() bool {
	return b.inService && !slices.ContainsFunc(b.switches[:], func(s *fileSwitch) bool { return s != nil && !s.isClosed })
}

// listMembers returns the branches of the file that b stands for.
func (b *branch) listMembers() []*branch {
	if b.members == nil {
		return []*branch{b}
	}
	return b.members
}

func (c *circuit) isUpstreamBranch(b *branch) bool {
	return c.buses[b.ends[0]].isUpstream || c.buses[b.ends[1]].isUpstream
}

// computeLoad returns what the bus draws at voltagePU.
func (b *bus) computeLoad(voltagePU float64) complex128 {
	return b.load + b.currentLoad*complex(voltagePU-1, 0) + b.impedanceLoad*complex(voltagePU*voltagePU-1, 0)
}

// addVoltageControl makes the generation at a bus hold setpointPU.
func (c *circuit) addVoltageControl(index int, setpointPU float64) {
	c.buses[index].setpointPU = setpointPU
	c.addNote("assumed: generators with voltage control keep the reactive power of the normal state, at buses", c.buses[index].id)
}

const voltageDependenceNote = "assumed: shunts and voltage-dependent loads keep the power of the normal state, at buses"

func (b *branch) getOppositeBus(bus int) int { return b.ends[0] + b.ends[1] - bus }

// referTo returns the ratio toward bus, and the impedance as seen from there.
func (b *branch) referTo(bus int) (float64, complex128) {
	if bus == b.ends[1] {
		return b.ratio, b.impedance
	}
	return 1 / b.ratio, b.impedance / complex(b.ratio*b.ratio, 0)
}

func (c *circuit) addBus(b bus) {
	if _, exists := c.busByID[b.id]; exists {
		c.problems.Addf("bus %s: duplicate number", b.id)
	}
	if !(b.kv > 0) {
		c.problems.Addf("bus %s: nominal voltage is %g kV, expected a positive value", b.id, b.kv)
	}
	if !b.inService {
		c.addNote("dropped: buses out of service, with all that is attached", b.id)
	}
	c.busByID[b.id] = len(c.buses)
	c.buses = append(c.buses, b)
}

// findBus reports an unknown id as a problem of element. It returns false for
// such an id, and for a bus out of service.
func (c *circuit) findBus(element, id string) (int, bool) {
	index, exists := c.busByID[id]
	if !exists {
		c.problems.Addf("%s: refers to unknown bus %s", element, id)
	}
	return index, exists && c.buses[index].inService
}

// addBranch connects b to two buses, and reports whether both are in service.
func (c *circuit) addBranch(b *branch, from, to string) bool {
	var hasFrom, hasTo bool
	b.ends[0], hasFrom = c.findBus(b.id, from)
	b.ends[1], hasTo = c.findBus(b.id, to)
	if !hasFrom || !hasTo {
		return false
	}
	c.branches = append(c.branches, b)
	for _, end := range b.ends {
		c.buses[end].branches = append(c.buses[end].branches, b)
	}
	return true
}

// addDemand counts negative active power as generation, which drops off in an outage.
func (c *circuit) addDemand(index int, power complex128) {
	b := &c.buses[index]
	if real(power) < 0 {
		c.addGeneration(index, -power)
		c.addNote("assumed: a negative load is generation, at buses", b.id)
	} else {
		b.load += power
	}
}

// addGeneration counts what a generator consumes as load, since the limits count no generation.
func (c *circuit) addGeneration(index int, power complex128) {
	switch b := &c.buses[index]; {
	case real(power) < 0 || real(power) == 0 && imag(power) < 0:
		b.load -= power
		c.addNote("assumed: a generator with negative output is a load of that size, at buses", b.id)
	case imag(power) < 0:
		b.generation, b.load = b.generation+complex(real(power), 0), b.load-complex(0, imag(power))
		c.addNote("assumed: reactive power that a generator absorbs is load, at buses", b.id)
	default:
		b.generation += power
	}
}

// addShunt takes the power that the shunt draws at nominal voltage.
func (c *circuit) addShunt(index int, power complex128) {
	b := &c.buses[index]
	if imag(power) < 0 {
		b.capacitorKVAR -= imag(power)
		power = complex(real(power), 0)
	}
	if power != 0 {
		b.load, b.impedanceLoad = b.load+power, b.impedanceLoad+power
		c.addNote(voltageDependenceNote, b.id)
	}
}
