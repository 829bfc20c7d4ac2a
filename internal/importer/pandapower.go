package importer

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"fenmark.example/fenmark/internal/util/input"
)

type pandapowerReader struct {
	*circuit
	// members holds the members of the net that are not read yet.
	members map[string]jsontext.Value
	// branchByID maps an element that was dropped with its bus to nil.
	branchByID      map[string]*branch
	characteristics map[characteristicKey]row
}

func (c *circuit) readPandapower(text []byte) {
	text, err := input.NormalizeJSON(c.problems.File, text)
	r := &pandapowerReader{circuit: c, branchByID: map[string]*branch{}, characteristics: map[characteristicKey]row{}}
	if err == nil {
		r.members, err = decodeObject(nonFinitePattern.ReplaceAll(text, []byte("${1}null")))
	}
	if err != nil {
		c.problems.Addf("%v", err)
		return
	}
	if r.members["bus"] == nil {
		c.problems.Addf(`not a pandapower network: it has no "bus" table`)
		return
	}
	if version := r.getFormatVersion(); strings.HasPrefix(version, "0.") || strings.HasPrefix(version, "1.") {
		c.problems.Addf("pandapower version is %.20s, expected 2.0 or later; load the file with a newer pandapower and save it with to_json", version)
		return
	}
	r.readCharacteristics()
	r.readBuses()
	r.readInjections()
	r.readLines()
	r.readTransformers()
	r.readThreeWindingTransformers()
	r.readImpedances()
	r.readSwitches()
	for _, table := range []string{"dcline", "tcsc", "svc", "ssc", "vsc", "vsc_stacked", "vsc_bipolar", "b2b_vsc", "bi_vsc"} {
		for _, element := range r.takeActiveRows(table) {
			c.problems.Addf("%s %s: this kind of element is not supported; replace it with loads, generators or impedances", table, element.index)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(r.members)) {
		// A member that does not decode as a table is a setting, such as the version.
		if rows, _ := decodeDataFrame(name, r.members[name], c.problems); len(rows) > 0 && !strings.HasPrefix(name, "res_") {
			c.addNote("dropped: other tables", name)
		}
	}
}

// getFormatVersion returns format_version, or version in a file from before that member.
func (r *pandapowerReader) getFormatVersion() string {
	return strings.Trim(cmp.Or(string(r.members["format_version"]), string(r.members["version"])), `"`)
}

// takeRows returns no rows for an absent table.
func (r *pandapowerReader) takeRows(table string) []row {
	raw := r.members[table]
	if raw == nil {
		return nil
	}
	delete(r.members, table)
	rows, err := decodeDataFrame(table, raw, r.problems)
	if err != nil {
		r.problems.Addf("table %q: %v", table, err)
	}
	return rows
}

func (r *pandapowerReader) takeActiveRows(table string) []row {
	return slices.DeleteFunc(r.takeRows(table), func(element row) bool {
		inService := element.getBool("in_service", true)
		if !inService {
			r.addNote("dropped: elements out of service", element.getID())
		}
		return !inService
	})
}

func (r *pandapowerReader) readBuses() {
	for _, element := range r.takeRows("bus") {
		b := bus{id: element.index, kv: element.requireNumber("vn_kv"), inService: element.getBool("in_service", true), minVoltagePU: element.getNumber("min_vm_pu", 0)}
		if geometry := element.getKeyword("geo"); geometry != "" {
			var point struct {
				Coordinates *[2]float64 `json:"coordinates"`
			}
			if json.Unmarshal([]byte(geometry), &point) != nil {
				point.Coordinates = nil
				r.addNote("dropped: coordinates that are not a point, at buses", b.id)
			}
			b.position = point.Coordinates
		}
		r.addBus(b)
	}
	for _, element := range r.takeRows("bus_geodata") {
		if index, exists := r.busByID[element.index]; exists && element.getCell("x") != nil && element.getCell("y") != nil {
			r.buses[index].position = &[2]float64{element.getNumber("x", 0), element.getNumber("y", 0)}
		}
	}
	r.projectCoordinates()
}

// projectCoordinates converts longitude and latitude to km. The file does not
// name its units, so a map less than 2 degrees across is taken as geographic.
func (c *circuit) projectCoordinates() {
	const kmPerDegree = 111.2
	var positions []*[2]float64
	low, high := [2]float64{math.Inf(1), math.Inf(1)}, [2]float64{math.Inf(-1), math.Inf(-1)}
	for _, b := range c.buses {
		if b.position != nil {
			positions = append(positions, b.position)
			for axis, value := range b.position {
				low[axis], high[axis] = min(low[axis], value), max(high[axis], value)
			}
		}
	}
	if len(positions) == 0 {
		return
	}
	if max(high[0]-low[0], high[1]-low[1]) >= 2 || math.Abs(low[0]) > 180 || math.Abs(low[1]) > 85 {
		c.addNote("assumed: coordinates are in km")
		return
	}
	c.addNote("assumed: coordinates are longitude and latitude, converted to km")
	for _, position := range positions {
		position[0] = (position[0] - low[0]) * kmPerDegree * math.Cos(low[1]*math.Pi/180)
		position[1] = (position[1] - low[1]) * kmPerDegree
	}
}

// forEachInjection visits the elements of table that are in service on a bus in service.
func (r *pandapowerReader) forEachInjection(table string, visit func(element row, busIndex int)) {
	for _, element := range r.takeActiveRows(table) {
		if index, exists := r.findBus(element.getID(), element.getReference("bus")); exists {
			visit(element, index)
		}
	}
}

// getPower returns scaled kW + j kvar from two columns in MW and Mvar.
func (r row) getPower(activeColumn, reactiveColumn string) complex128 {
	scale := 1000 * r.getNumber("scaling", 1)
	return complex(scale*r.requireNumber(activeColumn), scale*r.getNumber(reactiveColumn, 0))
}

// getLoadingLimit returns the share of its rating that max_loading_percent leaves an element. As in pandapower, 0 is no limit.
func (r row) getLoadingLimit() float64 {
	if percent := r.getNumber("max_loading_percent", 0); percent > 0 {
		return min(1, percent/100)
	}
	return 1
}

func (r *pandapowerReader) readInjections() {
	addSlack := func(element row, index int) {
		r.slacks = append(r.slacks, slack{bus: index, voltagePU: element.getNumber("vm_pu", 1), angleDegrees: element.getNumber("va_degree", 0)})
	}
	addWard := func(element row, index int) {
		r.addDemand(index, element.getPower("ps_mw", "qs_mvar"))
		r.addShunt(index, element.getPower("pz_mw", "qz_mvar"))
	}
	r.forEachInjection("ext_grid", addSlack)
	r.forEachInjection("load", r.readLoad)
	r.readAsymmetricElements()
	r.forEachInjection("storage", func(element row, index int) { r.addDemand(index, element.getPower("p_mw", "q_mvar")) })
	r.forEachInjection("motor", func(element row, index int) {
		kw := real(element.getPower("pn_mech_mw", "")) * element.getNumber("loading_percent", 100) / element.getNumber("efficiency_percent", 100)
		r.addDemand(index, complex(kw, kw*math.Tan(math.Acos(element.requireNumber("cos_phi")))))
	})
	r.forEachInjection("ward", addWard)
	r.forEachInjection("xward", func(element row, index int) {
		addWard(element, index)
		r.addInternalSource(element, index)
	})
	r.forEachInjection("shunt", r.readShunt)
	r.forEachInjection("sgen", func(element row, index int) { r.addGeneration(index, element.getPower("p_mw", "q_mvar")) })
	r.forEachInjection("gen", func(element row, index int) {
		if element.getBool("slack", false) {
			addSlack(element, index)
			return
		}
		r.addGeneration(index, element.getPower("p_mw", ""))
		r.addVoltageControl(index, element.getNumber("vm_pu", 1))
	})
}

func (r *pandapowerReader) readLoad(element row, index int) {
	power := element.getPower("p_mw", "q_mvar")
	r.addDemand(index, power)
	getPart := func(prefix string) complex128 {
		percent := element.getNumber(prefix+"_percent", 0)
		return complex(real(power)*element.getNumber(prefix+"_p_percent", percent), imag(power)*element.getNumber(prefix+"_q_percent", percent)) / 100
	}
	if current, impedance := getPart("const_i"), getPart("const_z"); current != 0 || impedance != 0 {
		b := &r.buses[index]
		b.currentLoad, b.impedanceLoad = b.currentLoad+current, b.impedanceLoad+impedance
		r.addNote(voltageDependenceNote, b.id)
	}
}

func (r *pandapowerReader) readShunt(element row, index int) {
	kv := r.buses[index].kv
	factor := complex(math.Pow(kv/element.getNumber("vn_kv", kv), 2), 0)
	if !element.getBool("step_dependency_table", false) {
		r.addShunt(index, element.getPower("p_mw", "q_mvar")*complex(element.getNumber("step", 1), 0)*factor)
	} else if entry, exists := r.findCharacteristic(element, "shunt_characteristic_table", "step"); exists {
		r.addShunt(index, entry.getPower("p_mw", "q_mvar")*factor)
	}
}

// addInternalSource adds the bus, behind an impedance, at which an extended ward holds its voltage.
func (r *pandapowerReader) addInternalSource(element row, index int) {
	id, kv := element.getID(), r.buses[index].kv
	r.addBus(bus{id: id, kv: kv, inService: true})
	r.addVoltageControl(len(r.buses)-1, element.requireNumber("vm_pu"))
	impedance := complex(element.requireNumber("r_ohm"), element.requireNumber("x_ohm")) / complex(kv*kv, 0)
	r.addBranch(&branch{id: id, inService: true, ratio: 1, impedance: impedance}, r.buses[index].id, id)
}
