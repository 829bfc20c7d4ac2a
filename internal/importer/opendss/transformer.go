package opendss

import (
	"cmp"
	"math"
	"slices"

	"fenmark.example/fenmark/internal/importer/dss"
)

// transformer has its impedances in percent of the first winding's kVA.
type transformer struct {
	phaseCount int
	windings   []winding
	active     int
	// reactances lists the pairs of windings in the order 12, 13, ... 23, ...
	reactances                                   []float64
	noLoadLoss, magnetizing, antiFloatPPM, limit float64
	seasonalKVA                                  float64
	isLowSideLeading                             bool
}

type winding struct {
	busText                                 string
	isDelta                                 bool
	kv, kva, resistance, neutralR, neutralX float64
	tap, minTap, maxTap, tapCount           float64
	control                                 *regulatorControl
}

// resetWindings gives the transformer count windings with the default values. They keep their buses.
func (t *transformer) resetWindings(count int) {
	windings := slices.Repeat([]winding{{
		kv: 12.47, kva: 1000, resistance: 0.2, neutralR: -1, tap: 1, minTap: 0.9, maxTap: 1.1, tapCount: 32,
	}}, count)
	for index := range min(count, len(t.windings)) {
		windings[index].busText = t.windings[index].busText
	}
	for len(t.reactances) < count*(count-1)/2 {
		t.reactances = append(t.reactances, 30)
	}
	t.windings, t.active = windings, min(t.active, count-1)
}

// windingPropertyByArray names the property of one winding that each array sets for all.
var windingPropertyByArray = map[string]string{
	"buses": "bus", "conns": "conn", "kvs": "kv", "kvas": "kva", "taps": "tap", "%rs": "%r",
}

func (t *transformer) applyWindingValue(w *winding, name string, v value) {
	switch name {
	case "bus":
		w.busText = v.Value
	case "conn":
		w.isDelta = v.parseIsDelta()
	case "kv":
		w.kv = v.parsePositive()
	case "kva":
		// A new kva resets normhkva. A lower one is kept, since the script's author has derated the transformer.
		if w.kva = v.parsePositive(); w == &t.windings[0] && t.limit > w.kva {
			t.limit = 0
		}
	case "tap":
		w.tap = v.parsePositive()
	case "%r":
		w.resistance = v.parseNumber()
	case "numtaps":
		w.tapCount = v.parsePositive()
	case "mintap", "maxtap", "rneut", "xneut":
		v.assignNumber(
			map[string]*float64{"mintap": &w.minTap, "maxtap": &w.maxTap, "rneut": &w.neutralR, "xneut": &w.neutralX},
		)
	}
}

func (t *transformer) applyValue(v value) {
	if name, isArray := windingPropertyByArray[v.Name]; isArray {
		for index, element := range v.splitArray() {
			if index < len(t.windings) {
				t.applyWindingValue(&t.windings[index], name, element)
			}
		}
		t.active = len(t.windings) - 1
		return
	}
	switch t.applyWindingValue(&t.windings[t.active], v.Name, v); v.Name {
	case "phases":
		t.phaseCount = v.parseCount(3)
	case "windings":
		t.resetWindings(max(2, v.parseCount(maxConductorCount)))
	case "wdg":
		t.active = v.parseCount(len(t.windings)) - 1
	case "like":
		t.active, t.isLowSideLeading = 0, false
	case "basefreq":
		v.requireBaseFrequency()
	case solvedTapProperty, tapNumberProperty:
		if pair := v.parseComplex(); int(real(pair)) <= len(t.windings) {
			w, tap := &t.windings[int(real(pair))-1], imag(pair)
			if v.Name == tapNumberProperty {
				tap = min(max((w.minTap+w.maxTap)/2+tap*w.getTapStep(), w.minTap), w.maxTap)
			}
			w.tap = tap
		}
	case "kva":
		if t.active == 0 || len(t.windings) == 2 {
			for index := range t.windings {
				t.windings[index].kva = t.windings[t.active].kva
			}
		}
	case "xhl", "x12", "xht", "x13", "xlt", "x23":
		t.reactances[slices.Index([]string{"xhl", "x12", "xht", "x13", "xlt", "x23"}, v.Name)/2] = v.parseNumber()
	case "xscarray":
		for index, element := range v.splitArray() {
			if index < len(t.reactances) {
				t.reactances[index] = element.parseNumber()
			}
		}
	case "%loadloss":
		t.windings[0].resistance = v.parseNumber() / 2
		t.windings[1].resistance = t.windings[0].resistance
	case "ratings":
		t.seasonalKVA = v.parseSeasonalRating()
	case "emerghkva":
		if kva := v.parseNumber(); kva > 0 && kva < t.getRatingKVA() {
			t.limit = kva
		}
	case "leadlag":
		t.isLowSideLeading = v.parseKeyword("lag", "ansi", "lead", "euro") >= 2
	case "%noloadloss", "%imag", "ppm_antifloat", "normhkva":
		v.assignNumber(map[string]*float64{
			"%noloadloss":   &t.noLoadLoss,
			"%imag":         &t.magnetizing,
			"ppm_antifloat": &t.antiFloatPPM,
			"normhkva":      &t.limit,
		})
	case "xfmrcode":
		values, _ := v.findReference("xfmrcode")
		code := newTransformer(values)
		for index := range min(len(t.windings), len(code.windings)) {
			code.windings[index].busText = t.windings[index].busText
		}
		code.active, code.isLowSideLeading = min(t.active, len(code.windings)-1), t.isLowSideLeading
		*t = *code
	}
}

