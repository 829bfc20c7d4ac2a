package grid

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sync"

	"fenmark.example/fenmark/internal/util/input"
)

// MaxMagnitude bounds every number in a network, so that sums stay finite.
const MaxMagnitude = 1e12

// maxTravelMS, one hour, bounds a switch's open_ms and close_ms.
const maxTravelMS = 3.6e6

// builder checks each element by itself and resolves its references.
type builder struct {
	model    *Model
	problems *input.Error
	// unresolved is set when a reference is invalid, so topology cannot be checked.
	unresolved bool
	ids        idPacker
}

// element names one record in a problem.
type element struct {
	kind  string
	index int
	id    string
}

func (e element) String() string {
	if e.id == "" {
		return fmt.Sprintf("%s at index %d", e.kind, e.index)
	}
	return fmt.Sprintf("%s %.80q", e.kind, e.id)
}

func buildModel(n *Network, problems *input.Error) (*Model, error) {
	if n.Format != "" && input.NormalizeKeyword(n.Format) != Format {
		return nil, input.Errorf(problems.File, "format is %.80q, expected %q", n.Format, Format)
	}
	b := &builder{problems: problems, model: &Model{Name: n.Name, MinVoltagePU: applyDefault(n.MinVoltagePU, DefaultMinVoltagePU)}}
	if limit := b.model.MinVoltagePU; !(limit >= 0 && limit <= 1.5) {
		problems.Addf("min_voltage_pu is %g, expected 0 to 1.5", limit)
	}
	b.model.MaxVoltagePU = applyDefault(n.MaxVoltagePU, DefaultMaxVoltagePU)
	if limit := b.model.MaxVoltagePU; n.MaxVoltagePU != nil && !(limit > b.model.MinVoltagePU && limit <= 2) {
		problems.Addf("max_voltage_pu is %g, expected above min_voltage_pu, %g, and at most 2", limit, b.model.MinVoltagePU)
	}
	b.addBuses(n.Buses)
	b.addBranches(n)
	b.addSources(n.Sources)
	b.addFeeders(n.Feeders)
	if !b.unresolved {
		b.buildTopology()
	}
	if problems.Err() == nil && n.hasPhaseFields() {
		b.buildPhases(n)
	}
	if err := problems.Err(); err != nil {
		return nil, err
	}
	b.model.packLists()
	b.model.indexControllers()
	b.model.TimingSamples = b.model.listTimingSamples()
	return b.model, nil
}

// addBranches adds the lines and the switches at the same time, since looking up their buses takes a third of a build.
func (b *builder) addBranches(n *Network) {
	switches := &builder{model: b.model, problems: &input.Error{}}
	var group sync.WaitGroup
	group.Go(func() { switches.addSwitches(n.Switches) })
	b.addLines(n.Lines)
	group.Wait()
	for _, problem := range switches.problems.Problems {
		b.problems.Addf("%s", problem)
	}
	b.problems.OmittedCount += switches.problems.OmittedCount
	b.unresolved = b.unresolved || switches.unresolved
}

func registerID[Index ~int32](b *builder, indexByID map[string]Index, e element) {
	if e.id == "" {
		b.problems.Addf("%v: id is missing", e)
	} else if first, exists := indexByID[e.id]; exists {
		b.problems.Addf("%v: duplicate id, at indexes %d and %d", e, first, e.index)
	} else {
		indexByID[e.id] = Index(e.index)
		return
	}
	b.unresolved = true
}

func resolveID[Index ~int32](b *builder, indexByID map[string]Index, e element, field, id, kind string) Index {
	index, exists := indexByID[id]
	if exists {
		return index
	}
	if id == "" {
		b.problems.Addf("%v: %s is missing", e, field)
	} else {
		b.problems.Addf("%v: %s refers to unknown %s %.80q", e, field, kind, id)
	}
	b.unresolved = true
	return None
}

func (b *builder) resolveTerminals(e element, from, to string) [2]BusIndex {
	buses := [2]BusIndex{resolveID(b, b.model.BusByID, e, "from", from, "bus"), resolveID(b, b.model.BusByID, e, "to", to, "bus")}
	if buses[From] != None && buses[From] == buses[To] {
		b.problems.Addf("%v: from and to are the same bus %q", e, from)
		b.unresolved = true
	}
	return buses
}

func (b *builder) checkRange(e element, field string, value, low, high float64) float64 {
	if !(value >= low && value <= high) {
		b.problems.Addf("%v: %s is %g, expected %g to %g", e, field, value, low, high)
	}
	return value
}

func (b *builder) checkSigned(e element, field string, value float64) float64 {
	return b.checkRange(e, field, value, -MaxMagnitude, MaxMagnitude)
}

func (b *builder) checkNonNegative(e element, field string, value float64) float64 {
	return b.checkRange(e, field, value, 0, MaxMagnitude)
}

func (b *builder) checkRating(e element, field string, value float64) float64 {
	return cmp.Or(b.checkRange(e, field, value, 0, math.MaxFloat64), math.Inf(1))
}

