package dss

import (
	"slices"
	"strings"
)

// settingTable lists the commands, the options or the properties of a class.
type settingTable struct {
	names []string
	// isAccepted holds those that are applied or inert. Any other is accepted only with its neutralValue.
	isAccepted   map[string]bool
	neutralValue map[string]string
}

// parseSettings reads a list of names with these marks:
//
//	+name       is applied
//	-name       cannot change a load, rating, limit, topology or voltage of a snapshot at nominal power
//	name=value  is refused with any other value
func parseSettings(text string) settingTable {
	table := settingTable{isAccepted: map[string]bool{}, neutralValue: map[string]string{}}
	for word := range strings.FieldsSeq(text) {
		name, neutral, _ := strings.Cut(strings.TrimLeft(word, "+-"), "=")
		table.names = append(table.names, name)
		table.isAccepted[name], table.neutralValue[name] = word[0] == '+' || word[0] == '-', neutral
	}
	return table
}

// isSupported reports whether the setting called name may have that value.
func (t settingTable) isSupported(name, value string) bool {
	neutral := t.neutralValue[name]
	if t.isAccepted[name] || neutral == "" {
		return t.isAccepted[name]
	}
	return !slices.ContainsFunc(SplitArray(strings.ToLower(value)), func(element string) bool {
		if expected, err := ParseNumber(neutral); err == nil {
			actual, err := ParseNumber(element)
			return err != nil || actual != expected
		}
		return !strings.HasPrefix(neutral, element) && (neutral != "no" || !strings.HasPrefix("false", element))
	})
}

// ListUnsupported returns the properties of the object that are neither applied nor inert.
func (o *Object) ListUnsupported() (properties []Property) {
	table := propertiesByClass[o.Class]
	for _, p := range o.Properties {
		if !strings.HasPrefix(p.Name, "(") && !table.isSupported(p.Name, p.Value) {
			properties = append(properties, p)
		}
	}
	return properties
}
