package opendss

import (
	"cmp"
	"math"
	"math/cmplx"
	"slices"
	"strings"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/phase"
)

// maxSwitchOhm is the impedance up to which a switch needs no line in series.
const maxSwitchOhm = 2e-5

// bundle is all that joins two buses, such as three one-phase regulators. The network has one line or switch for it.
type bundle struct {
	branches []*branch
	// ends is indexed by grid.Side.
	ends   [2]*bus
	phases phase.Set
	// turns is in volts. names has the element on each phase.
	impedance, charging, turns phase.Matrix
	names                      [phase.Count]string
	regulators                 []grid.RegulatorRecord
	ratingA                    float64
}

// groupBranches returns the branches of the network, grouped by their buses and their position.
func (e *emitter) groupBranches() (groups [][]*branch) {
	type key struct {
		first, second *bus
		isOpen        bool
	}
	indexByKey := map[key]int{}
	for _, b := range e.branches {
		if reason := b.explainOmission(); reason != "" {
			e.addNote("dropped: "+reason, b.Name)
			continue
		}
		if b.isUpstream() || b.touchesRole(roleSecondary) {
			continue
		}
		k := key{b.terminals[0].bus, b.terminals[1].bus, b.isOpen}
		if k.first.offset > k.second.offset {
			k.first, k.second = k.second, k.first
		}
		if _, exists := indexByKey[k]; !exists {
			indexByKey[k], groups = len(groups), append(groups, nil)
		}
		groups[indexByKey[k]] = append(groups[indexByKey[k]], b)
	}
	return groups
}

// explainOmission names the kind of branch that b is, if that has no part in the network or in its solution.
func (b *branch) explainOmission() string {
	from, to := b.terminals[0].bus, b.terminals[len(b.terminals)-1].bus
	switch {
	case b.touchesRole(roleDead) || len(b.terminals[0].nodes) == 0:
		return "branches to buses or phases that no source supplies"
	case b.isOpen && (b.line == nil || !from.isKept() || !to.isKept()):
		return "open transformers, and open branches above the sources or on secondaries"
	case b.isOpen && (from.kv != to.kv || from.sourceBus.kv != to.sourceBus.kv):
		return "ties between different voltages"
	case b.isOpen && !slices.Equal(b.terminals[0].nodes, b.terminals[1].nodes):
		return "ties between different phases"
	case b.isOpen && (from == to || from.role == roleSource && to.role == roleSource):
		return "ties between the buses of sources, or with both ends on one bus"
	}
	return ""
}

// checkRadial reports closed branches between two buses of which neither supplies the other.
func (e *emitter) checkRadial(branches []*branch) {
	b := branches[0]
	from, to := b.terminals[0].bus, b.terminals[1].bus
	if !b.isOpen && !slices.Contains(branches, from.parent) && !slices.Contains(branches, to.parent) {
		e.reportObject(
			b.Object,
			"forms a loop or joins two sources, between buses %s and %s; open an element of that path",
			from.name,
			to.name,
		)
	}
}

func (e *emitter) emitBundle(branches []*branch) {
	first := branches[0]
	u := &bundle{
		branches: branches,
		ends:     [2]*bus{first.terminals[0].bus, first.terminals[1].bus},
		ratingA:  math.Inf(1),
	}
	// The supply is at From, unless a regulator regulates that end.
	if !first.isOpen && u.ends[grid.From].offset > u.ends[grid.To].offset {
		u.reverseEnds()
	}
	if slices.ContainsFunc(branches, func(b *branch) bool {
		return b.transformer != nil && b.transformer.windings[b.findTerminal(u.ends[grid.From])].control != nil
	}) {
		u.reverseEnds()
	}
	for _, b := range branches {
		if b.line != nil {
			e.mergeLine(u, b)
		}
	}
	for _, parallel := range u.groupTransformers() {
		e.mergeTransformer(u, parallel)
	}
	for _, p := range (phase.All &^ u.phases).ListIndexes() {
		if u.turns[0][p] != 0 || u.turns[1][p] != 0 || u.turns[2][p] != 0 {
			e.reportObject(
				first.Object,
				"draws from node %d, which it does not supply; that is not supported on a feeder",
				p+1,
			)
		}
	}
	if u.phases != 0 && e.problems.Err() == nil {
		e.emitElements(u)
	}
}

