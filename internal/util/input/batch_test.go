package input

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
)

type listedElement struct {
	ID    string    `json:"id" input:"required"`
	Loads []float64 `json:"loads,omitempty"`
}

type listFile struct {
	Elements []listedElement `json:"elements"`
	Name     string          `json:"name"`
}

// buildLongList returns a file of more than one batch of writeElements, and its lines.
func buildLongList() (file listFile, lines []string) {
	file.Name = "last"
	for index := range 66*elementsPerTask + 7 {
		file.Elements = append(file.Elements, listedElement{fmt.Sprint(`e},{"`, index), []float64{float64(index)}})
		lines = append(lines, fmt.Sprintf(`  {"id":"e},{\"%d","loads":[%d]}`, index, index))
	}
	return file, lines
}

func joinLines(lines []string) []byte {
	return []byte("{\n \"elements\": [\n" + strings.Join(lines, ",\n") + "\n ],\n \"name\": \"last\"\n}\n")
}

func TestLongArrayKeepsItsTextAndOrder(t *testing.T) {
	file, lines := buildLongList()
	if string(EncodeJSON(&file)) != string(joinLines(lines)) {
		t.Error("the encoding differs from one element a line, which would change every model's digest")
	}
	var decoded listFile
	if err := DecodeJSON("file", joinLines(lines), &decoded); err != nil || !reflect.DeepEqual(decoded, file) {
		t.Errorf("decoded %d elements and the error %v, expected the %d encoded ones", len(decoded.Elements), err,
			len(file.Elements))
	}
}

func TestProblemsOfALongArrayAreNamedInOrder(t *testing.T) {
	_, lines := buildLongList()
	lines[1500], lines[5000], lines[5001] = `{"id": "x", "load": 1}`, `null`, `{}`
	lines[9000] = `{"id" 1}`
	expected := []string{
		`elements[1500] ("x"): unknown field "load"`, "elements: element 5000 is null",
		`elements[5001]: required field "id" is missing`, "line 9003, column 7: invalid JSON",
	}
	problems := &Error{}
	if problems.DecodeJSON(joinLines(lines), &listFile{}); len(problems.Problems) != len(expected) {
		t.Fatalf("the problems are %q, expected %q", problems.Problems, expected)
	}
	for index, problem := range problems.Problems {
		if !strings.HasPrefix(problem, expected[index]) {
			t.Errorf("problem %d is %q, expected %q", index, problem, expected[index])
		}
	}
	for index := 2000; index < len(lines); index++ {
		lines[index] = "{}"
	}
	if err := DecodeJSON("file", joinLines(lines), &listFile{}); strings.Count(fmt.Sprint(err),
		"\n") > maxListedProblems+2 ||
		!strings.Contains(fmt.Sprint(err), "too many problems") {
		t.Errorf("expected %d problems and a note on the rest: %.200v", maxListedProblems, err)
	}
}
