// Package dss runs the commands of an OpenDSS script, and returns the objects that they define.
// It knows the syntax and the property names. Package opendss gives them their meaning.
package dss

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"fenmark.example/fenmark/internal/util/input"
)

// maxPropertyCount bounds the assignments of a script, which `like` and `BatchEdit` multiply.
const maxPropertyCount = 50_000_000

// Location is a line of a file.
type Location struct {
	File string
	Line int
}

// String returns FILE:LINE.
func (l Location) String() string { return fmt.Sprintf("%s:%d", l.File, l.Line) }

// Property is one assignment. Name is the full name, in lower case.
type Property struct {
	Name, Value string
	Location
	// Command numbers the script's commands in the order in which they ran.
	Command int
}

// Object is an element, a control or shared data. Class and Name are in lower case.
type Object struct {
	Class, Name string
	Location
	// Command is the one that defined the object.
	Command int
	// Properties are in the order of their assignment, which matters. `like` is preceded by what it copied.
	Properties []Property
}

// String returns CLASS.NAME.
func (o *Object) String() string { return o.Class + "." + o.Name }

// OpenProperty is the name of the Property that stands for an Open or Close command. Its value is yes or no.
const OpenProperty = "(open)"

// NormalPercentProperty is the name of the Property that `Set %Normal` adds to each line that exists.
const NormalPercentProperty = "(%normal)"

// SolveOption is the name of the option that stands for a Solve command.
const SolveOption = "(solve)"

// Position is a bus's coordinates. With IsGeographic, X is the latitude and Y the longitude.
type Position struct {
	X, Y         float64
	IsGeographic bool
}

// Warning is a kind of surprise, and the object and line that have it.
type Warning struct{ Text, Subject string }

// Script is the circuit that exists after the last command.
type Script struct {
	Objects []*Object
	// Options holds the parameters of Set, Solve and SetkVBase, in order.
	Options   []Property
	Positions map[string]Position
	// MatrixBuilds lists the commands at which OpenDSS computes the admittances of its elements, in order.
	MatrixBuilds []int
	// Warnings lists the commands that OpenDSS runs differently from how they read.
	Warnings []Warning

	objectByName map[string]*Object
}

// FindObject returns the object called CLASS.NAME in any letter case, or nil.
func (s *Script) FindObject(name string) *Object { return s.objectByName[strings.ToLower(name)] }

// CutAfter returns the script as it was after a command. Its objects are copies of the first of s.Objects.
func (s *Script) CutAfter(command int) *Script {
	cutProperties := func(properties []Property) []Property {
		return slices.DeleteFunc(slices.Clone(properties), func(p Property) bool { return p.Command > command })
	}
	earlier := &Script{Options: cutProperties(s.Options), objectByName: map[string]*Object{}}
	earlier.MatrixBuilds = slices.DeleteFunc(slices.Clone(s.MatrixBuilds), func(build int) bool { return build > command })
	for _, object := range s.Objects {
		if object.Command > command {
			break
		}
		copied := new(*object)
		copied.Properties, earlier.Objects = cutProperties(object.Properties), append(earlier.Objects, copied)
		if s.FindObject(object.String()) == object {
			earlier.objectByName[object.String()] = copied
		}
	}
	return earlier
}

// InsertProperty adds p after the object's properties of the same and of earlier commands.
func (o *Object) InsertProperty(p Property) {
	index := len(o.Properties)
	for index > 0 && o.Properties[index-1].Command > p.Command {
		index--
	}
	o.Properties = slices.Insert(o.Properties, index, p)
}

// interpreter holds the state between commands.
type interpreter struct {
	Script
	files
	problems *input.Error
	location Location
	// active is what `~` continues, or nil.
	active           *Object
	allowsDuplicates bool
	// copied and copiedInto are the objects of the last `like`, which was part of copyCommand.
	copied, copiedInto          *Object
	copyCommand                 int
	shapes                      map[*Object]*loadShape
	commandCount, propertyCount int
}

// Run runs the script text, which is in the file at path. It adds what is wrong to problems.
func Run(path string, text []byte, problems *input.Error) *Script {
	r := &interpreter{problems: problems, shapes: map[*Object]*loadShape{}}
	r.clearCircuit()
	r.runMaster(path, text)
	return &r.Script
}

func (r *interpreter) reportProblem(format string, arguments ...any) {
	r.problems.Addf("%v: %s", r.location, fmt.Sprintf(format, arguments...))
}

