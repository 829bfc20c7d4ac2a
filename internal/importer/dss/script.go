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
	// Properties are in the order of their assignment, which matters. `like` is preceded by what it copied.
	Properties []Property
}

// String returns CLASS.NAME.
func (o *Object) String() string { return o.Class + "." + o.Name }

// OpenProperty is the name of the Property that stands for an Open or Close command. Its value is yes or no.
const OpenProperty = "(open)"

// NormalPercentProperty is the name of the Property that `Set %Normal` adds to each line that exists.
const NormalPercentProperty = "%normal"

// SolveOption is the name of the option that stands for a Solve command.
const SolveOption = "(solve)"

// Position is a bus's coordinates. With IsGeographic, X is the latitude and Y the longitude.
type Position struct {
	X, Y         float64
	IsGeographic bool
}

// Script is the circuit that exists after the last command.
type Script struct {
	Objects []*Object
	// Options holds the parameters of Set, Solve and SetkVBase, in order.
	Options   []Property
	Positions map[string]Position

	objectByName map[string]*Object
}

// FindObject returns the object called CLASS.NAME in any letter case, or nil.
func (s *Script) FindObject(name string) *Object { return s.objectByName[strings.ToLower(name)] }

// interpreter holds the state between commands.
type interpreter struct {
	Script
	files
	problems *input.Error
	location Location
	// active is what `~` continues, or nil.
	active                      *Object
	commandCount, propertyCount int
}

// Run runs the script text, which is in the file at path. It adds what is wrong to problems.
func Run(path string, text []byte, problems *input.Error) *Script {
	r := &interpreter{problems: problems}
	r.clearCircuit()
	r.runMaster(path, text)
	return &r.Script
}

func (r *interpreter) reportProblem(format string, arguments ...any) {
	r.problems.Addf("%v: %s", r.location, fmt.Sprintf(format, arguments...))
}

func (r *interpreter) clearCircuit() {
	r.Objects, r.Positions, r.objectByName, r.active = nil, map[string]Position{}, map[string]*Object{}, nil
	r.Options = slices.DeleteFunc(r.Options, func(p Property) bool { return p.Name != "defaultbasefrequency" })
}

// commands is in the order that abbreviations rely on. Those that runCommand omits only report or draw.
var commands = strings.Fields("new edit more m select save show solve enable disable plot reset compile set dump " +
	"open close redirect help quit ? panel sample clear about calcvoltagebases setkvbase buildy get init export " +
	"fileedit voltages currents powers seqvoltages seqcurrents seqpowers losses phaselosses cktlosses buscoords " +
	"makebuslist totals summary interpolate rotate visualize closedi latlongcoords batchedit setbusxy addbusmarker " +
	"clearbusmarkers uuids guids relcalc clearall")

func (r *interpreter) runLine(line string) {
	if rest, isContinuation := strings.CutPrefix(line, "~"); isContinuation {
		r.editActive(splitParameters(rest))
		return
	}
	parameters := splitParameters(line)
	if len(parameters) == 0 {
		return
	}
	first := &parameters[0]
	if first.name != "" && first.name != "command" {
		if dot := strings.LastIndexByte(first.name, '.'); dot >= 0 {
			r.active, first.name = r.findObject(first.name[:dot]), first.name[dot+1:]
		}
		r.editActive(parameters)
	} else if index := ResolveAbbreviation(commands, strings.ToLower(first.value)); index >= 0 {
		r.runCommand(commands[index], parameters[1:])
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
		r.editActive(parameters)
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
	case "set", "solve", "setkvbase":
		r.addOptions(command, parameters)
	}
}

// options is in the order that abbreviations rely on. Any other option is kept under its own spelling.
var options = strings.Fields("mode frequency loadmodel loadmult voltagebases controlmode genmult " +
	"defaultbasefrequency basefrequency earthmodel cktmodel allocationfactors cfactors datapath kvll kvln year " +
	"normvminpu emergvminpu %normal")

func (r *interpreter) addOptions(command string, parameters []parameter) {
	for _, p := range parameters {
		if command == "setkvbase" && p.name == "" {
			p.name = "kvll"
			if p == (parameter{p.name, parameters[0].value}) {
				continue
			}
		}
		if index := ResolveAbbreviation(options, p.name); index >= 0 {
			p.name = options[index]
		}
		if p.name == "datapath" {
			r.directory = r.resolvePath(p.value)
		}
		for _, object := range r.Objects {
			if p.name == "%normal" && object.Class == "line" {
				r.addProperty(object, NormalPercentProperty, p.value)
			}
		}
		r.Options = append(r.Options, Property{p.name, p.value, r.location, r.commandCount})
	}
	if command == "solve" {
		r.Options = append(r.Options, Property{SolveOption, "", r.location, r.commandCount})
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
	if object == nil {
		object = &Object{Class: class, Name: name, Location: r.location}
		r.Objects, r.objectByName[object.String()] = append(r.Objects, object), object
	}
	r.objectByName[fullName] = object
	return object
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
	names, index := propertiesByClass[object.Class], -1
	for _, p := range parameters {
		if names == nil {
			if index := ResolveAbbreviation(unlistedClassProperties, p.name); index >= 0 {
				r.addProperty(object, unlistedClassProperties[index], p.value)
			} else if p.name == "like" && r.FindObject(object.Class+"."+p.value) != nil { // Built-in ones are absent.
				r.copyProperties(object, r.FindObject(object.Class+"."+p.value))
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
		case names[index] == "like":
			r.copyProperties(object, r.findObject(object.Class+"."+p.value))
		case p.value != "":
			r.addProperty(object, names[index], r.expandFileArray(p.value))
		}
	}
}

// copyProperties implements `like`. An object keeps its own buses and its state.
func (r *interpreter) copyProperties(object, original *Object) {
	isOwn := func(p Property) bool {
		return p.Name == "bus1" || p.Name == "bus2" || p.Name == "buses" || p.Name == "enabled" ||
			strings.HasPrefix(p.Name, "(")
	}
	copied := slices.DeleteFunc(slices.Clone(original.Properties), isOwn)
	own := slices.DeleteFunc(slices.Clone(object.Properties), func(p Property) bool { return !isOwn(p) })
	object.Properties, r.propertyCount = append(copied, own...), r.propertyCount+len(copied)
	r.addProperty(object, "like", original.Name)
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
