package opendss

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"fenmark.example/fenmark/internal/importer/dss"
)

// maxConductorCount bounds the phases, conductors and windings of one element.
const maxConductorCount = 24

// value is one property of an object. Its methods report what they cannot read, and return a harmless result.
type value struct {
	dss.Property
	object  *dss.Object
	circuit *circuit
}

// listValues returns the properties of object, in order.
func (c *circuit) listValues(object *dss.Object) []value {
	values := make([]value, len(object.Properties))
	for index, p := range object.Properties {
		values[index] = value{p, object, c}
	}
	return values
}

func (c *circuit) reportObject(object *dss.Object, format string, arguments ...any) {
	c.problems.Addf("%v: %v: %s", object.Location, object, fmt.Sprintf(format, arguments...))
}

func (v value) reportProblem(format string, arguments ...any) {
	v.circuit.problems.Addf("%v: %v: %s %s", v.Location, v.object, v.Name, fmt.Sprintf(format, arguments...))
}

// refuseUnsupported reports, once, each property of object that is neither applied nor inert.
func (c *circuit) refuseUnsupported(object *dss.Object) {
	if c.isChecked[object] {
		return
	}
	c.isChecked[object] = true
	for _, p := range object.ListUnsupported() {
		value{p, object, c}.reportProblem("is not supported, and is %.80q", p.Value)
	}
}

// listEdits returns the properties of object, grouped by the line that sets them. OpenDSS derives an object's other
// quantities after each line, so the next line starts from those.
func (c *circuit) listEdits(object *dss.Object) (edits [][]value) {
	values, start := c.listValues(object), 0
	for end := 1; end <= len(values); end++ {
		if end == len(values) || values[end].Location != values[start].Location ||
			values[end].Command != values[start].Command {
			edits, start = append(edits, values[start:end]), end
		}
	}
	return edits
}

func (v value) parsePowerFactor() float64 {
	if number := v.parseNumber(); math.Abs(number) <= 1 {
		return number
	}
	v.reportProblem("is %.80q, expected -1 to 1", v.Value)
	return 1
}

// requireBaseFrequency refuses a frequency that is not the circuit's, for an element that is not scaled to it.
func (v value) requireBaseFrequency() {
	if v.parsePositive() != v.circuit.frequencyHz {
		v.reportProblem("is %.80q, but the circuit is at %g Hz; change that with `Set DefaultBaseFrequency` "+
			"before `New Circuit`", v.Value, v.circuit.frequencyHz)
	}
}

// assignNumber sets the target that has the name of v, and reports whether there is one.
func (v value) assignNumber(targets map[string]*float64) bool {
	target := targets[v.Name]
	if target != nil {
		*target = v.parseNumber()
	}
	return target != nil
}

func (v value) parseNumber() float64 {
	number, err := dss.ParseNumber(v.Value)
	if err != nil {
		v.reportProblem("%v", err)
		return 1
	}
	return number
}

func (v value) parsePositive() float64 {
	if number := v.parseNumber(); number > 0 {
		return number
	}
	v.reportProblem("is %.80q, expected a number above 0", v.Value)
	return 1
}

// parseCount returns a whole number from 1 to highest.
func (v value) parseCount(highest int) int {
	if number := v.parseNumber(); number >= 1 && number <= float64(highest) && number == math.Trunc(number) {
		return int(number)
	}
	v.reportProblem("is %.80q, expected 1 to %d", v.Value, highest)
	return 1
}

func (v value) parseBool() bool {
	return v.parseKeyword("no", "false", "yes", "true") >= 2
}

// parseKeyword returns the index of the first of keywords that v abbreviates, or that starts v.
func (v value) parseKeyword(keywords ...string) int {
	text := strings.ToLower(v.Value)
	index := dss.ResolveAbbreviation(keywords, text)
	if index < 0 {
		index = slices.IndexFunc(keywords, func(keyword string) bool { return strings.HasPrefix(text, keyword) })
	}
	if index < 0 {
		v.reportProblem("is %.80q, expected one of: %s", v.Value, strings.Join(keywords, ", "))
	}
	return max(index, 0)
}

