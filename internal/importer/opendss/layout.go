package opendss

import (
	"cmp"
	"math/cmplx"
	"slices"
)

const footMetres = 0.3048

// layout is the wires of a LineGeometry or of a Line with a spacing, and their positions.
type layout struct {
	wires []wire
	// positions holds x, height and their unit, which is 0 if it is unitMetres.
	positions  [][3]float64
	unitMetres float64
	phaseCount int
	isReduced  bool
}

func newLayout() *layout {
	g := &layout{phaseCount: 3, unitMetres: footMetres}
	g.resetWires(3)
	return g
}

func (g *layout) resetWires(count int) {
	g.wires, g.positions = make([]wire, count), make([][3]float64, count)
}

// classByWireProperty names the class of the objects that each property lists.
var classByWireProperty = map[string]string{
	"wire": "wiredata", "wires": "wiredata", "cncable": "cndata", "cncables": "cndata",
	"tscable": "tsdata", "tscables": "tsdata",
}

// setWires reads an array of wires or cables. Wires that follow cables are the neutrals.
func (g *layout) setWires(v value) {
	first, elements := 0, v.splitArray()
	if v.Name == "wires" && g.wires[0].neutral != nil {
		first = g.phaseCount
	}
	if first+len(elements) > len(g.wires) {
		v.reportProblem("is %.80q, expected at most %d names", v.Value, max(0, len(g.wires)-first))
		return
	}
	for index, element := range elements {
		g.wires[first+index] = v.circuit.readWire(element, classByWireProperty[v.Name])
	}
}

// readSpacing returns the positions of a LineSpacing, with no wires.
func readSpacing(reference value) *layout {
	values, _ := reference.findReference("linespacing")
	g := newLayout()
	for _, v := range values {
		switch v.Name {
		case "nconds":
			g.resetWires(v.parseCount(maxConductorCount))
			g.unitMetres = footMetres
		case "nphases":
			g.phaseCount = v.parseCount(maxConductorCount)
		case "units":
			g.unitMetres = cmp.Or(v.parseUnitMetres(), 1)
		case "x", "h":
			for index, element := range v.splitArray() {
				if index < len(g.positions) {
					g.positions[index][slices.Index([]string{"x", "h"}, v.Name)] = element.parseNumber()
				}
			}
		}
	}
	for index := range g.positions {
		g.positions[index][2] = g.unitMetres
	}
	g.isReduced = true
	return g
}

// readGeometry returns the conductors of a LineGeometry, for one metre.
func (c *circuit) readGeometry(reference value, e earth) conductors {
	values, _ := reference.findReference("linegeometry")
	if values == nil {
		return c.newConductors()
	}
	g, active, stated := newLayout(), 0, ampacity{}
	for _, v := range values {
		switch position := &g.positions[active]; v.Name {
		case "nconds":
			g.resetWires(v.parseCount(maxConductorCount))
			active = 0
		case "nphases":
			g.phaseCount = v.parseCount(maxConductorCount)
		case "cond":
			active = v.parseCount(len(g.wires)) - 1
			g.positions[active][2] = cmp.Or(g.positions[active][2], g.unitMetres)
		case "wire", "cncable", "tscable":
			g.wires[active] = c.readWire(v, classByWireProperty[v.Name])
		case "wires", "cncables", "tscables":
			g.setWires(v)
		case "spacing":
			if spacing := readSpacing(v); len(spacing.wires) == len(g.wires) {
				g.positions, g.unitMetres = spacing.positions, spacing.unitMetres
			} else {
				v.reportProblem("has %d conductors, expected nconds, which is %d", len(spacing.wires), len(g.wires))
			}
		case "units":
			g.unitMetres = cmp.Or(v.parseUnitMetres(), 1)
			position[2] = g.unitMetres
		case "ratings":
			stated.seasonalA = v.parseSeasonalRating()
		case "reduce":
			g.isReduced = v.parseBool()
		default:
			v.assignNumber(map[string]*float64{
				"x": &position[0], "h": &position[1], "normamps": &stated.ratingA, "emergamps": &stated.emergencyA,
			})
		}
	}
	k := g.buildConductors(reference, e)
	k.seasonalA = cmp.Or(stated.seasonalA, k.seasonalA)
	if k.ratingA = cmp.Or(max(0, stated.ratingA), k.ratingA); stated.emergencyA > 0 {
		k.setEmergencyRating(stated.emergencyA)
	}
	return k
}

// getAmpacity returns the ratings of the thinnest phase wire. OpenDSS takes the first, which could overload another.
func (g *layout) getAmpacity() (lowest ampacity) {
	for _, w := range g.wires[:min(g.phaseCount, len(g.wires))] {
		lowest = ampacity{
			selectLowerRating(lowest.ratingA, w.ratingA), selectLowerRating(lowest.emergencyA, w.emergencyA),
			selectLowerRating(lowest.seasonalA, w.seasonalA),
		}
	}
	return lowest
}

// buildConductors returns the conductors for one metre, and reports a problem at reference.
func (g *layout) buildConductors(reference value, e earth) conductors {
	k, kept := reference.circuit.newConductors(), listIndexes(len(g.wires))
	for index, position := range g.positions {
		unit := cmp.Or(position[2], g.unitMetres)
		g.wires[index].x, g.wires[index].height = position[0]*unit, position[1]*unit
	}
	if g.isReduced {
		kept = kept[:min(g.phaseCount, len(g.wires))]
	}
	k.setImpedance(e.computeImpedance(g.wires).reduceTo(kept))
	k.capacitanceNF = computeCapacitance(g.wires).selectIndexes(kept).scaleBy(1e9)
	k.unitMetres, k.ampacity = 1, g.getAmpacity()
	if total := k.resistance[0][0] + k.capacitanceNF[0][0]; cmplx.IsNaN(total) || cmplx.IsInf(total) {
		reference.reportProblem(
			"%.80q needs a wire with a resistance and a size, and a position, for each conductor", reference.Value)
	}
	return k
}
