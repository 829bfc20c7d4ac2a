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
		zero := complex(element.getNumber("r0_ohm_per_km", 0), element.getNumber("x0_ohm_per_km", 0))
		if b.impedance != 0 {
			b.zeroSequenceRatio = zero * complex(lengthKM/parallel/(kv*kv), 0) / b.impedance
		}
		b.susceptance = 2 * math.Pi * frequencyHz * element.getNumber("c_nf_per_km", 0) * 1e-9 * lengthKM * parallel * kv * kv
		b.ratingKVA = 1000 * math.Sqrt(3) * kv * element.getNumber("max_i_ka", 0) * element.getNumber("df", 1) * parallel * element.getLoadingLimit()
		b.noLoadKW = element.getNumber("g_us_per_km", 0) * 1e-3 * lengthKM * parallel * kv * kv
	}
}

// readImpedances reads series impedances, such as reactors.
func (r *pandapowerReader) readImpedances() {
	for _, element := range r.takeRows("impedance") {
		b := r.addElement(element, lineBranch, "from_bus", "to_bus")
		if b == nil {
			continue
		}
		forward, baseMVA := complex(element.requireNumber("rft_pu"), element.requireNumber("xft_pu")), complex(element.requireNumber("sn_mva"), 0)
		if backward := complex(element.getNumber("rtf_pu", real(forward)), element.getNumber("xtf_pu", imag(forward))); backward != forward {
			r.problems.Addf("impedance %s: rtf_pu and xtf_pu are %g, expected the values of rft_pu and xft_pu, %g", element.index, backward, forward)
		}
		if b.impedance = forward / baseMVA; r.buses[b.ends[0]].kv != r.buses[b.ends[1]].kv {
			b.kind = transformerBranch
		}
		for side, suffix := range []string{"f_pu", "t_pu"} {
			if b.inService {
				r.addShunt(b.ends[side], 1000*baseMVA*complex(element.getNumber("g"+suffix, 0), -element.getNumber("b"+suffix, 0)))
			}
		}
	}
}

func (r *pandapowerReader) readSwitches() {
	for _, element := range r.takeRows("switch") {
		device := &fileSwitch{
			id: element.getID(), isClosed: element.getBool("closed", true),
			isBreaker: element.getKeyword("type") == "cb", ratingA: 1000 * element.getNumber("in_ka", 0),
		}
		switch kind := element.getKeyword("et"); kind {
		case "b":
			if b := r.addElement(element, couplerBranch, "bus", "element"); b != nil {
				kv := r.buses[b.ends[0]].kv
				// pandapower's load flow splits z_ohm with a ratio of resistance to reactance of 2.
				b.switches[0], b.impedance = device, cmplx.Rect(element.getNumber("z_ohm", 0)/(kv*kv), math.Atan2(1, 2))
			}
		case "l":
			r.attachSwitch(element, device, "line"+element.getReference("element"))
		case "t":
			r.attachSwitch(element, device, "trafo"+element.getReference("element"))
		case "t3":
			r.attachSwitch(element, device, r.findWinding("trafo3w"+element.getReference("element"), element.getReference("bus")))
		default:
			r.problems.Addf("switch %s: et is %.40q, expected b, l, t or t3", element.index, kind)
		}
	}
}

func (r *pandapowerReader) attachSwitch(element row, device *fileSwitch, branchID string) {
	busID := element.getReference("bus")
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
		kept.ratingA = selectTighterRating(kept.ratingA, dropped.ratingA)
		r.addNote("dropped: switches in series with another at the same end of a branch, which takes the lower rating", dropped.id)
	}
}