func (u *bundle) reverseEnds() { u.ends[0], u.ends[1] = u.ends[1], u.ends[0] }

func (b *branch) findTerminal(at *bus) int {
	return slices.IndexFunc(b.terminals, func(t terminal) bool { return t.bus == at })
}

// mergeLine adds a line to u. Lines in parallel take the lowest of their ratings.
func (e *emitter) mergeLine(u *bundle, b *branch) {
	nodes := b.terminals[0].nodes
	kept := slices.DeleteFunc(listIndexes(len(nodes)), func(index int) bool { return nodes[index] == 0 })
	var impedance phase.Matrix
	var phases phase.Set
	reduced := b.line.impedance.reduceTo(kept)
	for row, i := range kept {
		if !isPhase(nodes[i]) || phases.Has(nodes[i]-1) || !slices.Equal(nodes, b.terminals[1].nodes) {
			e.reportObject(
				b.Object,
				"joins nodes %v to nodes %v, but each conductor must keep its own phase, "+
					"and a neutral on a node other than 0 is not supported",
				nodes,
				b.terminals[1].nodes,
			)
			return
		}
		p := nodes[i] - 1
		phases, u.turns[p][p], u.names[p] = phases|phase.NewSet(p), 1, cmp.Or(u.names[p], b.Name)
		for column, j := range kept {
			if q := nodes[j] - 1; isPhase(nodes[j]) {
				impedance[p][q] = reduced[row][column]
				u.charging[p][q] += b.line.charging[i][j]
			}
		}
	}
	if u.phases&phases == 0 {
		u.impedance.AddScaled(&impedance, 1)
	} else {
		e.addNote("assumed: lines in parallel are one line, with the lowest of their ratings", b.Name)
		admittance := invertPhases(&u.impedance, u.phases)
		admittance.AddScaled(invertPhases(&impedance, phases), 1)
		u.impedance = *invertPhases(admittance, u.phases|phases)
	}
	if u.phases |= phases; b.line.ratingA > 0 {
		u.ratingA = min(u.ratingA, b.line.ratingA)
	}
	e.noteLineRating(b)
}

func invertPhases(m *phase.Matrix, set phase.Set) *phase.Matrix {
	indexes, inverse := set.ListIndexes(), &phase.Matrix{}
	selected := buildDense(len(indexes), func(row, column int) complex128 { return m[indexes[row]][indexes[column]] })
	for row, entries := range invertImpedance(selected) {
		for column, entry := range entries {
			inverse[indexes[row]][indexes[column]] = entry
		}
	}
	return inverse
}

// emitElements writes u as a line with a switch at either end, or as a switch alone. A source's bus gets a breaker.
func (e *emitter) emitElements(u *bundle) {
	ids, near := [2]string{u.ends[grid.From].name, u.ends[grid.To].name}, grid.From
	if u.ends[grid.To].role == roleSource {
		near = grid.To
	}
	target, switches := e.findRealBus(u), e.mergeSwitches(u, near)
	if target != nil {
		// The dummy bus stays, at the end of a line, so that it keeps its voltage.
		tie := grid.SwitchRecord{ID: u.branches[0].Name, Kind: grid.Sectionalizer.String(), NormallyOpen: true}
		tie.RatingA = u.formatRating()
		e.emitSwitch(u, tie, [2]string{ids[grid.To], target.name})
		e.emitLine(u, ids)
		return
	}
	isAtSource := u.ends[near].role == roleSource
	if head := &switches[near]; isAtSource {
		if head.Kind, head.Remote = grid.Breaker.String(), nil; head.ID == "" {
			head.ID = u.branches[0].Name + "-breaker"
			e.addNote("assumed: a breaker heads each feeder", head.ID)
		}
	}
	needsLine := u.turns != phase.NewDiagonal(u.phases, 1) || len(u.regulators) > 0 || !u.isIdeal() ||
		(switches[grid.From].ID == "") == (switches[grid.To].ID == "")
	for side, device := range switches {
		if device.ID == "" {
			continue
		}
		switchIDs := ids
		if needsLine {
			ids[side] = e.addInnerBus(device.ID+"-inner", u.ends[side], u.phases)
			switchIDs[1-side] = ids[side]
		}
		if id := e.emitSwitch(u, device, switchIDs); isAtSource && grid.Side(side) == near {
			e.network.Feeders = append(e.network.Feeders, grid.FeederRecord{ID: "feeder-" + id, Breaker: id})
		}
	}
	if needsLine {
		e.emitLine(u, ids)
	}
}

