package input

import (
	"cmp"
	"reflect"
	"slices"
	"strings"
)

// field describes one struct field, from its `json` and `input` tags.
type field struct {
	name     string
	index    []int
	required bool
	positive bool
}

// fieldTable lists the fields of a struct type, with those of its embedded structs.
type fieldTable []field

func buildFieldTable(structType reflect.Type) fieldTable {
	var table fieldTable
	for _, member := range reflect.VisibleFields(structType) {
		tag := member.Tag
		name, _, _ := strings.Cut(tag.Get("json"), ",")
		if name == "-" || !member.IsExported() || member.Anonymous {
			continue
		}
		rules := strings.Split(tag.Get("input"), ",")
		table = append(table, field{cmp.Or(name, member.Name), member.Index, slices.Contains(rules, "required"),
			slices.Contains(rules, "positive")})
	}
	return table
}

// findField returns the index of the field with this name in any letter case, or -1.
func (t fieldTable) findField(name string) int {
	return slices.IndexFunc(t, func(f field) bool { return strings.EqualFold(f.name, name) })
}

func (t fieldTable) joinNames() string {
	names := make([]string, len(t))
	for index, f := range t {
		names[index] = f.name
	}
	return strings.Join(names, ", ")
}
