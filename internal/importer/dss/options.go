package dss

import "strings"

// propertyByOption names the property that an option sets on each object of a class that exists.
var propertyByOption = map[string]struct{ class, name string }{
	"%normal":           {"line", NormalPercentProperty},
	"allocationfactors": {"load", "allocationfactor"},
	"cfactors":          {"load", "cfactor"},
}

func (r *interpreter) addOption(name, value string) {
	r.Options = append(r.Options, Property{name, value, r.location, r.commandCount})
}

// addOptions implements Set. A value without a name belongs to the option after the last one.
func (r *interpreter) addOptions(parameters []parameter) {
	index := -1
	for _, p := range parameters {
		if index++; p.name != "" {
			index = ResolveAbbreviation(options.names, p.name)
		}
		switch {
		case p == parameter{}:
		case index < 0 || index >= len(options.names) || p.name == "" && index == 0:
			r.reportProblem("unknown option in %.80q", p.name+"="+p.value)
		case !options.isSupported(options.names[index], p.value):
			r.reportProblem("option %s=%.80s is not supported", options.names[index], p.value)
		case p.value != "":
			r.applyOption(options.names[index], p.value)
		}
	}
}

func (r *interpreter) applyOption(name, value string) {
	switch r.addOption(name, value); name {
	case "datapath":
		r.directory = r.resolvePath(value)
	case "element", "object":
		r.active = r.findObject(value)
	case "allowduplicates":
		r.allowsDuplicates = IsYes(value)
	}
	if property, isForObjects := propertyByOption[name]; isForObjects {
		for _, object := range r.Objects {
			if object.Class == property.class {
				r.addProperty(object, property.name, value)
			}
		}
	}
}

// IsYes reports whether OpenDSS reads value as yes.
func IsYes(value string) bool { return value != "" && strings.ContainsRune("yYtT", rune(value[0])) }

// addVoltageBase implements SetkVBase, whose parameters are a bus and its kvll or kvln.
func (r *interpreter) addVoltageBase(parameters []parameter) {
	for _, p := range parameters[min(1, len(parameters)):] {
		switch p.name {
		case "", "kvll":
			r.addOption("kvll", p.value)
		case "kvln":
			r.addOption("kvln", p.value)
		default:
			r.reportProblem("SetkVBase: unknown parameter in %.80q, expected kvll or kvln", p.name+"="+p.value)
		}
	}
}
