package importer

import (
	"math"
	"math/cmplx"
	"slices"
)

// characteristicKey identifies one step of one characteristic in a table of them.
type characteristicKey struct {
	table    string
	id, step float64
}

func (r *pandapowerReader) readCharacteristics() {
	for _, table := range []string{"trafo_characteristic_table", "shunt_characteristic_table"} {
		for _, entry := range r.takeRows(table) {
			r.characteristics[characteristicKey{table, entry.requireNumber("id_characteristic"), entry.requireNumber("step")}] = entry
		}
	}
}

// findCharacteristic returns the row of table for the element's present step. It reports a missing one as a problem.
func (r *pandapowerReader) findCharacteristic(element row, table, stepColumn string) (row, bool) {
	key := characteristicKey{table, element.requireNumber("id_characteristic_table"), element.requireNumber(stepColumn)}
	entry, exists := r.characteristics[key]
	if !exists {
		r.problems.Addf("%s %s: %s has no row with id_characteristic %g and step %g", element.table, element.index, table, key.id, key.step)
	}
	return entry, exists
}

// readTaps returns the complex factor of the voltage of each tapped winding, by
// its side, and the row that holds the short-circuit voltages at this tap position.
func (r *pandapowerReader) readTaps(element row) (map[string]complex128, row) {
	factors := map[string]complex128{"hv": 1, "mv": 1, "lv": 1}
	factors[element.getKeyword("tap2_side")] *= computeTapFactor(element, "tap2")
	if element.getBool("tap_dependent_impedance", false) {
		r.problems.Addf("%s %s: tap_dependent_impedance is not supported; set it to false, or move its characteristic to a tap_dependency_table of pandapower 3", element.table, element.index)
	}
	if element.getCell("tap_pos") != nil {
		r.addNote("assumed: taps stay at their position", element.getID())
	}
	if !element.getBool("tap_dependency_table", false) {
		factors[element.getKeyword("tap_side")] *= computeTapFactor(element, "tap")
	} else if entry, exists := r.findCharacteristic(element, "trafo_characteristic_table", "tap_pos"); exists {
		factors[element.getKeyword("tap_side")] *= cmplx.Rect(entry.requireNumber("voltage_ratio"), entry.getNumber("angle_deg", 0)*math.Pi/180)
		return factors, entry
	}
	return factors, element
}

// computeTapFactor returns the change in a winding's voltage. A tap changer
// without a neutral position has no effect, nor from pandapower 3 on has one without a type.
func computeTapFactor(element row, changer string) complex128 {
	if element.getCell(changer+"_neutral") == nil {
		return 1
	}
	neutral := element.getNumber(changer+"_neutral", 0)
	stepCount := element.getNumber(changer+"_pos", neutral) - neutral
	change, stepRadians := stepCount*element.getNumber(changer+"_step_percent", 0)/100, element.getNumber(changer+"_step_degree", 0)*math.Pi/180
	_, hasType := element.columns[changer+"_changer_type"]
	switch kind := element.getKeyword(changer + "_changer_type"); {
	case kind == "ideal" || element.getBool(changer+"_phase_shifter", false):
		return cmplx.Rect(1, stepCount*stepRadians+2*math.Asin(change/2))
	case !hasType || kind == "ratio" || kind == "symmetrical":
		return 1 + cmplx.Rect(change, stepRadians)
	}
	return 1
}

// readShortCircuitImpedance returns the impedance in per unit of 1 MVA, from the columns vk<infix>_percent and vkr<infix>_percent.
func (r *pandapowerReader) readShortCircuitImpedance(element row, infix string, ratingMVA float64) complex128 {
	magnitude, resistance := element.requireNumber("vk"+infix+"_percent"), element.requireNumber("vkr"+infix+"_percent")
	if resistance > magnitude {
		r.problems.Addf("%s %s: vkr%s_percent is %g, expected at most vk%s_percent, %g", element.table, element.index, infix, resistance, infix, magnitude)
	}
	return complex(resistance, math.Sqrt(magnitude*magnitude-resistance*resistance)) / complex(100*ratingMVA, 0)
}