func newTransformer(values []value) *transformer {
	t := &transformer{phaseCount: 3, reactances: []float64{7, 35, 30}, antiFloatPPM: 1}
	t.resetWindings(2)
	for _, v := range values {
		t.applyValue(v)
	}
	return t
}

func (c *circuit) readTransformer(object *dss.Object) {
	t := newTransformer(c.listValues(object))
	b := &branch{Object: object, transformer: t}
	for _, w := range t.windings {
		b.terminals = append(b.terminals, c.parseTerminal(object, w.busText, t.phaseCount, t.phaseCount+1))
	}
	c.addBranch(b, t.phaseCount)
}

// getRatingKVA returns `normhkva`, or else the nameplate rating, within the seasonal ones.
func (t *transformer) getRatingKVA() float64 {
	return selectLowerRating(cmp.Or(max(0, t.limit), t.windings[0].kva), t.seasonalKVA)
}

// getWindingRatingKVA returns the transformer's rating, lowered for a winding that is smaller than the first.
func (t *transformer) getWindingRatingKVA(index int) float64 {
	return t.getRatingKVA() * min(1, t.windings[index].kva/t.windings[0].kva)
}

// getRatedVolts returns the voltage of one coil of a winding at tap 1.
func (t *transformer) getRatedVolts(index int) float64 {
	w := &t.windings[index]
	return connection{phaseCount: t.phaseCount, kv: w.kv, isDelta: w.isDelta}.getRatedVolts()
}

// getCoil returns the two conductors, within its terminal, between which a winding's coil of one phase lies.
func (t *transformer) getCoil(index, unit int) [2]int {
	if !t.windings[index].isDelta || t.phaseCount == 1 {
		return [2]int{unit, t.phaseCount}
	}
	// Between a wye and a delta, the direction of the delta makes the low side lag by 30 degrees.
	high, step := &t.windings[0], 1
	if t.windings[1].kv > high.kv {
		high = &t.windings[1]
	}
	if t.windings[0].isDelta != t.windings[1].isDelta && high.isDelta != t.isLowSideLeading {
		step = 2
	}
	return [2]int{unit, (unit + step) % 3}
}

// getLeakage returns the short-circuit impedance between two windings, in ohms on a base of 1 V.
func (t *transformer) getLeakage(first, second int) complex128 {
	if first == second {
		return 0
	}
	first, second = min(first, second), max(first, second)
	pair := first*(2*len(t.windings)-first-1)/2 + second - first - 1
	percent := complex(t.windings[first].resistance+t.windings[second].resistance, max(t.reactances[pair], 1e-6))
	return percent / complex(100*t.getUnitVA(), 0)
}

func (t *transformer) getUnitVA() float64 { return 1000 * t.windings[0].kva / float64(t.phaseCount) }

// buildCoilAdmittance returns the admittances among the coils of one phase, on a base of 1 V.
func (t *transformer) buildCoilAdmittance() dense {
	reduced := buildDense(len(t.windings)-1, func(row, column int) complex128 {
		return (t.getLeakage(0, row+1) + t.getLeakage(0, column+1) - t.getLeakage(row+1, column+1)) / 2
	}).invert()
	coils := newDense(len(t.windings))
	for row := range reduced {
		for column, entry := range reduced[row] {
			coils[row+1][column+1] += entry
			coils[0][column+1] -= entry
			coils[row+1][0] -= entry
			coils[0][0] += entry
		}
	}
	coils[1][1] += complex(t.noLoadLoss, -t.magnetizing) * complex(t.getUnitVA()/100, 0)
	return coils
}

func (t *transformer) buildAdmittance() dense {
	// minAntiFloatPPM gives an ungrounded winding a defined voltage to ground.
	const minAntiFloatPPM = 1e-3
	coils, width := t.buildCoilAdmittance(), t.phaseCount+1
	admittance, signs := newDense(width*len(t.windings)), [2]float64{1, -1}
	antiFloat := math.Copysign(
		max(math.Abs(t.antiFloatPPM), minAntiFloatPPM),
		t.antiFloatPPM,
	) * 1e-6 * t.getUnitVA() / 2
	for i, w := range t.windings {
		volts := t.getRatedVolts(i)
		for unit := range t.phaseCount {
			for end, conductor := range t.getCoil(i, unit) {
				row := admittance[i*width+conductor]
				row[i*width+conductor] -= complex(0, antiFloat/(volts*volts))
				for j := range t.windings {
					turns := volts * w.tap * t.getRatedVolts(j) * t.windings[j].tap
					for otherEnd, other := range t.getCoil(j, unit) {
						row[j*width+other] += coils[i][j] * complex(signs[end]*signs[otherEnd]/turns, 0)
					}
				}
			}
		}
		if neutral := i*width + t.phaseCount; !w.isDelta && w.neutralR >= 0 {
			admittance[neutral][neutral] += 1 / complex(w.neutralR+minImpedanceOhm, w.neutralX)
		}
	}
	return admittance
}

// getCoilNodes returns the bus's nodes between which a winding's coil of one phase lies.
func (b *branch) getCoilNodes(index, unit int) [2]int {
	coil, nodes := b.transformer.getCoil(index, unit), b.terminals[index].nodes
	return [2]int{nodes[coil[0]], nodes[coil[1]]}
}

// getNominalKV returns the line-to-line voltage of the system for which a winding is rated.
func (b *branch) getNominalKV(index int) float64 {
	kv := b.transformer.windings[index].kv
	if b.transformer.phaseCount == 1 && b.hasNeutral(index) {
		return kv * math.Sqrt(3)
	}
	return kv
}

func isPhase(node int) bool { return node >= 1 && node <= 3 }