func (r *interpreter) addWarning(text string, object *Object) {
	r.Warnings = append(r.Warnings, Warning{text, fmt.Sprintf("%v (%v)", object, r.location)})
}

func (r *interpreter) clearCircuit() {
	r.Objects, r.Positions, r.objectByName, r.active = nil, map[string]Position{}, map[string]*Object{}, nil
	r.allowsDuplicates, r.Warnings, r.MatrixBuilds = false, nil, nil
	r.Options = slices.DeleteFunc(r.Options, func(p Property) bool { return p.Name != "defaultbasefrequency" })
}

func (r *interpreter) runLine(line string) {
	if rest, isContinuation := strings.CutPrefix(line, "~"); isContinuation {
		r.continueEdit(splitParameters(rest))
		return
	}
	parameters := splitParameters(line)
	if len(parameters) == 0 {
		return
	}
	first := &parameters[0]
	if first.name != "" && first.name != "command" {
		if dot := strings.LastIndexByte(first.name, '.'); dot >= 0 {
			r.commandCount++
			r.active, first.name = r.findObject(first.name[:dot]), first.name[dot+1:]
		}
		r.editActive(parameters)
	} else if index := ResolveAbbreviation(commands.names, strings.ToLower(first.value)); index >= 0 &&
		commands.isAccepted[commands.names[index]] {
		r.runCommand(commands.names[index], parameters[1:])
	} else {
		r.reportProblem("command %.80q is unknown or not supported", first.value)
	}
}

func (r *interpreter) runCommand(command string, parameters []parameter) {
	var target string
	rest := parameters
	if len(parameters) > 0 {
		target, rest = parameters[0].value, parameters[1:]
	}
	if command != "more" && command != "m" {
		r.commandCount++
	}
	switch command {
	case "new":
		r.active = r.addObject(strings.ToLower(target))
		r.editActive(rest)
	case "edit":
		r.active = r.findObject(target)
		r.editActive(rest)
	case "select":
		r.active = r.findObject(target)
	case "more", "m":
		r.continueEdit(parameters)
	case "batchedit":
		r.editMatches(target, rest)
	case "enable", "disable":
		value := map[string]string{"enable": "yes", "disable": "no"}[command]
		if class, isAll := strings.CutSuffix(target, ".*"); isAll {
			r.editMatches(class+"..*", []parameter{{"enabled", value}})
		} else {
			r.editObject(r.findObject(target), []parameter{{"enabled", value}})
		}
	case "open", "close":
		r.moveTerminal(r.findObject(target), command == "open", rest)
	case "redirect", "compile":
		r.runFile(target, command == "compile")
	case "buscoords", "latlongcoords":
		r.readPositions(target, command == "latlongcoords")
	case "setbusxy":
		r.addPosition(parameters, false)
	case "clear", "clearall":
		r.clearCircuit()
	case "cd":
		r.directory = r.resolvePath(target)
	case "setkvbase":
		r.addVoltageBase(parameters)
	case "set":
		r.addOptions(parameters)
	case "solve", "solveall":
		r.addOptions(parameters)
		r.addOption(SolveOption, "")
		fallthrough
	case "calcvoltagebases", "buildy":
		r.MatrixBuilds = append(r.MatrixBuilds, r.commandCount)
	}
}

// invalidObject takes the place of an object that was reported, so that its continuation lines report nothing more.
var invalidObject = &Object{}

// addObject returns the object called name, which is new unless the script repeats its definition.
func (r *interpreter) addObject(fullName string) *Object {
	class, name, _ := strings.Cut(fullName, ".")
	if name == "" {
		r.reportProblem("New names %.80q, expected CLASS.NAME", fullName)
		return invalidObject
	}
	if class == "circuit" {
		class, name = "vsource", "source"
	}
	object := r.objectByName[class+"."+name]
	isElement := propertiesByClass[class].isAccepted["enabled"]
	if object != nil && (!r.allowsDuplicates || !isElement) {
		r.addWarning("a duplicate `New` edits the element of that name, and adds none", object)
		return object
	}
	added := &Object{Class: class, Name: name, Location: r.location, Command: r.commandCount}
	if r.Objects = append(r.Objects, added); object == nil { // A name keeps its first object.
		r.objectByName[added.String()], r.objectByName[fullName] = added, added
	}
	return added
}

