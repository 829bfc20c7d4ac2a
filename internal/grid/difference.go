package grid

import (
	"encoding/json"
	"fmt"
	"reflect"
	"strings"
)

// The values of Difference.Element.
const (
	ElementNetwork = "network"
	ElementSource  = "source"
	ElementFeeder  = "feeder"
	ElementBus     = "bus"
	ElementLine    = "line"
	ElementSwitch  = "switch"
)

// The values of Difference.Change.
const (
	Added   = "added"
	Removed = "removed"
	Changed = "changed"
)

// Difference is an element that was added or removed, or one changed field of it.
type Difference struct {
	Change, Element, ID string
	// Field is the name in the network file. It, Before and After are set for Changed.
	Field, Before, After string
}

// Compare matches elements by id, so their order in the files makes no difference.
func Compare(before, after *Model) []Difference {
	type header struct {
		ID           string  `json:"id"`
		Name         string  `json:"name"`
		MinVoltagePU float64 `json:"min_voltage_pu"`
		MaxVoltagePU float64 `json:"max_voltage_pu"`
	}
	a, b := before.Network(), after.Network()
	differences := appendDifferences(nil, ElementNetwork,
		[]header{{"", a.Name, before.MinVoltagePU, before.MaxVoltagePU}},
		[]header{{"", b.Name, after.MinVoltagePU, after.MaxVoltagePU}})
	differences = appendDifferences(differences, ElementSource, a.Sources, b.Sources)
	differences = appendDifferences(differences, ElementFeeder, a.Feeders, b.Feeders)
	differences = appendDifferences(differences, ElementSwitch, a.Switches, b.Switches)
	differences = appendDifferences(differences, ElementLine, a.Lines, b.Lines)
	return appendDifferences(differences, ElementBus, a.Buses, b.Buses)
}

// appendDifferences compares records whose first field is their id.
func appendDifferences[Record any](differences []Difference, element string, before, after []Record) []Difference {
	fields := reflect.VisibleFields(reflect.TypeFor[Record]())
	unmatched := make(map[string]reflect.Value, len(before))
	for i := range before {
		record := reflect.ValueOf(&before[i]).Elem()
		unmatched[record.Field(0).String()] = record
	}
	for i := range after {
		record := reflect.ValueOf(&after[i]).Elem()
		id := record.Field(0).String()
		earlier, exists := unmatched[id]
		if !exists {
			differences = append(differences, Difference{Change: Added, Element: element, ID: id})
			continue
		}
		delete(unmatched, id)
		for _, field := range fields {
			from, to := reflect.Indirect(earlier.FieldByIndex(field.Index)), reflect.Indirect(record.FieldByIndex(field.Index))
			if !field.Anonymous && !isEqual(from, to) {
				name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
				differences = append(differences, Difference{Changed, element, id, name, formatField(name, from), formatField(name, to)})
			}
		}
	}
	for i := range before {
		if id := reflect.ValueOf(&before[i]).Elem().Field(0).String(); unmatched[id].IsValid() {
			differences = append(differences, Difference{Change: Removed, Element: element, ID: id})
		}
	}
	return differences
}

func isEqual(a, b reflect.Value) bool {
	if a.Kind() == reflect.Slice {
		return reflect.DeepEqual(a.Interface(), b.Interface())
	}
	return a.Equal(b)
}

func formatField(name string, value reflect.Value) string {
	switch {
	case !value.IsValid(), value.IsZero() && (name == "reset_s" || name == "indicator" || name == "interlock"):
		return "default"
	case (strings.HasPrefix(name, "rating_") || name == "battery_s") && value.IsZero():
		return "unlimited"
	case name == "loads" || name == "regulators":
		text, _ := json.Marshal(value.Interface()) // valid records hold only finite numbers
		return string(text)
	}
	return fmt.Sprint(value)
}