func (v value) parseIsDelta() bool { return v.parseKeyword("wye", "y", "ln", "delta", "ll") >= 3 }

// parseUnitMetres returns the length of a unit, or 0 for none.
func (v value) parseUnitMetres() float64 {
	index := v.parseKeyword("none", "mi", "kft", "km", "ft", "feet", "in", "cm", "mm", "meter", "m")
	return [...]float64{0, 1609.344, 304.8, 1000, 0.3048, 0.3048, 0.0254, 0.01, 0.001, 1, 1}[index]
}

func (v value) splitArray() []value {
	var elements []value
	for _, v.Value = range dss.SplitArray(v.Value) {
		elements = append(elements, v)
	}
	return elements
}

func (v value) parseComplex() complex128 {
	if parts := v.splitArray(); len(parts) == 2 {
		return complex(parts[0].parseNumber(), parts[1].parseNumber())
	}
	v.reportProblem("is %.80q, expected two numbers", v.Value)
	return 1
}

// parseMatrix reads the lower triangle of a symmetric matrix. Its rows may be complete.
func (v value) parseMatrix(size int) dense {
	m, rows, cells := newDense(size), strings.Split(v.Value, "|"), v.splitArray()
	for row := range size {
		count := row + 1
		if len(rows) > 1 && row < len(rows) {
			count = len(dss.SplitArray(rows[row]))
		} else if len(cells) == size*(size-row) {
			count = size
		}
		if count <= row || count > len(cells) {
			v.reportProblem("is %.80q, expected a matrix for %d conductors", v.Value, size)
			break
		}
		for column, cell := range cells[:row+1] {
			m[row][column] = complex(cell.parseNumber(), 0)
			m[column][row] = m[row][column]
		}
		cells = cells[count:]
	}
	return m
}

// findReference returns the object of class that v names, with the properties that it had at that time.
func (v value) findReference(class string) (values []value, key referenceKey) {
	object := v.circuit.script.FindObject(class + "." + v.Value)
	if object == nil {
		v.reportProblem("is %.80q, but no %s has that name", v.Value, class)
		return nil, key
	}
	v.circuit.refuseUnsupported(object)
	v.refuseLateEdit(object)
	values = slices.DeleteFunc(v.circuit.listValues(object), func(p value) bool { return p.Command > v.Command })
	return values, referenceKey{object, len(values)}
}

// referenceKey identifies one state of an object.
type referenceKey struct {
	object        *dss.Object
	propertyCount int
}

// terminal is the connection of an element to a bus.
type terminal struct {
	bus *bus
	// nodes has the bus's node for each conductor. 0 is ground.
	nodes []int
}

// parseTerminal reads BUS.NODE.NODE. By default the phases have the nodes from 1, and other conductors are grounded.
func (c *circuit) parseTerminal(object *dss.Object, text string, phaseCount, conductorCount int) terminal {
	parts := strings.Split(strings.ToLower(text), ".")
	if parts[0] == "" {
		c.reportObject(object, "a bus is missing")
	}
	t := terminal{c.getBus(parts[0]), make([]int, conductorCount)}
	for index := range t.nodes {
		if index+1 < len(parts) && parts[index+1] != "" {
			node, err := strconv.Atoi(parts[index+1])
			if t.nodes[index] = max(node, 0); err != nil {
				c.reportObject(object, "bus %.80q has a node that is no number", text)
			}
		} else if index < phaseCount {
			t.nodes[index] = index + 1
		}
	}
	return t
}

func findLastValue(values []value, name string) (last value, isSet bool) {
	for _, v := range slices.Backward(values) {
		if v.Name == name {
			return v, true
		}
	}
	return last, false
}