// findObject reports a name that no object has. The class may be omitted if it is that of the active object.
func (r *interpreter) findObject(name string) *Object {
	if !strings.Contains(name, ".") && r.active != nil {
		name = r.active.Class + "." + name
	}
	if object := r.FindObject(name); object != nil {
		return object
	}
	r.reportProblem("%.80q is not defined", name)
	return invalidObject
}

// continueEdit implements `~`. After a `like`, OpenDSS continues the object that was copied.
func (r *interpreter) continueEdit(parameters []parameter) {
	if r.copied != nil && r.copiedInto == r.active && r.copyCommand == r.commandCount && len(parameters) > 0 {
		r.active = r.copied
		r.addWarning("as in OpenDSS, a `~` after a `like` edits the element that was copied, not the copy", r.active)
	}
	r.editActive(parameters)
}

func (r *interpreter) editActive(parameters []parameter) {
	if r.active == nil {
		r.reportProblem("this line continues no New or Edit command")
		return
	}
	r.editObject(r.active, parameters)
}

func (r *interpreter) editMatches(target string, parameters []parameter) {
	class, expression, _ := strings.Cut(target, ".")
	pattern, err := regexp.Compile("(?i)" + expression)
	if err != nil {
		r.reportProblem("BatchEdit: %v", err)
		return
	}
	for _, object := range r.Objects {
		if strings.EqualFold(object.Class, class) && pattern.MatchString(object.Name) {
			r.editObject(object, parameters)
		}
	}
}

func (r *interpreter) addProperty(object *Object, name, value string) {
	if r.propertyCount++; r.propertyCount <= maxPropertyCount && object != invalidObject {
		object.Properties = append(object.Properties, Property{name, value, r.location, r.commandCount})
	}
}

func (r *interpreter) editObject(object *Object, parameters []parameter) {
	names, index := propertiesByClass[object.Class].names, -1
	for _, p := range parameters {
		if names == nil { // The class is inert, or is refused unless the object is disabled.
			if ResolveAbbreviation([]string{"enabled"}, p.name) == 0 {
				r.addProperty(object, "enabled", p.value)
			}
			continue
		}
		if index++; p.name != "" {
			index = ResolveAbbreviation(names, p.name)
		}
		switch {
		case p == parameter{}:
		case index < 0 || index >= len(names):
			r.reportProblem("%v: unknown property in %.80q", object, p.name+"="+p.value)
		case names[index] == "like" && object.Class == "loadshape" && strings.EqualFold(p.value, "default"):
		case names[index] == "like":
			r.copyProperties(object, r.findObject(object.Class+"."+p.value))
		case p.value == "":
		case object.Class == "loadshape": // Its files are read only if it sizes a load.
			r.addProperty(object, names[index], p.value)
			r.shapes[object] = &loadShape{directory: r.directory}
		default:
			r.addProperty(object, names[index], r.expandFileArray(p.value))
			r.addShapePeak(object, names[index], p.value)
		}
	}
}

// copyProperties implements `like`. An object keeps its own buses and its state.
func (r *interpreter) copyProperties(object, original *Object) {
	isOwn := func(p Property) bool {
		return p.Name == "bus1" || p.Name == "bus2" || p.Name == "buses" || p.Name == "enabled" ||
			p.Name == OpenProperty || p.Name == TerminalProperty || p.Name == ConductorProperty
	}
	copied := slices.DeleteFunc(slices.Clone(original.Properties), isOwn)
	own := slices.DeleteFunc(slices.Clone(object.Properties), func(p Property) bool { return !isOwn(p) })
	object.Properties, r.propertyCount = append(copied, own...), r.propertyCount+len(copied)
	r.addProperty(object, "like", original.Name)
	r.copied, r.copiedInto, r.copyCommand = original, object, r.commandCount
	if shape := r.shapes[original]; shape != nil {
		r.shapes[object] = new(*shape)
	}
}

// moveTerminal implements Open and Close, whose parameters are a terminal and a conductor.
func (r *interpreter) moveTerminal(object *Object, isOpen bool, parameters []parameter) {
	for index, p := range parameters {
		if isConductor := strings.HasPrefix(p.name, "c") || p.name == "" && index == 1; !isConductor {
			r.addProperty(object, TerminalProperty, p.value)
		} else if p.value != "0" {
			r.addProperty(object, ConductorProperty, p.value)
		}
	}
	r.addProperty(object, OpenProperty, map[bool]string{true: "yes", false: "no"}[isOpen])
}

// These precede an OpenProperty, with the number of its terminal and of its only conductor.
const (
	TerminalProperty  = "(terminal)"
	ConductorProperty = "(conductor)"
)
