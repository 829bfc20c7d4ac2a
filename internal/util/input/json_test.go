package input

import (
	"errors"
	"reflect"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

type testItem struct {
	ID     string  `json:"id"`
	Rating float64 `json:"rating,omitzero" input:"positive"`
	Count  int     `json:"count,omitzero"`
}

type testFile struct {
	Name   string          `json:"name" input:"required"`
	Scale  float64         // untagged, so it has its Go name
	Items  []testItem      `json:"items"`
	Labels map[string]bool `json:"labels,omitempty"`
}

func TestDecodeJSONAcceptsOrdinaryVariants(t *testing.T) {
	const clean = "{\"name\": \"a//b\",\n\"items\": [{\"id\": \"x\", \"count\": 2}]}"
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(clean)
	if err != nil {
		t.Fatal(err)
	}
	expected := testFile{Name: "a//b", Scale: 7, Items: []testItem{{ID: "x", Count: 2}}}
	for name, text := range map[string]string{
		"clean":           clean,
		"byte-order mark": "\ufeff" + clean,
		"UTF-16":          utf16,
		"CRLF":            strings.ReplaceAll(clean, "\n", "\r\n\r\n"),
		"comments":        "// header\n" + strings.Replace(clean, "[", "[ /* one */ ", 1),
		"trailing comma":  strings.Replace(clean, "}]", "},],", 1),
		"letter case":     strings.Replace(clean, "items", "Items", 1),
		"null":            strings.Replace(clean, "{", `{"scale": null,`, 1),
		"float integer":   strings.Replace(clean, "2", "2.0", 1),
		"quoted number":   strings.Replace(clean, "2", `"2"`, 1),
	} {
		actual := testFile{Scale: 7}
		if err := DecodeJSON("f", []byte(text), &actual); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s: decoded %+v, error %v", name, actual, err)
		}
	}
}

func TestDecodeJSONReportsAllProblems(t *testing.T) {
	text := `{"scale": "1,5", "Scale": 1, "items": [{"ratng": 1, "id": "x"}, {"rating": 0, "count": 1.5}], "labels": {"a": 1}} {`
	expected := []string{
		`Scale: expected a finite number, found "1,5"`,
		`duplicate field "Scale"`,
		`items[0] ("x"): unknown field "ratng" (known fields: id, rating, count)`,
		`items[1].rating: must be greater than 0, found 0`,
		`items[1].count: expected an integer in the range of int, found 1.5`,
		`labels."a": expected true or false, found 1`,
		`required field "name" is missing`,
		`unexpected text "{" after the top-level value`,
	}
	var problems *Error
	if err := DecodeJSON("f", []byte(text), &testFile{}); !errors.As(err, &problems) || !reflect.DeepEqual(problems.Problems, expected) {
		t.Fatalf("error is\n%v\nexpected\n%s", err, strings.Join(expected, "\n"))
	}
}

func TestDecodeJSONRefusesMalformedText(t *testing.T) {
	for text, expected := range map[string]string{
		"":                                    "file is empty",
		"null":                                "expected an object",
		"[]":                                  "expected an object",
		"{\"name\": \"a\"\n \"scale\": 1}":    "line 2, column 2",
		`{"name": "a", "scale": "NaN"}`:       "expected a finite number",
		`{"x":` + strings.Repeat("[", 100000): "max depth",
		`{"items":[` + strings.Repeat("1,", 100000) + "1]}": "too many problems",
	} {
		err := DecodeJSON("f", []byte(text), &testFile{})
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%.30q: error is %.300v, expected it to contain %q", text, err, expected)
		}
	}
}