func (b *builder) addBuses(records []BusRecord) {
	m := b.model
	m.Buses, m.BusByID = make([]Bus, len(records)), make(map[string]BusIndex, len(records))
	for index, r := range records {
		r.ID = b.ids.copyID(r.ID)
		e := element{"bus", index, r.ID}
		registerID(b, m.BusByID, e)
		if (r.X == nil) != (r.Y == nil) {
			b.problems.Addf("%v: x and y must be given together", e)
		}
		if len(r.Loads) > 0 {
			b.sumLoads(e, &r)
		}
		b.checkNonNegative(e, "customers", float64(r.Customers))
		m.Buses[index] = Bus{
			ID: r.ID, KW: b.checkSigned(e, "kw", r.KW), KVAR: b.checkSigned(e, "kvar", r.KVAR),
			GenKW: b.checkSigned(e, "gen_kw", r.GenKW), GenKVAR: b.checkSigned(e, "gen_kvar", r.GenKVAR),
			Customers: r.Customers, Priority: b.checkNonNegative(e, "priority", applyDefault(r.Priority, 1)),
			X: b.checkSigned(e, "x", applyDefault(r.X, 0)), Y: b.checkSigned(e, "y", applyDefault(r.Y, 0)),
			HasCoordinates: r.X != nil, Segment: None,
		}
		// The limits count no generation, so negative generation must be load.
		if bus := &m.Buses[index]; bus.GenKW < 0 {
			bus.listedPower = &[4]float64{bus.KW, bus.KVAR, bus.GenKW, bus.GenKVAR}
			bus.KW, bus.KVAR, bus.GenKW, bus.GenKVAR = bus.KW-bus.GenKW, bus.KVAR-bus.GenKVAR, 0, 0
		}
	}
}

func (b *builder) addLines(records []LineRecord) {
	m := b.model
	m.Lines = make([]Line, len(records))
	lineByID := make(map[string]LineIndex, len(records))
	for index, r := range records {
		r.ID = b.ids.copyID(r.ID)
		e := element{"line", index, r.ID}
		registerID(b, lineByID, e)
		m.Lines[index] = Line{
			ID: r.ID, Buses: b.resolveTerminals(e, r.From, r.To),
			ROhm: b.checkNonNegative(e, "r_ohm", r.ROhm), XOhm: b.checkNonNegative(e, "x_ohm", r.XOhm),
			Ratio:   b.checkRange(e, "ratio", cmp.Or(r.Ratio, 1), 0.5, 2),
			BMicroS: b.checkSigned(e, "b_us", r.BMicroS), RatingA: b.checkRating(e, "rating_a", r.RatingA),
		}
	}
}

func (b *builder) addSwitches(records []SwitchRecord) {
	m := b.model
	m.Switches, m.SwitchByID = make([]Switch, len(records)), make(map[string]SwitchIndex, len(records))
	for index, r := range records {
		r.ID = b.ids.copyID(r.ID)
		e := element{"switch", index, r.ID}
		registerID(b, m.SwitchByID, e)
		kind := slices.Index(kindNames, input.NormalizeKeyword(cmp.Or(r.Kind, Sectionalizer.String())))
		if kind < 0 {
			b.problems.Addf("%v: kind is %.80q, expected breaker, recloser, sectionalizer or fuse", e, r.Kind)
			kind = int(Breaker) // valid anywhere, so no second problem follows
		}
		b.checkRange(e, "open_ms", applyDefault(r.OpenMS, 0), 0, maxTravelMS)
		b.checkRange(e, "close_ms", applyDefault(r.CloseMS, 0), 0, maxTravelMS)
		m.Switches[index] = Switch{
			ID: r.ID, Kind: SwitchKind(kind), Buses: b.resolveTerminals(e, r.From, r.To), NormallyOpen: r.NormallyOpen,
			LineTest: applyDefault(r.LineTest, true), Remote: applyDefault(r.Remote, SwitchKind(kind) != Fuse),
			OpenMS: r.OpenMS, CloseMS: r.CloseMS,
			RatingA: b.checkRating(e, "rating_a", r.RatingA), Heads: None, Feeder: None, Substation: None,
		}
		b.addEquipment(e, &r, &m.Switches[index])
	}
}

func (b *builder) addSources(records []SourceRecord) {
	m := b.model
	if len(records) == 0 {
		b.problems.Addf("sources is empty, expected at least one source")
		b.unresolved = true
	}
	m.Sources, m.SubstationByID = make([]Source, len(records)), map[string]SubstationIndex{}
	m.SourceByID = make(map[string]SourceIndex, len(records))
	for index, r := range records {
		e := element{"source", index, r.ID}
		registerID(b, m.SourceByID, e)
		substationID := cmp.Or(r.Substation, r.ID)
		substation, exists := m.SubstationByID[substationID]
		if !exists {
			substation = SubstationIndex(len(m.Substations))
			m.SubstationByID[substationID] = substation
			m.Substations = append(m.Substations, Substation{ID: substationID})
		}
		m.Substations[substation].Sources = append(m.Substations[substation].Sources, SourceIndex(index))
		m.Sources[index] = Source{
			ID: r.ID, Bus: resolveID(b, m.BusByID, e, "bus", r.Bus, "bus"), Substation: substation,
			KV: b.checkRange(e, "kv", r.KV, 0.1, 1000), VoltagePU: b.checkRange(e, "voltage_pu", cmp.Or(r.VoltagePU, 1), 0.5, 1.5),
			RatingKVA: b.checkRating(e, "rating_kva", r.RatingKVA), NoLoadKW: b.checkNonNegative(e, "no_load_kw", r.NoLoadKW),
			ROhm: b.checkNonNegative(e, "r_ohm", r.ROhm), XOhm: b.checkNonNegative(e, "x_ohm", r.XOhm),
		}
	}
}

func (b *builder) addFeeders(records []FeederRecord) {
	m := b.model
	m.Feeders, m.FeederByID = make([]Feeder, len(records)), make(map[string]FeederIndex, len(records))
	for index, r := range records {
		e := element{"feeder", index, r.ID}
		registerID(b, m.FeederByID, e)
		m.Feeders[index] = Feeder{
			ID: r.ID, Breaker: resolveID(b, m.SwitchByID, e, "breaker", r.Breaker, "switch"),
			Source: None, RatingKVA: b.checkRating(e, "rating_kva", r.RatingKVA),
		}
	}
}