func (u *bundle) isIdeal() bool {
	return !slices.ContainsFunc(
		u.phases.ListIndexes(),
		func(p int) bool { return cmplx.Abs(u.impedance[p][p]) > maxSwitchOhm },
	)
}

// findRealBus returns bus X if u is a closed switch that ends on an otherwise unused bus called X_open, or else nil.
func (e *emitter) findRealBus(u *bundle) *bus {
	dummy, b := u.ends[grid.To], u.branches[0]
	name, isDummy := strings.CutSuffix(dummy.name, "_open")
	target := e.busByName[name]
	if !isDummy || target == nil || target.role != rolePrimary || u.ends[grid.From].role != rolePrimary ||
		len(dummy.shunts) > 0 || len(dummy.branches) > 1 || b.line == nil ||
		b.line.devices[0].ID+b.line.devices[1].ID != "" || target.kv != dummy.kv || !target.getPhases().Contains(u.phases) {
		return nil
	}
	e.addNote("assumed: a line to a bus X_open that has nothing else is an open tie to bus X", b.Name)
	return target
}

// listPhaseIDs returns the element on each phase, or nil if there is only one.
func (u *bundle) listPhaseIDs() (ids []string) {
	for _, p := range u.phases.ListIndexes() {
		ids = append(ids, cmp.Or(u.names[p], u.branches[0].Name))
	}
	if len(slices.Compact(slices.Clone(ids))) == 1 {
		return nil
	}
	return ids
}

func (u *bundle) formatRating() float64 {
	if math.IsInf(u.ratingA, 1) {
		return 0
	}
	return roundNumber(u.ratingA)
}

// emitSwitch returns the id that the switch gets.
func (e *emitter) emitSwitch(u *bundle, record grid.SwitchRecord, busIDs [2]string) string {
	record.ID, record.From, record.To = e.reserveID("switch", record.ID), busIDs[grid.From], busIDs[grid.To]
	record.Phases = formatPhases(u.phases)
	e.network.Switches = append(e.network.Switches, record)
	return record.ID
}

func (e *emitter) emitLine(u *bundle, busIDs [2]string) {
	record := grid.LineRecord{
		ID: e.reserveID(
			"line",
			u.branches[0].Name,
		),
		From:    busIDs[grid.From],
		To:      busIDs[grid.To],
		RatingA: u.formatRating(),
	}
	record.Phases, record.PhaseIDs, record.Regulators = formatPhases(u.phases), u.listPhaseIDs(), u.regulators
	record.ROhm, record.XOhm, record.RMatrixOhm, record.XMatrixOhm = formatImpedance(&u.impedance, u.phases)
	if !u.branches[0].isOpen {
		record.BMatrixUS = formatMatrix(&u.charging, u.phases, func(y complex128) float64 { return 1e6 * imag(y) })
	}
	baseRatio := u.ends[grid.To].kv / u.ends[grid.From].kv
	turns := formatMatrix(&u.turns, u.phases, func(ratio complex128) float64 { return real(ratio) / baseRatio })
	if identity := phase.NewDiagonal(
		u.phases,
		1,
	); !slices.EqualFunc(
		turns,
		formatMatrix(&identity, u.phases, getReal),
		slices.Equal,
	) {
		record.Turns = turns
	}
	e.network.Lines = append(e.network.Lines, record)
}
