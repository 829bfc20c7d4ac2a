// Package enumname converts between the names of protobuf enum values and the
// keywords that operators read and type.
package enumname

import "strings"

// FormatKeyword drops the first word of name: MODE_SUPPLY_ONLY becomes supply-only.
func FormatKeyword(name string) string {
	_, words, _ := strings.Cut(name, "_")
	return strings.ReplaceAll(strings.ToLower(words), "_", "-")
}

// ParseKeyword is the inverse of FormatKeyword. values is the enum's generated
// map, and prefix its first word. An unknown keyword gives the zero value.
func ParseKeyword[Enum ~int32](values map[string]int32, prefix, keyword string) Enum {
	return Enum(values[prefix+"_"+strings.ReplaceAll(strings.ToUpper(keyword), "-", "_")])
}
