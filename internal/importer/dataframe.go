package importer

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"fenmark.example/fenmark/internal/util/input"
)

// nonFinitePattern matches the literals that Python writes and JSON lacks.
var nonFinitePattern = regexp.MustCompile(`([:,\[]\s*)(NaN|-?Infinity)\b`)

// decodeObject decodes a JSON object with its keys in lower case. It removes
// pandapower's `_object` wrappers, and the strings that hold nested JSON.
func decodeObject(raw []byte) (map[string]jsontext.Value, error) {
	const maxWrapperCount = 8
	for range maxWrapperCount {
		if bytes.HasPrefix(bytes.TrimSpace(raw), []byte(`"`)) {
			var nested string
			if err := json.Unmarshal(raw, &nested, jsontext.AllowInvalidUTF8(true)); err != nil {
				return nil, err
			}
			raw = []byte(nested)
		}
		var members map[string]jsontext.Value
		if err := json.Unmarshal(raw, &members, jsontext.AllowInvalidUTF8(true)); err != nil {
			return nil, errors.New(input.DescribeSyntaxError(raw, err))
		}
		object := make(map[string]jsontext.Value, len(members))
		for key, value := range members {
			object[strings.ToLower(key)] = value
		}
		if len(object) < len(members) {
			return nil, errors.New("two keys differ only in letter case")
		}
		if raw = object["_object"]; raw == nil {
			return object, nil
		}
	}
	return nil, fmt.Errorf("more than %d nested _object wrappers", maxWrapperCount)
}

// row is one row of a pandas DataFrame. Its getters report bad cells as problems.
type row struct {
	table, index string
	columns      map[string]int
	cells        []any
	problems     *input.Error
}

// decodeDataFrame decodes a table in pandas' "split" orientation, or a GeoDataFrame.
func decodeDataFrame(name string, raw []byte, problems *input.Error) ([]row, error) {
	object, err := decodeObject(raw)
	if err != nil {
		return nil, err
	}
	if features := object["features"]; features != nil {
		return decodeFeatures(name, features, problems)
	}
	if object["columns"] == nil || object["index"] == nil || object["data"] == nil {
		return nil, errors.New(`expected a DataFrame with "columns", "index" and "data"`)
	}
	var names, indexes []any
	var data [][]any
	lenient := jsontext.AllowInvalidUTF8(true)
	err = errors.Join(json.Unmarshal(object["columns"], &names, lenient), json.Unmarshal(object["index"], &indexes, lenient), json.Unmarshal(object["data"], &data, lenient))
	if err != nil {
		return nil, err
	}
	if len(indexes) != len(data) {
		return nil, fmt.Errorf("index has %d entries, but data has %d rows", len(indexes), len(data))
	}
	columns := map[string]int{}
	for index, column := range names {
		columns[strings.ToLower(formatCell(column))] = index
	}
	rows := make([]row, len(data))
	for index, cells := range data {
		rows[index] = row{name, formatCell(indexes[index]), columns, cells, problems}
		if len(cells) != len(names) {
			return nil, fmt.Errorf("row %s has %d cells, expected %d", rows[index].index, len(cells), len(names))
		}
	}
	return rows, nil
}

// decodeFeatures decodes the GeoJSON features as which GeoPandas writes the rows of a GeoDataFrame.
func decodeFeatures(name string, raw []byte, problems *input.Error) ([]row, error) {
	var features []struct {
		ID         any            `json:"id"`
		Properties map[string]any `json:"properties"`
	}
	if err := json.Unmarshal(raw, &features, jsontext.AllowInvalidUTF8(true)); err != nil {
		return nil, err
	}
	rows := make([]row, len(features))
	for index, feature := range features {
		r := row{table: name, index: formatCell(feature.ID), columns: map[string]int{}, problems: problems}
		for _, column := range slices.Sorted(maps.Keys(feature.Properties)) {
			r.columns[strings.ToLower(column)] = len(r.cells)
			r.cells = append(r.cells, feature.Properties[column])
		}
		rows[index] = r
	}
	return rows, nil
}

func formatCell(cell any) string {
	if number, isNumber := cell.(float64); isNumber {
		return formatNumber(number)
	}
	return fmt.Sprint(cell)
}

// getID returns the element's id in the network, such as "line7".
func (r row) getID() string { return r.table + r.index }

// getCell returns nil for a missing column or value.
func (r row) getCell(column string) any {
	if index, exists := r.columns[column]; exists {
		return r.cells[index]
	}
	return nil
}

func getTypedCell[T any](r row, column string, defaultValue T, expected string) T {
	cell := r.getCell(column)
	value, isValid := cell.(T)
	if isValid {
		return value
	}
	if cell != nil {
		r.problems.Addf("%s %s: %s is %.40q, expected %s", r.table, r.index, column, formatCell(cell), expected)
	}
	return defaultValue
}

func (r row) getNumber(column string, defaultValue float64) float64 {
	return getTypedCell(r, column, defaultValue, "a number")
}

// requireNumber returns 1 after a problem, which causes no second one.
func (r row) requireNumber(column string) float64 {
	if r.getCell(column) == nil {
		r.problems.Addf("%s %s: %s is missing", r.table, r.index, column)
	}
	return r.getNumber(column, 1)
}

func (r row) getReference(column string) string { return formatNumber(r.requireNumber(column)) }

func (r row) getBool(column string, defaultValue bool) bool {
	if number, isNumber := r.getCell(column).(float64); isNumber {
		return number != 0
	}
	return getTypedCell(r, column, defaultValue, "true or false")
}

// getKeyword returns a string cell in lower case, or "".
func (r row) getKeyword(column string) string {
	text, _ := r.getCell(column).(string)
	return strings.ToLower(text)
}
