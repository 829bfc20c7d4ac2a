package importer

import (
	"math"
	"math/cmplx"
	"slices"

	"github.com/go-json-experiment/json"
)

// addElement returns nil if one of the element's buses is out of service.
func (r *pandapowerReader) addElement(element row, kind branchKind, fromColumn, toColumn string) *branch {
	b := &branch{id: element.getID(), kind: kind, inService: element.getBool("in_service", true), ratio: 1}
	if !r.addBranch(b, element.getReference(fromColumn), element.getReference(toColumn)) {
		b = nil
	}
	r.branchByID[element.getID()] = b
	return b
}

func (r *pandapowerReader) readLines() {
	var frequencyHz float64
	if json.Unmarshal(r.members["f_hz"], &frequencyHz) != nil || frequencyHz <= 0 {
		frequencyHz = 50
		r.addNote("assumed: the frequency is 50 Hz, since f_hz is not a positive number")
	}
	for _, element := range r.takeRows("line") {
		b := r.addElement(element, lineBranch, "from_bus", "to_bus")
		if b == nil {
			continue
		}
		kv, lengthKM, parallel := r.buses[b.ends[0]].kv, element.requireNumber("length_km"), element.getNumber("parallel", 1)
		b.impedance = complex(element.requireNumber("r_ohm_per_km"), element.requireNumber("x_ohm_per_km")) * complex(lengthKM/parallel/(kv*kv), 0)
		b.susceptance = 2 * math.Pi * frequencyHz * element.getNumber("c_nf_per_km", 0) * 1e-9 * lengthKM * parallel * kv * kv
		b.ratingKVA = 1000 * math.Sqrt(3) * kv * element.getNumber("max_i_ka", 0) * element.getNumber("df", 1) * parallel
		if element.getNumber("g_us_per_km", 0) != 0 {
			r.addNote("dropped: the shunt conductance of lines", b.id)
		}
	}
}

func (r *pandapowerReader) readTransformers() {
	for _, element := range r.takeRows("trafo") {
		b := r.addElement(element, transformerBranch, "hv_bus", "lv_bus")
		if b == nil {
			continue
		}
		highPU, lowPU := element.requireNumber("vn_hv_kv")/r.buses[b.ends[0]].kv, element.requireNumber("vn_lv_kv")/r.buses[b.ends[1]].kv
		for _, changer := range []string{"tap", "tap2"} {
			switch factor := computeTapFactor(element, changer); element.getKeyword(changer + "_side") {
			case "hv":
				highPU *= factor
			case "lv":
				lowPU *= factor
			}
		}
		parallel := element.getNumber("parallel", 1)
		ratingMVA := element.requireNumber("sn_mva") * parallel
		magnitude, resistance := element.requireNumber("vk_percent")/100, element.requireNumber("vkr_percent")/100
		if resistance > magnitude {
			r.problems.Addf("trafo %s: vkr_percent is %g, expected at most vk_percent, %g", element.index, 100*resistance, 100*magnitude)
		}
		b.impedance = complex(resistance, math.Sqrt(magnitude*magnitude-resistance*resistance)) * complex(lowPU*lowPU/ratingMVA, 0)
		b.ratio, b.ratingKVA, b.noLoadKW = lowPU/highPU, 1000*ratingMVA*element.getNumber("df", 1), element.getNumber("pfe_kw", 0)*parallel
		r.addNote("assumed: taps stay at their position, and magnetizing current and phase shift are negligible", b.id)
		if element.getBool("tap_dependency_table", false) || element.getBool("tap_dependent_impedance", false) {
			r.addNote("dropped: tap-dependent characteristics", b.id)
		}
	}
}

// computeTapFactor returns the change in a winding's voltage. A tap changer
// without a neutral position has no effect, nor from pandapower 3 on has one without a type.
func computeTapFactor(element row, changer string) float64 {
	_, hasType := element.columns[changer+"_changer_type"]
	if hasType && !slices.Contains([]string{"ratio", "symmetrical"}, element.getKeyword(changer+"_changer_type")) ||
		element.getBool(changer+"_phase_shifter", false) || element.getCell(changer+"_neutral") == nil {
		return 1
	}
	neutral := element.getNumber(changer+"_neutral", 0)
	change := (element.getNumber(changer+"_pos", neutral) - neutral) * element.getNumber(changer+"_step_percent", 0) / 100
	return cmplx.Abs(1 + cmplx.Rect(change, element.getNumber(changer+"_step_degree", 0)*math.Pi/180))
}

func (r *pandapowerReader) readSwitches() {
	for _, element := range r.takeRows("switch") {
		device := &fileSwitch{
			id: element.getID(), isClosed: element.getBool("closed", true),
			isBreaker: element.getKeyword("type") == "cb", ratingA: 1000 * element.getNumber("in_ka", 0),
		}
		if element.getNumber("z_ohm", 0) != 0 {
			r.addNote("dropped: the impedance of switches", device.id)
		}
		switch kind := element.getKeyword("et"); kind {
		case "b":
			if b := r.addElement(element, couplerBranch, "bus", "element"); b != nil {
				b.switches[0] = device
			}
		case "l":
			r.attachSwitch(element, device, "line")
		case "t":
			r.attachSwitch(element, device, "trafo")
		case "t3":
		default:
			r.problems.Addf("switch %s: et is %.40q, expected b, l, t or t3", element.index, kind)
		}
	}
}

func (r *pandapowerReader) attachSwitch(element row, device *fileSwitch, table string) {
	branchID, busID := table+element.getReference("element"), element.getReference("bus")
	b, exists := r.branchByID[branchID]
	if !exists {
		r.problems.Addf("switch %s: refers to unknown %s", element.index, branchID)
	}
	if b == nil {
		return
	}
	side := slices.IndexFunc(b.ends[:], func(end int) bool { return r.buses[end].id == busID })
	if side < 0 {
		r.problems.Addf("switch %s: bus %s is not an end of %s", element.index, busID, branchID)
		return
	}
	kept, dropped := device, b.switches[side]
	if dropped != nil && (!dropped.isClosed || device.isClosed) {
		kept, dropped = dropped, device
	}
	if b.switches[side] = kept; dropped != nil {
		r.addNote("dropped: switches in series with another at the same end of a branch", dropped.id)
	}
}
