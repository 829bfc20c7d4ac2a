package opendss

import (
	"fmt"
	"math"
	"math/cmplx"
	"slices"
	"strconv"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/phase"
)

// emitter writes a solved circuit as a network.
type emitter struct {
	*circuit
	network *grid.Network
	// indexByBus indexes network.Buses.
	indexByBus map[*bus]int
	// usedIDs holds the ids of lines and switches, after a prefix for their list.
	usedIDs map[string]bool
}

func (c *circuit) emitNetwork() *grid.Network {
	e := &emitter{
		circuit:    c,
		network:    &grid.Network{Format: grid.Format, MinVoltagePU: c.selectVoltageLimit()},
		indexByBus: map[*bus]int{},
		usedIDs:    map[string]bool{},
	}
	positions := c.convertPositions()
	for _, b := range c.supplied {
		if b.isKept() {
			e.emitBus(b, positions)
		} else if b.role == roleUpstream && len(b.shunts) > 0 {
			c.addNote("assumed: buses above the substation transformers keep their normal power, "+
				"and are part of each source's voltage and impedance", b.name)
		}
	}
	for _, b := range c.buses {
		if b.role == roleDead {
			c.addNote("dropped: buses that no source supplies in the normal state", b.name)
		}
	}
	e.emitSources()
	e.foldSecondaries()
	for _, branches := range e.groupBranches() {
		e.checkRadial(branches)
		e.emitBundle(branches)
	}
	for index := range e.network.Buses {
		roundLoads(&e.network.Buses[index])
	}
	return e.network
}

// roundNumber keeps more digits than a file's data has.
func roundNumber(value float64) float64 {
	rounded, _ := strconv.ParseFloat(strconv.FormatFloat(value, 'g', 8, 64), 64)
	return rounded + 0 // turns -0 into 0
}

// formatPhases returns a `phases` field.
func formatPhases(set phase.Set) string {
	if set == phase.All {
		return ""
	}
	return set.String()
}

// formatMatrix returns the part of each entry of m on the phases of set, or nil if all are 0.
func formatMatrix(m *phase.Matrix, set phase.Set, getPart func(complex128) float64) (rows [][]float64) {
	isZero := true
	for _, p := range set.ListIndexes() {
		var row []float64
		for _, q := range set.ListIndexes() {
			row = append(row, roundNumber(math.Round(getPart(m[p][q])*1e10)/1e10))
			isZero = isZero && row[len(row)-1] == 0
		}
		rows = append(rows, row)
	}
	if isZero {
		return nil
	}
	return rows
}

func getReal(value complex128) float64      { return real(value) }
func getImaginary(value complex128) float64 { return imag(value) }

// formatImpedance returns the positive-sequence impedance, and the matrices if it does not describe m.
func formatImpedance(m *phase.Matrix, set phase.Set) (rOhm, xOhm float64, r, x [][]float64) {
	var own, mutual complex128
	indexes := set.ListIndexes()
	count := complex(float64(len(indexes)), 0)
	for _, p := range indexes {
		own += m[p][p] / count
		for _, q := range indexes {
			if p != q {
				mutual += m[p][q] / (count * (count - 1))
			}
		}
	}
	if *m != phase.NewDiagonal(set, m[indexes[0]][indexes[0]]) {
		r, x = formatMatrix(m, set, getReal), formatMatrix(m, set, getImaginary)
	}
	return roundNumber(max(0, real(own-mutual))), roundNumber(max(0, imag(own-mutual))), r, x
}

func (b *bus) getPhases() (set phase.Set) {
	for _, node := range b.nodes {
		if isPhase(node) {
			set |= phase.NewSet(node - 1)
		}
	}
	return set
}