// setWindings takes the voltages of both windings in per unit of their buses, and the impedance at rated voltage.
func (b *branch) setWindings(from, to, impedance complex128) {
	b.ratio, b.impedance = cmplx.Abs(to/from), impedance*to*cmplx.Conj(to)
	b.shiftDegrees += cmplx.Phase(from/to) * 180 / math.Pi
}

// setMagnetizing sets the core loss and the magnetizing susceptance of count equal transformers.
func (b *branch) setMagnetizing(element row, ratingMVA, count float64) {
	lossMW, totalMVA := element.getNumber("pfe_kw", 0)/1000, element.getNumber("i0_percent", 0)/100*ratingMVA
	b.noLoadKW, b.susceptance = 1000*lossMW*count, -math.Sqrt(max(0, totalMVA*totalMVA-lossMW*lossMW))*count
}

func (r *pandapowerReader) getWindingPU(element row, side string, busIndex int) complex128 {
	return complex(element.requireNumber("vn_"+side+"_kv")/r.buses[busIndex].kv, 0)
}

func (r *pandapowerReader) readTransformers() {
	for _, element := range r.takeRows("trafo") {
		b := r.addElement(element, transformerBranch, "hv_bus", "lv_bus")
		if b == nil {
			continue
		}
		taps, values := r.readTaps(element)
		ratingMVA, count := element.requireNumber("sn_mva"), element.getNumber("parallel", 1)
		b.ratingKVA, b.shiftDegrees = 1000*ratingMVA*count*element.getNumber("df", 1)*element.getLoadingLimit(), element.getNumber("shift_degree", 0)
		b.setWindings(r.getWindingPU(element, "hv", b.ends[0])*taps["hv"], r.getWindingPU(element, "lv", b.ends[1])*taps["lv"],
			r.readShortCircuitImpedance(values, "", ratingMVA*count))
		b.setMagnetizing(element, ratingMVA, count)
	}
}

var windingSides = []string{"hv", "mv", "lv"}

// readThreeWindingTransformers adds a star bus for each, with one transformer for each winding.
func (r *pandapowerReader) readThreeWindingTransformers() {
	for _, element := range r.takeRows("trafo3w") {
		star := element.getID() + "-star"
		r.addBus(bus{id: star, kv: element.requireNumber("vn_hv_kv"), inService: element.getBool("in_service", true), isStar: true})
		taps, values := r.readTaps(element)
		var ratingsMVA [3]float64
		for i, side := range windingSides {
			ratingsMVA[i] = element.requireNumber("sn_" + side + "_mva")
		}
		// Each short-circuit voltage is between a winding and the next, at the smaller of their ratings.
		var pairs [3]complex128
		for i, side := range windingSides {
			pairs[i] = r.readShortCircuitImpedance(values, "_"+side, min(ratingsMVA[i], ratingsMVA[(i+1)%3]))
		}
		for i, side := range windingSides {
			b := &branch{id: element.getID() + "-" + side, kind: transformerBranch, inService: true, ratingKVA: 1000 * ratingsMVA[i] * element.getLoadingLimit()}
			if r.branchByID[b.id] = nil; !r.addBranch(b, star, element.getReference(side+"_bus")) {
				continue
			}
			r.branchByID[b.id], b.shiftDegrees = b, element.getNumber("shift_"+side+"_degree", 0)
			starPU, terminalPU := complex(1, 0), r.getWindingPU(element, side, b.ends[1])
			if element.getBool("tap_at_star_point", false) {
				starPU /= taps[side]
			} else {
				terminalPU *= taps[side]
			}
			b.setWindings(starPU, terminalPU, (pairs[i]+pairs[(i+2)%3]-pairs[(i+1)%3])/2)
			if i == 0 {
				b.setMagnetizing(element, ratingsMVA[i], 1)
			}
		}
	}
}

// findWinding returns the id of the branch of a three-winding transformer that ends at busID.
// If there is none, it returns a winding that was dropped with its bus, or else the first.
func (r *pandapowerReader) findWinding(transformerID, busID string) string {
	var ids []string
	for _, side := range windingSides {
		ids = append(ids, transformerID+"-"+side)
		if b := r.branchByID[transformerID+"-"+side]; b != nil && r.buses[b.ends[1]].id == busID {
			return b.id
		}
	}
	return ids[max(0, slices.IndexFunc(ids, func(id string) bool { return r.branchByID[id] == nil }))]
}
