package dss

import (
	"fmt"
	"math"
	"slices"
	"strings"
)

// PeakProperty is the name of the Property that follows a load shape with useactual=yes. Its value is kW and kvar.
const PeakProperty = "(peak)"

// loadShape is the interpreter's state of one LoadShape.
type loadShape struct {
	// directory is the base of the paths of its files.
	directory string
	// peak is the value for PeakProperty, which is empty for a relative shape. It is valid if isRead.
	peak   string
	isRead bool
}

// addShapePeak sizes a load or a generator by the shape that the property called name gives it, if that is in kW.
func (r *interpreter) addShapePeak(object *Object, name, shapeName string) {
	if object.Class != "load" && object.Class != "generator" || name != "yearly" && name != "daily" && name != "duty" {
		return
	}
	shapeObject := r.FindObject("loadshape." + shapeName)
	shape := r.shapes[shapeObject]
	if shape == nil {
		return
	}
	if !shape.isRead {
		directory, location := r.directory, r.location
		r.directory = shape.directory
		shape.peak, shape.isRead = r.readPeak(shapeObject), true
		r.directory, r.location = directory, location
	}
	if shape.peak != "" {
		r.addProperty(object, PeakProperty, shape.peak)
	}
}

// readPeak returns the kW of the largest magnitude and the kvar at its index, or "" without useactual=yes.
func (r *interpreter) readPeak(shape *Object) string {
	isActual := false
	for _, p := range shape.Properties {
		if p.Name == "useactual" {
			isActual = IsYes(p.Value)
		}
	}
	if !isActual {
		return ""
	}
	for _, p := range shape.ListUnsupported() {
		r.location = p.Location
		r.reportProblem("%v: %s is not supported in a shape that sizes a load by useactual=yes", shape, p.Name)
	}
	var kw, kvar, statedKVAR []float64
	count, column := math.MaxInt, 0
	for _, p := range shape.Properties {
		switch r.location = p.Location; p.Name {
		case "npts":
			count = int(min(max(r.parseCell(p.Value), 0), maxPropertyCount))
		case "interval", "sinterval", "minterval":
			if column = 0; r.parseCell(p.Value) == 0 { // Each row of a file then starts with its hour.
				column = 1
			}
		case "mult", "pmult":
			kw = r.readSeries(p.Value)
		case "qmult":
			kvar = r.readSeries(p.Value)
		case "csvfile":
			kw = r.readColumn(p.Value, column, false)
		case "pqcsvfile":
			kw, kvar = r.readColumn(p.Value, column, false), r.readColumn(p.Value, column+1, false)
		case "qmax":
			statedKVAR = []float64{r.parseCell(p.Value)}
		}
	}
	if kw = kw[:min(count, len(kw))]; len(kw) == 0 {
		r.reportProblem("%v has useactual=yes, but no points", shape)
		return ""
	}
	peak := 0
	for index := range kw {
		if math.Abs(kw[index]) > math.Abs(kw[peak]) {
			peak = index
		}
	}
	return fmt.Sprint(kw[peak], slices.Concat(statedKVAR, kvar[min(peak, len(kvar)):], []float64{0})[0])
}

func (r *interpreter) parseCell(text string) float64 {
	number, err := ParseNumber(text)
	if err != nil {
		r.reportProblem("a value of a load shape %v", err)
	}
	return number
}

// readSeries reads an array, or `file=PATH` with an optional `column` and `header`.
func (r *interpreter) readSeries(value string) (numbers []float64) {
	if !strings.Contains(value, "=") {
		for _, element := range SplitArray(value) {
			numbers = append(numbers, r.parseCell(element))
		}
		return numbers
	}
	path, column, hasHeader := "", 0, false
	for _, p := range splitParameters(value) {
		switch ResolveAbbreviation([]string{"file", "column", "header"}, p.name) {
		case 0:
			path = p.value
		case 1:
			column = int(min(max(r.parseCell(p.value), 1), maxPropertyCount)) - 1
		case 2:
			hasHeader = IsYes(p.value)
		default:
			r.reportProblem("%.80q is not supported in a shape that sizes a load by useactual=yes", p.name+"="+p.value)
			return nil
		}
	}
	return r.readColumn(path, column, hasHeader)
}

func (r *interpreter) readColumn(name string, column int, hasHeader bool) (numbers []float64) {
	path := r.resolvePath(name)
	text, _ := r.readText(path)
	r.location = Location{File: path}
	for line := range splitLines(text) {
		r.location.Line++
		switch cells := SplitArray(line); {
		case len(cells) == 0 || hasHeader && r.location.Line == 1:
		case column >= len(cells):
			r.reportProblem("the row has %d columns, expected %d", len(cells), column+1)
			return nil
		default:
			numbers = append(numbers, r.parseCell(cells[column]))
		}
	}
	return numbers
}