func (e *emitter) emitBus(b *bus, positions map[*bus][2]float64) {
	record := grid.BusRecord{ID: b.name}
	if record.Phases = formatPhases(b.getPhases()); b.kv != b.sourceBus.kv {
		record.KV = roundNumber(b.kv)
	}
	if position, exists := positions[b]; exists {
		record.X, record.Y = new(roundNumber(position[0])), new(roundNumber(position[1]))
	}
	e.indexByBus[b], e.network.Buses = len(e.network.Buses), append(e.network.Buses, record)
	for _, s := range b.shunts {
		if s.isNeutralGrounding() {
			if b.role != roleSource {
				e.addNote("assumed: a neutral's grounding impedance has its effect of the normal state", s.Name)
			}
			continue
		}
		load, generation := s.splitPower()
		count := complex(float64(len(s.pairs)), 0)
		for _, pair := range s.pairs {
			e.addLoad(b, pair, load/count, generation/count)
			e.addAdmittance(b, pair, s.admittance)
		}
		e.getRecord(b).Customers += s.customers
	}
}

func (e *emitter) getRecord(b *bus) *grid.BusRecord { return &e.network.Buses[e.indexByBus[b]] }

// findLoad returns the bus's load between a pair of nodes, which it adds if there is none.
func (e *emitter) findLoad(b *bus, pair [2]int) *grid.LoadRecord {
	var set phase.Set
	for _, node := range pair {
		if isPhase(node) {
			set |= phase.NewSet(node - 1)
		}
	}
	record := e.getRecord(b)
	index := slices.IndexFunc(record.Loads, func(load grid.LoadRecord) bool { return load.Phases == set.String() })
	if index < 0 {
		index, record.Loads = len(record.Loads), append(record.Loads, grid.LoadRecord{Phases: set.String()})
	}
	return &record.Loads[index]
}

func (e *emitter) addLoad(b *bus, pair [2]int, load, generation complex128) {
	record := e.findLoad(b, pair)
	record.KW, record.KVAR = record.KW+real(load), record.KVAR+imag(load)
	record.GenKW, record.GenKVAR = record.GenKW+real(generation), record.GenKVAR+imag(generation)
}

// addAdmittance keeps the susceptance as a capacitor, and the conductance as its present load.
func (e *emitter) addAdmittance(b *bus, pair [2]int, admittance complex128) {
	record, nominalVolts := e.findLoad(b, pair), convertToNeutralVolts(b.kv)
	if len(record.Phases) == 2 {
		nominalVolts = 1000 * b.kv
	}
	record.CapacitorKVAR += imag(admittance) * nominalVolts * nominalVolts / 1000
	record.KW += real(admittance) * math.Pow(cmplx.Abs(e.getVolts(b, pair)), 2) / 1000
}

// roundLoads also sets the totals of a bus.
func roundLoads(record *grid.BusRecord) {
	totals := [...]*float64{&record.KW, &record.KVAR, &record.GenKW, &record.GenKVAR, new(0.0)}
	for index := range record.Loads {
		load := &record.Loads[index]
		for part, power := range [...]*float64{&load.KW, &load.KVAR, &load.GenKW, &load.GenKVAR, &load.CapacitorKVAR} {
			*power = math.Round(*power*1e6)/1e6 + 0
			*totals[part] = math.Round((*totals[part]+*power)*1e6)/1e6 + 0
		}
	}
	record.Loads = slices.DeleteFunc(
		record.Loads,
		func(l grid.LoadRecord) bool { return l == grid.LoadRecord{Phases: l.Phases} },
	)
	if len(record.Loads) == 0 {
		record.Loads = nil
	}
}

// reserveID returns name, with a number if its list has that id already.
func (e *emitter) reserveID(list, name string) string {
	id := name
	for number := 2; e.usedIDs[list+id]; number++ {
		id = fmt.Sprintf("%s-%d", name, number)
	}
	e.usedIDs[list+id] = true
	return id
}

// addInnerBus adds a bus without load beside b, for the connection of two parts of one element.
func (e *emitter) addInnerBus(name string, b *bus, phases phase.Set) string {
	for e.busByName[name] != nil {
		name += "-"
	}
	beside := e.getRecord(b)
	record := grid.BusRecord{ID: e.reserveID("bus", name), X: beside.X, Y: beside.Y}
	record.Phases, record.KV = formatPhases(phases), beside.KV
	e.network.Buses = append(e.network.Buses, record)
	return record.ID
}
